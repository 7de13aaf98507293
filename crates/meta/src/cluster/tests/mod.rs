//! The tables and the reconciler together, with servers whose reports the test dictates.

mod codes;
mod files;
mod findings;
mod groups;
mod maintenance;
mod truncates;

pub(crate) use truncates::next_bar;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use engine::Engine;
use host::Host;
use layout::Code;
use protocol::cluster::{Heartbeat, Register, SeatReport, Space, Traffic, WantSpareSeats};
use protocol::quorum::MemberState;
use protocol::status::Status;
use protocol::{Boot, Group, Seats, ServerId};
use tokio::time::Instant;

use super::heartbeats::Attendance;
use super::{Command, Tuning, apply, founding};
use crate::cluster::map::ClusterMap;
use crate::cluster::reconciler::Reconciler;
use crate::cluster::report::status;
use crate::cluster::report::status::Chronicle;
use crate::cluster::snapshot::ClusterSnapshot;

const DISK: Space = Space { used: 100, free: 900, total: 1000 };

struct Cluster {
    engine: Engine,
    attendance: Attendance,
    reconciler: Reconciler,
    chronicle: Chronicle,
    founded: Instant,
    started: Instant,
    now: Instant,
    /// The servers that send heartbeats.
    running: BTreeSet<u64>,
    /// Those of them that never finish healing.
    lagging: BTreeSet<u64>,
    /// Those that have only the header of an unmarked compaction.
    awaiting_compaction: BTreeSet<u64>,
    /// Those that have an unmarked write of an earlier epoch.
    unmarked: BTreeSet<u64>,
    /// Those that refuse overwrites for lack of compactions.
    bloated: BTreeSet<u64>,
    disks: BTreeMap<u64, Space>,
    traffic: BTreeMap<u64, Traffic>,
    _directory: tempfile::TempDir,
}

impl Cluster {
    /// With the default code, but none wider than 8+2.
    async fn formatted(servers: u64) -> Self {
        let counted = servers.min(11) as usize;
        Self::with_code(servers, Code::default_for(counted, counted).unwrap()).await
    }

    async fn with_code(servers: u64, code: Code) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut cluster = Self {
            engine: Engine::open(&Host::real(), directory.path(), engine::Options::default()).await.unwrap(),
            attendance: Attendance::default(),
            reconciler: Reconciler::default(),
            chronicle: Chronicle::default(),
            founded: Instant::now(),
            started: Instant::now(),
            now: Instant::now(),
            running: BTreeSet::new(),
            lagging: BTreeSet::new(),
            awaiting_compaction: BTreeSet::new(),
            unmarked: BTreeSet::new(),
            bloated: BTreeSet::new(),
            disks: BTreeMap::new(),
            traffic: BTreeMap::new(),
            _directory: directory,
        };
        (0..servers).for_each(|server| cluster.start(server));
        cluster.pass(1);
        cluster.apply(Command::WantSpareSeats(WantSpareSeats::by_default(Some(code))));
        cluster.apply(founding::command(&cluster.survey(), Some(code)).unwrap());
        cluster.pass(20);
        cluster
    }

    fn start(&mut self, server: u64) {
        self.start_at(server, &format!("host{server}"));
    }

    fn start_at(&mut self, server: u64, address: &str) {
        let boot = Boot(self.roster().revision);
        let request = Register {
            trusts_clock: true,
            is_blank: false,
            server: ServerId(server),
            boot,
            process: Default::default(),
            build: String::new(),
            address: address.into(),
            domain: address.into(),
            space: DISK,
            seen: None,
            shards: Vec::new(),
        };
        self.apply(Command::Register { request, settlers: Vec::new() });
        self.running.insert(server);
    }

    fn stop(&mut self, servers: impl IntoIterator<Item = u64>) {
        servers.into_iter().for_each(|server| _ = self.running.remove(&server));
    }

    fn change_leader(&mut self) {
        (self.attendance, self.reconciler, self.started) =
            (Attendance::default(), Reconciler::default(), self.now);
    }

    /// Each second, the running servers report and the reconciler acts.
    fn pass(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let roster = self.roster();
            for &server in &self.running {
                self.attendance.hear(Arc::new(self.heartbeat(&roster, server)), self.now, &Tuning::default());
            }
            let survey = self.survey();
            self.chronicle.record(&survey, true);
            self.reconciler.decide(&survey).into_iter().for_each(|command| self.apply(command));
        }
    }

    fn heartbeat(&self, roster: &ClusterMap, id: u64) -> Heartbeat {
        let (server, wanted) = (ServerId(id), u64::from(self.lagging.contains(&id)));
        let seat = |group: &Group| SeatReport {
            at: group.at(),
            standing: MemberState::CaughtUp,
            fenced: false,
            wanted,
            withheld: 0,
            volunteered: 0,
            lacks_room_to_heal: false,
            damaged: 0,
            wanted_bytes: wanted,
            undecided: 0,
            stranded: false,
            needs_a_former: false,
            needs_a_member: false,
            awaits_room: false,
            has_stuck_compaction: false,
            has_marked_earlier: !self.unmarked.contains(&id),
            oldest_unfinished: None,
            lacks_cut: false,
            leans_on_formers: false,
            lacks_compaction: self.awaiting_compaction.contains(&id),
            uninformed: Seats::default(),
            silent: Seats::default(),
        };
        let (boot, space) = (roster.servers[&server].boot, self.disks.get(&id).copied().unwrap_or(DISK));
        Heartbeat {
            server,
            boot,
            space,
            needs_compaction: self.bloated.contains(&id),
            seats: roster.groups_of(server).map(seat).collect(),
            traffic: self.traffic.get(&id).copied().unwrap_or_default(),
            ..Heartbeat::default()
        }
    }

    fn apply(&self, command: Command) {
        apply(&mut self.engine.lock(), command).unwrap();
    }

    fn roster(&self) -> Arc<ClusterMap> {
        Arc::new(ClusterMap::load(&self.engine.lock()).unwrap())
    }

    fn survey(&self) -> ClusterSnapshot {
        let (roster, pulses) = (self.roster(), self.attendance.pulses.clone());
        ClusterSnapshot {
            roster,
            pulses,
            absent: Vec::new(),
            unreachable: self.attendance.unreachable(),
            earlier_silences: Default::default(),
            hung: self.attendance.hung.clone(),
            refuses_force: false,
            starts: self.attendance.starts.clone(),
            time: protocol::Timestamp((self.now - self.founded).as_nanos() as u64),
            tuning: Tuning::default(),
            started: self.started,
            now: self.now,
        }
    }

    fn status(&mut self) -> Status {
        let survey = self.survey();
        status::describe(&survey, &self.chronicle, &self.reconciler.plan(&survey), &[])
    }

    fn seats(&self, server: u64) -> usize {
        self.roster().groups_of(ServerId(server)).len()
    }

    fn former_seats(&self, server: u64) -> usize {
        self.roster().former_groups_of(ServerId(server)).len()
    }
}
