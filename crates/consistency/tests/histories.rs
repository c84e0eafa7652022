//! The checks against histories written by hand, and against a search that tries every order.

use std::ops::ControlFlow;

use proptest::prelude::*;
use serde_json::{Value, json};
use tidelock_consistency::*;
use tidelock_protocol::{HostId, Instant, Span};

#[derive(Clone, Debug)]
struct Call {
    f: &'static str,
    value: Value,
    outcome: &'static str,
    start: u64,
    end: u64,
}

fn call(f: &'static str, value: Value, outcome: &'static str, start: u64, end: u64) -> Call {
    Call { f, value, outcome, start, end }
}

fn printed(at_s: u64, json: impl std::fmt::Display) -> Printed {
    let (at, line) = (Instant::ZERO + Span::from_secs(at_s), format!("history: {json}").into());
    Printed { at, host: HostId(0), pid: 1, writer: 1, line }
}

fn history(calls: &[Call]) -> History {
    let lines = calls.iter().enumerate().flat_map(|(process, call)| {
        [("invoke", call.start), (call.outcome, call.end)].map(|(kind, at)| {
            printed(
                at,
                json!({ "process": process, "type": kind, "f": call.f, "value": call.value }),
            )
        })
    });
    History::new(lines.collect()).unwrap()
}

fn kinds(anomalies: Vec<Anomaly>) -> Vec<AnomalyKind> {
    anomalies.iter().map(|anomaly| anomaly.kind).collect()
}

/// The definition itself: some order of the calls respects real time and is legal for a register.
fn has_legal_order(state: &Value, calls: &[&Call]) -> bool {
    let successful = || calls.iter().filter(|call| call.outcome == "ok");
    successful().count() == 0
        || calls.iter().enumerate().any(|(index, call)| {
            let next = match call.f {
                "write" => Some(&call.value),
                "read" => (call.value == *state).then_some(state),
                _ => (call.value[0] == *state).then_some(&call.value[1]),
            };
            let rest = [&calls[..index], &calls[index + 1..]].concat();
            call.outcome != "fail"
                && successful().all(|other| other.end >= call.start)
                && next.is_some_and(|next| has_legal_order(next, &rest))
        })
}

fn any_call() -> impl Strategy<Value = Call> {
    let value = || prop::sample::select(vec![json!(null), json!(1), json!(2)]);
    let f = prop::sample::select(vec!["read", "write", "write", "cas"]);
    let outcome = prop::sample::select(vec!["ok", "ok", "ok", "info", "info", "fail"]);
    (f, value(), value(), outcome, 2..16_u64, 1..6_u64).prop_map(|(f, a, b, outcome, at, lasts)| {
        call(f, if f == "cas" { json!([a, b]) } else { a }, outcome, at, at + lasts)
    })
}

proptest! {
    #[test]
    fn the_search_agrees_with_trying_every_order(mut calls in prop::collection::vec(any_call(), 0..9)) {
        calls.push(call("read", Value::Null, "ok", 0, 1));
        let is_linearizable = has_legal_order(&Value::Null, &Vec::from_iter(&calls));
        let expected = Vec::from_iter((!is_linearizable).then_some(AnomalyKind::Violation));
        let anomalies = check_linearizable(&history(&calls));
        let names = std::collections::BTreeSet::from_iter(anomalies.iter().map(|it| &it.name));
        prop_assert_eq!(names.len(), anomalies.len(), "a name is given once");
        let mut found = kinds(anomalies);
        found.dedup();
        prop_assert_eq!(found, expected);
        if is_linearizable {
            let lost = kinds(check_no_lost_writes(&history(&calls)));
            prop_assert!(!lost.contains(&AnomalyKind::Violation));
        }
    }
}

