//! The checks of transactions against known anomalies, and against searches that try every schedule.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use fastrand::Rng;
use serde_json::{Value, json};
use tidelock_consistency::Isolation::*;
use tidelock_consistency::*;
use tidelock_protocol::{HostId, Instant, Span};

const LEVELS: [Isolation; 4] = [ReadCommitted, Snapshot, Serializable, StrictSerializable];

type Database = BTreeMap<u64, Vec<u64>>;

#[derive(Clone, Debug)]
enum Step {
    Append(u64, u64),
    Read(u64, Vec<u64>),
}

#[derive(Clone, Debug)]
struct Txn {
    steps: Vec<Step>,
    outcome: &'static str,
    start: u64,
    end: u64,
}

fn lines(transactions: &[Txn]) -> Vec<Printed> {
    let lines = transactions.iter().enumerate().flat_map(|(process, txn)| {
        [("invoke", txn.start), (txn.outcome, txn.end)].map(|(kind, at_s)| {
            let value = Value::from_iter(txn.steps.iter().map(|step| match step {
                Step::Append(key, value) => json!(["append", key, value]),
                Step::Read(key, list) => json!(["r", key, (kind == "ok").then_some(list)]),
            }));
            printed(
                at_s,
                json!({ "process": process % 1000, "type": kind, "f": "txn", "value": value }),
            )
        })
    });
    lines.collect()
}

fn printed(at_s: u64, json: Value) -> Printed {
    let (at, line) = (Instant::ZERO + Span::from_secs(at_s), format!("history: {json}").into());
    Printed { at, host: HostId(0), pid: 1, writer: 1, line }
}

fn check(history: &History, level: Isolation) -> Option<Anomaly> {
    check_all(history, level).into_iter().next()
}

fn check_all(history: &History, level: Isolation) -> Vec<Anomaly> {
    check_transactions(history, level, &mut || ControlFlow::Continue(())).unwrap()
}

