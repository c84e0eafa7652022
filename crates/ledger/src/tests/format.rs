//! `format-1.txt` is a sample of every kind of fact, and of a journal, in hexadecimal. Stores hold such bytes,
//! so a line may be added to it, and none may ever change.

use crate::*;

const SAMPLE: &str = include_str!("format-1.txt");

fn events() -> Vec<Event> {
    let hash = Hash::of(b"digest");
    let ran = |outcome| Ran {
        digest: hash,
        outcome,
        failures: vec!["a: exited with 1".into()],
        sometimes: vec![("a leader".into(), true)],
        consequences: vec![("b: hung".into(), "a: exited with 1".into())],
        allowed: vec![("a crash".into(), 2)],
        view: Some(Hash::of(b"view")),
        keeps_trace: true,
        is_rerun: false,
        wants_rerun: true,
        worker: "vm/7".into(),
        took_ms: 300,
        run_ms: 200,
        cpu_us: 100_000,
        moments: vec![Moment { kind: 1, at_ns: 2, host: 3 }],
        tested: Tested::default(),
        measures: Vec::new(),
    };
    let outcomes = [
        Outcome::Passed,
        Outcome::Failed,
        Outcome::Stopped,
        Outcome::Unchecked,
        Outcome::Undecided,
    ];
    let others = [
        Event::Waiting { question: 2, path: b"/a".into() },
        Event::Strayed { question: 1, path: b"/b".into() },
        Event::NoResult {
            reason: "died".into(),
            worker: 7,
            is_machines_fault: true,
            lacks_control: false,
            run_ms: 9,
        },
        Event::Inherited,
        Event::TookOver { worker: 7 },
        Event::Survived { worker: 8 },
        Event::SetAside("poison".into()),
        Event::Postponed("full".into()),
        Event::Forgiven(vec![AttemptId { started_ms: 1, nonce: 2 }]),
        Event::Screened(ran(Outcome::Passed)),
    ];
    outcomes.map(ran).map(Event::Ran).into_iter().chain(others).collect()
}

