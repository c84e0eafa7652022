//! Linearizability of registers (Herlihy and Wing, 1990). It is a local property, so each key of a
//! map is checked alone.
//!
//! The search is Lowe's just-in-time linearization ("Testing for linearizability", 2017). It walks
//! the history in order of time with the set of configurations that the register could be in. An
//! operation is applied only when it completes, after any sequence of others that are in progress.
//! A completion that leaves no configuration shows that the history is wrong by then.
//!
//! Operations with no known outcome stay in progress for ever, and are what makes such searches
//! explode. Three rules keep them few: one whose value nobody observes is dropped, equal ones are
//! only counted, and a configuration is dropped if an equal one has used up fewer of them.
//!
//! Many concurrent writes would explode it too. But a value is *closed* once only reads that are in
//! progress still expect it. A write of such a value loses nothing by taking effect, with those reads,
//! just before any other write. So it always does, and its other places are tried only when it must.
//!
//! That isn't enough when the same few values are written again and again, so the ways to reach one
//! position are bounded too. A search that drops the excess can only be too strict, so its success
//! is a proof. One that merges the excess can only be too lenient, so its failure is a proof. The
//! bound is raised until one of the two has decided.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::ControlFlow;

use serde_json::Value;
use tidelock_protocol::Instant;

use crate::budget::Budget;
use crate::history::{Function, History, Operation, Type};
use crate::{Anomaly, AnomalyKind, UNWRITTEN};

/// Of the search at one completion, which bounds its memory.
const MAX_STEPS: usize = 5_000_000;

const WRONG_CAS: &str = "cas of a value that was not there";

const BOUNDS_ON_WAYS: [usize; 4] = [1, 4, 32, 256];

/// The number of a distinct value. Every register starts as null.
type State = usize;
const NULL: State = 0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Effect {
    expected: Option<State>,
    result: State,
}

impl Effect {
    fn read(state: State) -> Self {
        Self { expected: Some(state), result: state }
    }

    fn is_read(self) -> bool {
        self.expected == Some(self.result)
    }
}

/// Of the operations that expect some state, how many there still are.
#[derive(Clone, Copy, Default)]
struct Observers {
    unfinished: usize,
    /// Those of them that are reads, and have been invoked.
    reading: usize,
}

/// How many of each effect.
type Multiset = BTreeMap<Effect, usize>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    state: State,
    /// The operations in progress that have already taken effect, of those that will succeed.
    applied: BTreeSet<usize>,
}

/// For each position, the ways to reach it: which operations of unknown outcome they have used up.
#[derive(Default)]
struct Configurations(BTreeMap<Position, Vec<Multiset>>);

/// What to do with more than this many ways to reach a position.
#[derive(Clone, Copy)]
enum Bound {
    /// Keep those that have used up the least.
    Drop(usize),
    /// Count as used up only what they all have used.
    Merge(usize),
}

/// An operation that fits nowhere, and the states that it could have met. There are none if the
/// search gave up.
struct DeadEnd {
    operation: usize,
    states: BTreeSet<State>,
}

struct Search {
    bound: Bound,
    configurations: Configurations,
    in_progress: BTreeMap<usize, Effect>,
    unknown: Multiset,
    observers: BTreeMap<State, Observers>,
}

/// For each key, the earliest anomaly of each name.
pub fn check_linearizable(history: &History) -> Vec<Anomaly> {
    let anomalies = check_linearizable_while(history, &mut || ControlFlow::Continue(()));
    anomalies.expect("nothing interrupts it")
}

/// The same, unless `watch`, which is asked now and then, interrupts the search.
pub fn check_linearizable_while(
    history: &History,
    watch: &mut dyn FnMut() -> ControlFlow<()>,
) -> Option<Vec<Anomaly>> {
    let mut budget = Budget::new(watch);
    let check = |mut operations: Vec<&Operation>| {
        operations.retain(|it| it.is_change() || it.is_successful_read());
        anomalies_of_register(operations, &mut budget)
    };
    let anomalies = match history.by_key() {
        Ok(keys) => keys.into_iter().flat_map(check).collect(),
        Err(anomaly) => vec![anomaly],
    };
    (!budget.is_interrupted).then_some(anomalies)
}

/// A search ends at the first anomaly, which would hide all later ones. So the reads that could give its name are
/// left out, and the rest is searched again. A history that is wrong without some reads is wrong with them too.
fn anomalies_of_register(mut operations: Vec<&Operation>, budget: &mut Budget<'_>) -> Vec<Anomaly> {
    let mut anomalies = Vec::new();
    while let Err(anomaly) = check_register(&operations, budget) {
        let Some(name) = anomaly.name.clone() else {
            anomalies.extend(anomalies.is_empty().then_some(anomaly));
            break;
        };
        anomalies.push(anomaly);
        if name == WRONG_CAS {
            break;
        }
        let first_writes = first_writes(&operations);
        operations.retain(|operation| name_if_wrong(operation, &first_writes) != name);
    }
    anomalies
}

