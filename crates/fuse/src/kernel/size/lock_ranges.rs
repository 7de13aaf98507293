//! Puts a lock that counts from `SEEK_END` at the file's true end.
//!
//! The kernel turns such a range into offsets by the size that it keeps, and the request does not say that it has. If that size is
//! far, the offsets show it. Otherwise the mount reads the caller's `struct flock`. If it cannot, that size usually
//! [follows the file's end](super::blind). Where it may not have, the mount refuses the lock and corrects the size, so that the call
//! succeeds when it is repeated.

use std::io;
use std::mem::offset_of;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use fuser::Errno;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::leads::own_stat;
use crate::kernel::open_files::OpenFile;
use crate::kernel::size::state::Lag;

/// The last byte of a range that has no end.
const ENDLESS: u64 = i64::MAX as u64;

/// What a caller has counted a range from.
enum Origin {
    /// The range starts this far after the end of the file.
    End(i64),
    Elsewhere,
    /// The caller is in a system call that the mount can see but cannot decode, such as a 32-bit ARM program's.
    Undecoded,
    /// The mount cannot see the caller, or that is a kernel thread.
    Unknown,
}

impl Files {
    /// The range that the caller of a request about a lock has meant. An unlock is never refused.
    pub(crate) async fn true_range(
        &self,
        caller: &Caller,
        file: &OpenFile,
        range: RangeInclusive<u64>,
        is_unlock: bool,
    ) -> Result<RangeInclusive<u64>> {
        let (first, last) = range.clone().into_inner();
        let origin = match self.inodes.size(file.node(), |size| size.far_origin_of(first)).flatten() {
            Some(far) => Origin::End(first.wrapping_sub(far).cast_signed()),
            None => origin_in_call(caller).await?,
        };
        match origin {
            Origin::End(distance) => {
                let start =
                    file.handle.measure().await?.size.checked_add_signed(distance).ok_or(Errno::EINVAL)?;
                let end = if last == ENDLESS { last.max(start) } else { start.saturating_add(last - first) };
                if end <= ENDLESS { Ok(start..=end) } else { Err(Errno::EOVERFLOW.into()) }
            }
            Origin::Undecoded | Origin::Unknown if !is_unlock && range != (0..=ENDLESS) => {
                Box::pin(self.refuse_if_in_doubt(caller, file, origin, last)).await.map(|()| range)
            }
            Origin::Undecoded | Origin::Unknown | Origin::Elsewhere => Ok(range),
        }
    }

    async fn refuse_if_in_doubt(
        &self,
        caller: &Caller,
        file: &OpenFile,
        origin: Origin,
        last: u64,
    ) -> Result<()> {
        let node = file.node();
        let kept = || self.inodes.size(node, |size| size.likely()).flatten().unwrap_or(0);
        let (before, lag, came) = (kept(), self.lag(node), Instant::now());
        // Otherwise the caller may be MPI-IO, which repeats no lock.
        let stays_near =
            self.inodes.size(node, |size| size.appenders) != Some(0) || self.inodes.may_have_pages(node);
        let is_in_doubt = match lag {
            Some(Lag::Any) => true,
            Some(Lag::TooLarge) => stays_near,
            None if self.has_blind_caller(node) => false,
            // The size does not follow the end here, because the mount can trace the file's other users.
            None => matches!(origin, Origin::Undecoded),
        };
        if !is_in_doubt {
            return Ok(());
        }
        let size = file.handle.measure().await?.size;
        let covers_either_meaning = last == ENDLESS && size > before;
        // The size may have caught up between the call and its request.
        let corrected = || self.inodes.size(node, |size| size.corrected).flatten();
        let was_corrected = || lag.is_some() && corrected().is_some_and(|when| when + JOB_TIMEOUT > came);
        if (size == before || covers_either_meaning) && !was_corrected() {
            return Ok(());
        }
        // This node's own writes may have changed the size meanwhile. They are over once the inode's lock has been free.
        self.pass_lock(caller, node).await?;
        if (before.min(kept())..=before.max(kept())).contains(&size) && !was_corrected() {
            return Ok(());
        }
        self.through_alias(caller, node, |path| own_stat(|| path.metadata())).await?;
        self.outlast_lag(node).await?;
        tracing::warn!(
            "refused a lock that may count from an old end of the file, because its call cannot be read; repeat it"
        );
        Err(Errno::ENOLCK.into())
    }
}

async fn origin_in_call(caller: &Caller) -> Result<Origin> {
    let call = Call::of(caller).await?.filter(|call| call.number == libc::SYS_fcntl);
    let Some(thread) = caller.thread else { return Ok(Origin::Unknown) };
    let Some(call) = call else {
        let is_in_call =
            blocking_pool::require(caller.uid, JOB_TIMEOUT, move || Call::is_in_any(thread)).await?;
        return Ok(if is_in_call { Origin::Undecoded } else { Origin::Unknown });
    };
    let read = move || -> io::Result<Origin> {
        let memory = thread.memory()?;
        let field = |offset: usize, width: usize| {
            let mut bytes = [0; 8];
            memory.read_exact_at(&mut bytes[..width], call.argument(2).saturating_add(offset as u64))?;
            io::Result::Ok(match width {
                2 => i16::from_ne_bytes([bytes[0], bytes[1]]).into(),
                4 => i32::from_ne_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]).into(),
                _ => i64::from_ne_bytes(bytes),
            })
        };
        // The start comes a word into the structure, and the length follows it. A 32-bit program has a short form of both.
        let is_short = [libc::F_GETLK, libc::F_SETLK, libc::F_SETLKW].contains(&(call.argument(1) as i32));
        let width = if is_short { call.word } else { 8 };
        // A negative length counts back from the start.
        let distance = field(call.word, width)?.saturating_add(field(call.word + width, width)?.min(0));
        let is_from_end = field(offset_of!(libc::flock, l_whence), 2)? == libc::SEEK_END.into();
        Ok(if is_from_end { Origin::End(distance) } else { Origin::Elsewhere })
    };
    // The memory may be a mapping of a file on this mount.
    Ok(blocking_pool::require(caller.uid, JOB_TIMEOUT, move || run_apart(read))
        .await?
        .unwrap_or(Origin::Unknown))
}