fn facts() -> Vec<Fact> {
    let (sweep, blob, copy, loss) =
        (Hash::of(b"sweep"), Hash::of(b"blob"), Id([1; 16]), Id([2; 16]));
    let run = RunId { seed: 41, branches: vec![(5, Some(6)), (7, None)] };
    let order = |runs| {
        Body::Order(Order {
            id: Id([3; 16]),
            user: "ann".into(),
            runs,
            policy: "{}".into(),
            build: Some(blob),
            placed_ms: 4,
        })
    };
    let held = Held { run: run.clone(), digest: sweep, has_failed: true, range: 8..90, hash: blob };
    let skipped = SkippedJournal { keeper: "c".into(), founding: "f".into() };
    let id = AttemptId { started_ms: 1_799_000_000_000, nonce: 77 };
    let attempts =
        events().into_iter().map(|event| Body::Attempt(Attempt { run: run.clone(), id, event }));
    let of_sweep = [
        Body::Named(Naming { name: "nightly".into(), scenario: "/s.yaml".into(), start: 5 }),
        order(Runs::Seeds(vec![(1, 1000)])),
        order(Runs::Chosen(vec![run.clone()])),
        Body::Withdrawn { orders: vec![Id([3; 16])] },
        Body::Inputs { runs: vec![run.clone()], listing: "{}".into() },
        Body::Offered { listing: "{}".into() },
        Body::Blob(Blob { hash: blob, bytes: 90, runs: vec![held] }),
        Body::Copy(BlobCopy { id: copy, shelf: "s1".into(), blob, bytes: 90 }),
        Body::Lost { copy, loss, problem: "rotten".into() },
        Body::Found { copy, loss },
        Body::Delete { copy, reason: Reason::Spare },
        Body::Delete { copy, reason: Reason::Expired },
        Body::Deleted { copy },
        Body::Large { input: blob, topic: Topic::Catalog },
        Body::Large { input: blob, topic: Topic::Inputs(sweep) },
        Body::Large { input: blob, topic: Topic::Runs(sweep) },
    ];
    let of_fleet = [
        Body::JournalSkipped(skipped.clone()),
        Body::JournalMerged(skipped.clone()),
        Body::JournalGivenUp(skipped),
        Body::ShelfJoined { name: "s1".into(), address: "a:7410".into() },
        Body::ShelfRetired { name: "s1".into() },
        Body::Revoked(Revocation { name: "ann".into(), serial: 9 }),
    ];
    let of_sweep = attempts.chain(of_sweep).map(|body| Fact::of_sweep(sweep, body));
    let deletion = Deletion {
        name: "n".into(),
        by: Some("ann".into()),
        at_ms: 4,
        uses: vec![5],
        past: Default::default(),
    };
    let delete_after = Some(std::time::Duration::from_secs(6));
    let retention =
        Retention { version: 1, delete_after, kept: vec!["r*".into()], succession: None };
    let disagreed = Event::Disagreed { has_other_digest: true, failures: vec!["f".into()] };
    let screen_failed = Event::ScreenFailed { digest: [7; 32], failures: vec!["f".into()] };
    let later = [
        Fact::of_sweep(sweep, Body::Continues { blob, beginning: blob }),
        Fact::of_sweep(sweep, Body::StoreDeleted(deletion)),
        Fact::of_sweep(sweep, Body::StoreCleared { inputs: vec![Released(blob)] }),
        Fact::of_fleet(Body::Retention(retention)),
        Fact::of_sweep(sweep, Body::Attempt(Attempt { run: run.clone(), id, event: disagreed })),
        Fact::of_sweep(
            sweep,
            Body::Attempt(Attempt { run: run.clone(), id, event: screen_failed }),
        ),
    ];
    of_sweep.chain(of_fleet.map(Fact::of_fleet)).chain(later).collect()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn the_encoding_is_that_of_its_number() {
    let (folder, facts) = (tempfile::tempdir().unwrap(), facts());
    let path = folder.path().join("journal");
    Journal::open(&path).unwrap().append(&["one", "two"]).unwrap();
    let encodings =
        [std::fs::read(path).unwrap()].into_iter().chain(facts.iter().map(Fact::encode));
    let now = String::from_iter(encodings.map(|bytes| hex(&bytes) + "\n"));
    assert!(now == SAMPLE, "the encoding is now:\n{now}");
    assert!(facts.iter().all(|fact| Fact::decode(&fact.encode()).unwrap() == *fact));
}

#[test]
fn what_a_run_has_tested_follows_its_result_in_format_2() {
    for mut fact in facts() {
        let plain = fact.encode();
        if let Body::Attempt(Attempt { event: Event::Ran(ran) | Event::Screened(ran), .. }) =
            &mut fact.body
        {
            ran.tested = Tested {
                faults: vec!["kill".into()],
                optional_assertions: vec![("a".into(), true)],
            };
            let bytes = [&[2], &plain[1..], b"\x01\x04kill\x01\x01a\x01"].concat();
            assert!(fact.encode() == bytes && Fact::is_attempt_or_blob(&bytes));
            assert_eq!(Fact::decode(&bytes).unwrap(), fact);
        }
        assert!(Fact::decode(&[&[2], &plain[1..], &[0, 0]].concat()).is_err());
    }
}

#[test]
fn measures_follow_that_in_format_3() {
    for mut fact in facts() {
        let plain = fact.encode();
        if let Body::Attempt(Attempt { event: Event::Ran(ran) | Event::Screened(ran), .. }) =
            &mut fact.body
        {
            ran.measures = vec![7, 8];
            let bytes = [&[3], &plain[1..], &[0, 0, 2, 7, 8]].concat();
            assert!(fact.encode() == bytes && Fact::is_attempt_or_blob(&bytes));
            assert_eq!(Fact::decode(&bytes).unwrap(), fact);
        }
        assert!(Fact::decode(&[&[3], &plain[1..], &[0, 0, 0]].concat()).is_err());
    }
}

#[test]
fn what_keepers_of_0_11_do_not_know_follows_a_fact_that_they_can_hold() {
    let (mut fleet, mut uses) = (crate::Catalog::default(), crate::Uses::default());
    let of_store = |body| Fact::of_sweep(Hash::of(b"sweep"), body);
    let notes = [
        Note::Founded { founding: 1 }.of_fleet(),
        Note::Restored { founding: 2 }.of_fleet(),
        Note::RetentionDoubted { doubt: 3 }.of_fleet(),
        of_store(Body::Note(Note::Used { number: 4, founding: 1, at_ms: 9 })),
        of_store(Body::Note(Note::Idle { activity: 5, since_ms: 6 })),
        Note::Overruled { deletion: 7 }.of_fleet(),
        Note::Dated { at_ms: 8 }.of_fleet(),
    ];
    let mut pairs = Vec::new();
    for note in notes {
        fleet.apply(&note);
        uses.apply(&note);
        pairs.push((Fact { sweep: note.sweep, body: Body::Withdrawn { orders: vec![] } }, note));
    }
    let deletion = Deletion::new("n".into(), None, 7, &uses, &fleet);
    let earlier = Deletion { past: Default::default(), ..deletion.clone() };
    pairs.push((of_store(Body::StoreDeleted(earlier)), of_store(Body::StoreDeleted(deletion))));
    let setting = Retention { version: 1, ..Retention::default() };
    let linked = fleet.retentions().replacement(&setting).unwrap();
    pairs.push((Fact::of_fleet(Body::Retention(setting)), linked));

    let addenda =
        ["0001", "0102", "0203", "03040109", "040506", "0507", "0608", "01010102", "01030102"];
    for ((known, new), addendum) in pairs.into_iter().zip(addenda) {
        assert_eq!(hex(&new.encode()), hex(&known.encode()) + addendum);
        assert_eq!(Fact::decode(&new.encode()).unwrap(), new);
        assert!(new.topics().eq(known.topics()) && new.mortal_sweep() == known.mortal_sweep());
    }
}

#[test]
fn an_attempt_and_a_blob_are_known_by_their_start() {
    for fact in facts() {
        let expected = matches!(fact.body, Body::Attempt(_) | Body::Blob(_));
        assert_eq!(Fact::is_attempt_or_blob(&fact.encode()), expected, "{fact:?}");
        let sweep = fact.sweep.filter(|_| fact.is_routine());
        let mut subjects = Vec::new();
        let found = Fact::sweep_if_routine(&fact.encode(), |subject| subjects.push(subject));
        assert_eq!(found, sweep, "{fact:?}");
        assert!(sweep.is_none() || subjects.into_iter().eq(fact.subjects()), "{fact:?}");
    }
}

#[test]
fn a_fact_has_only_one_encoding_and_a_newer_one_is_refused() {
    let bytes = Fact::of_fleet(Body::ShelfRetired { name: "s".into() }).encode();
    let padded = [&bytes[..3], &[0x81, 0], &bytes[4..]].concat();
    let others = [padded, [&bytes[..], &[0]].concat(), [&[FORMAT + 1], &bytes[1..]].concat()];
    assert!(others.iter().all(|bytes| matches!(Fact::decode(bytes), Err(Error::Refused(_)))));
}
