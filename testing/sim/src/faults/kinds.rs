//! The kinds of fault, and how often a plan draws each.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// `kill -9` of a daemon, perhaps in the middle of a disk job.
    Crash,
    /// `SIGTERM`, and a restart.
    CleanStop,
    PowerLoss,
    /// Every machine loses power at once.
    Blackout,
    /// A blackout that also spoils one sector on most daemons. Nothing may be lost by it, so it is no loss.
    BadSectors,
    /// A process is stopped, or its machine is suspended, or is frozen with all its clocks.
    Pause,
    /// As many storage servers as a write can do without, m - 1, are paused, cut off or powered off together.
    /// Only plans with m > 2 have it.
    Silence,
    /// One machine is cut off from all others, one way or both. If for long, it is replaced and lives on.
    Isolation,
    /// The machines fall into two sides, or some paths between them are cut.
    Partition,
    Resets,
    SlowLink,
    SlowDisk,
    /// One daemon's disk stops answering, or every daemon's.
    HungDisk,
    ClockJump,
    /// Some clients cannot reach one server, so that their records have no more holders than they must.
    BlindSpot,
    /// A client dies, often with its last write delivered to only some members.
    ClientDeath,
    /// A client that has just buffered a write under a claim dies, is paused or is cut off. Only plans with write-behind have it.
    HolderLoss,
    FullDisk,
    FailingDisk,
    Growth,
    Drain,
    /// The administrator gives new files another code. Only plans with several codes have it.
    NewCode,
    /// A loss: a daemon comes back with an empty disk.
    Wipe,
    /// A loss: a daemon comes back with an earlier copy of its disk.
    OldDisk,
    /// A loss: a storage server never comes back.
    Destruction,
    /// A loss: every metadata node and one storage server are wiped at once.
    Decapitation,
    /// A loss: bits flip, or sectors become unreadable, on one disk.
    Rot,
    /// A storage server runs for a while without its disk. What it stores meanwhile is a loss.
    Unmounted,
    /// A loss: `recover` is run, or old copies of every voter are put back. One server's whole disk may go back too.
    /// See [`crate::scenarios::restores`].
    Restore,
}

impl Fault {
    pub(crate) const ALL: [(u32, Self); 25] = [
        (2, Self::CleanStop),
        (4, Self::BlindSpot),
        (4, Self::Crash),
        (4, Self::PowerLoss),
        (1, Self::Blackout),
        (2, Self::BadSectors),
        (3, Self::Pause),
        (4, Self::Isolation),
        (4, Self::Partition),
        (2, Self::Resets),
        (2, Self::SlowLink),
        (2, Self::SlowDisk),
        (2, Self::HungDisk),
        (2, Self::ClockJump),
        (4, Self::ClientDeath),
        (1, Self::FullDisk),
        (1, Self::FailingDisk),
        (1, Self::Growth),
        (1, Self::Drain),
        (2, Self::Wipe),
        (3, Self::OldDisk),
        (1, Self::Destruction),
        (1, Self::Decapitation),
        (2, Self::Rot),
        (2, Self::Unmounted),
    ];

    /// Whether the design promises that applications ride it out.
    pub(crate) fn is_single(self) -> bool {
        !matches!(
            self,
            Self::Blackout
                | Self::BadSectors
                | Self::Partition
                | Self::BlindSpot
                | Self::HolderLoss
                | Self::FullDisk
                | Self::Unmounted
                | Self::Restore
        )
    }

    pub(crate) fn is_loss(self) -> bool {
        matches!(
            self,
            Self::Wipe
                | Self::OldDisk
                | Self::Destruction
                | Self::Decapitation
                | Self::Rot
                | Self::Unmounted
                | Self::Restore
        )
    }
}
