//! The door that needs neither root nor FUSE: the client library, straight to the servers.

use std::io;

use client::namespace::{Access, OpenOptions};
use client::{Client, Handle};
use tokio::runtime;

use crate::{Door, OpenFile};

/// One or more clients, each with connections of its own, as mounts have. Ranks take them in turn.
pub struct Library {
    /// A runtime with worker threads, on which the clients were made.
    pub runtime: runtime::Handle,
    /// At least one.
    pub clients: Vec<Client>,
}

struct LibraryFile {
    runtime: runtime::Handle,
    client: Client,
    handle: Handle,
}

impl Library {
    fn open_with(
        &self,
        rank: usize,
        open: impl AsyncFnOnce(&Client) -> client::Result<Handle>,
    ) -> io::Result<Box<dyn OpenFile>> {
        let client = self.clients[rank % self.clients.len()].clone();
        let handle = finish(&self.runtime, open(&client))?;
        Ok(Box::new(LibraryFile { runtime: self.runtime.clone(), client, handle }))
    }
}

impl Door for Library {
    fn create(&self, rank: usize, path: &str, access: Access) -> io::Result<Box<dyn OpenFile>> {
        let options = OpenOptions { access, ..OpenOptions::default() };
        self.open_with(rank, async |client| client.create_path(path, options).await)
    }

    fn open(&self, rank: usize, path: &str) -> io::Result<Box<dyn OpenFile>> {
        self.open_with(rank, async |client| client.open_path(path).await)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        finish(&self.runtime, self.clients[0].remove_path(path))
    }
}

impl OpenFile for LibraryFile {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        finish(&self.runtime, async { self.handle.write_all(offset, bytes).await })
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<usize> {
        finish(&self.runtime, self.handle.read_into(offset, out))
    }

    fn sync(&self) -> io::Result<()> {
        finish(&self.runtime, self.handle.sync())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(finish(&self.runtime, self.handle.measure())?.size)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        finish(&self.runtime, self.client.truncate(self.handle.id(), size))
    }
}

/// Runs a call on the rank's own thread, which so does its own encoding and verifying.
fn finish<T>(runtime: &runtime::Handle, call: impl Future<Output = client::Result<T>>) -> io::Result<T> {
    let explain =
        |error: client::Error| io::Error::new(io::Error::from_raw_os_error(error.errno()).kind(), error);
    runtime.block_on(call).map_err(explain)
}
