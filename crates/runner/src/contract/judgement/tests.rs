use tidelock_protocol::counted::Execution;
use tidelock_protocol::home::Home;
use tidelock_protocol::record::ReadyKind;
use tidelock_protocol::world::Shutdown;
use tidelock_protocol::world::lifecycle::{LAST_WORDS_SPAN, Lifecycle};
use tidelock_protocol::{Instant, Span};
use tidelock_trace::summary::{Installed, ParentEnd};

use super::Doubt::{Collected, Server, SignalledHolder, Uncollected};
use super::Ruling::{Allowed, Dropped, Fails, Undecided};
use super::Status::{Exited, Running, Signalled};
use super::*;

const SCRIPT: u32 = 1000;
const CHILD: u32 = 1002;
const WRAPPER: u32 = 1001;
const TERM: u64 = 1 << 14;
const USR1: u64 = 1 << 9;

fn at(millis: u64) -> Instant {
    Instant::ZERO + Span::from_millis(millis)
}

fn end(millis: u64, status: Status) -> End {
    End {
        at: at(millis),
        last_second: at(millis - LAST_WORDS_SPAN.as_nanos() / 1_000_000),
        status,
        program: String::new(),
        backtrace: String::new(),
        excuse: None,
        is_restarted: false,
        breaks_budget: false,
        may_fit_budget: false,
        giving_up: None,
        circumstances: Some(Circumstances::default()),
        is_bus_error: false,
    }
}

/// A descendant that fails at 5 s, and of which nothing else is known unless it is added.
#[derive(Clone)]
struct Failed(Descendant);

fn failed(status: Status) -> Failed {
    Failed(Descendant {
        id: CHILD,
        planned: Some(0),
        start: Some(0),
        installed: None,
        is_fork: false,
        collection: None,
        parent_end: None,
        end: end(5000, status),
    })
}

impl Failed {
    fn with(mut self, edit: impl FnOnce(&mut Circumstances)) -> Self {
        edit(self.0.end.circumstances.as_mut().unwrap());
        self
    }

    fn collected_by(mut self, parent: u32) -> Self {
        self.0.collection = Some((parent, self.0.end.at));
        self
    }

    fn collected(self) -> Self {
        self.collected_by(SCRIPT)
    }

    fn listener(self) -> Self {
        self.with(|facts| facts.deeds.has_listened = true)
    }

    fn holder(self) -> Self {
        self.listener()
            .with(|facts| (facts.ready, facts.deeds.holds_ready_port) = (ReadyKind::Port, true))
    }

    fn in_handler(self) -> Self {
        self.with(|facts| facts.handled_signal = Some(10))
    }

    fn struck(mut self) -> Self {
        self.0.end.excuse = Some(Excuse::Fault);
        self
    }

    fn parent_ends(mut self, millis: u64, status: Status, is_by_fault: bool) -> Self {
        let End { at, last_second, .. } = end(millis, status);
        let is_earlier = at < self.0.end.at;
        self.0.parent_end = Some(ParentEnd { at, last_second, status, is_by_fault, is_earlier });
        self
    }

    /// The words of the `command` are its path and its arguments.
    fn runs(mut self, input: &str, command: &str) -> Self {
        let mut words = command.split(' ');
        let path = words.next().unwrap();
        let names = [path.rsplit('/').next(), words.next()].map(|name| name.unwrap_or("").into());
        self.0.installed = Some(Installed { input: input.into(), path: path.into(), names });
        self
    }

    fn grep(self) -> Self {
        self.runs("/usr/bin/grep", "/bin/grep")
    }
}

/// One that has collected [`CHILD`] last, and exits at that time.
fn wrapper(millis: u64, code: u8) -> Failed {
    let Failed(process) = failed(Running);
    Failed(Descendant { id: WRAPPER, end: end(millis, Exited(code)), ..process })
        .with(|facts| facts.collected = [CHILD, 0])
}

/// A script that is to run until its shutdown at 20 s.
#[derive(Default)]
struct Service {
    end: Option<End>,
    strict_children: bool,
}

impl Service {
    /// Returns the subject and the ruling of each judgement.
    fn judge(self, failures: &[Failed]) -> Vec<(u32, Ruling)> {
        let planned = [ProcessPlan {
            path: String::new(),
            arguments: Vec::new(),
            environment: Vec::new(),
            directory: None,
            uid: 0,
            gid: 0,
            rank: 0,
            home: Home::FIRST,
            execution: Execution::Auto,
            start: Instant::ZERO,
            shutdown: Some(Shutdown { at: at(20_000), signal: 15 }),
            expected: Exited(77),
            may_exit: false,
            lifecycle: Lifecycle::default(),
        }];
        let starts = [Process {
            id: SCRIPT,
            leader: SCRIPT,
            planned: 0,
            program: String::new(),
            started: Instant::ZERO,
            ready_at: None,
            may_repeat_sign: false,
            may_be_launcher: false,
            main: None,
            end: self.end,
        }];
        let descendants = Vec::from_iter(failures.iter().map(|failure| failure.0.clone()));
        let facts = Facts { starts: &starts, descendants: &descendants };
        let terms = Terms { planned: &planned, strict_children: self.strict_children };
        let judgements = judge(facts, terms);
        judgements.iter().map(|judgement| (judgement.subject.id, judgement.ruling)).collect()
    }
}

