//! Voters on simulated machines, which replicate a list of numbers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use engine::{Table, Tables};
use host::Task;
use protocol::meta::{RequestId, Voter};
use protocol::wire;
use simhost::{Node, Tracing, World};
use stripeline_consensus::{Config, FIRST_FREE_TABLE, Leadership, NotLeader, Replica, Tuning, VoterId};
use tokio::time::{sleep, timeout};
use transport::{ClusterKey, Service};

const LIST: Table<u64, u64> = Table::new(FIRST_FREE_TABLE);

/// Appends a number, and answers with its position.
fn apply(tables: &mut Tables, command: &[u8]) -> Result<Bytes, engine::Error> {
    let position = tables.range(LIST, ..).next_back().transpose()?.map_or(0, |(last, _)| last + 1);
    tables.put(LIST, &position, &wire::decode(command).expect("a number"));
    Ok(wire::encode(&position))
}

/// Runs a scenario from each of several seeds. The voters start as one cluster, led by the first.
pub fn scenario(voters: usize, test: impl AsyncFn(&mut Cluster)) {
    let seeds = std::env::var("SEEDS").map_or(8, |seeds| seeds.parse().expect("a number of seeds"));
    for seed in 0..seeds {
        println!("seed {seed}");
        let run = simhost::run(seed, Tracing::Off, async |world| {
            let whole = async { test(&mut Cluster::form(world, voters).await).await };
            timeout(Duration::from_secs(3600), whole).await.expect("the scenario got stuck");
        });
        run.outcome.expect("the scenario ran to its end");
    }
}

pub struct Process {
    pub replica: Arc<Replica>,
    _port: Task,
}

pub struct Cluster {
    pub world: World,
    pub machines: Vec<Node>,
    pub processes: Vec<Process>,
}

pub async fn boot(machine: &Node) -> Process {
    let host = machine.boot();
    let (key, address) = (ClusterKey::from_bytes([1; 32]), format!("{}:1", machine.name()));
    let tuning = Tuning { engine: engine::Options::tiny(), snapshot_every: 32, message_bytes: 64 };
    let config = Config {
        dir: "/voter".into(),
        address: address.clone(),
        key: key.clone(),
        server: None,
        apply,
        last_stamp: Arc::new(|| None),
        tuning,
    };
    let replica = Arc::new(Replica::start(&host, config));
    let port = transport::serve(&host, &address, key, vec![(Service::Raft, replica.handler())]).await;
    Process { replica, _port: port.expect("a free port") }
}

impl Cluster {
    async fn form(world: World, voters: usize) -> Self {
        let machines: Vec<_> = (0..voters).map(|number| world.node(&format!("v{number}"))).collect();
        let processes = futures::future::join_all(machines.iter().map(boot)).await;
        let cluster = Self { world, machines, processes };
        let mut founders = BTreeMap::new();
        for (voter, process) in cluster.processes.iter().enumerate() {
            founders.insert(process.replica.enlist().await, cluster.node(voter));
        }
        cluster.processes[0].replica.found(founders).await;
        cluster.await_catch_up().await;
        cluster
    }

    fn node(&self, voter: usize) -> Voter {
        Voter { address: format!("v{voter}:1"), server: None }
    }

    /// Makes the voters whoever is on the machines now.
    pub async fn enlist_all(&self) {
        let (_, tenure) = self.leader().await;
        let mut ids = std::collections::BTreeSet::new();
        for (voter, process) in self.processes.iter().enumerate() {
            let id = process.replica.enlist().await;
            tenure.admit(id, self.node(voter)).await.expect("the leader stays");
            ids.insert(id);
        }
        tenure.appoint(ids).await.expect("the leader stays");
        self.await_catch_up().await;
    }

    /// Starts one more machine, and has the leader send it the log.
    pub async fn add_learner(&mut self) -> VoterId {
        let number = self.machines.len();
        self.machines.push(self.world.node(&format!("v{number}")));
        self.processes.push(boot(&self.machines[number]).await);
        let id = self.processes[number].replica.enlist().await;
        self.leader().await.1.admit(id, self.node(number)).await.expect("the leader stays");
        id
    }

    pub async fn await_catch_up(&self) {
        while !self.leader().await.1.members().iter().all(|member| member.votes && member.lag == Some(0)) {
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn restart(&mut self, voter: usize) {
        self.processes[voter] = boot(&self.machines[voter]).await;
    }

    /// The latest tenure among the machines that run.
    pub fn tenure(&self) -> Option<(usize, Leadership)> {
        let running = (0..self.machines.len()).filter(|&voter| self.machines[voter].is_running());
        let tenures = running.filter_map(|voter| Some((voter, self.processes[voter].replica.tenure()?)));
        tenures.max_by_key(|(_, tenure)| tenure.number())
    }

    pub async fn leader(&self) -> (usize, Leadership) {
        loop {
            if let Some(leader) = self.tenure() {
                return leader;
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Appends a number through whoever leads, trying until it has its position.
    pub async fn append(&self, number: u64) -> u64 {
        loop {
            if let Ok(Ok(position)) =
                timeout(Duration::from_secs(5), append(&self.leader().await.1, number)).await
            {
                return position;
            }
        }
    }

    pub async fn append_all(&self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            self.append(number).await;
        }
    }

    pub async fn list(&self) -> Vec<u64> {
        loop {
            if let Ok(Ok(list)) = timeout(Duration::from_secs(5), list(&self.leader().await.1)).await {
                return list;
            }
        }
    }

    /// The list, which must be the same whoever leads.
    pub async fn agreed_list(&self) -> Vec<u64> {
        let list = self.list().await;
        for voter in 0..self.machines.len() {
            self.crown(voter).await;
            assert_eq!(self.list().await, list, "voter {voter} disagrees");
        }
        list
    }

    /// Cuts these voters off from the others, or mends that.
    pub fn partition(&self, side: &[usize], change: fn(&World, &Node, &Node)) {
        for (_, outside) in self.machines.iter().enumerate().filter(|(voter, _)| !side.contains(voter)) {
            for &inside in side {
                change(&self.world, &self.machines[inside], outside);
                change(&self.world, outside, &self.machines[inside]);
            }
        }
    }

    /// Moves the lead to a voter.
    pub async fn crown(&self, voter: usize) {
        let id = self.processes[voter].replica.enlist().await;
        loop {
            let (leader, tenure) = self.leader().await;
            if leader == voter {
                return;
            }
            tenure.hand_over(id).await;
            sleep(Duration::from_secs(3)).await;
        }
    }
}

/// Each number is a request of its own, so appending it again is a retry.
pub async fn append(tenure: &Leadership, number: u64) -> Result<u64, NotLeader> {
    let request = RequestId { client: number, slot: 0, sequence: 1 };
    Ok(wire::decode(&tenure.propose(Some(request), wire::encode(&number)).await?).expect("a position"))
}

pub async fn list(tenure: &Leadership) -> Result<Vec<u64>, NotLeader> {
    tenure.confirm().await?;
    tenure.peek(|tables| tables.range(LIST, ..).map(|row| Ok(row?.1)).collect())
}
