//! The commands and inodes of format 9, as its release defined them. Never change these: they say what is on users' disks.
//!
//! A wrapper around a number is encoded as that number, so ids are plain integers here.

use serde::{Deserialize, Serialize};

macro_rules! frozen {
    ($($item:item)*) => { $(#[derive(Serialize, Deserialize)] $item)* };
}

type Code = (u8, u8);
type Name = Vec<u8>;

frozen! {
    pub enum Command { Format(Formatting), Cluster(Cluster), Namespace(Box<Namespace>), History(History) }

    pub enum Formatting { Begin(Format), Finish }
    pub struct Format { cluster: u64, servers: u32, code: Option<Code> }

    pub enum History {
        TakeOver { leadership: u64, recovery: u64, stamps: Vec<Stamp>, announced: u16 },
        Remind(Remind),
        Establish(u16),
    }
    pub struct Stamp { era: u16, leadership: u64, position: u64, groups: u32 }
    pub struct Remind {
        seen: Option<Stamp>, groups: Vec<Group>, tombstones: Vec<Tombstone>, server_list: Option<ServerList>,
    }
    pub struct Tombstone { first: u64, last: u64 }
    pub struct ServerList { id: ServerListId, servers: Vec<(u64, String)>, outgrown: Option<u64> }
    pub struct ServerListId { leadership: u64, number: u64 }
    pub struct Group {
        id: u32, epoch: u32, code: Code, members: Vec<Member>, settler: u8, founded: u32, lineage: Vec<(u16, u32)>,
        unconfirmed: bool,
    }
    pub struct Member {
        server: u64, address: String, boot: u64, since: u32, joined: u32, formers: Vec<Former>, forced: bool,
    }
    pub struct Former { server: u64, address: String, forced: bool }

    pub enum Cluster {
        Register { request: Register, settlers: Vec<(u32, u8)> },
        Found { code: Code, first_code: Option<Code>, unit: u32, chunk: Option<u32>, groups: Vec<(Code, Vec<u64>)> },
        Grow { first: u32, groups: Vec<(Code, Vec<u64>)> },
        SetCode { code: Code, first_code: Option<Code> },
        Amend(Vec<GroupChange>),
        Assign(u64, AdminState),
        Forget(Vec<u64>),
        Delivered(Vec<(u64, u64)>),
        Object(DrainError),
        Confirm(Vec<(u32, (u16, u32))>),
        SwitchCapabilities { off: bool },
        RaiseBar { file: u64, groups: Vec<u32>, size: u64, patience: std::time::Duration },
        LiftBars(Vec<(u64, u64)>),
        SkipBar(u64, u64),
        Force(u64, Vec<u32>),
        ClearRestarts(Doubt),
        RaiseFloor { server: u64, floor: Position },
    }
    pub struct Position { run: u64, count: u64 }
    pub struct Register {
        server: u64, boot: u64, process: u64, build: String, address: String, domain: String, space: Space,
        seen: Option<Stamp>, shards: Vec<At>,
    }
    pub struct Space { used: u64, free: u64, total: u64 }
    pub struct At { group: u32, epoch: u32 }
    pub struct GroupChange { at: At, settler: u8, released: u32, successors: Vec<(u8, u64)> }
    pub enum AdminState { Serve, Drain, Gone }
    pub enum Doubt { Grants, Opens }
    pub enum DrainError {
        Unknown,
        Down,
        Running,
        WouldLoseData { group: u32, sound: u64, needed: u64 },
        NoSpare { group: u32, width: u64 },
        TooFewVoters,
        NoRoom { needed: u64, room: u64 },
        MayHoldLastCopy { groups: u64, undecodable: u64, group: u32, sound: u64, needed: u64 },
    }

    pub struct Namespace { now: u64, caller: Credentials, may_grow: bool, may_permit: bool, change: Change }
    pub struct Credentials { uid: u32, gid: u32, groups: Vec<u32>, locks_under: Option<u64> }
    pub enum Change {
        MakeRoot,
        Make { place: Place, permissions: Permissions, blueprint: Blueprint },
        Create { place: Place, permissions: Permissions, options: OpenOptions, hold: Hold, intent: Intent },
        Link { id: u64, place: Place },
        Unlink(Place),
        RemoveDirectory(Place),
        Rename { from: Place, to: Place, mode: RenameMode },
        SetAttributes(SetAttributes),
        SetStriping { directory: u64, striping: Striping },
        SetXattr { id: u64, name: Name, value: Vec<u8>, mode: XattrMode },
        RemoveXattr { id: u64, name: Name },
        Open { id: u64, access: u8, truncate: bool, hold: Hold, intent: Intent, bar: Option<WriteBarrier> },
        Close { lease: u64, holds: Vec<u64> },
        BeginLease { holds: Vec<(u64, u64)> },
        EndLease(u64),
        LapseLease(u64),
        LeaveLimbo(Vec<u64>),
        NoSpace,
        Retake { lease: u64, holds: Vec<(u64, u64)> },
        LinkOrphan { id: u64, layout: Layout },
        UnlinkDeleted(Place),
        SetUnderLock { hold: Hold, change: SetAttributes },
        Exchange { file: u64, hold: Hold, usage: Usage },
        BuryAbandoned(u64, Vec<u64>),
        LapseInPart { lease: u64, settled: Vec<u64>, kept: Vec<u64> },
        ReserveIds(u64),
        UseIds(u64),
    }
    pub struct Place { parent: u64, name: Name }
    pub struct Permissions { mode: u16, uid: u32, gid: u32 }
    pub enum Blueprint { File(Striping), Directory, Symlink(Name), Special(Kind, u32) }
    pub enum Kind { File, Directory, Symlink, Fifo, Socket, CharDevice, BlockDevice }
    pub struct Striping {
        unit: Option<u32>, count: Option<u32>, code: Option<Code>, buffered: Option<bool>, disjoint: Option<bool>,
    }
    pub struct Layout {
        code: Code, first_code: Option<Code>, unit: u32, chunk: u32,
        #[serde(rename = "runs", serialize_with = "super::as_runs")] groups: Vec<u32>, seed: u64,
    }
    pub struct OpenOptions { exclusive: bool, truncate: bool, access: u8, striping: Striping }
    pub struct Hold { lease: u64, id: u64 }
    pub struct Intent { wanted: Option<u64>, buffered_mount: bool, disjoint_mount: bool }
    pub struct Usage { write_only: bool, wanted: Option<u64> }
    pub enum RenameMode { Replace, NoReplace, Exchange }
    pub enum XattrMode { Any, Create, Replace }
    pub struct SetAttributes {
        id: u64, changes: Changes, written: u64, open_for_writing: bool, lease: Option<u64>, bar: Option<WriteBarrier>,
    }
    pub struct Changes {
        mode: Option<u16>, uid: Option<u32>, gid: Option<u32>, size: Option<u64>, atime: Option<SetTime>,
        mtime: Option<SetTime>,
    }
    pub enum SetTime { Now, At { seconds: i64, nanos: u32 } }
    pub struct WriteBarrier { file: u64, generation: u64, leadership: u64 }

    pub struct Node { attributes: Attributes, detail: Detail }
    pub struct Attributes {
        id: u64, kind: Kind, mode: u16, links: u32, uid: u32, gid: u32, device: u32, size: u64, atime: Time, mtime: Time,
        ctime: Time,
    }
    pub struct Time { seconds: i64, nanos: u32 }
    pub enum Detail {
        File { layout: Layout, mtime_order: u64, buffered: bool, disjoint: bool, has_changed_owner: bool, made_in: u16 },
        Directory { parent: u64, height: u64, last_cookie: u64, striping: Striping },
        Symlink(Name),
        Special,
    }
}
