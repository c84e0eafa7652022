//! A process that fails can't borrow the excuse of a child, of a helper that runs on, or of an earlier line.

use tidelock_tests::contract::Ruling::{self, Asks, Fails, Passes};
use tidelock_tests::contract::{RUNS_ON, SHELLS, check};
use tidelock_tests::services::Script;

const PORT: &str = "ready: { port: 7000 }, expected_final_state: running";

/// A command that listens, and then does `work`.
fn server(work: &str) -> String {
    let listen = "$s = IO::Socket::INET->new(LocalPort => 7000, Listen => 1, ReuseAddr => 1)";
    format!("perl -MIO::Socket -e '{listen}; {work}'")
}

/// Each case has a script of Bash, and the keys of its process. `rest` has further keys of the scenario.
#[track_caller]
fn check_scripts(rest: &str, cases: &[(&str, &str, Ruling)]) {
    check(cases.iter().map(|&(text, process, expected)| {
        let found = Script { process, rest, ..Script::of(text) }.ruling();
        (format!("{text} ({process})"), found, expected)
    }));
}

#[test]
fn a_process_answers_for_the_status_of_a_child_that_it_has_stopped() {
    let master = "perl -MPOSIX -e 'sigaction SIGTERM, POSIX::SigAction->new(sub { _exit 1 });
         $worker = fork or sleep 99; sleep 3; kill TERM, $worker; wait; exit 1'";
    let job = "(sleep 99 & sleep 2; kill $!; wait $!)";
    let holder = server("$worker = fork or sleep 99; sleep 3; kill KILL, $worker; wait; exit 137");
    check_scripts(
        "",
        &[
            (&format!("{master} & exec sleep 1d"), RUNS_ON, Asks),
            (&format!("setsid -f {master}; exec sleep 1d"), RUNS_ON, Asks),
            (&format!("{master}; exec sleep 1d"), RUNS_ON, Passes),
            (&format!("({job} &); exec sleep 1d"), RUNS_ON, Asks),
            (&format!("{job}; exec sleep 1d"), RUNS_ON, Passes),
            (&format!("{holder}; exec sleep 1d"), PORT, Fails),
            (
                "(sleep 99 & trap 'kill $!' USR1; wait; wait $!) & sleep 2; kill -USR1 $!; exec sleep 1d",
                RUNS_ON,
                Passes,
            ),
        ],
    );
}

#[test]
fn a_server_that_has_long_been_ready_leaves_its_place_to_no_worker() {
    let (late, prompt) =
        (server("fork or sleep 99; sleep 5"), server("fork or sleep 99; select $_, $_, $_, 0.5"));
    check_scripts(
        "",
        &[
            (&format!("exec {late}"), PORT, Fails),
            (&format!("sleep 5; exec {prompt}"), PORT, Asks),
            (&format!("sleep 5; exec {prompt}"), RUNS_ON, Asks),
            (&format!("{} & sleep 5", server("sleep 99")), PORT, Passes),
        ],
    );
}

#[test]
fn what_a_launcher_leaves_passes_only_if_it_is_known_to_be_the_server() {
    let (serves, master) = (server("sleep 99"), server("fork or sleep 99; sleep 5"));
    let prints = "ready: { prints: up }, expected_final_state: running";
    let probe = "ready: { run: test -e up }, expected_final_state: running";
    let forks_at_once = server("fork or sleep 99");
    check_scripts(
        "",
        &[
            (&format!("{serves} & exec true"), PORT, Passes),
            (&format!("{serves} & exec true"), RUNS_ON, Asks),
            (&format!("{master} &"), PORT, Asks),
            (&format!("{master} &"), RUNS_ON, Asks),
            (&format!("{forks_at_once} &"), PORT, Asks),
            (&format!("{forks_at_once}; sleep 5"), PORT, Asks),
            ("(sleep 1; echo up; exec sleep 1d) &", prints, Passes),
            ("(echo up; exec sleep 1d) & sleep 1; echo up", prints, Asks),
            ("(sleep 1; : > up; exec sleep 1d) &", probe, Asks),
        ],
    );
}

