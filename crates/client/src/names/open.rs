//! Opening files: one commit for a client's first descriptor on a file, and nothing for the others.

use protocol::FileId;
use protocol::namespace::{
    Attributes, Body, Contents, Create, Hold, Inode, Open, OpenOptions, Opened, Permissions, Place, Refusal,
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
    /// Whether it was there already. If so, nobody has checked that the caller may open it.
    pub existed: bool,
}

impl Client {
    /// Opens a regular file.
    pub async fn open(&self, id: FileId) -> Result<Handle> {
        loop {
            if let Some(handle) = Handle::reopen(self, id) {
                return Ok(handle);
            }
            let (reservation, inode) =
                self.with_hold(|hold| self.ask(Open { id, truncate: false, hold })).await?;
            if let Some(handle) = self.adopt(reservation, &inode).await? {
                return Ok(handle);
            }
        }
    }

    /// Opens a regular file and empties it.
    pub async fn open_truncated(&self, id: FileId) -> Result<Handle> {
        let (reservation, inode) = self.with_hold(|hold| self.ask(Open { id, truncate: true, hold })).await?;
        self.await_cut(&inode).await?;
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
            return Ok(file);
        }
        layout.check().map_err(|_| Refusal::Invalid)?;
        self.servers().fetch_unknown(self.meta(), &layout.groups).await?;
        Ok(File::new(self.servers(), id, layout.clone(), *generation, *mtime_order))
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
            None => self.open(inode.attributes.id).await,
        }
    }
}