#[track_caller]
fn check<const ROWS: usize>(table: [(Failed, Option<Ruling>); ROWS]) {
    for (row, (failure, ruling)) in table.into_iter().enumerate() {
        let expected = Vec::from_iter(ruling.map(|ruling| (CHILD, ruling)));
        assert_eq!(Service::default().judge(&[failure]), expected, "row {row}");
    }
}

const ASKED: Option<Ruling> = Some(Undecided(Uncollected));

#[test]
fn a_signal_from_tidelock_or_an_ancestor_accounts_for_a_death_by_it() {
    let stopping = |status| failed(status).with(|facts| facts.stage = Stage::Stopping);
    check([
        (failed(Signalled(15)).holder().with(|facts| facts.senders.ancestors = TERM), None),
        (failed(Exited(143)).with(|facts| facts.senders.ancestors = TERM), None),
        (failed(Exited(1)).with(|facts| facts.senders.ancestors = TERM), ASKED),
        (failed(Signalled(9)).with(|facts| facts.senders.ancestors = TERM), ASKED),
        (failed(Signalled(15)).with(|facts| facts.senders.others = TERM), ASKED),
        (failed(Signalled(15)), ASKED),
        (failed(Signalled(9)).holder().struck(), None),
        // The grace of that fault is over.
        (failed(Exited(143)).with(|facts| facts.senders.supervisor = TERM), ASKED),
        (stopping(Signalled(15)).with(|facts| facts.senders.supervisor = TERM), None),
        (stopping(Signalled(15)).with(|facts| facts.senders.others = TERM), None),
        (stopping(Signalled(10)).with(|facts| facts.senders.others = USR1), ASKED),
        (stopping(Exited(3)), ASKED),
    ]);
}

#[test]
fn what_is_left_over_or_expected_or_a_crash_is_not_judged_here() {
    check([
        (failed(Exited(3)).holder().with(|facts| facts.stage = Stage::Over), None),
        (failed(Exited(77)), None),
        (failed(Exited(0)).holder(), None),
        (failed(Signalled(11)), None),
    ]);
}

#[test]
fn no_parent_can_drop_the_status_of_a_server() {
    let exits = || failed(Exited(3)).collected();
    check([
        (exits(), Some(Dropped)),
        (exits().holder(), Some(Fails)),
        (
            exits().holder().with(|facts| facts.senders.others = USR1),
            Some(Undecided(SignalledHolder)),
        ),
        (exits().listener(), Some(Undecided(Server))),
        (exits().with(|facts| facts.deeds.has_written_ready_line = true), Some(Undecided(Server))),
        (exits().listener().with(|facts| facts.ready = ReadyKind::Port), Some(Dropped)),
        (failed(Exited(3)).holder().parent_ends(5100, Signalled(9), true), Some(Fails)),
    ]);
    let strict = Service { strict_children: true, ..Service::default() };
    assert_eq!(strict.judge(&[exits()]), [(CHILD, Undecided(Collected))]);
}

#[test]
fn a_parent_that_is_cut_off_within_a_second_may_have_had_no_time_to_wait() {
    let exits = || failed(Exited(3));
    let late = Failed(Descendant { end: end(20_000, Exited(3)), ..exits().0 });
    check([
        (exits().parent_ends(5900, Signalled(9), false), None),
        (exits().parent_ends(5900, Running, false), None),
        (exits().parent_ends(5900, Exited(0), true), None),
        (late.parent_ends(20_100, Exited(0), false), None),
        (exits().parent_ends(5900, Exited(0), false), ASKED),
        (exits().parent_ends(6100, Signalled(9), true), ASKED),
        (exits().parent_ends(6100, Running, false), ASKED),
        (exits().parent_ends(4100, Signalled(9), true), None),
        (exits().parent_ends(3900, Signalled(9), true), ASKED),
        (
            exits()
                .parent_ends(4100, Signalled(15), true)
                .with(|facts| facts.senders.supervisor = TERM),
            ASKED,
        ),
    ]);
}