#[test]
fn only_a_subshell_with_a_parent_shares_the_excuse_of_a_search() {
    let perl = "perl -e 'sleep 2; warn qq(fatal\\n); system qw(grep -q word /dev/null); exit 1'";
    let search = "sleep 2; grep -q word /dev/null && echo found";
    check_scripts(
        "",
        &[
            (&format!("setsid -f {perl}; exec sleep 1d"), RUNS_ON, Asks),
            (&format!("{perl} & exec sleep 1d"), RUNS_ON, Asks),
            (&format!("({perl}; exit) & exec sleep 1d"), RUNS_ON, Asks),
            (&format!("{perl}; exec sleep 1d"), RUNS_ON, Passes),
            (&format!("bash -c '{search}' & exec sleep 1d"), RUNS_ON, Asks),
            (&format!("( ({search}) &); exec sleep 1d"), RUNS_ON, Asks),
            (&format!("({search}) & exec sleep 1d"), RUNS_ON, Passes),
        ],
    );
}

#[test]
fn a_subshell_answers_for_what_it_has_printed_before_a_search() {
    let search = "grep -q word /dev/null";
    let mut cases = Vec::new();
    for shell in SHELLS {
        for (before, after, expected) in [
            ("echo lost >&2", "; exit 1", Asks),
            ("echo lost", "; exit", Asks),
            ("echo lost >> log; sleep 1", "; exit", Asks),
            ("set -x; echo lost >&2", "; exit", Asks),
            ("echo lost >&2", "", Asks),
            ("set -x; sleep 1", "; exit", Passes),
            ("set -x", "", Passes),
            (":", " <<END\ntext\nEND\nexit", Passes),
        ] {
            let script = format!("{shell} -c '({before}; {search}{after}) & exec sleep 1d'");
            cases.push((format!("exec {script}"), expected));
        }
    }
    check_scripts(
        "",
        &Vec::from_iter(cases.iter().map(|(text, ruling)| (&**text, RUNS_ON, *ruling))),
    );
}

#[test]
fn a_program_that_fails_aloud_must_succeed_at_some_time() {
    let client = "perl -e 'exit if -e q(up); warn qq(refused\\n); exit 3'";
    check_scripts(
        "",
        &[
            (&format!("{client}; echo cleaned"), "", Asks),
            (&format!("{client} | tee log"), "", Asks),
            ("sh -c 'echo up; exit 3'; (:); echo cleaned", "", Asks),
            (&format!("until {client}; do touch up; done"), "", Passes),
            (&format!("touch up; {client}; rm up; {client}; true"), "", Passes),
            (&format!("{client} 2> /dev/null; true"), "", Passes),
            ("rmdir missing; true", "", Passes),
        ],
    );
}

#[test]
fn a_process_that_becomes_a_search_answers_for_what_it_wrote_before() {
    let fails = "sleep 2; warn qq(fatal\\n); exec qw(grep -q word /dev/null)";
    check_scripts(
        "",
        &[
            (&format!("setsid -f perl -e '{fails}'; exec sleep 1d"), RUNS_ON, Asks),
            (&format!("perl -e '{fails}' & exec sleep 1d"), RUNS_ON, Asks),
            (&format!("perl -e 'fork and exit; {fails}'; exec sleep 1d"), RUNS_ON, Asks),
            ("set -x; echo fine > >(grep word); exec sleep 1d", RUNS_ON, Passes),
            ("sleep 2 | grep word & exec sleep 1d", RUNS_ON, Passes),
        ],
    );
}

#[test]
fn a_server_that_has_run_in_the_foreground_is_no_launcher_at_its_next_start() {
    let serves = server("sleep 99");
    check_scripts(
        "faults: [{ do: restart, at: 50s }]",
        &[
            (&format!("sleep 1d & [ -f old ] && exit 0; touch old; exec {serves}"), PORT, Fails),
            (&format!("(sleep 20; exec {serves}) &"), PORT, Passes),
        ],
    );
}

#[test]
fn an_error_that_a_later_one_in_an_unlisted_file_would_overrule_is_asked_about() {
    let ends = |last_line: &str| {
        format!(
            "[ $(date +%S) = 00 ] || exec sleep 1d; sleep 2; echo row > data && exec sleep 1d; sleep 0.5
             echo {last_line} > /dev/shm/log; exit 1"
        )
    };
    let rest = "faults: [{ do: disk_full, at: 1s, for: 20s }]";
    let (wrong, right) = (ends("fatal: a record is missing"), ends("fatal: ENOSPC"));
    check_scripts(
        rest,
        &[(&wrong, RUNS_ON, Asks), (&right, RUNS_ON, Passes), (&ends("7,done"), RUNS_ON, Passes)],
    );
    let unlisted = Script { process: RUNS_ON, rest, ..Script::of(&wrong) };
    unlisted.run().expect(1).says("logs: [\"/dev/shm/log\"]");
    assert_eq!(Script { host: "logs: [/dev/shm/log]", ..unlisted }.ruling(), Fails);
}