/// Reads concurrent transactions such as `a1=5 r2=3,4`. One that begins with `fail` or `info` has that outcome.
fn written(texts: &[&'static str]) -> Vec<Txn> {
    let step = |word: &str| {
        let (key, values) = word[1..].split_once('=')?;
        let (key, values) =
            (key.parse().unwrap(), Vec::from_iter(values.split(',').flat_map(str::parse)));
        Some(if word.starts_with('a') {
            Step::Append(key, values[0])
        } else {
            Step::Read(key, values)
        })
    };
    let transaction = |(start, text): (u64, &&'static str)| {
        let outcome = text.split(' ').find(|word| !word.contains('=')).unwrap_or("ok");
        Txn { steps: text.split(' ').filter_map(step).collect(), outcome, start, end: start + 100 }
    };
    (0..).zip(texts).map(transaction).collect()
}

fn history(transactions: &[Txn]) -> History {
    History::new(lines(transactions)).unwrap()
}

#[test]
fn each_known_anomaly_fails_from_its_own_level_up() {
    let cases: [(&[&str], Isolation, &str); 16] = [
        (&["a1=1 a1=2", "a1=3", "r1=1,3"], ReadCommitted, "came between"),
        (&["a1=1 a2=1", "a1=2 a2=2", "r1=1,2 r2=2,1"], ReadCommitted, "(G0)"),
        (&["fail a1=1", "r1=1"], ReadCommitted, "(G1a)"),
        (&["a1=1 a1=2", "r1=1"], ReadCommitted, "(G1b)"),
        (&["a1=1 r2=1", "a2=1 r1=1"], ReadCommitted, "(G1c)"),
        (&["r1=7"], ReadCommitted, "nobody appended"),
        (&["a1=1", "r1=1,1"], ReadCommitted, "twice"),
        (&["a1=1 r1="], ReadCommitted, "did not read its own"),
        (&["r1=1 a1=1"], ReadCommitted, "too early"),
        (&["a1=1 a1=2", "r1=2"], ReadCommitted, "had appended first"),
        (&["a1=1", "a1=2", "r1=1,2", "r1=2"], ReadCommitted, "disagree"),
        (&["info a1=1 a2=1", "r1= r2=1"], Snapshot, "(G-single)"),
        (&["r1= a1=1", "r1= a1=2"], Snapshot, "(a lost update)"),
        (
            &["a1=1", "a2=1", "r1=1 r2=", "r1= r2=1"],
            Snapshot,
            "4 transactions form a cycle (G-nonadjacent)",
        ),
        (&["r1= a2=1 a3=1", "r2= a1=1 a3=2"], Snapshot, "in any order"),
        (&["r1= a2=1", "r2= a1=1"], Serializable, "(G2-item)"),
    ];
    for (texts, weakest, phrase) in cases {
        let history = history(&written(texts));
        for level in LEVELS {
            let expected = (level as u8 >= weakest as u8).then_some(AnomalyKind::Violation);
            assert_eq!(
                check(&history, level).map(|anomaly| anomaly.kind),
                expected,
                "{texts:?} at {level:?}"
            );
        }
        let text = check(&history, weakest).unwrap().text;
        assert!(text.contains(phrase), "{text}");
    }
}

#[test]
fn only_strict_serializability_forbids_a_stale_read() {
    let mut stale = written(&["a1=1", "r1="]);
    (stale[1].start, stale[1].end) = (200, 201);
    assert_eq!(check(&history(&stale), Serializable), None);
    assert_eq!(
        check(&history(&stale), StrictSerializable).unwrap().text,
        "2 transactions form a cycle (G-single-realtime)
  T1 is a txn [append 1 1] (invoked at 0.000000000s)
    and precedes T2, since it completed before T2 was invoked
  T2 is a txn [r 1 []] (invoked at 200.000000000s)
    and precedes T1, since it did not see T1's append of 1 to key 1"
    );
}

#[test]
fn no_anomaly_hides_one_of_another_kind() {
    let kinds: [(&str, &[&str]); 5] = [
        ("G2-item", &["r1= a2=1", "r2= a1=1"]),
        ("G1c", &["a3=1 r5=1", "a4=1 r3=1", "a5=1 r4=1"]),
        ("G-single", &["a6=1 a7=1", "r6=1 a8=1", "r8=1 r7="]),
        ("G1a", &["fail a9=1", "r9=1"]),
        ("incompatible order", &["a10=1", "a10=2", "r10=1,2", "r10=2,1"]),
    ];
    for subset in 1..1 << kinds.len() {
        let chosen = || (0..).zip(kinds).filter(|(bit, _)| subset >> bit & 1 == 1).map(|it| it.1);
        let texts = Vec::from_iter(chosen().flat_map(|(_, texts)| texts.iter().copied()));
        let found = check_all(&history(&written(&texts)), Serializable);
        let mut found = Vec::from_iter(found.into_iter().map(|anomaly| anomaly.name.unwrap()));
        let mut expected = Vec::from_iter(chosen().map(|(name, _)| name));
        found.sort();
        expected.sort();
        assert_eq!(found, expected);
    }
}

#[test]
fn the_cycle_that_is_shown_is_the_smallest() {
    let mut random = Rng::with_seed(1);
    for _ in 0..2000 {
        // Each edge of a random graph becomes a key, whose one append is either read or missed.
        const SIZE: usize = 14;
        let (mut transactions, mut distances) = (written(&["r999="; SIZE]), [[99; SIZE]; SIZE]);
        for key in 0..random.u64(8..22) {
            let from = random.usize(..SIZE);
            let to = (from + random.usize(1..SIZE / 2 + 1)) % SIZE;
            let (writer, reader, list) =
                if random.bool() { (from, to, vec![1]) } else { (to, from, vec![]) };
            transactions[writer].steps.push(Step::Append(key, 1));
            transactions[reader].steps.push(Step::Read(key, list));
            distances[from][to] = 1;
        }
        for triple in 0..SIZE.pow(3) {
            let (by, from, to) = (triple / SIZE / SIZE, triple / SIZE % SIZE, triple % SIZE);
            distances[from][to] = distances[from][to].min(distances[from][by] + distances[by][to]);
        }
        let girth = (0..SIZE).map(|node| distances[node][node]).min().filter(|&girth| girth < 99);
        let anomaly = check(&history(&transactions), Serializable);
        assert_eq!(
            anomaly.map(|anomaly| anomaly.text.split(' ').next().unwrap().parse().unwrap()),
            girth
        );
    }
}

#[test]
fn what_cannot_be_judged_is_no_pass() {
    for texts in [&["a1=1"][..], &["info r1="], &["a1=1", "info a1=1", "r1=1"]] {
        assert_eq!(
            check(&history(&written(texts)), ReadCommitted).unwrap().kind,
            AnomalyKind::Undecided
        );
    }
    assert_eq!(
        check(&history(&written(&["fail a1=1", "a1=1", "fail a1=1", "r1=1"])), Serializable),
        None
    );
    let read = json!([["r", "x", null]]);
    for (invoked, completed, phrase) in [
        (json!([["w", 1, 1]]), Value::Null, "a txn is a list of"),
        (json!([["r", 1]]), Value::Null, "a txn is a list of"),
        (read.clone(), json!([["r", "x", 3]]), "a txn is a list of"),
        (read.clone(), Value::Null, "needs its steps"),
        (read.clone(), json!([]), "the operation in progress"),
        (read, json!([["r", "y", []]]), "the operation in progress"),
    ] {
        let line =
            |at_s, kind, value| printed(at_s, json!({ "type": kind, "f": "txn", "value": value }));
        let refusal =
            History::new(vec![line(1, "invoke", invoked), line(2, "ok", completed)]).unwrap_err();
        assert!(refusal.text.contains(phrase), "{refusal:?}");
    }
}

impl Txn {
    fn apply(&self, database: &mut Database) {
        for step in &self.steps {
            if let &Step::Append(key, value) = step {
                database.entry(key).or_default().push(value);
            }
        }
    }

    /// A read shows a committed list and then its own appends. Under read committed that may be of any `past` state.
    fn reads_fit(&self, past: &[Database], level: Isolation) -> bool {
        let states = if level == ReadCommitted { past } else { &past[past.len() - 1..] };
        let mut own = Database::new();
        self.steps.iter().all(|step| match step {
            &Step::Append(key, value) => {
                own.entry(key).or_default().push(value);
                true
            }
            Step::Read(key, list) => states.iter().any(|state| {
                [state, &own].into_iter().flat_map(|part| part.get(key)).flatten().eq(list)
            }),
        })
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let mut pairs =
            self.steps.iter().flat_map(|own| other.steps.iter().map(move |theirs| (own, theirs)));
        pairs.any(
            |pair| matches!(pair, (Step::Append(key, _), Step::Append(other, _)) if key == other),
        )
    }
}

/// The definitions themselves: some schedule of beginnings and commits gives every read. Transactions overlap
/// only under snapshot isolation, and then only if they append to different keys.
fn has_schedule(past: &[Database], running: &[&Txn], waiting: &[&Txn], level: Isolation) -> bool {
    fn without<'a>(all: &[&'a Txn], place: usize) -> Vec<&'a Txn> {
        [&all[..place], &all[place + 1..]].concat()
    }
    let may_commit = |place: usize| {
        let mut state = past[past.len() - 1].clone();
        running[place].apply(&mut state);
        has_schedule(&[past, &[state]].concat(), &without(running, place), waiting, level)
    };
    let may_begin = |place: usize| {
        let txn = waiting[place];
        let is_overtaking =
            waiting.iter().any(|other| other.outcome == "ok" && other.end < txn.start);
        txn.outcome != "fail"
            && running.iter().all(|other| level == Snapshot && !txn.conflicts_with(other))
            && !(level == StrictSerializable && is_overtaking)
            && (txn.outcome == "info" || txn.reads_fit(past, level))
            && has_schedule(past, &[running, &[txn]].concat(), &without(waiting, place), level)
    };
    waiting.iter().all(|txn| txn.outcome != "ok")
        || (0..running.len()).any(may_commit)
        || (0..waiting.len()).any(may_begin)
}

