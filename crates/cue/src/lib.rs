//! The names of rare paths through the code.
//!
//! A path logs its cue in the field `rare`, as in `tracing::debug!(rare = Cue::OfferDeclined.text())`. Simulated tests wait for a cue so that
//! they can strike at that step, and `./test` demands that the simulator's seeds reach every one.

use std::fmt;

macro_rules! cues {
    ($($cue:ident = $text:literal,)*) => {
        /// A rare path.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Cue {
            $(#[doc = $text] $cue,)*
        }

        impl Cue {
            /// Every one, in the order of their texts.
            pub const ALL: &[Self] = &[$(Self::$cue),*];

            /// How a log shows it.
            pub fn text(self) -> &'static str {
                match self {
                    $(Self::$cue => $text,)*
                }
            }
        }
    };
}

impl fmt::Display for Cue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.text())
    }
}

cues! {
    Abdication = "abdication",
    AwaitedServerRemoved = "awaited server removed",
    BackupCopiesTheTables = "backup copies the tables",
    BackupTakesEntriesAmongItsPages = "backup takes entries among its pages",
    BallotRefusedAgain = "ballot refused again",
    BarComplete = "bar complete",
    BarLiftedUnused = "bar lifted unused",
    BarWidened = "bar widened",
    BatchReadFromItsCopy = "batch read from its copy",
    BrokenInvariant = "broken invariant",
    BufferLostWithItsLease = "buffer lost with its lease",
    BufferedWriteFailed = "buffered write failed",
    CachedBytesConfirmed = "cached bytes confirmed",
    ChangeSentAgain = "change sent again",
    CleanStop = "clean stop",
    ClientOutlivedItsLease = "client outlived its lease",
    CodeRemoved = "code removed",
    CodeSet = "code set",
    Compaction = "compaction",
    CompactionSent = "compaction sent",
    CutSentAgain = "cut sent again",
    DamagedVoterSetAside = "damaged voter set aside",
    Decode = "decode",
    DecodeTimedOut = "decode timed out",
    DeferredAFragment = "deferred a fragment",
    DeferredFragmentNeeded = "deferred fragment needed",
    DiskBelowItsFloor = "disk below its floor",
    DiskWentBack = "disk went back",
    EntrustedWithAFragment = "entrusted with a fragment",
    CalledUpForAnAbsentHolder = "called up for an absent holder",
    ExcusedByCounting = "excused by counting",
    ExcusedFromARecord = "excused from a record",
    ExhaustedMemberMissesATruncate = "exhausted member misses a truncate",
    FenceLifted = "fence lifted",
    FetchedForCache = "fetched for the cache",
    FileExtendedOverAWriteInDoubt = "file extended over a write in doubt",
    FilesLostBeyondTheCode = "files lost beyond the code",
    FilesSettledToFreeTheirLeftovers = "files settled to free their leftovers",
    FillRefusedUnderACompaction = "fill refused under a compaction",
    FilledInUnderAFloor = "filled in under a floor",
    FloorSet = "floor set",
    FloorsRaised = "floors raised",
    FormatFileMended = "format file mended",
    FormersReleased = "formers released",
    FragmentsSentToBeStaged = "fragments sent to be staged",
    FreedAnAbandonedStagedFragment = "freed an abandoned staged fragment",
    GroupLearnt = "group learnt",
    GroupsFencedForALock = "groups fenced for a lock",
    HealedAFragment = "healed a fragment",
    HedgedToASpareSeat = "hedged to a spare seat",
    HungDisk = "hung disk",
    IndexRebuilt = "index rebuilt",
    InheritedAHeader = "inherited a header",
    KeptAFragment = "kept a fragment",
    LastBatchRepaired = "last batch repaired",
    LeadHandedToAMetadataNode = "lead handed to a metadata node",
    LeaseLapsed = "lease lapsed",
    LockWaitsForItsChanges = "lock waits for its changes",
    LogCutForRoom = "log cut for room",
    LogSalvaged = "log salvaged",
    MachineFrozen = "machine frozen",
    MachineSuspended = "machine suspended",
    MarkedByCounting = "marked by counting",
    Migrated = "migrated",
    MoreThanTwoServersLost = "more than two servers lost",
    MountEvicted = "mount evicted",
    MountHearsOfItsEviction = "mount hears of its eviction",
    Move = "move",
    NamesLookedUp = "names looked up",
    NarrowRecord = "narrow record",
    NarrowRecordMadeWide = "narrow record made wide",
    NewEpochToDecideAfresh = "new epoch to decide afresh",
    NewEpochToSettle = "new epoch to settle",
    NewVoter = "new voter",
    NoProxyAnswered = "no proxy answered",
    NoTimeToDecode = "no time to decode",
    OfferConfirmedAsAHedge = "offer confirmed as a hedge",
    OfferConfirmedAtOnce = "offer confirmed at once",
    OfferConfirmedByAMember = "offer confirmed by a member",
    OfferDeclined = "offer declined",
    OfferOutvoted = "offer outvoted",
    OldCopyNoticed = "old copy noticed",
    OldDiskAimedAtAVoter = "old disk aimed at a voter",
    OpenWaitsForARecall = "open waits for a recall",
    OutdatedVoterElected = "outdated voter elected",
    PermitOfferedAfterADenial = "permit offered after a denial",
    PositionsDeliveredForASync = "positions delivered for a sync",
    PrimedAGroup = "primed a group",
    ReadFromReadAhead = "read from read-ahead",
    ReadFromCache = "read from the cache",
    ReadLeaseDenied = "read lease denied",
    ReadLeaseRecalled = "read lease recalled",
    ReadRacedABufferedWrite = "read raced a buffered write",
    ReaderAsksForProofOfAServingLease = "reader asks for proof of a serving lease",
    ReaderWaitsForASettler = "reader waits for a settler",
    ReclaimedARecord = "reclaimed a record",
    ReclaimedInTheBackground = "reclaimed in the background",
    RecordOffered = "record offered",
    RecordSentAfterItsIntent = "record sent after its intent",
    RecordsRefused = "records refused",
    RecoveredFromABackup = "recovered from a backup",
    Registration = "registration",
    Relayed = "relayed",
    RepeatedRequest = "repeated request",
    Replace = "replace",
    RequestWaitsForAServingLease = "request waits for a serving lease",
    RerunOverALostClaim = "rerun over a lost claim",
    RescuedARecord = "rescued a record",
    RottenFragment = "rotten fragment",
    SalvagedFromDamagedCopies = "salvaged from damaged copies",
    SeatGivenBack = "seat given back",
    SeatGivenUp = "seat given up",
    SecondRound = "second round",
    SectorSpoiltAtAPowerCut = "sector spoilt at a power cut",
    ServiceReminded = "service reminded",
    ServiceRestored = "service restored",
    ServingLeaseFromPeers = "serving lease from peers",
    SettledByDropping = "settled by dropping",
    SettledByFillingIn = "settled by filling in",
    SettlementCommitted = "settlement committed",
    SeveralServersSilent = "several servers silent",
    ShardDisputed = "shard disputed",
    SizeAskedPastABusyLink = "size asked past a busy link",
    SkippedAMember = "skipped a member",
    SlowLeader = "slow leader",
    SnapshotInstalled = "snapshot installed",
    SnapshotSent = "snapshot sent",
    SpareSeatInPlaceOfAFailedOne = "spare seat in place of a failed one",
    StagedForAFill = "staged for a fill",
    StagedFragmentsSealed = "staged fragments sealed",
    StoreReopened = "store reopened",
    StuckRoundProbesAServer = "stuck round probes a server",
    SurveyByAProxy = "survey by a proxy",
    TookOverFromAFormer = "took over from a former",
    TruncateCancelledForAnUnlock = "truncate cancelled for an unlock",
    TruncateMissedItsBar = "truncate missed its bar",
    TruncateRecallsPermits = "truncate recalls permits",
    TwoServersLost = "two servers lost",
    UnreadableBlock = "unreadable block",
    UnreadableFragment = "unreadable fragment",
    VoterRenewed = "voter renewed",
    VoterShortOfRoom = "voter short of room",
    VotersChanged = "voters changed",
    WriteBufferedUnderAClaim = "write buffered under a claim",
    WriteFencedForAnUnlock = "write fenced for an unlock",
    WriteHasWaitedForRoom = "write has waited for room",
    WriteHeldBackByABar = "write held back by a bar",
    WriteStampedAgain = "write stamped again",
    WriterFenced = "writer fenced",
    WritersFenced = "writers fenced",
    WritersWaitForACompaction = "writers wait for a compaction",
}
