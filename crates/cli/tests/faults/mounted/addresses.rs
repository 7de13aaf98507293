//! Nodes come back at new or swapped addresses. The harness gives each node its address, so a node moves when its
//! directory is renamed to another's.

use std::fs;

use anyhow::Result;
use harness::Node;
use serde_json::Value;
use soak::Trial;

use crate::scene::*;

/// Stops each pair's first node, and gives its directory to the second.
fn relocate(trial: &Trial, moves: &[(Node, Node)]) -> Result<()> {
    let cluster = &trial.cluster;
    let aside = |node: Node| cluster.dir().join(format!("{node}.moving"));
    cluster.kill_all(moves.iter().map(|&(from, _)| from))?;
    moves.iter().try_for_each(|&(from, _)| fs::rename(cluster.home(from), aside(from)))?;
    Ok(moves.iter().try_for_each(|&(from, to)| fs::rename(aside(from), cluster.home(to)))?)
}

/// Each server's id, and the seats that it has.
fn seats(trial: &Trial) -> Result<Vec<(String, Value)>> {
    let status = trial.cluster.status()?;
    let mut seats = Vec::from_iter(servers(&status).map(|it| (it["id"].to_string(), it["seats"].clone())));
    seats.sort_by(|one, other| one.0.cmp(&other.0));
    Ok(seats)
}

fn assert_nothing_was_rebuilt(trial: &Trial, before: &[(String, Value)], leaders: &[Node]) -> Result<()> {
    assert_eq!(seats(trial)?, before);
    for &node in leaders {
        assert!(!trial.cluster.log(node).contains("ing a seat"), "{}", trial.cluster.log(node));
    }
    Ok(())
}

#[test]
fn servers_that_swap_addresses_under_load_keep_their_seats() -> Result<()> {
    let mut trial = Trial::start(binary(), plan(&[PATIENT]), PLAIN)?;
    let (voters, others) = voters_and_others(&trial)?;
    let (before, all) = (seats(&trial)?, [voters, others.clone()].concat());
    relocate(&trial, &[(others[0], others[1]), (others[1], others[0])])?;
    trial.cluster.start(others[0])?;
    await_status(&trial, "the other server to be missed, and not replaced", |status| {
        servers(status).any(|server| server["address"] == "(unknown)" && server["state"] == "down")
    })?;
    trial.cluster.start(others[1])?;
    trial.await_recovery()?;
    relocate(&trial, &Vec::from_iter(all.iter().copied().zip(all.iter().copied().cycle().skip(1))))?;
    all.iter().try_for_each(|&node| trial.cluster.start(node))?;
    trial.await_recovery()?;
    assert_nothing_was_rebuilt(&trial, &before, &Vec::from_iter(trial.cluster.plan().daemons()))?;
    trial.conclude().map(drop)
}

#[test]
fn every_node_comes_back_at_a_new_address_and_is_told_only_of_the_metadata_node() -> Result<()> {
    let mut trial = Trial::idle(binary(), plan(&[PATIENT]), PLAIN)?;
    voters_and_others(&trial)?;
    Job::new(&mut trial, 8)?.checkpoint("checkpoint")?;
    let (before, cluster) = (seats(&trial)?, &trial.cluster);
    let servers = (0..7).map(|index| (Node::Store(index), Node::Store(index + 7)));
    let moves = Vec::from_iter(servers.chain([(META, Node::Meta(1))]));
    let config = format!("meta = [\"{}\"]\nkey = \"key\"\n", cluster.address(Node::Meta(1)));
    fs::write(cluster.config_file(), config)?;
    relocate(&trial, &moves)?;
    moves.iter().try_for_each(|&(_, to)| cluster.start(to))?;

    await_status(&trial, "full health", |status| status["health"] == "ok" && status["voters_whole"] == true)?;
    assert_nothing_was_rebuilt(&trial, &before, &Vec::from_iter(moves.iter().map(|&(_, to)| to)))?;
    // No node is where the mounts knew one.
    (0..2).try_for_each(|mount| cluster.restart(Node::Mount(mount)))?;
    trial.verify().map(drop)
}