/// A few transactions on a database that is sloppy in random ways.
fn sloppy(random: &mut Rng) -> Vec<Txn> {
    let (mut past, mut values, mut all) = (vec![Database::new()], 1.., Vec::new());
    let (keys, sloppiness) = (random.u64(1..6), random.u32(..3));
    for _ in 0..random.u64(2..7) {
        let (mut snapshot, mut own) = (random.usize(..past.len()), Database::new());
        let steps = Vec::from_iter((0..random.u64(1..5)).map(|_| {
            let key = random.u64(..keys);
            if random.bool() {
                let value = values.next().unwrap();
                own.entry(key).or_default().push(value);
                return Step::Append(key, value);
            }
            if sloppiness > 0 && random.u32(..4) == 0 {
                snapshot = random.usize(..past.len());
            }
            let mut list = Vec::from_iter(
                [&past[snapshot], &own]
                    .into_iter()
                    .flat_map(|state| state.get(&key))
                    .flatten()
                    .copied(),
            );
            match random.u32(..20) {
                _ if sloppiness < 2 => {}
                0 => list.insert(random.usize(..=list.len()), random.u64(1..8)),
                1 => random.shuffle(&mut list),
                2 => list.retain(|_| random.bool()),
                _ => {}
            }
            Step::Read(key, list)
        }));
        let (outcome, start) =
            (*["fail", "info"].get(random.usize(..14)).unwrap_or(&"ok"), random.u64(..8));
        let txn = Txn { steps, outcome, start, end: start + random.u64(1..10) };
        if outcome == "ok" || random.bool() && (outcome == "info" || sloppiness == 2) {
            let mut state = past[past.len() - 1].clone();
            txn.apply(&mut state);
            past.push(state);
        }
        all.push(txn);
    }
    all
}

