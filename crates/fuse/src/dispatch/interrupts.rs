//! Giving up on a request because its caller was signalled.
//!
//! Once the mount has read a request, its caller cannot even be killed until there is a reply. The kernel
//! does report a signal, but only the first, and without saying which. Programs do not expect `EINTR` from a
//! disk, so that report ends only a wait for a lock. For all else the mount looks, while a request is slow,
//! whether a signal is pending that will end the caller.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::RequestId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::caller::signals::{SIGNAL_POLL, is_doomed};
use crate::caller::thread::Thread;

/// The requests that end at the kernel's report of a signal.
#[derive(Clone, Default)]
pub(crate) struct Interrupts(Arc<Mutex<HashMap<RequestId, oneshot::Sender<()>>>>);

impl Interrupts {
    /// Starts to listen for a report about one request.
    pub(crate) fn listen(&self, request: RequestId) -> Interrupt {
        let (report, reported) = oneshot::channel();
        self.0.lock().insert(request, report);
        Interrupt { all: self.clone(), request, reported }
    }

    /// Passes on the kernel's report.
    pub(crate) fn report(&self, request: RequestId) {
        self.0.lock().remove(&request);
    }
}

/// One request's place among the [`Interrupts`].
pub(crate) struct Interrupt {
    all: Interrupts,
    request: RequestId,
    /// Closed by the report.
    reported: oneshot::Receiver<()>,
}

impl Drop for Interrupt {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.request);
    }
}

/// What makes the mount abandon a request.
pub(crate) enum GiveUpOn {
    /// Any signal.
    Signal(Interrupt),
    /// A signal that ends this thread.
    Death(Thread),
    /// Any signal, once the request is slow: the best that can be done for a caller that we cannot see.
    SignalIfSlow(Interrupt),
    /// The request runs until it ends by itself.
    Nothing,
}

impl GiveUpOn {
    /// Waits for the signal.
    pub(crate) async fn signalled(&mut self) {
        match self {
            Self::Signal(interrupt) => drop((&mut interrupt.reported).await),
            Self::SignalIfSlow(interrupt) => {
                tokio::time::sleep(4 * SIGNAL_POLL).await;
                drop((&mut interrupt.reported).await);
            }
            Self::Nothing => std::future::pending().await,
            Self::Death(thread) => loop {
                tokio::time::sleep(SIGNAL_POLL).await;
                if thread.status().is_ok_and(|status| is_doomed(&status)) {
                    return;
                }
            },
        }
    }
}
