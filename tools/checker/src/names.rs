//! Judges creates, lookups, renames and unlinks: some order of them, which respects real time, must
//! give every outcome. A call that failed takes effect once, at a later time that [`Late`] allows, or never.
//!
//! Names that no rename links are judged apart. The search is depth first. It places a call only when
//! some call's return forces it to, tries failed calls last, and never visits a state twice. Failed calls that
//! would do the same are interchangeable once they have begun, so it spends the earliest, and only counts them.

use crate::{Call, Event, Kind, Outcome, Violation};
use std::collections::{BTreeMap, HashMap};

/// How many states the search may visit, beyond a few for each call.
const PATIENCE: usize = 2_000_000;

/// Until when a call that failed may take effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Late {
    Forever,
    /// Until one of its names is changed by a call that began after its end.
    UntilOvertaken,
}

pub(crate) fn check(mut events: Vec<&Event>, late: Late) -> Result<(), Violation> {
    events.retain(|event| event.is_definite() || !matches!(event.call, Call::Lookup { .. }));
    events.sort_by_key(|event| event.start);
    ids_are_not_reused(&events)?;
    families(&events).into_iter().try_for_each(|family| Search::new(&family, late).run())
}

fn names_in(event: &Event) -> [&str; 2] {
    match &event.call {
        Call::Create { name, .. } | Call::Lookup { name } | Call::Unlink { name } => [name, name],
        Call::Rename { from, to } => [from, to],
        _ => unreachable!("calls on files are judged elsewhere"),
    }
}

fn ids_are_not_reused(events: &[&Event]) -> Result<(), Violation> {
    let mut created = HashMap::new();
    for &event in events {
        if let (Call::Create { exclusive: true, .. }, Outcome::File(file)) = (&event.call, &event.outcome)
            && let Some(first) = created.insert(file, event)
        {
            return Err(
                Violation::new(Kind::Names, event, "two new files have one id").citing("and", [first])
            );
        }
    }
    Ok(())
}

/// Parts the calls so that no two parts share a name.
fn families<'a>(events: &[&'a Event]) -> Vec<Vec<&'a Event>> {
    fn head<'a>(links: &HashMap<&'a str, &'a str>, mut name: &'a str) -> &'a str {
        while let Some(next) = links.get(name) {
            name = next;
        }
        name
    }
    let mut links = HashMap::new();
    for event in events {
        let [from, to] = names_in(event).map(|name| head(&links, name));
        if from != to {
            links.insert(from, to);
        }
    }
    let mut families = BTreeMap::<_, Vec<_>>::new();
    for &event in events {
        families.entry(head(&links, names_in(event)[0])).or_default().push(event);
    }
    families.into_values().collect()
}

/// The file that has each name; `None` if a failed create made it and nobody has seen it yet.
type Directory<'a> = BTreeMap<&'a str, Option<u64>>;

/// The directory after `event`, if the event can have its outcome in `before`.
fn apply<'a>(before: &Directory<'a>, event: &'a Event) -> Option<Directory<'a>> {
    let [name, to] = names_in(event);
    let mut after = before.clone();
    let held = after.remove(name);
    let gains = match (&event.call, &event.outcome, held) {
        (_, Outcome::NotFound, None) => None,
        (_, Outcome::Exists, Some(file)) => Some((name, file)),
        (_, Outcome::NotFound | Outcome::Exists, _) => return None,
        (Call::Create { .. }, &Outcome::File(file), None) => Some((name, Some(file))),
        (Call::Create { .. }, _, None) => Some((name, None)),
        (Call::Create { exclusive: false, .. } | Call::Lookup { .. }, &Outcome::File(seen), Some(file))
            if file.is_none_or(|file| file == seen) =>
        {
            Some((name, Some(seen)))
        }
        (Call::Rename { .. }, _, Some(file)) => Some((to, file)),
        (Call::Unlink { .. }, _, Some(_)) => None,
        _ => return None,
    };
    after.extend(gains);
    Some(after)
}

/// A point in the search. Calls are named by their place in `Search::events`.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Position<'a> {
    /// How many calls, in order of return, are behind us.
    returned: usize,
    /// The calls that have been placed and have not returned yet; sorted.
    early: Vec<usize>,
    directory: Directory<'a>,
}

/// A position, and how many failed calls of each sort were spent in reaching it.
type State<'a> = (Position<'a>, Vec<usize>);

/// Gathers the failed calls that would do the same, each sort in order of start.
fn sorts(events: &[&Event], failed: Vec<usize>) -> Vec<Vec<usize>> {
    let mut sorts = BTreeMap::<_, Vec<_>>::new();
    for call in failed {
        let makes = matches!(events[call].call, Call::Create { .. });
        let removes = matches!(events[call].call, Call::Unlink { .. });
        sorts.entry((names_in(events[call]), makes, removes)).or_default().push(call);
    }
    sorts.into_values().collect()
}

