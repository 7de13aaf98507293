//! Both ends prove that they hold the same secret, and agree on keys for this connection alone, in one round trip.
//!
//! ```text
//! caller  hello    magic, version u16, service u8, guest u8, claim length u16, claim, Noise message 1, with an option and the route
//! server  answer   magic, version u16, Noise message 2, with the verdict and the option
//! caller  confirm  the tag of an empty segment; then requests, without waiting
//! ```
//!
//! The exchange is the pattern NNpsk0 of the Noise Protocol Framework (<https://noiseprotocol.org>): an X25519
//! exchange of one-time keys, mixed with a pre-shared key, which is derived from the caller's credential. All that
//! precedes message 1 is the Noise prologue, so none of it can be changed. Someone who relays a handshake learns no
//! key, and can only pass on frames that they cannot read. A hello can be replayed, but not the confirmation.
//!
//! The option says whether bulk is encrypted, which it is if either end asks. The metadata service and Raft always
//! do, because their bulk holds names. So does a connection whose two ends see different routes. Any user of a
//! machine can take the port of a stopped server, and relay its callers to a live one.
//!
//! Magic and version come first in every version, so that a mismatch can always be named.

use std::io;

use bytes::{BufMut, Bytes};
use host::{Host, Stream};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::{HandshakeState, types};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cipher::{Cipher, Ciphers, Protection, TAG};
use crate::key::fill_random;
use crate::{ClusterKey, Credential, Error, MAX_CLAIM, Service};

const MAGIC: [u8; 8] = *b"STRPLINE";
/// Covers the frames and everything that they carry.
pub const WIRE_VERSION: u16 = 19;
const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// A digest of [`Stream::route`].
const ROUTE: usize = 16;
/// A public key, the option, the route and a tag.
const NOISE_HELLO: usize = 32 + 1 + ROUTE + TAG;
/// A public key, the verdict, the option and a tag.
const NOISE_ANSWER: usize = 32 + 2 + TAG;

/// Why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it does not speak our protocol")]
    Stranger,
    #[error("it speaks wire version {0}, not {WIRE_VERSION}")]
    Version(u16),
    #[error("it asked for a service that is not offered to it")]
    NoService,
    #[error("it has a different cluster key")]
    WrongKey,
    #[error("its user has too many connections")]
    TooManyConnections,
}

impl Refusal {
    fn for_verdict(verdict: u8) -> Self {
        if verdict == Verdict::TooManyConnections as u8 { Self::TooManyConnections } else { Self::NoService }
    }

    pub(crate) fn into_error(self, address: &str, service: Service) -> Error {
        let address = address.to_owned();
        match self {
            Self::Io(error) => Error::Unreachable { address, reason: error.to_string() },
            Self::Stranger => Error::Stranger { address },
            Self::Version(theirs) => Error::Version { address, ours: WIRE_VERSION, theirs },
            Self::NoService => Error::NoService { address, service },
            Self::WrongKey => Error::WrongKey { address },
            Self::TooManyConnections => Error::TooManyConnections { address },
        }
    }
}

/// What a server tells a caller whose key is right.
#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    NoService = 0,
    Accepted = 1,
    TooManyConnections = 2,
}

/// The caller's side.
pub(crate) async fn introduce(
    host: &Host,
    stream: &mut Stream,
    service: Service,
    credential: &Credential,
) -> Result<Ciphers, Refusal> {
    let prologue = prologue(service as u8, credential.claim());
    let mut noise = start_noise(host, credential, &prologue, |builder| builder.build_initiator());
    let payload = [&[credential.encrypts_data.into()][..], &route(stream)].concat();
    let hello: [u8; NOISE_HELLO] = write_noise(&mut noise, &payload)?;
    stream.writer.write_all(&[&prologue[..], &hello].concat()).await?;

    read_preamble(stream).await?;
    let (answer, mut payload) = (read::<NOISE_ANSWER>(stream).await?, [0; 2]);
    noise.read_message(&answer, &mut payload).map_err(|_| Refusal::WrongKey)?;
    let [verdict, encrypts_bulk] = payload;
    if verdict != Verdict::Accepted as u8 {
        return Err(Refusal::for_verdict(verdict));
    }

    let [mut sending, receiving] = split(&mut noise, encrypts_bulk != 0);
    stream.writer.write_all(&sending.encrypt_in_place(&mut [])).await?;
    Ok(Ciphers { sending, receiving })
}

/// The server's side: a hello that was made with the right secret, though perhaps long ago and by someone else.
pub(crate) struct Hello {
    pub(crate) service: u8,
    pub(crate) claim: Option<Bytes>,
    encrypts_bulk: bool,
    noise: Box<HandshakeState>,
}