/// Returns when the first write of each value was invoked.
fn first_writes<'a>(operations: &[&'a Operation]) -> HashMap<&'a Value, Instant> {
    let writes = operations.iter().rev().filter(|operation| operation.is_change());
    writes.map(|write| (write.result(), write.invoked)).collect()
}

/// Returns the name of the anomaly if `operation` should fit nowhere.
fn name_if_wrong(operation: &Operation, first_writes: &HashMap<&Value, Instant>) -> &'static str {
    if operation.function != Function::Read {
        WRONG_CAS
    } else if operation.value.is_null() {
        "missing value"
    } else if first_writes.get(&operation.value).is_some_and(|&at| at <= operation.completed) {
        "stale read"
    } else {
        UNWRITTEN
    }
}

fn check_register(operations: &[&Operation], budget: &mut Budget<'_>) -> Result<(), Anomaly> {
    budget.add_share(operations.len());
    if let Some(add) = operations.iter().find(|operation| operation.function == Function::Add) {
        let text = format!("{add} is for a set, and only `no_lost_writes` checks sets");
        return Err(add.anomaly(AnomalyKind::Undecided, text));
    }
    let (effects, values) = number_values(operations);
    let mut hardest = 0;
    for ways in BOUNDS_ON_WAYS {
        let Err(strict) = search(operations, &effects, Bound::Drop(ways), budget) else {
            return Ok(());
        };
        hardest = strict.operation;
        match search(operations, &effects, Bound::Merge(ways), budget) {
            Err(DeadEnd { states, .. }) if states.is_empty() => break,
            Err(DeadEnd { operation, states }) => {
                let name = name_if_wrong(operations[operation], &first_writes(operations));
                return Err(violation(operations[operation], name, &states, &values));
            }
            Ok(()) => {}
        }
    }
    let hardest = operations[hardest];
    let text = format!("too many operations overlap {hardest}; spread them over more keys");
    Err(hardest.anomaly(AnomalyKind::Undecided, text))
}

fn search(
    operations: &[&Operation],
    effects: &[Effect],
    bound: Bound,
    budget: &mut Budget<'_>,
) -> Result<(), DeadEnd> {
    // At one instant, invocations come first: the operations then overlap, which allows more.
    let mut events = Vec::new();
    for (index, operation) in operations.iter().enumerate() {
        events.push((operation.invoked, false, index));
        events.extend((operation.outcome == Type::Ok).then_some((
            operation.completed,
            true,
            index,
        )));
    }
    events.sort_unstable();

    let mut search = Search::new(bound, effects);
    for (_, is_completion, index) in events {
        let (operation, effect) = (operations[index], effects[index]);
        if is_completion {
            search.complete(index, budget)?;
            search.retire(index, effect);
        } else if operation.outcome == Type::Ok {
            search.in_progress.insert(index, effect);
            search
                .observers
                .entry(effect.result)
                .and_modify(|it| it.reading += usize::from(effect.is_read()));
        } else if search.observers.contains_key(&effect.result) {
            *search.unknown.entry(effect).or_default() += 1;
        }
    }
    Ok(())
}

/// Each operation's effect, and the text of each state.
fn number_values(operations: &[&Operation]) -> (Vec<Effect>, BTreeMap<String, State>) {
    let mut values = BTreeMap::from([("null".to_owned(), NULL)]);
    let mut number = |value: &Value| {
        let next = values.len();
        *values.entry(value.to_string()).or_insert(next)
    };
    let effects = operations.iter().map(|operation| Effect {
        expected: operation.expected().map(&mut number),
        result: number(operation.result()),
    });
    (effects.collect(), values)
}

fn violation(
    operation: &Operation,
    name: &str,
    states: &BTreeSet<State>,
    values: &BTreeMap<String, State>,
) -> Anomaly {
    let possible = values.iter().filter(|(_, state)| states.contains(state));
    let possible = Vec::from_iter(possible.map(|(text, _)| text.as_str())).join(" or ");
    let text = format!("{operation} succeeded, but the value could only be {possible}");
    operation.violation(name, text)
}

impl Search {
    fn new(bound: Bound, effects: &[Effect]) -> Self {
        let start = Position { state: NULL, applied: BTreeSet::new() };
        let configurations = Configurations([(start, vec![Multiset::new()])].into());
        let mut observers = BTreeMap::<State, Observers>::new();
        for state in effects.iter().filter_map(|effect| effect.expected) {
            observers.entry(state).or_default().unfinished += 1;
        }
        let (in_progress, unknown) = Default::default();
        Self { bound, configurations, in_progress, unknown, observers }
    }