struct Search<'a> {
    events: &'a [&'a Event],
    late: Late,
    /// Each definite call, in order of return, with the definite calls that are running then.
    returns: Vec<(usize, Vec<usize>)>,
    failed: Vec<Vec<usize>>,
    visited: HashMap<Position<'a>, Vec<Vec<usize>>>,
}

impl<'a> Search<'a> {
    fn new(events: &'a [&'a Event], late: Late) -> Search<'a> {
        let (definite, failed): (Vec<_>, Vec<_>) =
            (0..events.len()).partition(|&call| events[call].is_definite());
        let mut by_end = definite.clone();
        by_end.sort_by_key(|&call| events[call].end);
        let mut to_come = definite.into_iter().peekable();
        let mut running = Vec::new();
        let returns = by_end.into_iter().map(|call| {
            running.extend(std::iter::from_fn(|| {
                to_come.next_if(|&next| events[next].start <= events[call].end)
            }));
            running.retain(|&other| other != call);
            (call, running.clone())
        });
        Search {
            events,
            late,
            returns: returns.collect(),
            failed: sorts(events, failed),
            visited: HashMap::new(),
        }
    }

    fn run(mut self) -> Result<(), Violation> {
        let mut stack = vec![(Position::default(), vec![0; self.failed.len()])];
        let mut furthest = 0;
        for _ in 0..PATIENCE + 8 * self.events.len() {
            let Some(state) = stack.pop() else { return Err(self.explain(Kind::Names, furthest)) };
            if state.0.returned == self.returns.len() {
                return Ok(());
            }
            furthest = furthest.max(state.0.returned);
            if self.is_new(&state) {
                self.push_successors(state, &mut stack);
            }
        }
        Err(self.explain(Kind::Undecided, furthest))
    }

    /// A position is worth another visit only with failed calls in hand that earlier visits lacked.
    fn is_new(&mut self, (position, spent): &State<'a>) -> bool {
        let visits = self.visited.entry(position.clone()).or_default();
        let is_new = !visits.iter().any(|earlier| earlier.iter().zip(spent).all(|(then, now)| then <= now));
        if is_new {
            visits.push(spent.clone());
        }
        is_new
    }

    /// Pushes the likeliest last.
    fn push_successors(&self, (mut position, spent): State<'a>, stack: &mut Vec<State<'a>>) {
        let (due, running) = &self.returns[position.returned];
        if let Ok(place) = position.early.binary_search(due) {
            position.early.remove(place);
            position.returned += 1;
            return stack.push((position, spent));
        }
        for (sort, calls) in self.failed.iter().enumerate() {
            if let Some(&call) = calls.get(spent[sort])
                && self.events[call].start <= self.events[*due].end
                && let Some(directory) = apply(&position.directory, self.events[call])
            {
                let mut spent = spent.clone();
                spent[sort] += 1;
                stack.push((Position { directory, early: position.early.clone(), ..position }, spent));
            }
        }
        for &call in running.iter().chain([due]) {
            if let Err(place) = position.early.binary_search(&call)
                && let Some(directory) = apply(&position.directory, self.events[call])
            {
                let mut early = position.early.clone();
                early.insert(place, call);
                let spent = self.spent_after(self.events[call], &position.directory, &spent);
                stack.push((Position { directory, early, ..position }, spent));
            }
        }
    }

    /// Counts as spent the failed calls that can no longer take effect, once `event` has in the directory `before`.
    fn spent_after(&self, event: &Event, before: &Directory, spent: &[usize]) -> Vec<usize> {
        let is_change = match &event.call {
            _ if self.late == Late::Forever => return spent.to_vec(),
            Call::Create { name, .. } => !before.contains_key(name.as_str()),
            Call::Rename { from, to } if from == to => false,
            _ => event.outcome == Outcome::Done,
        };
        let is_over = |call: &&usize| {
            let failed = self.events[**call];
            is_change
                && failed.precedes(event)
                && names_in(failed).iter().any(|name| names_in(event).contains(name))
        };
        let sorts = self.failed.iter().zip(spent);
        sorts.map(|(calls, &spent)| spent + calls[spent..].iter().take_while(is_over).count()).collect()
    }

    fn explain(&self, kind: Kind, stuck_at: usize) -> Violation {
        let stuck = self.events[self.returns[stuck_at].0];
        let earlier =
            self.events.iter().copied().filter(|&it| it.start <= stuck.end && !std::ptr::eq(it, stuck));
        let mut latest: Vec<_> = earlier.rev().take(12).collect();
        latest.reverse();
        Violation::new(kind, stuck, "no order of the calls so far gives this outcome").citing("after", latest)
    }
}
