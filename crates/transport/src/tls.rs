//! Wraps a connection in TLS 1.3, with no certificates to manage.
//!
//! A server makes up a signing key when it starts, and a caller accepts any. So TLS alone gives a private
//! channel to *somebody*, and nothing may be trusted to it until the handshake has proved the cluster key
//! over its [`Binding`]. A man in the middle has two sessions, whose bindings differ.
//!
//! TLS draws on the kernel's randomness, not the host's, so simulated clusters do without it.

use std::io::{self, IoSlice};
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use host::Stream;
use ring::rand::SystemRandom;
use ring::signature::Ed25519KeyPair;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::sign;
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConnectionCommon, DigitallySignedStruct, ServerConfig, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// By itself, rustls reads the socket 4 KiB at a time.
const READ_AHEAD: usize = 32 << 10;

/// What the two ends of one session know, and nobody else: the channel binding of RFC 9266.
pub(crate) type Binding = [u8; 32];

/// The caller's side. From now on `stream` is encrypted.
pub(crate) async fn connect(stream: &mut Stream) -> io::Result<Binding> {
    let connector = TlsConnector::from(Arc::new(caller_config().map_err(io::Error::other)?));
    let name = ServerName::try_from("stripeline").map_err(io::Error::other)?;
    // Boxed, so that plain connections do not carry its room.
    let session = Box::pin(connector.connect(name, take_socket(stream))).await?;
    let binding = binding(session.get_ref().1);
    put_session(stream, session);
    binding
}

fn caller_config() -> Result<ClientConfig, rustls::Error> {
    let provider = provider();
    let verifier = Arc::new(AnyKey(provider.signature_verification_algorithms));
    let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
    let mut config = builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// The server's side.
pub(crate) struct Acceptor(TlsAcceptor);

impl Acceptor {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(server_config().map_err(io::Error::other)?).into()))
    }

    /// From now on `stream` is encrypted.
    pub(crate) async fn accept(&self, stream: &mut Stream) -> io::Result<Binding> {
        let session = Box::pin(self.0.accept(take_socket(stream))).await?;
        let binding = binding(session.get_ref().1);
        put_session(stream, session);
        binding
    }
}

fn server_config() -> Result<ServerConfig, rustls::Error> {
    let secret = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new())
        .map_err(|_| rustls::Error::FailedToGetRandomBytes)?;
    let signer = sign::any_eddsa_type(&secret.as_ref().into())?;
    let public = signer.public_key().ok_or(rustls::InconsistentKeys::Unknown)?.to_vec();
    let key = Arc::new(CertifiedKey::new(vec![public.into()], signer));
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    config.send_tls13_tickets = 0;
    Ok(config)
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, as SECURITY.md says")]
fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

fn binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<Binding> {
    session.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None).map_err(io::Error::other)
}

fn take_socket(stream: &mut Stream) -> impl AsyncRead + AsyncWrite + Send + Unpin + use<> {
    let reader = mem::replace(&mut stream.reader, Box::new(tokio::io::empty()));
    let writer = mem::replace(&mut stream.writer, Box::new(tokio::io::sink()));
    tokio::io::join(BufReader::with_capacity(READ_AHEAD, reader), writer)
}

fn put_session(stream: &mut Stream, session: impl AsyncRead + AsyncWrite + Send + 'static) {
    let (reader, writer) = tokio::io::split(session);
    stream.reader = Box::new(reader);
    stream.writer = Box::new(WriteThrough { writer, taken: 0 });
}

/// Calls bytes written only once the kernel has them, as a socket does, so that nobody need flush.
/// After a write that was pending, the next must begin with the same bytes.
struct WriteThrough<W> {
    writer: W,
    /// Encrypted, but not yet all sent.
    taken: usize,
}

impl<W: AsyncWrite + Unpin> AsyncWrite for WriteThrough<W> {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.taken == 0 {
            self.taken = ready!(Pin::new(&mut self.writer).poll_write_vectored(context, parts))?;
        }
        ready!(self.as_mut().poll_flush(context))?;
        Poll::Ready(Ok(mem::take(&mut self.taken)))
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

/// Accepts any server that can sign with the key that it shows.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _key: &CertificateDer<'_>,
        _chain: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _revocation: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _key: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use host::Host;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::handshake::{Refusal, greet, introduce};
    use crate::{ClusterKey, Service};

    /// Two ends of a connection so narrow that every write has to wait.
    fn pipe() -> [Stream; 2] {
        <[_; 2]>::from(tokio::io::duplex(64)).map(|end| {
            let (reader, writer) = tokio::io::split(end);
            Stream { peer: String::new(), reader: Box::new(reader), writer: Box::new(writer) }
        })
    }

    /// Returns whether the caller, and the server, found the other's proof false.
    async fn shake_hands(mut near: Stream, mut far: Stream) -> [bool; 2] {
        let (host, key) = (Host::real(), ClusterKey::from_bytes([7; 32]).with_tls(true));
        let (credential, tls) = (key.clone().into(), Acceptor::new().expect("a signing key"));
        let (caller, server) = tokio::join!(
            introduce(&host, &mut near, Service::Store, &credential),
            greet(&host, &mut far, &key, Some(&tls), [Service::Store])
        );
        [caller, server.map(drop)].map(|outcome| match outcome {
            Ok(()) => false,
            Err(Refusal::WrongKey) => true,
            Err(other) => panic!("{other}"),
        })
    }

    /// Has a session with each end, and passes on all that it decrypts.
    async fn intercept(mut near: Stream, mut far: Stream) -> io::Result<(u64, u64)> {
        let mut preamble = [0; 10];
        near.reader.read_exact(&mut preamble).await?;
        far.writer.write_all(&preamble).await?;
        far.reader.read_exact(&mut preamble).await?;
        near.writer.write_all(&preamble).await?;
        Acceptor::new()?.accept(&mut near).await?;
        connect(&mut far).await?;
        tokio::io::copy_bidirectional(&mut take_socket(&mut near), &mut take_socket(&mut far)).await
    }

    #[tokio::test]
    async fn both_ends_notice_a_man_in_the_middle() {
        let [caller, server] = pipe();
        assert_eq!(shake_hands(caller, server).await, [false, false]);

        let ([caller, near], [far, server]) = (pipe(), pipe());
        let _man = Host::real().spawn(intercept(near, far));
        assert_eq!(shake_hands(caller, server).await, [true, true]);
    }
}