/// A write of its `place`, or a read of any value.
fn call_with_own_value(random: &mut fastrand::Rng, place: u64) -> Call {
    let (f, value) = if random.bool() { ("write", place) } else { ("read", random.u64(..=place)) };
    let (start, is_open) = (random.u64(1..12), f == "write" && random.bool());
    call(f, json!(value), if is_open { "info" } else { "ok" }, start, start + random.u64(1..4))
}

/// With reads of only that value, which the register has by then, a loss is all that can be wrong.
#[test]
fn a_loss_is_found_exactly_if_no_order_explains_the_final_value() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut losses = 0;
    for _ in 0..5000 {
        let mut calls = Vec::from_iter((0..7).map(|place| call_with_own_value(&mut random, place)));
        calls.retain(|call| call.f == "write" || call.value == 0);
        let is_legal = |calls: &[Call]| has_legal_order(&Value::Null, &Vec::from_iter(calls));
        if is_legal(&calls) {
            calls.push(call("read", json!(0), "ok", 20, 21));
            let is_lost = !check_no_lost_writes(&history(&calls)).is_empty();
            assert_eq!(is_lost, !is_legal(&calls), "{calls:?}");
            losses += u32::from(is_lost);
        }
    }
    assert!(losses > 100);
}

/// Ten clients of a correct register, one of whose changes in twenty times out.
fn long_history(distinct_values: u64) -> Vec<Call> {
    let mut random = tidelock_protocol::random::Random::new(distinct_values, "", "");
    let mut state = Value::Null;
    let next = |step: u64| {
        let (value, at) = (json!(random.below(distinct_values)), 10 + step);
        let (f, value) = match random.below(3) {
            0 => ("read", state.clone()),
            1 => ("write", value),
            _ => ("cas", json!([state, value])),
        };
        state = if f == "cas" { value[1].clone() } else { value.clone() };
        let outcome = if random.below(20) == 0 { "info" } else { "ok" };
        call(f, value, outcome, at - random.below(5), at + 1 + random.below(5))
    };
    (0..2000).map(next).collect()
}

#[test]
fn a_long_history_with_many_timeouts_is_decided() {
    for distinct_values in [5, 1 << 40] {
        let mut calls = long_history(distinct_values);
        assert_eq!(check_linearizable(&history(&calls)), []);
        calls.push(call("read", json!(-1), "ok", 3000, 3001));
        assert_eq!(kinds(check_linearizable(&history(&calls))), [AnomalyKind::Violation]);
    }
}

#[test]
fn a_stale_read_is_no_lost_write_unless_it_is_the_last() {
    let mut calls = vec![
        call("write", json!(1), "ok", 1, 2),
        call("write", json!(2), "ok", 3, 4),
        call("read", json!(1), "ok", 5, 6),
    ];
    let stale = &check_linearizable(&history(&calls))[0];
    assert!(stale.text.ends_with("succeeded, but the value could only be 2"), "{stale:?}");
    assert_eq!(kinds(check_no_lost_writes(&history(&calls))), [AnomalyKind::Violation]);
    calls.push(call("read", json!(2), "ok", 7, 8));
    assert_eq!(check_no_lost_writes(&history(&calls)), []);
}

#[test]
fn a_set_must_keep_what_was_acknowledged_before_the_final_read() {
    let adds = [(1, "ok", 2), (2, "info", 2), (3, "ok", 9), (4, "ok", 3)];
    let with_read = |read: Option<Value>| {
        let adds = adds.map(|(value, outcome, end)| call("add", json!(value), outcome, 1, end));
        let reads = [call("read", json!([]), "ok", 0, 1)].into_iter();
        let reads = reads.chain(read.map(|members| call("read", members, "ok", 5, 6)));
        kinds(check_no_lost_writes(&history(&Vec::from_iter(reads.chain(adds)))))
    };
    assert_eq!(with_read(Some(json!([1, 3, 4]))), []);
    assert_eq!(with_read(Some(json!([1, 4]))), [AnomalyKind::Undecided], "nobody saw 3 again");
    assert_eq!(with_read(Some(json!([1, 2, 3]))), [AnomalyKind::Violation]);
    assert_eq!(with_read(None), [AnomalyKind::Undecided]);
}

