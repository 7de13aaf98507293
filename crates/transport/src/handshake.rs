//! Both ends prove that they hold the same secret, in one round trip, without showing it.
//!
//! ```text
//! caller  hello    magic, version u16, service u8, guest u8, claim length u16, nonce, claim
//! server  answer   magic, version u16, offered u8, nonce, proof
//! caller  proof    then requests, without waiting
//! ```
//!
//! A proof covers the hello, the server's nonce and the prover's role, so it cannot be replayed or
//! reflected. Magic and version come first in every version, so that a mismatch can always be named.
//!
//! With TLS the two ends first exchange another magic and their versions in the clear, and all the above
//! follows inside the session. The proofs then cover the session too, so they cannot be relayed into another.

use std::io;

use bytes::{BufMut, Bytes};
use host::{Host, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::key::random_bytes;
use crate::tls::{self, Acceptor, Binding};
use crate::{ClusterKey, Credential, Error, MAX_CLAIM, Service};

const MAGIC: [u8; 8] = *b"STRPLINE";
const TLS_MAGIC: [u8; 8] = *b"STRPLTLS";
/// Covers the frames and everything that they carry.
const VERSION: u16 = 6;
const NONCE: usize = 16;
const CALLER: &str = "handshake: caller";
const SERVER: &str = "handshake: server";

/// Why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it does not speak our protocol")]
    Stranger,
    #[error("it speaks wire version {0}, not {VERSION}")]
    Version(u16),
    #[error("it has TLS {}, unlike this node", if *.0 { "on" } else { "off" })]
    Tls(bool),
    #[error("it asked for a service that is not offered to it")]
    NoService,
    #[error("it has a different cluster key")]
    WrongKey,
}

impl Refusal {
    pub(crate) fn into_error(self, address: &str, service: Service) -> Error {
        let address = address.to_owned();
        match self {
            Self::Io(error) => Error::Unreachable { address, reason: error.to_string() },
            Self::Stranger => Error::Stranger { address },
            Self::Version(theirs) => Error::Version { address, ours: VERSION, theirs },
            Self::Tls(theirs) => Error::Tls { address, theirs },
            Self::NoService => Error::NoService { address, service },
            Self::WrongKey => Error::WrongKey { address },
        }
    }
}

struct Hello {
    service: u8,
    nonce: [u8; NONCE],
    claim: Option<Bytes>,
}

impl Hello {
    fn encode(&self) -> Vec<u8> {
        let claim = self.claim.as_deref().unwrap_or_default();
        let mut bytes = preamble(MAGIC);
        bytes.put_u8(self.service);
        bytes.put_u8(self.claim.is_some().into());
        bytes.put_u16_le(u16::try_from(claim.len()).unwrap_or(u16::MAX));
        bytes.put_slice(&self.nonce);
        bytes.put_slice(claim);
        bytes
    }

    /// Reads what follows the preamble.
    async fn read(stream: &mut Stream) -> Result<Self, Refusal> {
        let [service, guest, low, high, nonce @ ..] = read::<{ 4 + NONCE }>(stream).await?;
        let length = usize::from(u16::from_le_bytes([low, high]));
        if length > MAX_CLAIM {
            return Err(Refusal::Stranger);
        }
        let mut claim = vec![0; length];
        stream.reader.read_exact(&mut claim).await?;
        Ok(Self { service, nonce, claim: (guest != 0).then(|| claim.into()) })
    }

    fn transcript(&self, server_nonce: &[u8; NONCE], binding: Option<Binding>) -> Vec<u8> {
        [&self.encode()[..], server_nonce, binding.as_slice().as_flattened()].concat()
    }
}