    fn complete(&mut self, operation: usize, budget: &mut Budget<'_>) -> Result<(), DeadEnd> {
        let (mut seen, mut next) = (Configurations::default(), Configurations::default());
        let mut queue = VecDeque::new();
        for (position, ways) in std::mem::take(&mut self.configurations.0) {
            queue.extend(ways.into_iter().map(|mut used| {
                used.retain(|effect, _| self.unknown.contains_key(effect));
                (position.clone(), used)
            }));
        }
        let closed = self.closed_writes();
        let mut steps = 0;
        while let Some((mut position, used)) = queue.pop_front() {
            self.apply_reads(&mut position);
            let (mut cost, queued) = (1 + seen.0.get(&position).map_or(0, Vec::len), queue.len());
            steps += cost;
            if position.applied.remove(&operation) {
                next.insert(&position, used, self.bound);
            } else if let Some(used) = seen.insert(&position, used, self.bound) {
                queue.extend(self.successors(&position, &used, operation, &closed));
            }
            // A step takes longer if its sets are large.
            cost += (1 + queue.len() - queued) * (self.in_progress.len() / 16);
            if steps + queue.len() > MAX_STEPS || !budget.spend(cost) {
                return Err(DeadEnd { operation, states: BTreeSet::new() });
            }
        }
        self.configurations = next;
        if self.configurations.0.is_empty() {
            let untried = closed.keys().map(|write| self.in_progress[write].result);
            let untried = untried.filter(|&it| Some(it) != self.in_progress[&operation].expected);
            let states = seen.0.keys().map(|position| position.state).chain(untried).collect();
            return Err(DeadEnd { operation, states });
        }
        Ok(())
    }

    /// Forgets an operation that has completed, and those of unknown outcome that only it could see.
    fn retire(&mut self, operation: usize, effect: Effect) {
        self.in_progress.remove(&operation);
        let Some(state) = effect.expected else { return };
        let observers = self.observers.entry(state).or_default();
        observers.unfinished -= 1;
        observers.reading -= usize::from(effect.is_read());
        if observers.unfinished == 0 {
            self.observers.remove(&state);
            self.unknown.retain(|effect, _| effect.result != state);
        }
    }

    /// The writes in progress whose values are closed, each with the reads of its value.
    fn closed_writes(&self) -> BTreeMap<usize, Vec<usize>> {
        let is_closed =
            |state| self.observers.get(state).is_none_or(|it| it.unfinished == it.reading);
        let writes = self.in_progress.iter().filter(|(_, it)| it.expected.is_none());
        let closed = writes.filter(|(_, effect)| is_closed(&effect.result));
        closed.map(|(&write, effect)| (write, self.reads_of(effect.result).collect())).collect()
    }

    fn reads_of(&self, state: State) -> impl Iterator<Item = usize> {
        let reads = self.in_progress.iter().filter(move |&(_, &it)| it == Effect::read(state));
        reads.map(|(&operation, _)| operation)
    }

    /// A read changes nothing, so no order is lost by applying it as soon as it fits.
    fn apply_reads(&self, position: &mut Position) {
        position.applied.extend(self.reads_of(position.state));
    }

    /// The next steps towards applying `goal`.
    fn successors(
        &self,
        position: &Position,
        used: &Multiset,
        goal: usize,
        closed: &BTreeMap<usize, Vec<usize>>,
    ) -> Vec<(Position, Multiset)> {
        let mut after_write = position.applied.clone();
        for (&write, reads) in closed {
            if after_write.insert(write) {
                after_write.extend(reads);
            }
        }
        let fits = |effect: &Effect| effect.expected.is_none_or(|state| state == position.state);
        let after = |effect: &Effect| {
            let applied = if effect.expected.is_none() { &after_write } else { &position.applied };
            Position { state: effect.result, applied: applied.clone() }
        };
        let mut successors = Vec::new();
        for (&operation, effect) in &self.in_progress {
            let can_wait = closed
                .get(&operation)
                .is_some_and(|reads| operation != goal && !reads.contains(&goal));
            if fits(effect) && !can_wait && !position.applied.contains(&operation) {
                let mut next = after(effect);
                next.applied.insert(operation);
                successors.push((next, used.clone()));
            }
        }
        for (effect, count) in self.unknown.iter().filter(|(effect, _)| fits(effect)) {
            let next = after(effect);
            if next != *position && used.get(effect) < Some(count) {
                let mut used = used.clone();
                *used.entry(*effect).or_default() += 1;
                successors.push((next, used));
            }
        }
        successors
    }
}

impl Configurations {
    /// Returns the way that was added, if any.
    fn insert(
        &mut self,
        position: &Position,
        mut used: Multiset,
        bound: Bound,
    ) -> Option<Multiset> {
        let is_within = |part: &Multiset, whole: &Multiset| {
            part.iter().all(|(effect, count)| Some(count) <= whole.get(effect))
        };
        let size = |way: &Multiset| way.values().sum::<usize>();
        let ways = self.0.entry(position.clone()).or_default();
        if ways.iter().any(|known| is_within(known, &used)) {
            return None;
        }
        ways.retain(|known| !is_within(&used, known));
        match bound {
            Bound::Drop(max) if ways.len() == max => {
                ways.sort_by_key(size);
                ways.pop_if(|largest| size(largest) > size(&used))?;
            }
            Bound::Merge(max) if ways.len() == max => {
                let other = ways.pop()?;
                used.retain(|effect, count| {
                    *count = other.get(effect).map_or(0, |theirs| *theirs.min(count));
                    *count > 0
                });
            }
            _ => {}
        }
        ways.push(used.clone());
        Some(used)
    }
}
