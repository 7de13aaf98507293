//! Puts many commands into one entry of the log, when they come faster than entries commit.
//!
//! An entry has costs of its own: it passes through Raft's core, is stored, and is read back and encoded for each follower. While
//! few entries are uncommitted, each command gets one at once, so a lone caller waits for nobody. Beyond that, commands gather
//! until an entry commits or a batch is full. Each keeps its own request id and answer, and is applied exactly as if it had
//! an entry to itself. `journal/leader-throughput.md` has the measurements.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::meta::RequestId;
use tokio::sync::{mpsc, oneshot};

use crate::types::Answers;

/// Commands begin to gather when this many entries are uncommitted.
const ENTRIES_AT_ONCE: usize = 16;
/// The tables are locked while a batch is applied, which takes about a millisecond at this length.
const BATCH_COMMANDS_MAX: usize = 32;
/// A batch is also full at this size, so that a large command travels almost alone.
const BATCH_BYTES: usize = 16 << 10;

/// A command, and the caller that waits for its answer. Each caller has one at most, which bounds the queue.
pub(crate) struct Proposal {
    pub request: Option<RequestId>,
    pub command: Bytes,
    /// It is dropped if the command has no answer.
    pub answer: oneshot::Sender<Bytes>,
}

/// Has `commit` commit and apply the proposals, until no more can come.
pub(crate) async fn run<F: Future<Output = Answers>>(
    mut proposals: mpsc::UnboundedReceiver<Proposal>,
    commit: impl Fn(Vec<(Option<RequestId>, Bytes)>) -> F,
) {
    let (mut gathered, mut uncommitted) = (Vec::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            Some(()) = uncommitted.next() => {}
            proposal = proposals.recv() => match proposal {
                Some(proposal) => gathered.push(proposal),
                None => return,
            },
        }
        if uncommitted.len() < ENTRIES_AT_ONCE || is_full(&gathered) {
            // A caller that has gone may have been followed by a successor, so its command is best left out.
            let waiting = gathered.drain(..).filter(|it: &Proposal| !it.answer.is_closed());
            let (commands, callers): (Vec<_>, Vec<_>) =
                waiting.map(|it| ((it.request, it.command), it.answer)).unzip();
            if !commands.is_empty() {
                uncommitted.push(answer(commit(commands), callers));
            }
        }
    }
}

fn is_full(batch: &[Proposal]) -> bool {
    batch.len() >= BATCH_COMMANDS_MAX || batch.iter().map(|it| it.command.len()).sum::<usize>() >= BATCH_BYTES
}

async fn answer(commit: impl Future<Output = Answers>, callers: Vec<oneshot::Sender<Bytes>>) {
    for (answer, caller) in commit.await.into_iter().zip(callers) {
        let _caller_is_gone = answer.map(|answer| caller.send(answer));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    /// Proposes all the commands at once, to a log that answers each with itself. Returns the entries' lengths.
    async fn entries_for(commands: Vec<Bytes>) -> Vec<usize> {
        let ((queue, proposals), log) = (mpsc::unbounded_channel(), RefCell::new(Vec::new()));
        let commit = async |batch: Vec<(Option<RequestId>, Bytes)>| {
            log.borrow_mut().push(Vec::from_iter(batch.iter().map(|(_, command)| command.clone())));
            tokio::time::sleep(Duration::from_millis(1)).await;
            Vec::from_iter(batch.into_iter().map(|(_, command)| Some(command)))
        };
        let callers = join_all(commands.iter().cloned().map(|command| {
            let (answer, answered) = oneshot::channel();
            assert!(queue.send(Proposal { request: None, command, answer }).is_ok());
            answered
        }));
        let answers = tokio::select! {
            () = run(proposals, commit) => panic!("the queue is still open"),
            answers = callers => answers,
        };
        assert_eq!(Vec::from_iter(answers.into_iter().flatten()), commands);
        assert_eq!(log.borrow().concat(), commands);
        log.take().iter().map(Vec::len).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_shares_entries_and_each_caller_gets_its_own_answer_in_order() {
        let numbers = |count| Vec::from_iter((0..count).map(|number: usize| Bytes::from(number.to_string())));
        assert_eq!(entries_for(numbers(ENTRIES_AT_ONCE)).await, [1; ENTRIES_AT_ONCE]);
        let entries = entries_for(numbers(ENTRIES_AT_ONCE + 2 * BATCH_COMMANDS_MAX + 5)).await;
        assert_eq!(entries[ENTRIES_AT_ONCE..], [BATCH_COMMANDS_MAX, BATCH_COMMANDS_MAX, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn large_commands_do_not_share_an_entry() {
        assert_eq!(entries_for(vec![vec![0; BATCH_BYTES].into(); 40]).await, [1; 40]);
    }
}
