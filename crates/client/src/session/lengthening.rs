//! An `ftruncate` that only lengthens a file is an extension, as for `fallocate`, if this client is the file's only writer.
//!
//! A cut does more than set the length: it also covers every delayed write of a process that has died. An extension does not. So it is
//! used only where no such write can exist, because all earlier writers have reported that they left none, and this client has none
//! unfinished. With writers on other nodes that cannot be known, and the truncate makes a cut.
//!
//! Another node may open the file once this client has checked that it is alone. Its plain writes then count as made after the
//! truncate, since an extension changes no byte. An append would not, because it might land at the old end and reach past the new one.
//! So the extension takes the appends' turn. `testing/model/shared_truncates.cc` checks these rules.

use protocol::namespace::{Attributes, Body, Changes, Credentials, Describe, SET_ID_BITS};

use super::Handle;
use super::buffer::WHOLE_FILE;
use crate::Result;

impl Handle {
    /// Like [`Self::set_attributes_as`], but with no cut if the change only lengthens the file and that is safe.
    ///
    /// If it fails, the file may still become longer afterwards, as it may after a failed write.
    pub async fn resize_as(&self, user: Credentials, changes: Changes) -> Result<Attributes> {
        match Box::pin(self.try_lengthen(&user, changes)).await? {
            Some(attributes) => Ok(attributes),
            None => self.set_attributes_as(user, changes).await,
        }
    }

    /// None if it has changed nothing, and a cut is needed.
    async fn try_lengthen(&self, user: &Credentials, changes: Changes) -> Result<Option<Attributes>> {
        let (session, id, client) = (&self.0.watch.session, self.id(), self.0.client.as_user(user.clone()));
        // A truncate to the same size is left to a cut, which frees what `fallocate` has set aside beyond the end.
        let known =
            session.size_as_only_writer(id).filter(|known| changes.size > Some(known.written.reach.end));
        let Some((size, known)) = changes.size.zip(known) else { return Ok(None) };
        // The service must have noted a takeover by this node, which it does for a truncate but not for a mere open.
        if !session.state.lock().files.get(&id).is_some_and(|open| open.has_taken_over)
            || session.truncate_key(user, id, changes, true).await?.is_none()
            || !self.may_change_unlocked().await
        {
            return Ok(None);
        }
        let turn = self.await_append_turn().await?;
        // This confirms the lease that `known` rests on.
        let inode = client.ask(Describe(id)).await?;
        let Body::File(contents) = &inode.body else { return Ok(None) };
        let is_plain = inode.attributes.mode & SET_ID_BITS == 0 && inode.attributes.require_mutable().is_ok();
        if !is_plain || contents.may_lack_writes || session.size_as_only_writer(id) != Some(known) {
            return Ok(None);
        }
        let handle = turn.handle();
        // A dead caller's truncate may have been waiting under its bar, and have made the file longer than `size`.
        if handle.around_buffer(WHOLE_FILE, handle.file().extend_from(size)).await?.end > size {
            return Ok(None);
        }
        Ok(Some(contents.measured(inode.attributes, size, self.learnt().1)))
    }
}
