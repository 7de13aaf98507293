//! Switches that break the product on purpose, to show that the simulator's checks can fail.
//!
//! They exist only with debug assertions, as in tests and `cargo xtask sim`. In a release build they compile away.

macro_rules! rules {
    ($($(#[$doc:meta])* $rule:ident,)*) => {
        /// A rule to break.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Sabotage {
            $($(#[$doc])* $rule,)*
        }

        impl Sabotage {
            /// Every one.
            pub const ALL: &[Self] = &[$(Self::$rule),*];
        }
    };
}

rules! {
    /// A member answers before what it did is on disk.
    AckBeforeDisk,
    /// A write returns when k members have it.
    AckAtK,
    /// A writer ignores a higher version in an acknowledgement.
    SkipSecondRound,
    /// A writer's first round is stored, whatever lies beneath it.
    SkipIntent,
    /// A member leaves intents out of the version that it names.
    ForgetIntents,
    /// A writer goes on after its caller has died.
    WriteForDeadCaller,
    /// A call's records beyond the end of the file are sent all at once.
    GrowOutOfOrder,
    /// A writer keeps its generation when it hears of a later truncate.
    IgnoreGeneration,
    /// A node dates files by its own clock, though the storage servers contradict it.
    TrustOwnClock,
    /// A writer ignores a compaction's floor.
    IgnoreFloor,
    /// Any record that one member knows counts as complete.
    TrustAnyRecord,
    /// A reader takes a hole for zeros below a size that it got after the lookup.
    SizeAfterLookup,
    /// A member stores a record under a read lease.
    WriteUnderLease,
    /// A member acknowledges a rival's staged write without telling the holder of a claim.
    StageUnderClaim,
    /// A member acknowledges a bar without telling the holders of claims.
    BarUnderClaim,
    /// A holder goes on accepting writes while its sessions' renewals are overdue.
    BufferAfterTerm,
    /// Readers and compactions take a claim's open bytes for a hole.
    ReadClaimAsHole,
    /// A size leaves out the claims past the stored end.
    SizeWithoutClaims,
    /// A holder tells a `stat` that it has accepted no write.
    HideAcceptedWrites,
    /// A member grants a claim on bytes that have been written.
    ClaimOverData,
    /// A stream that ends drops the record that it was filling, and releases those bytes.
    ReleaseAcceptedWrites,
    /// A holder answers a read from the bytes that it keeps, though its claim may have ended.
    ReadKeptBytesWithoutClaim,
    /// A holder goes on using its lease on the file's end after a recall.
    KeepRecalledEnd,
    /// A flush takes a version above the writes that came after its claim.
    FlushOverLaterWrites,
    /// The service lets a file be renamed or linked without having its claims closed.
    RenameOverClaims,
    /// A rerun leaves the rest of a dead stream that it has rewritten.
    LeaveLostStreams,
    /// A server promises a claim room that it does not have.
    ClaimWithoutRoom,
    /// A member holds a flush back under a truncate's bar.
    FlushUnderBar,
    /// `syncfs` does not wait for streams.
    SyncAllWithoutStreams,
    /// A writer releases a lost claim although it had the file open beside the holder.
    ReleaseForNeighbour,
    /// A descriptor ends a dead stream to which it has not written.
    ReleaseForBystander,
    /// A descriptor ends a dead stream although writes that the stream is known to have made are still lost.
    ReleaseKnownWrites,
    /// A descriptor ends a dead stream although part of that stream's last record is still on top.
    ReleaseAfterPatch,
    /// A write under a lock on a range is buffered.
    ClaimUnderRangeLock,
    /// A member stores a write while a truncate's bar stands.
    WriteUnderBar,
    /// A member does not tell the watchers of mapped pages of a record.
    NeverTellWatchers,
    /// A client that has written a mapping back does not wait for the other watchers.
    WriteBackUntold,
    /// A member acknowledges a truncate under a read lease.
    TruncateUnderLease,
    /// A member goes on granting leases on bytes that it is recalling.
    LeaseDespiteWriter,
    /// A member keeps a read lease no longer than its reader does.
    NoLeaseMargin,
    /// A server that starts does not wait for the read leases of its earlier run to end.
    ForgetLeasesAtStart,
    /// A replacement does not wait for its predecessor's read leases to end.
    ForgetLeasesAtFence,
    /// A reader uses bytes whose lease has run out.
    ReadAfterLease,
    /// A reader keeps the bytes that it has read ahead through its own write.
    KeepOverOwnWrite,
    /// A server that restarts counts itself caught up at once.
    TrustOldDisk,
    /// A node uses a folder that lies behind its anchor.
    IgnoreAnchor,
    /// A server that registers below its floor counts as one that has merely restarted.
    IgnoreDiskFloor,
    /// A server reports a position that is not on its disk yet.
    ReportPositionEarly,
    /// A lock passes on before the service has stored the positions of the members that know its epoch to be settled.
    FenceWithoutFloors,
    /// A group is told that an epoch is settled, and is not given the marks that made that true.
    SettleWithoutMarks,
    /// A replacement counts as blank at once, though its former may yet answer.
    WaitForNoFormer,
    /// A member takes a settler's fill beneath a compaction, and stays open to that compaction.
    FillUnderCompaction,
    /// A member takes requests of an earlier epoch.
    AcceptOldEpoch,
    /// A reader takes m + 1 members that may be frozen for enough, though a copy of one may have gone on with the group.
    OverlookFrozenOriginal,
    /// Members outside a group's core count as witnesses, though they never hear of narrow records.
    WitnessOutsideCore,
    /// A server answers clients though its serving lease has ended.
    ServeWithoutLease,
    /// A forced removal does not wait for the leaver's serving lease to end.
    ForceWithoutWaiting,
    /// A server that may have been frozen does not say so in its answers.
    TrustFrozenClock,
    /// A group that may have lost writes to a forced removal serves what it has.
    SuspectNothing,
    /// A member drops a record that higher ones cover, though they are not marked.
    ReclaimEarly,
    /// A member whose overlap scan stopped short names only the versions that it saw.
    TrustPartialScan,
    /// A member does not heal a fragment that it has found damaged.
    KeepRot,
    /// A member frees a fragment as soon as it finds one bad block in it.
    FreeDamaged,
    /// A member frees no fragment's space.
    LeakFragments,
    /// A checkpoint goes into one of the index's two files, so that nothing can repair it.
    SkipMirror,
    /// A damaged last batch is dropped as torn whenever it has no receipt, though most are durable without one.
    TrustLazyReceipts,
    /// A client releases a lock while a change that was made under it has no outcome.
    UnlockEarly,
    /// A client releases a lock without cancelling a truncate that is in doubt.
    CancelNoTruncate,
    /// A lock passes on once its holder's groups have new epochs, before its records are settled.
    FenceWithoutSettling,
    /// The settler fills in a record that was dropped before a lock passed on, and has come back on an old disk.
    FillSettledEpoch,
    /// The service applies a truncate that arrives after its lock has passed on.
    AcceptLateTruncate,
    /// An open returns without waiting for the permits to buffer that it ends.
    OpenWithoutRecall,
    /// The service commits a truncate while other clients have permits to buffer.
    TruncateUnderBuffers,
    /// A client goes on sending its buffered writes after its lease has lapsed.
    FlushAfterLapse,
    /// The service ends a lapsed lease without fencing the files on which it had permits to buffer.
    FenceNoBuffers,
    /// The service keeps a file's new fencing token from the storage servers.
    FenceNoWriters,
    /// An open fences a lapsed writer although other writers of the file are live.
    FenceBesideLiveWriter,
    /// A writer that has been fenced goes on under its client's next lease.
    ResumeFencedWriter,
    /// A new leader moves directories before every client has claimed its leases on inodes.
    MoveBeforeClaims,
    /// The service keeps a file's size although a writer has ended without reporting its writes.
    KeepUnreportedSize,
    /// A leader shows the sizes of closed files although a restore may have made it forget a writer.
    ShowSizesInDoubt,
    /// Only its file's groups get a stamp that reveals a truncate by name.
    TruncateUnrevealed,
    /// A writer that widens a file ignores the cut that its first group names.
    WidenPastCut,
    /// A barred member lets a writer widen the file.
    WidenUnderBar,
    /// A bar is complete although the file's first group has named a greater width.
    IgnoreWidth,
    /// A change is committed before the clients that cache its inodes have dropped them.
    ChangeBeforeRecall,
    /// An inode is leased to a cache between a change's admission and its commit.
    CacheDuringChange,
    /// A cache answers with neither a term nor a confirmation.
    CacheWithoutTerm,
    /// A new leader does not wait for the terms that earlier ones gave to caches.
    ForgetCachesAtElection,
    /// The read cache keeps a file's bytes when its inode is recalled.
    CachedBytesOverRecall,
    /// It keeps them when its own client opens the file for writing, or truncates it.
    CachedBytesOverOwnChange,
    /// It answers by itself with no term.
    CachedBytesWithoutTerm,
    /// With no term, it does not compare the servers' headers with its own.
    CachedBytesUnconfirmed,
    /// It serves page faults under a watch that has lapsed since it was set.
    CachedPagesOverLapse,
    /// A file is deleted with its last name, though it is open.
    DeleteOpenFiles,
    /// A file in the trash gets its tombstone when it leaves limbo.
    BuryTrashed,
    /// The trash's clock follows the leader's time of day.
    AgeTrashByTimeOfDay,
    /// A full server fails a write whatever the trash holds.
    FailWritesBesideTrash,
    /// The metadata service seats an odd number of voters, and trusts those that have restarted.
    OddVoters,
    /// One member's list of a file's records is taken to show its holes.
    ListHolesFromOneMember,
    /// A voter that has restarted counts in full before it has caught up.
    TrustRestartedVoters,
    /// The metadata service applies every change as root, trusting the check that its client made.
    TrustCaller,
    /// A file's new bytes are not added to its directories.
    MiscountDirectories,
    /// The metadata service takes new names and attributes however full its voters' disks are.
    GrowWithoutRoom,
    /// The metadata service carries out a retried request again.
    RepeatRetries,
    /// A metadata service that was restored from an old copy goes on as if it had forgotten nothing.
    IgnoreRestore,
    /// A server that has had a seat twice answers for the second time from the shard of the first.
    AnswerFromEarlierShard,
    /// A server that gets its seat back frees what it had there.
    FreeEarlierShard,
    /// A new leader goes on counting file ids from the last that it knows.
    CountFileIds,
    /// `fsync` neither has marks stored nor tells the service how far the members' disks have got.
    SyncWithoutEvidence,
    /// An offer counts as complete on k + 1 tentative holders.
    CompleteOfferEarly,
    /// An offer is confirmed once k members have it.
    ConfirmAtK,
    /// A member takes an offer beneath a higher record.
    OfferBeneathHigher,
    /// A member takes an offer in a range that is not vacant.
    OfferOverRecords,
    /// A staged fragment leaves its range vacant.
    OfferOverIntents,
    /// A member stages the offers that it declines.
    StageDeclinedOffer,
    /// Records are offered even if k is no more than m.
    OfferAtAnyCode,
    /// A client offers in an epoch that it does not know k + 1 members to have entered.
    OfferInUnprovenEpoch,
    /// An offer that is sent again carries a cursor from after its caller was last seen alive.
    OfferWithLateCursor,
    /// A member takes an offer that was on its way when it named the file's frontier.
    OfferBeyondFrontier,
    /// A client offers records without knowing that the members are in their epoch, or what their clocks say.
    OfferUnprimed,
    /// The settler counts no tentative holder against an offer.
    NeverOutvote,
    /// The settler counts every tentative holder against an offer.
    OutvoteWithAll,
    /// The settler counts a tentative holder against an offer though its disk is known to have gone back.
    OutvoteOnceBlank,
    /// The settler fills in an offer without first having k + 1 members keep a fragment.
    FillUnstaged,
    /// With spare seats, any k + 1 members are a quorum, even if few of them are in the core.
    QuorumWithoutCore,
    /// With spare seats, m members of the core are a witness set, as they are without.
    WitnessAsWithoutSpares,
    /// An offer goes to spare seats before a majority of the core has taken it.
    OfferAroundCore,
    /// A member is excused from healing a record that is one fragment short.
    ExcuseEarly,
    /// A member is excused from healing a record on the word that a server held it, though that has restarted since.
    TrustRestartedHolder,
    /// A blank member that adopts a header counts as one that has only restarted.
    AdoptAsSound,
    /// A successor never counts against an offer that its former held only tentatively.
    HandOverAsFirm,
    /// A client takes the headroom in an open's reply as exact, though that lacks its latest writes.
    HeadroomAfreshAtOpen,
    /// The service names a quota's headroom without measuring the files that have been written.
    HeadroomUnmeasured,
}

thread_local! {
    /// The rule that this thread's simulation breaks.
    pub static SABOTAGE: std::cell::Cell<Option<Sabotage>> = const { std::cell::Cell::new(None) };
}

/// Whether to break a rule.
#[inline]
pub fn sabotaged(rule: Sabotage) -> bool {
    cfg!(debug_assertions) && SABOTAGE.get() == Some(rule)
}