impl Hello {
    /// Reads and checks a hello. One that is false costs no public-key arithmetic.
    pub(crate) async fn read(host: &Host, stream: &mut Stream, key: &ClusterKey) -> Result<Self, Refusal> {
        expect_preamble(stream).await?;
        let [service, guest, low, high] = read(stream).await?;
        let length = usize::from(u16::from_le_bytes([low, high]));
        if guest > 1 || length > MAX_CLAIM * usize::from(guest) {
            return Err(Refusal::Stranger);
        }
        let mut claim = vec![0; length];
        stream.reader.read_exact(&mut claim).await?;
        let claim = (guest == 1).then(|| Bytes::from(claim));
        let message = read::<NOISE_HELLO>(stream).await?;

        let credential = claim.clone().map_or_else(|| key.clone().into(), |claim| key.credential_for(claim));
        let prologue = prologue(service, claim.as_ref());
        let mut noise = start_noise(host, &credential, &prologue, |builder| builder.build_responder());
        let mut payload = [0; 1 + ROUTE];
        if noise.read_message(&message, &mut payload).is_err() {
            // An answer that cannot be decrypted tells the caller that the keys differ.
            stream.writer.write_all(&[&preamble()[..], &[1; NOISE_ANSWER]].concat()).await?;
            return Err(Refusal::WrongKey);
        }
        let [caller_asks, callers_route @ ..] = payload;
        let is_relayed = callers_route != route(stream);
        let encrypts_bulk =
            caller_asks != 0 || is_relayed || key.encrypts_data || service != Service::Store as u8;
        Ok(Self { service, claim, encrypts_bulk, noise })
    }

    /// Tells the caller why it is not served, and returns that.
    pub(crate) async fn refuse(mut self, stream: &mut Stream, verdict: Verdict) -> Refusal {
        self.answer(stream, verdict).await.map_or_else(Refusal::Io, |()| Refusal::for_verdict(verdict as u8))
    }

    /// Accepts the caller, and waits for its proof that the hello was no replay.
    pub(crate) async fn accept(mut self, stream: &mut Stream) -> Result<Ciphers, Refusal> {
        self.answer(stream, Verdict::Accepted).await?;
        let [mut receiving, sending] = split(&mut self.noise, self.encrypts_bulk);
        let confirmation = read::<TAG>(stream).await?;
        receiving.open(&mut [], &confirmation, Protection::Encrypted).map_err(|_| Refusal::WrongKey)?;
        Ok(Ciphers { sending, receiving })
    }

    async fn answer(&mut self, stream: &mut Stream, verdict: Verdict) -> io::Result<()> {
        let answer: [u8; NOISE_ANSWER] =
            write_noise(&mut self.noise, &[verdict as u8, self.encrypts_bulk.into()])?;
        stream.writer.write_all(&[&preamble()[..], &answer].concat()).await
    }
}

fn route(stream: &Stream) -> [u8; ROUTE] {
    *blake3::hash(stream.route.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

/// The ciphers toward the server and toward the caller, from a finished exchange.
fn split(noise: &mut HandshakeState, encrypts_bulk: bool) -> [Cipher; 2] {
    let bulk = if encrypts_bulk { Protection::Encrypted } else { Protection::Authenticated };
    <[_; 2]>::from(noise.dangerously_get_raw_split()).map(|secret| Cipher::new(secret, bulk))
}

/// The hello, up to its Noise message.
fn prologue(service: u8, claim: Option<&Bytes>) -> Vec<u8> {
    let mut bytes = preamble();
    bytes.put_u8(service);
    bytes.put_u8(claim.is_some().into());
    let claim = claim.map_or(&[][..], |claim| claim);
    bytes.put_u16_le(u16::try_from(claim.len()).unwrap_or(u16::MAX));
    bytes.put_slice(claim);
    bytes
}

/// Boxed, so that a connection's task does not carry its room for ever.
fn start_noise(
    host: &Host,
    credential: &Credential,
    prologue: &[u8],
    build: fn(snow::Builder<'_>) -> Result<HandshakeState, snow::Error>,
) -> Box<HandshakeState> {
    let shared_key = credential.pre_shared_key();
    let start = || {
        let builder =
            snow::Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(HostRandom(host.clone())));
        build(builder.psk(0, &shared_key)?.prologue(prologue)?)
    };
    Box::new(start().expect("the protocol's algorithms are compiled in"))
}

fn write_noise<const N: usize>(noise: &mut HandshakeState, payload: &[u8]) -> io::Result<[u8; N]> {
    let mut message = [0; N];
    noise.write_message(payload, &mut message).map_err(io::Error::other)?;
    Ok(message)
}

/// The library's algorithms with the host's randomness: the kernel's on a real machine, and the seed's in the simulator.
struct HostRandom(Host);

impl CryptoResolver for HostRandom {
    fn resolve_rng(&self) -> Option<Box<dyn types::Random>> {
        Some(Box::new(Self(self.0.clone())))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn types::Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn types::Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn types::Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

impl types::Random for HostRandom {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        fill_random(&self.0, bytes);
        Ok(())
    }
}

/// Reads a caller's preamble. One of another version is told ours, so that it can say how they differ.
async fn expect_preamble(stream: &mut Stream) -> Result<(), Refusal> {
    let outcome = read_preamble(stream).await;
    if let Err(Refusal::Version(_)) = outcome {
        stream.writer.write_all(&preamble()).await?;
        // Closing with the hello unread would reset the connection, and could lose the answer.
        let mut rest = (&mut stream.reader).take(2 * MAX_CLAIM as u64);
        drop(tokio::io::copy(&mut rest, &mut tokio::io::sink()).await);
    }
    outcome
}

fn preamble() -> Vec<u8> {
    [&MAGIC[..], &WIRE_VERSION.to_le_bytes()].concat()
}

async fn read_preamble(stream: &mut Stream) -> Result<(), Refusal> {
    let [magic @ .., low, high] = read::<10>(stream).await?;
    match (magic, u16::from_le_bytes([low, high])) {
        (MAGIC, WIRE_VERSION) => Ok(()),
        (MAGIC, theirs) => Err(Refusal::Version(theirs)),
        _ => Err(Refusal::Stranger),
    }
}

async fn read<const N: usize>(stream: &mut Stream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}