#[test]
fn every_level_agrees_with_a_search_of_all_schedules() {
    let cases = std::env::var("PROPTEST_CASES").map_or(30_000, |cases| cases.parse().unwrap());
    let mut by_levels_passed = [0; 5];
    for seed in 0..cases {
        let transactions = sloppy(&mut Rng::with_seed(seed));
        let reads = |txn: &Txn| {
            txn.outcome == "ok" && txn.steps.iter().any(|step| matches!(step, Step::Read(..)))
        };
        if !transactions.iter().any(reads) {
            continue;
        }
        let (history, all) = (history(&transactions), Vec::from_iter(&transactions));
        let passed = LEVELS.into_iter().filter(|&level| {
            let (is_legal, found) =
                (has_schedule(&[Database::new()], &[], &all, level), check(&history, level));
            let kind = found.as_ref().map(|anomaly| anomaly.kind);
            assert_eq!(
                kind,
                (!is_legal).then_some(AnomalyKind::Violation),
                "{level:?}: {found:?} in {all:?}"
            );
            is_legal
        });
        by_levels_passed[passed.count()] += 1;
    }
    assert!(by_levels_passed.iter().all(|&count| count > cases / 500), "{by_levels_passed:?}");
}

/// A correct database's work on a few busy keys at a time. Snapshots are up to `staleness` commits old, and
/// acknowledgments come late and out of order.
fn busy(count: u64, staleness: u64) -> Vec<Txn> {
    let (mut random, mut database) = (Rng::with_seed(count), Database::new());
    let mut keys = Vec::from_iter(0..20);
    let transaction = |number: u64| {
        let (first_unseen, mut own, mut outcome) =
            (4 * number.saturating_sub(random.u64(..=staleness)), Database::new(), "ok");
        let steps = Vec::from_iter((4 * number..4 * number + random.u64(1..5)).map(|value| {
            let key = &mut keys[random.usize(..20).min(random.usize(..20))];
            *key += if database.get(key).is_some_and(|list| list.len() >= 32) { 20 } else { 0 };
            let (list, own) = (database.entry(*key).or_default(), own.entry(*key).or_default());
            let seen = list.partition_point(|&value| value < first_unseen);
            if random.bool() {
                return Step::Read(*key, [&list[..seen], own].concat());
            }
            outcome = if seen < list.len() { "fail" } else { outcome };
            own.push(value);
            Step::Append(*key, value)
        }));
        let txn = Txn {
            steps,
            outcome,
            start: number + random.u64(..50),
            end: number + random.u64(50..100),
        };
        if outcome == "ok" {
            txn.apply(&mut database);
        }
        txn
    };
    (0..count).map(transaction).collect()
}

/// With `TRANSACTIONS=1000000` and `--nocapture`, this is the benchmark.
#[test]
fn long_histories_are_decided() {
    let count = std::env::var("TRANSACTIONS").map_or(50_000, |count| count.parse().unwrap());
    for (staleness, levels_passed) in [(0, 4), (8, 2)] {
        let (lines, started) = (lines(&busy(count, staleness)), std::time::Instant::now());
        let history = History::new(lines).unwrap();
        println!("staleness {staleness}: read in {:?}", started.elapsed());
        for (place, level) in LEVELS.into_iter().enumerate() {
            let started = std::time::Instant::now();
            let kind = check(&history, level).map(|anomaly| anomaly.kind);
            assert_eq!(
                kind,
                (place >= levels_passed).then_some(AnomalyKind::Violation),
                "{level:?}"
            );
            println!("  {level:?} in {:?}", started.elapsed());
        }
    }
}

#[test]
fn a_cycle_through_a_whole_long_history_is_found() {
    const COUNT: u64 = 100_000;
    let link = |key| {
        let steps = vec![Step::Read(key, vec![1]), Step::Append((key + 1) % COUNT, 1)];
        Txn { steps, outcome: "ok", start: key, end: key + 1 }
    };
    let text = check(&history(&Vec::from_iter((0..COUNT).map(link))), Snapshot).unwrap().text;
    assert!(
        text.starts_with("100000 transactions form a cycle (G1c)") && text.lines().count() < 30,
        "{text}"
    );
}