#[test]
fn only_the_handler_of_an_ancestors_signal_may_exit_as_it_likes() {
    let prompted = || failed(Exited(255)).with(|facts| facts.senders.ancestors = USR1);
    check([
        (prompted().in_handler(), None),
        (prompted(), ASKED),
        (prompted().in_handler().listener(), Some(Undecided(Server))),
        (failed(Exited(255)).in_handler().with(|facts| facts.senders.others = USR1), ASKED),
    ]);
}

#[test]
fn a_built_in_entry_is_for_the_installed_file() {
    let (one, found_nothing) = (|| failed(Exited(1)), Some(Allowed(BuiltIn::NothingFound)));
    check([
        (one().grep(), found_nothing),
        (one().runs("/usr/bin/grep", "/scenario/search"), found_nothing),
        (one().runs("/.tidelock-images/db.image/bin/grep", "/bin/grep"), found_nothing),
        (one().runs("/usr/bin/which.debianutils", "/usr/bin/which"), found_nothing),
        (one().runs("/bin/busybox", "/bin/grep word"), found_nothing),
        (one().runs("/bin/busybox", "/bin/busybox grep"), found_nothing),
        (one().runs("/bin/busybox", "/bin/sh test"), ASKED),
        (one().runs("/scenario/test", "/scenario/test"), ASKED),
        (one().runs("/scenario/test", "/usr/bin/test"), ASKED),
        (one().runs("/usr/local/bin/test", "/usr/local/bin/test"), ASKED),
        (one().runs("/usr/bin/perl", "/scenario/test"), ASKED),
        (one().runs("/usr/bin/diff", "/usr/bin/diff"), ASKED),
        (one().grep().with(|facts| facts.deeds.has_written = true), ASKED),
        (one().grep().listener(), Some(Undecided(Server))),
        (failed(Exited(2)).grep(), ASKED),
        (failed(Exited(124)).runs("/usr/bin/timeout", "timeout"), Some(Allowed(BuiltIn::TimedOut))),
        (failed(Signalled(13)).runs("/usr/bin/yes", "yes"), Some(Allowed(BuiltIn::ReaderGone))),
        (failed(Signalled(13)).runs("/usr/bin/perl", "perl"), ASKED),
    ]);
}

#[test]
fn a_status_that_is_passed_on_counts_as_its_first_owners() {
    let child = |status| failed(status).collected_by(WRAPPER);
    let (asked, nothing_found) = (Undecided(Uncollected), Allowed(BuiltIn::NothingFound));
    let shell = || wrapper(5001, 1).runs("/usr/bin/bash", "/bin/bash");
    let subshell = || Failed(Descendant { is_fork: true, ..shell().0 });
    let daemon = subshell().with(|facts| facts.parent = 1);
    let complains = subshell().with(|facts| facts.deeds.has_written = true);
    let table = [
        ([child(Exited(3)), wrapper(5001, 3)], vec![(CHILD, asked)]),
        ([child(Exited(3)), wrapper(5001, 3).collected()], vec![(CHILD, Dropped)]),
        ([child(Exited(3)), wrapper(5001, 4)], vec![(CHILD, Dropped), (WRAPPER, asked)]),
        ([child(Exited(3)).holder(), wrapper(5001, 3).collected()], vec![(CHILD, Fails)]),
        ([child(Exited(3)), wrapper(5001, 3).holder()], vec![(WRAPPER, Fails)]),
        ([child(Signalled(9)).struck(), wrapper(5001, 137)], vec![]),
        ([child(Signalled(11)), wrapper(5001, 139)], vec![(WRAPPER, asked)]),
        ([child(Exited(1)).grep(), subshell()], vec![(CHILD, nothing_found)]),
        ([child(Exited(1)).grep(), wrapper(5001, 1)], vec![(CHILD, asked)]),
        ([child(Exited(1)).grep(), shell()], vec![(CHILD, asked)]),
        ([child(Exited(1)).grep(), daemon], vec![(CHILD, asked)]),
        ([child(Exited(1)).grep(), complains], vec![(CHILD, asked)]),
        (
            [child(Exited(1)).grep(), wrapper(6001, 1)],
            vec![(CHILD, nothing_found), (WRAPPER, asked)],
        ),
    ];
    for (row, (failures, expected)) in table.into_iter().enumerate() {
        assert_eq!(Service::default().judge(&failures), expected, "row {row}");
    }
}

#[test]
fn a_listed_process_is_judged_for_the_status_that_it_passes_on() {
    let script = |wrapper: Failed| Service { end: Some(wrapper.0.end), ..Service::default() };
    let server = [failed(Exited(143)).listener().collected()];
    assert_eq!(script(wrapper(5001, 143)).judge(&server), []);
    for other in [wrapper(5001, 4), wrapper(9000, 143), wrapper(5001, 143).struck()] {
        assert_eq!(script(other).judge(&server), [(CHILD, Undecided(Server))]);
    }
}
