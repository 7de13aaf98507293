//! Shows that every sabotage switch is caught, with as few seeds as that takes.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use protocol::Sabotage;
use stripeline_sim::spring;

/// Tries seeds on each rule until one catches it. Returns whether all were caught.
///
/// Which seed catches a rule changes with any change to the code, so none is pinned.
pub fn catch_each(rules: &[Sabotage], seeds: Range<u64>, jobs: usize) -> bool {
    let trials = Mutex::new(seeds.clone().flat_map(|seed| (0..rules.len()).map(move |rule| (rule, seed))));
    let caught = Mutex::new(BTreeMap::new());
    let next = || trials.lock().find(|(rule, _)| !caught.lock().contains_key(rule));
    let work = || {
        for (rule, seed) in std::iter::from_fn(next) {
            if let Some(failure) = catches(rules[rule], seed) {
                caught.lock().entry(rule).or_insert((seed, failure));
            }
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));

    let caught = caught.into_inner();
    for (nth, rule) in rules.iter().enumerate() {
        match caught.get(&nth) {
            Some((seed, failure)) => println!("{rule:?}: caught by seed {seed}: {failure}"),
            None => println!("{rule:?}: NOT CAUGHT by seeds {seeds:?}; stage its trouble in traps.rs"),
        }
    }
    !rules.is_empty() && caught.len() == rules.len()
}

/// The first line of the seed's failure. A seed that also fails with nothing broken shows nothing.
fn catches(rule: Sabotage, seed: u64) -> Option<String> {
    break_rule(Some(rule));
    let failure = spring(rule, seed).outcome.err()?;
    break_rule(None);
    spring(rule, seed).outcome.ok().map(|_| failure.to_string().lines().take(1).collect())
}

/// Sets the rule that this thread's simulations break.
pub fn break_rule(rule: Option<Sabotage>) {
    protocol::SABOTAGE.set(rule);
}
