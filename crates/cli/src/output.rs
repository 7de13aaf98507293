//! Results on stdout. One that cannot be written is a failure, unless its reader has merely seen enough.

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};

/// The reader, such as `head`, has gone. That ends a command quietly.
#[derive(Debug, thiserror::Error)]
#[error("nobody reads the output")]
pub struct Unread;

pub fn emit(text: &str) -> Result<()> {
    let mut out = std::io::stdout().lock();
    match out.write_all(text.as_bytes()).and_then(|()| out.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(Unread.into()),
        written => written.context("cannot write the output"),
    }
}
