//! A tunnel through a storage server, for a caller that has no route to its target.
//!
//! ```text
//! caller  handshake with the relay, for [`Service::Relay`]
//! caller  length u16, the target's address (encrypted), tag
//! caller  handshake with the target, and then calls; the relay copies these bytes both ways
//! ```
//!
//! The caller and the target agree on their own keys, so the relay can neither read nor change a call. To both
//! ends a tunnel is only a longer wire, and no rule of any protocol depends on which wire is used.

use std::io;

use host::{Host, Stream};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::time::timeout;

use crate::cipher::{Cipher, Protection, TAG};
use crate::error::malformed;
use crate::handshake::{self, Refusal};
use crate::silence::{PATIENCE, TICK, no_answer};
use crate::{Caller, Credential, Endpoint, Service};

/// A host name has at most 253 bytes.
const MAX_ADDRESS: u16 = 300;
/// The memory that a tunnel holds for each direction.
const BUFFER_BYTES: usize = 32 << 10;

/// The caller's side. If the relay refuses, or cannot reach the target either, the stream just ends.
pub(crate) async fn open(
    host: &Host,
    relay: &str,
    target: &str,
    credential: &Credential,
) -> Result<Stream, Refusal> {
    let mut stream = host.connect(relay).await?;
    let mut ciphers = handshake::introduce(host, &mut stream, Service::Relay, credential).await?;
    let mut target = target.as_bytes().to_vec();
    let tag = ciphers.sending.encrypt_in_place(&mut target);
    let length = u16::try_from(target.len()).unwrap_or(u16::MAX).to_le_bytes();
    stream.writer.write_all(&[&length[..], &target, &tag].concat()).await?;
    Ok(stream)
}

/// The relay's side. It returns when either end closes.
pub(crate) async fn serve(
    host: &Host,
    mut near: Stream,
    cipher: Cipher,
    endpoint: &dyn Endpoint,
    caller: &Caller,
) -> io::Result<()> {
    let connect = async {
        let target = read_target(&mut near, cipher).await?;
        let permit = endpoint.permit_tunnel(caller, &target).ok_or(io::ErrorKind::PermissionDenied)?;
        io::Result::Ok((permit, host.connect(&target).await?))
    };
    let (permit, mut far) = timeout(TICK * PATIENCE, connect).await.map_err(|_| no_answer())??;
    let mut requests = BufReader::with_capacity(BUFFER_BYTES, near.reader);
    let mut replies = BufReader::with_capacity(BUFFER_BYTES, far.reader);
    let pass_replies = async {
        // The kernel of a frozen server still accepts connections, so only an answer shows that the tunnel leads somewhere.
        if !replies.fill_buf().await?.is_empty() {
            permit.note_answered();
        }
        copy_buf(&mut replies, &mut near.writer).await
    };
    tokio::select! { biased;
        ended = copy_buf(&mut requests, &mut far.writer) => ended.map(drop),
        ended = pass_replies => ended.map(drop),
    }
}

async fn read_target(stream: &mut Stream, mut cipher: Cipher) -> io::Result<String> {
    let length = stream.reader.read_u16_le().await?;
    if length > MAX_ADDRESS {
        return Err(malformed("a tunnel's target is too long"));
    }
    let (mut target, mut tag) = (vec![0; length.into()], [0; TAG]);
    stream.reader.read_exact(&mut target).await?;
    stream.reader.read_exact(&mut tag).await?;
    cipher.open(&mut target, &tag, Protection::Encrypted)?;
    String::from_utf8(target).map_err(|_| malformed("a tunnel's target is not text"))
}

/// A service's leave to relay one connection. It is dropped when the tunnel closes.
pub trait TunnelPermit: Send + Sync {
    /// The target has sent its first bytes.
    fn note_answered(&self);
}