/// The caller's side.
pub(crate) async fn introduce(
    host: &Host,
    stream: &mut Stream,
    service: Service,
    credential: &Credential,
) -> Result<(), Refusal> {
    let mut binding = None;
    if credential.uses_tls() {
        stream.writer.write_all(&preamble(TLS_MAGIC)).await?;
        read_preamble(stream, TLS_MAGIC).await?;
        binding = Some(tls::connect(stream).await?);
    }
    let hello =
        Hello { service: service as u8, nonce: random_bytes(host), claim: credential.claim().cloned() };
    stream.writer.write_all(&hello.encode()).await?;
    read_preamble(stream, MAGIC).await?;
    let [offered, nonce @ ..] = read::<{ 1 + NONCE }>(stream).await?;
    let proof = read::<32>(stream).await?;
    let transcript = hello.transcript(&nonce, binding);
    // Sent even to a server that fails, so that its log names the mistake too.
    let sent = stream.writer.write_all(credential.prove(CALLER, &transcript).as_bytes()).await;
    if credential.prove(SERVER, &transcript) != proof {
        return Err(Refusal::WrongKey);
    }
    if offered == 0 { Err(Refusal::NoService) } else { Ok(sent?) }
}

/// The server's side. Returns the position in `services` of the one that was chosen, and a guest's claim.
pub(crate) async fn greet(
    host: &Host,
    stream: &mut Stream,
    key: &ClusterKey,
    tls: Option<&Acceptor>,
    services: impl IntoIterator<Item = Service>,
) -> Result<(usize, Option<Bytes>), Refusal> {
    let mut binding = None;
    if let Some(tls) = tls {
        expect_preamble(stream, TLS_MAGIC).await?;
        stream.writer.write_all(&preamble(TLS_MAGIC)).await?;
        binding = Some(tls.accept(stream).await?);
    }
    expect_preamble(stream, MAGIC).await?;
    let hello = Hello::read(stream).await?;
    let chosen = services.into_iter().position(|service| {
        service as u8 == hello.service && (hello.claim.is_none() || service == Service::Store)
    });
    let credential =
        hello.claim.clone().map_or_else(|| key.clone().into(), |claim| key.credential_for(claim));
    let nonce = random_bytes(host);
    let transcript = hello.transcript(&nonce, binding);
    let proof = credential.prove(SERVER, &transcript);
    let answer = [&preamble(MAGIC)[..], &[chosen.is_some().into()], &nonce, proof.as_bytes()].concat();
    stream.writer.write_all(&answer).await?;
    if credential.prove(CALLER, &transcript) != read::<32>(stream).await? {
        return Err(Refusal::WrongKey);
    }
    Ok((chosen.ok_or(Refusal::NoService)?, hello.claim))
}

/// Reads a caller's preamble. One that differs from ours is told ours, so that it can say how.
async fn expect_preamble(stream: &mut Stream, magic: [u8; 8]) -> Result<(), Refusal> {
    let outcome = read_preamble(stream, magic).await;
    if let Err(Refusal::Version(_) | Refusal::Tls(_)) = outcome {
        stream.writer.write_all(&preamble(magic)).await?;
        // Closing with the hello unread would reset the connection, and could lose the answer.
        let mut rest = (&mut stream.reader).take(2 * MAX_CLAIM as u64);
        drop(tokio::io::copy(&mut rest, &mut tokio::io::sink()).await);
    }
    outcome
}

fn preamble(magic: [u8; 8]) -> Vec<u8> {
    [&magic[..], &VERSION.to_le_bytes()].concat()
}

async fn read_preamble(stream: &mut Stream, expected: [u8; 8]) -> Result<(), Refusal> {
    let [magic @ .., low, high] = read::<10>(stream).await?;
    match (magic, u16::from_le_bytes([low, high])) {
        (_, VERSION) if magic == expected => Ok(()),
        (MAGIC | TLS_MAGIC, VERSION) => Err(Refusal::Tls(magic == TLS_MAGIC)),
        (MAGIC | TLS_MAGIC, theirs) => Err(Refusal::Version(theirs)),
        _ => Err(Refusal::Stranger),
    }
}

async fn read<const N: usize>(stream: &mut Stream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}
