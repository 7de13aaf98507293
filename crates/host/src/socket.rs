//! A TCP socket that follows its task from one [lane](crate::lanes) to another.
//!
//! Tokio ties a socket to the runtime that registered it. If it stayed there, the home thread would have to notice every
//! packet, and wake the lane for it.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::lanes::{Place, current_place};

/// The receiving half of a connection.
pub trait Incoming: AsyncRead + Send + Unpin {
    /// Lets a read that is waiting, and every later one, sleep until this many bytes are there or the connection ends. The
    /// caller must be sure that so many will come. It starts at 1.
    fn set_low_water(&mut self, bytes: usize) -> io::Result<()>;
}

/// One clone reads, and another writes.
#[derive(Clone)]
pub(crate) struct Socket(Arc<Mutex<Registered>>);

struct Registered {
    /// `None` if a move has failed, which closes it.
    stream: Option<TcpStream>,
    place: Place,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(Registered { stream: Some(stream), place: current_place() })))
    }

    /// The stream, registered where the calling task runs.
    pub(crate) fn here(&self) -> io::Result<MappedMutexGuard<'_, TcpStream>> {
        let (mut registered, place) = (self.0.lock(), current_place());
        if std::mem::replace(&mut registered.place, place) != place
            && let Some(stream) = registered.stream.take()
        {
            registered.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        MutexGuard::try_map(registered, |it| it.stream.as_mut())
            .map_err(|_| io::ErrorKind::NotConnected.into())
    }

    /// Tells the peer that no more will be sent, though the reader may live on.
    pub(crate) fn end_writing(&self) {
        if let Some(stream) = &self.0.lock().stream {
            // It fails only if the connection has ended already.
            _ = rustix::net::shutdown(stream, rustix::net::Shutdown::Write);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.here()?).poll_read(context, buffer)
    }
}

impl Incoming for Socket {
    #[allow(unsafe_code, reason = "rustix does not have SO_RCVLOWAT")]
    fn set_low_water(&mut self, bytes: usize) -> io::Result<()> {
        let (socket, bytes) = (self.here()?, libc::c_int::try_from(bytes).unwrap_or(libc::c_int::MAX));
        let len = size_of_val(&bytes) as libc::socklen_t;
        // SAFETY: the kernel reads `len` bytes, which is the size of `bytes`.
        let status = unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                (&raw const bytes).cast(),
                len,
            )
        };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.here()?).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.here()?).poll_write_vectored(context, parts)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.here()?).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.here()?).poll_shutdown(context)
    }
}
