//! Opening files: one commit for a client's first descriptor on a file, and for the others only a check of
//! the mode, which root skips.

use protocol::FileId;
use protocol::namespace::{
    Access, Attributes, Body, Contents, Create, Credentials, Hold, Inode, Open, OpenOptions, Opened,
    Permissions, Place, Refusal,
};

use super::Client;
use crate::session::Reservation;
use crate::{Error, File, Handle, Result};

/// A file that [`Client::create`] has opened.
pub struct Created {
    /// The new descriptor.
    pub handle: Handle,
    /// The file's attributes, with its size.
    pub attributes: Attributes,
    /// Whether it was there already.
    pub existed: bool,
}

impl Client {
    /// Opens a regular file, which the caller must be allowed to read and write.
    pub async fn open(&self, id: FileId) -> Result<Handle> {
        self.open_for(id, Access::READ_WRITE).await
    }

    /// Opens a regular file. It is up to the caller to use the handle for nothing beyond `access`.
    pub async fn open_for(&self, id: FileId, access: Access) -> Result<Handle> {
        loop {
            if let Some(handle) = Handle::reopen(self, id) {
                return self.check_access(id, access).await.map(|()| handle);
            }
            let (reservation, inode) =
                self.with_hold(|hold| self.ask(Open { id, access, truncate: false, hold })).await?;
            if let Some(handle) = self.adopt(reservation, &inode).await? {
                return Ok(handle);
            }
        }
    }

    /// Opens a regular file for reading and writing, and empties it.
    pub async fn open_truncated(&self, id: FileId) -> Result<Handle> {
        self.open_truncated_for(id, Access::READ_WRITE).await
    }

    /// Like [`Client::open_for`], but empties the file, which the caller must also be allowed to write.
    pub async fn open_truncated_for(&self, id: FileId, access: Access) -> Result<Handle> {
        if self.session().is_locked(id) {
            // A truncate under a lock must be a request of its own, which the lock's release can cancel.
            let handle = self.open_for(id, access).await?;
            return self.truncate(id, 0).await.map(|()| handle);
        }
        let open = async {
            let opened = self.with_hold(|hold| self.ask(Open { id, access, truncate: true, hold })).await?;
            self.await_cut(&opened.1).await.map(|()| opened)
        };
        let (reservation, inode) = self.session().around_buffer(id, open).await?;
        self.adopt_or_open(reservation, &inode).await
    }

    /// Opens a regular file, making it if there is none. Any other kind of thing with the name is refused.
    pub async fn create(
        &self,
        parent: FileId,
        name: &[u8],
        permissions: Permissions,
        options: OpenOptions,
    ) -> Result<Created> {
        if options.truncate {
            self.drain_by_name(parent, name).await?;
        }
        let create = |hold| self.ask(Create { place: Place::new(parent, name), permissions, options, hold });
        let (reservation, Opened { inode, existed }) = self.with_hold(create).await?;
        if existed && options.truncate {
            self.await_cut(&inode).await?;
        }
        let handle = self.adopt_or_open(reservation, &inode).await?;
        let attributes =
            if existed && !options.truncate { self.measured(inode).await? } else { inode.attributes };
        Ok(Created { handle, attributes, existed })
    }

    /// The data path of a regular file, brought up to date with its inode. It is shared if the file is open.
    pub(super) async fn file(&self, id: FileId, contents: &Contents) -> Result<File> {
        let Contents { layout, generation, mtime_order } = contents;
        if let Some(file) = self.session().file(id) {
            file.learn(*generation, *mtime_order);
            return Ok(file.for_user(self.credentials().uid));
        }
        layout.check().map_err(|_| Refusal::Invalid)?;
        self.servers().fetch_unknown(self.meta(), &layout.groups).await?;
        Ok(File::new(self.servers(), id, layout.clone(), *generation, *mtime_order)
            .for_user(self.credentials().uid))
    }

    /// Sends an open with a fresh hold, and again under the next lease if this one turns out to have lapsed.
    async fn with_hold<T, F>(&self, open: impl Fn(Hold) -> F) -> Result<(Reservation<'_>, T)>
    where
        F: Future<Output = Result<T>>,
    {
        loop {
            let reservation = self.session().reserve_hold().await?;
            match open(reservation.hold()).await {
                Err(Error::Refused(refusal)) => {
                    reservation.refused(&refusal);
                    if refusal != Refusal::Lapsed {
                        return Err(refusal.into());
                    }
                }
                opened => return Ok((reservation, opened?)),
            }
        }
    }

    async fn adopt(&self, reservation: Reservation<'_>, inode: &Inode) -> Result<Option<Handle>> {
        let id = inode.attributes.id;
        let Body::File(contents) = &inode.body else { return Err(Refusal::Invalid.into()) };
        Ok(Handle::adopt(self, reservation, id, self.file(id, contents).await?))
    }

    async fn adopt_or_open(&self, reservation: Reservation<'_>, inode: &Inode) -> Result<Handle> {
        match self.adopt(reservation, inode).await? {
            Some(handle) => Ok(handle),
            // The service has allowed this open already, and a new file's mode may not allow a second.
            None => {
                let id = inode.attributes.id;
                let _held = self.as_user(Credentials::ROOT).open(id).await?;
                Ok(Handle::reopen(self, id).ok_or(Refusal::NotFound)?)
            }
        }
    }
}
