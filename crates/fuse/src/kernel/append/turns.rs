//! The turns to append that the mount keeps between a call's [pieces](super::pieces).

use std::collections::HashMap;

use client::AppendTurn;
use fuser::INodeNo;
use parking_lot::Mutex;
use protocol::size::Reach;
use tokio::sync::watch;

use crate::kernel::size::raises::Raises;
use crate::kernel::write::Write;

#[derive(Default)]
pub(crate) struct Turns {
    /// The nodes whose locks the mount is waiting for.
    nodes: Mutex<HashMap<INodeNo, Slot>>,
    /// The raises of the kernel's size that began outside a turn.
    raises: Raises,
}

#[derive(Default)]
struct Slot {
    /// It is taken out while it is used.
    held: Option<Held>,
    /// Whether the turn has had an append whose pieces are known by the kernel's size.
    holds_raises: bool,
    /// Nothing is sent. It is dropped when the turn ends.
    end: watch::Sender<()>,
}

pub(super) struct Held {
    pub turn: AppendTurn,
    /// None if the last piece was surely the last of its call.
    pub next: Option<NextPiece>,
}

#[derive(Clone, Copy)]
pub(super) struct NextPiece {
    /// The offset that the kernel will give it.
    pub offset: u64,
    /// Where it belongs.
    pub place: Reach,
    /// How often the mount had changed the kernel's size by then. None if that size was already `offset`.
    pub size_changes: Option<u64>,
}

impl Turns {
    /// While this is so, an append must not go into the file's buffer.
    pub(crate) fn has(&self, node: INodeNo) -> bool {
        self.nodes.lock().contains_key(&node)
    }

    /// From now on the node's turn is kept.
    pub(super) fn begin(&self, node: INodeNo) {
        self.nodes.lock().entry(node).or_default();
    }

    /// From now on raises wait for the end of the node's turn. Returns once those that began earlier have ended.
    pub(super) fn hold_raises(&self, node: INodeNo) -> impl Future<Output = ()> {
        self.nodes.lock().entry(node).and_modify(|slot| slot.holds_raises = true);
        self.raises.outlast(node)
    }

    pub(super) fn take(&self, node: INodeNo) -> Option<Held> {
        self.nodes.lock().get_mut(&node)?.held.take()
    }

    /// The turn ends here, unless a thread is queued for the lock to end it later.
    pub(super) fn keep(&self, node: INodeNo, held: Held) {
        if let Some(slot) = self.nodes.lock().get_mut(&node) {
            slot.held = Some(held);
        }
    }

    /// Whether this write can be a later piece of an append.
    pub(crate) fn expects(&self, write: &Write) -> bool {
        let nodes = self.nodes.lock();
        let next = nodes.get(&write.file.node()).and_then(|slot| slot.held.as_ref()?.next.as_ref());
        next.is_some_and(|next| next.offset == write.offset)
    }

    /// Waits until the node has no turn that holds raises. The next one does not go on until the result is dropped.
    pub(crate) async fn admit_raise(&self, node: INodeNo) -> watch::Sender<()> {
        loop {
            let mut ended = match self.nodes.lock().get(&node).filter(|slot| slot.holds_raises) {
                Some(slot) => slot.end.subscribe(),
                None => return self.raises.begin(node),
            };
            let _always_closed = ended.changed().await;
        }
    }

    /// For a moment at which no append to this node is under way.
    pub(crate) fn end(&self, node: INodeNo) {
        let ended = self.nodes.lock().remove(&node);
        drop(ended);
    }

    pub(crate) fn end_if(&self, node: INodeNo, is_closed: impl FnOnce() -> bool) {
        let mut nodes = self.nodes.lock();
        let ended = (nodes.contains_key(&node) && is_closed()).then(|| nodes.remove(&node));
        drop((nodes, ended));
    }
}
