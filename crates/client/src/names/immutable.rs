//! `chattr +i` and `chattr -i`.

use protocol::FileId;
use protocol::namespace::{ExcludeWriters, Refusal, SetImmutable};

use super::Client;
use crate::{Error, Result};

impl Client {
    /// Makes a regular file or a directory immutable, or mutable again. A file that is open for writing on any node is
    /// refused with [`Refusal::TextBusy`].
    pub async fn set_immutable(&self, id: FileId, is_immutable: bool) -> Result<()> {
        let set = |token| self.ask(SetImmutable { id, is_immutable, token });
        match set(None).await {
            Err(Error::Refused(Refusal::Unfenced)) => {}
            outcome => return outcome,
        }
        self.despite_late_closes(|| async {
            let token = self.meta().call(ExcludeWriters { file: id, except: None }).await??;
            set(Some(token)).await
        })
        .await
    }
}
