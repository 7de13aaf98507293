//! Each file's fencing token, below which its writes are refused: see [`FileEvent::Fenced`].

use protocol::{FencingToken, FileEvent, FileId};

use super::schema::{TOKENS, object_key};
use super::{Result, Shard};

impl Shard<'_, '_> {
    /// Zero unless the file has been fenced.
    pub(crate) fn token(&self, file: FileId) -> Result<FencingToken> {
        let row = self.tables.get(TOKENS, &object_key(self.shard_id, file))?;
        Ok(row.map(|(token, _)| token).unwrap_or_default())
    }

    pub(super) fn raise_token(&mut self, file: FileId, token: FencingToken) -> Result<()> {
        let key = object_key(self.shard_id, file);
        match self.tables.get(TOKENS, &key)? {
            Some((known, _)) if known >= token => return Ok(()),
            Some((_, logged)) => self.unlog(logged),
            None => {}
        }
        let logged = self.log_fact(file, FileEvent::Fenced(token))?;
        self.tables.put(TOKENS, &key, &(token, logged));
        Ok(())
    }
}
