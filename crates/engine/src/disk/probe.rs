//! Makes a few calls to an idle disk, so that the [watchdog](super::watchdog) can notice if it hangs.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use host::{BLOCK, DiskFile, Host};
use tokio::time::sleep;

use crate::disk::aligned::AlignedBuffer;
use crate::disk::directory::Directory;
use crate::error::Result;

const PROBE_PERIOD: Duration = Duration::from_secs(5);

/// The probe's file has this name only while it is being opened.
const PROBE_FILE: &str = "probe";

/// Writes, syncs and reads one block every few seconds, and logs when the disk hangs and when it returns.
pub(crate) async fn run(host: &Host, directory: &Arc<Directory>) -> Infallible {
    directory.watchdog.log_changes(host);
    let (prober, mut file) = (host.with_own_thread(), None);
    loop {
        sleep(PROBE_PERIOD).await;
        let (job, _under_way) = (directory.clone(), directory.watchdog.begin("probe"));
        // An error is an answer, and the engine's own calls will meet it too.
        let probed = prober.unblock(move || probe(&job, file)).await;
        file = probed.inspect_err(|error| tracing::debug!(%error, "could not probe the disk")).ok();
    }
}

fn probe(directory: &Directory, file: Option<Arc<dyn DiskFile>>) -> Result<Arc<dyn DiskFile>> {
    let file = file.map_or_else(|| directory.nameless_file(PROBE_FILE), Ok)?;
    let mut memory = AlignedBuffer::default();
    let block = memory.get(BLOCK);
    block.fill(0);
    file.write_at(0, block)?;
    file.sync()?;
    file.read_at(0, block)?;
    Ok(file)
}
