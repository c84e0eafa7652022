//! What wasn't judged hasn't passed. Each scenario here has one planted defect, and no innocent addition may make it pass.
//! Its twin without the defect must pass with each addition, which shows that the additions are innocent.

use tidelock_tests::Bench;
use tidelock_tests::contract::check;
use tidelock_tests::services::Script;

/// The parts of a [`Script`] that lasts a minute. `$DEFECT` is a command that succeeds unless it is the twin.
#[derive(Clone, Default)]
struct Case {
    text: String,
    process: String,
    logs: String,
    other_hosts: String,
    general: String,
    faults: String,
    checks: String,
    /// It is swept with these options, and not run.
    sweep: Option<&'static str>,
}

type Change = (&'static str, fn(&mut Case));

const LOCKS: &str = "$DEFECT && [ -e lock ] && sleep 1d; touch lock; sync; sleep 2; echo serving";
const READY: &str = "ready: { prints: serving },";

const DEFECTS: &[Change] = &[
    ("it hangs after a power cut", |case| {
        (case.text, case.process) = (LOCKS.into(), READY.into());
        case.faults += "{ do: crash, hosts: db, at: 30s, for: 2s },";
    }),
    ("it hangs after a restart just before the end", |case| {
        (case.text, case.process) = (LOCKS.into(), READY.into());
        case.faults += "{ do: restart, hosts: db, at: 56s },";
    }),
    ("it hangs within a recovery time of its own", |case| {
        case.text = LOCKS.into();
        case.process = "ready: { prints: serving, recovery_time: 30s },".into();
        case.faults += "{ do: restart, hosts: db, at: 45s },";
    }),
    ("a subshell fails after a search", |case| {
        case.text = "($DEFECT && echo lost >&2; grep -q mine /dev/null; exit 1) & :".into();
    }),
    ("it exits as if it gave up", |case| {
        case.text = "mkdir /dev/shm/once && { sleep 10; echo x > data && ! $DEFECT || \
                     { echo fatal: No space left on device >&2; exit 1; }; }"
            .into();
        case.faults += "{ do: disk_full, hosts: db, at: 9s, for: 8s },";
    }),
    ("a file that only the checker's listing names disagrees", |case| {
        case.text = "if $DEFECT; then touch answer; fi".into();
        case.checks += "{ run: [sh, -c, 'for f in $(ls $TIDELOCK_SCENARIO_FOLDER); do \
                        [ ! -e db/$f ] || cmp db/$f $TIDELOCK_SCENARIO_FOLDER/$f || exit; done'] },";
    }),
    ("a script goes on after its client has failed", |case| {
        case.text =
            "perl -e 'warn qq(wrong\\n) and exit 3 if shift eq q(true)' $DEFECT | cat".into();
    }),
    ("only its old log has the line that must be printed", |case| {
        case.text =
            "if [ -e db.log ] && $DEFECT; then grep leader db.log; else echo leader >> db.log; fi"
                .into();
        case.logs += "db.log,";
        case.faults += "{ do: restart, hosts: db, at: 20s },";
        case.checks += "{ must_print: leader, hosts: db, from: 20s },";
    }),
    ("a forbidden line stays in Perl's buffer", |case| {
        case.text =
            "perl -e 'print qq(corrupt\\n) if shift eq q(true); sleep 999' $DEFECT & :".into();
        case.checks += "{ must_not_print: corrupt, hosts: db },";
    }),
    ("it goes on after an error of the disk, and names that later", |case| {
        case.text = "mkdir /dev/shm/once && { sleep 10; echo x 2> /dev/null > data || \
                     { $DEFECT && sleep 0.5; echo fatal: No space left on device >&2; exit 1; }; }"
            .into();
        case.faults += "{ do: disk_full, hosts: db, at: 9s, for: 8s },";
    }),
    ("a child crashes", |case| case.text = "$DEFECT && sh -c 'kill -SEGV $$'".into()),
    ("a child fails unheard", |case| case.text = "(sleep 20; ! $DEFECT) & :".into()),
    ("it writes a report", |case| case.text = "$DEFECT && echo KeyError: 7 >&2".into()),
    ("it prints a forbidden line", |case| {
        case.text = "$DEFECT && echo corrupt".into();
        case.checks += "{ must_not_print: corrupt, hosts: db },";
    }),
];

const INNOCENTS: &[Change] = &[
    ("nothing", |_| {}),
    ("a process", |case| case.text.insert_str(0, "(sleep 1d &); ")),
    ("a search", |case| case.text.insert_str(0, "grep -q word /dev/null; ")),
    ("lines", |case| case.text.insert_str(0, "seq 3000; seq 3000 >&2; ")),
    ("a log", |case| {
        case.text.insert_str(0, "echo started >> /dev/shm/db.log; ");
        case.logs += "/dev/shm/db.log,";
    }),
    ("a delay", |case| case.text.insert_str(0, "sleep 3; ")),
    ("a pause", |case| case.faults += "{ do: pause, hosts: db, at: 58s, for: 1s },"),
    ("a shutdown", |case| {
        case.process += "shutdown_time: 59500ms, expected_final_state: { signaled: SIGTERM },";
    }),
    ("a client that ends the run", |case| {
        case.other_hosts += "client: { processes: [{ path: sleep, args: '59' }] },";
        case.general += "stop_after: client,";
    }),
    ("a fork", |case| case.sweep = Some("--fork-at 1s")),
    ("a screen", |case| case.sweep = Some("--screen --rerun-percent 0")),
];

/// Returns Tidelock's exit status.
fn judge(case: &Case, has_defect: bool) -> Option<i32> {
    let Case { text, process, logs, other_hosts, general, faults, checks, sweep } = case;
    let text = &format!("DEFECT={has_defect}; {text}; exec sleep 1d");
    let state = if process.contains("expected") { "" } else { "expected_final_state: running" };
    let (process, rest) =
        (&format!("{process} {state}"), &format!("faults: [{faults}]\nchecks: [{checks}]"));
    let host = &format!("logs: [{logs}]");
    let scenario = Script { text, process, host, other_hosts, general, rest }.scenario();
    let bench = Bench::default();
    bench.write("answer", "right");
    let Some(options) = sweep else { return bench.run(&scenario, "run", "").code };
    bench.write("s.yaml", scenario);
    bench.tidelock(&format!("sweep s.yaml --store store --seeds 1..2 --jobs 1 {options}")).code
}

fn check_all(has_defect: bool, status: i32) {
    let mut cases = Vec::new();
    for (defect, plant) in DEFECTS {
        for (innocent, add) in INNOCENTS {
            let mut case = Case::default();
            plant(&mut case);
            add(&mut case);
            let name = format!("{defect}, with {innocent}");
            cases.push((name, judge(&case, has_defect), Some(status)));
        }
    }
    check(cases);
}

#[test]
fn no_innocent_addition_makes_a_defect_pass() {
    check_all(true, 1);
}

#[test]
fn no_innocent_addition_fails_the_twin() {
    check_all(false, 0);
}