#[test]
fn a_history_that_cannot_be_trusted_is_no_pass() {
    let invoke = || printed(1, r#"{"type": "invoke", "f": "write", "value": 1}"#);
    for (at, line, advice) in [
        (1, r#"{"type": "ok", "f": "write"}"#, "flush after each line"),
        (2, r#"{"type": "ok", "f": "write", "value": 2}"#, "its own `process`"),
        (2, r#"{"type": "ok", "f": "write", "process": 1}"#, "completes nothing"),
        (2, r#"{"type": "invoke", "f": "cas", "value": 1}"#, "[old, new]"),
        (2, r#"{"type": "invoke", "f": "write", "val": 1}"#, "needs a `value`"),
        (2, r#"{"type": "ok", "f": "read", "result": 1}"#, "needs a `value`"),
        (2, r#"{"type": "invoke", "f": "add", "value": [18446744073709551617]}"#, "as a string"),
        (2, r#"{"type": "ok", "f": "put"}"#, "expected one of"),
    ] {
        let anomaly = History::new(vec![invoke(), printed(at, line)]).unwrap_err();
        assert!(anomaly.text.contains(advice), "{anomaly:?}");
    }
    for check in [check_linearizable, check_no_lost_writes] {
        assert_eq!(kinds(check(&History::default())), [AnomalyKind::Undecided]);
    }
}

#[test]
fn a_client_with_an_unknown_outcome_is_exported_as_a_new_process() {
    let lines = [
        r#"{"type": "invoke", "f": "write", "key": "x", "value": 1}"#,
        r#"{"type": "invoke", "f": "read", "key": "x"}"#,
        r#"{"type": "ok", "f": "read", "value": 1}"#,
    ];
    let history = History::new((0..).zip(lines).map(|(at, line)| printed(at, line)).collect());
    let mut edn = Vec::new();
    write_edn(&history.unwrap(), &mut edn).unwrap();
    assert_eq!(
        String::from_utf8(edn).unwrap(),
        r#"{:index 0, :time 0, :process 0, :type :invoke, :f :write, :value ["x" 1]}
{:index 1, :time 1000000000, :process 1, :type :invoke, :f :read, :value ["x" nil]}
{:index 2, :time 2000000000, :process 1, :type :ok, :f :read, :value ["x" 1]}
"#
    );
}

#[test]
fn a_whole_number_is_the_same_with_a_fraction_of_zero() {
    let read = |value| [call("write", json!([1]), "ok", 1, 2), call("read", value, "ok", 3, 4)];
    for check in [check_linearizable, check_no_lost_writes] {
        assert_eq!(check(&history(&read(json!([1.0])))), []);
        assert_eq!(kinds(check(&history(&read(json!([1.5]))))), [AnomalyKind::Violation]);
    }
}

#[test]
fn an_early_read_does_not_stand_in_for_the_final_one() {
    let early = [call("add", json!(1), "ok", 1, 2), call("read", json!([1]), "ok", 3, 4)];
    let then = |more: &[Call]| kinds(check_no_lost_writes(&history(&[&early, more].concat())));
    assert_eq!(then(&[]), []);
    assert_eq!(then(&[call("add", json!(2), "ok", 5, 6)]), [AnomalyKind::Undecided]);
    for outcome in ["fail", "info"] {
        let failed = call("read", Value::Null, outcome, 7, 8);
        assert_eq!(then(std::slice::from_ref(&failed)), [AnomalyKind::Undecided]);
        assert_eq!(then(&[failed, call("read", json!([1]), "ok", 9, 10)]), []);
    }
}

/// A correct register, on which about `clients` reads and writes overlap.
fn crowded_history(clients: u64, distinct_values: u64) -> Vec<Call> {
    let mut random = tidelock_protocol::random::Random::new(clients, "", "");
    let mut state = Value::Null;
    let next = |step: u64| {
        let f = if random.below(2) == 0 { "read" } else { "write" };
        if f == "write" {
            state = json!(random.below(distinct_values));
        }
        let at = clients + step;
        call(f, state.clone(), "ok", at - random.below(clients), at + 1 + random.below(clients))
    };
    (0..2000).map(next).collect()
}

#[test]
fn many_concurrent_clients_are_decided() {
    let mut calls = crowded_history(24, 1 << 40);
    assert_eq!(check_linearizable(&history(&calls)), []);
    let stale = calls[1000].value.clone();
    calls.push(call("read", stale, "ok", 1500, 1501));
    assert_eq!(kinds(check_linearizable(&history(&calls))), [AnomalyKind::Violation]);
}

#[test]
fn a_search_that_is_too_hard_can_be_interrupted_and_ends_undecided() {
    let hard = history(&crowded_history(24, 8));
    assert_eq!(check_linearizable_while(&hard, &mut || ControlFlow::Break(())), None);
    assert_eq!(kinds(check_linearizable(&hard)), [AnomalyKind::Undecided]);
}

#[test]
fn clients_with_no_name_are_told_apart_by_their_writers() {
    let judge = |writers: [u32; 4]| {
        let lines = [
            r#"{"type": "invoke", "f": "read"}"#,
            r#"{"type": "invoke", "f": "write", "value": 1}"#,
            r#"{"type": "ok", "f": "read", "value": 1}"#,
            r#"{"type": "ok", "f": "write"}"#,
        ];
        let lines = (0..).zip(lines).zip(writers);
        let lines = lines.map(|((at, line), writer)| Printed { writer, ..printed(at, line) });
        History::new(lines.collect()).map(|it| check_linearizable(&it)).map_err(|it| it.kind)
    };
    assert_eq!(judge([2, 3, 2, 3]), Ok(vec![]));
    assert_eq!(judge([2, 3, 2, 4]), Ok(vec![]));
    assert_eq!(judge([2, 3, 4, 5]), Err(AnomalyKind::Undecided));
}

#[test]
fn a_write_that_is_known_to_have_come_earlier_hides_no_lost_one() {
    let is_lost = |calls: &[Call]| {
        let all = [calls, &[call("read", json!(1), "ok", 20, 21)]].concat();
        let is_lost = kinds(check_no_lost_writes(&history(&all))) == [AnomalyKind::Violation];
        assert_eq!(is_lost, !has_legal_order(&Value::Null, &Vec::from_iter(&all)), "{calls:?}");
        is_lost
    };
    let (open, last) =
        (call("write", json!(1), "info", 1, 2), call("write", json!(2), "ok", 10, 11));
    let between = |calls: &[Call]| is_lost(&[&[open.clone(), last.clone()], calls].concat());
    let seen = |value: u32| call("read", json!(value), "ok", 7, 8);
    assert!(!between(&[]));
    assert!(between(&[seen(1)]));
    assert!(!between(&[seen(1), call("write", json!(1), "info", 3, 4)]));
    assert!(between(&[call("cas", json!([1, 3]), "ok", 3, 4)]));
    assert!(between(&[call("cas", json!([1, 3]), "info", 3, 4), seen(3)]));
    assert!(is_lost(&[open.clone(), call("cas", json!([1, 2]), "ok", 3, 4)]));
    assert!(is_lost(&[call("write", json!(1), "ok", 1, 15), seen(1), last.clone()]));

    let first = call("write", json!(0), "ok", 1, 2);
    let swap = |old: u32| call("cas", json!([old, 1]), "info", 3, 4);
    assert!(is_lost(&[first.clone(), swap(0), last.clone()]));
    assert!(!is_lost(&[first, swap(2), last]));
}
