//! Lets a call wait for the raises of the kernel's size that are under way.

use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The sizes that are being measured, to raise the kernel's. One from before a truncate would undo a seek's lowering.
#[derive(Default)]
pub(crate) struct Raises(Mutex<Vec<(INodeNo, watch::Receiver<()>)>>);

impl Raises {
    /// It lasts until the result is dropped.
    pub(crate) fn begin(&self, node: INodeNo) -> watch::Sender<()> {
        let (end, ended) = watch::channel(());
        let mut raises = self.0.lock();
        raises.retain(|(_, ended)| ended.has_changed().is_ok());
        raises.push((node, ended));
        end
    }

    /// Waits for those that have begun.
    pub(crate) async fn outlast(&self, node: INodeNo) {
        let begun = Vec::from_iter(self.0.lock().iter().filter(|(other, _)| *other == node).cloned());
        for (_, mut ended) in begun {
            // Nothing is ever sent, so the only change is the end.
            let _ = ended.changed().await;
        }
    }
}
