//! The failures that no parent sees: those of daemons, and of children that nobody waits for.

use tidelock_protocol::record::{Action, Status};
use tidelock_protocol::world::lifecycle::Runs;

use super::ending::{Exit, may_be_allowed, recent_disk_error, report_failure};
use super::sequel::Outcome;
use super::service::{Phase, Start, file_name, record, service, view};
use super::strikes::{REQUESTS_TO_END, asks_to_end, dies_of};
use super::{barrier, family, lines};
use crate::prelude::*;
use crate::process::heir_of;
use crate::signal::Signal;
use crate::task::{Change, ChildEnd, Life};

/// The signals with which one process ends another.
const ORDERS: [Signal; 7] = [
    Signal::SIGHUP,
    Signal::SIGINT,
    Signal::SIGQUIT,
    Signal::SIGKILL,
    Signal::SIGUSR1,
    Signal::SIGUSR2,
    Signal::SIGTERM,
];

/// A parent that has left a failed child alone for this long is not about to wait for it.
const TIME_TO_WAIT: Span = Span::from_secs(1);

/// The programs whose exit status 1 is an answer: nothing matches, the files differ, or there is no such thing.
const FILTERS: [&str; 18] = [
    "cat", "cmp", "cut", "diff", "egrep", "fgrep", "find", "grep", "head", "pgrep", "pidof",
    "printenv", "ps", "rg", "tail", "test", "which", "zgrep",
];
/// Those of them that leave lines out of what another program prints.
const SIEVES: [&str; 4] = ["egrep", "fgrep", "grep", "rg"];
/// Other programs that write for as long as anybody reads.
const SOURCES: [&str; 3] = ["seq", "tr", "yes"];
const SHELLS: [&str; 7] = ["ash", "bash", "busybox", "dash", "ksh", "sh", "zsh"];
/// The status with which `timeout` says that the time is up.
const TIMED_OUT: u8 = 124;

/// A child that has failed, and not by a crash. It was a daemon if its parent exits and has not waited for it.
pub struct FailedChild {
    parent: Pid,
    status: Status,
    at: Instant,
    last_second: Instant,
    /// Its parent ignores `SIGCHLD`, so it leaves no zombie.
    is_discarded: bool,
    may_end_run: bool,
    /// As a daemon, it would have failed the run then, and its status is no mere answer.
    was_failure: bool,
}

impl FailedChild {
    fn new(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) -> Self {
        let (at, parent) = (kernel.now, kernel.process_of(pid).parent);
        Self {
            parent,
            status,
            at,
            last_second: view(kernel, place).0.start.holds.last_second_began(at),
            is_discarded: kernel.process_of(parent).signals.wants_no_zombies(),
            may_end_run: recent_disk_error(kernel, place, pid, status).is_none()
                && !may_be_allowed(kernel, pid, status),
            was_failure: is_daemons_failure(kernel, place, pid, status, at)
                && !matches!(meaning_of(kernel, place, pid, status), ChildEnd::Answer(_)),
        }
    }

    /// A parent that ignores its children, and lives on for more than a second, may have put up with the failure.
    fn is_unseen(&self, kernel: &Kernel, pid: Pid) -> bool {
        match kernel.tasks.process(pid) {
            Some(process) => process.is_zombie(),
            None => self.is_discarded && kernel.now <= self.at + TIME_TO_WAIT,
        }
    }
}

pub fn on_exit(kernel: &mut Kernel, exit @ Exit { place, pid, status, is_struck, .. }: Exit) {
    // As in `grep -m1 started <(tail -f log)`.
    let is_spent = is_cut_off(kernel, pid, status)
        && (runs_any(kernel, pid, &FILTERS) || runs_any(kernel, pid, &SOURCES));
    let may_fail = !is_struck && !is_spent && !has_found_nothing(kernel, place, pid, status);
    let announcer = view(kernel, place).0.start.announcer;
    let mut unannounced_failure = None;
    if may_fail && fails_unseen(kernel, exit) {
        lose_daemon(kernel, place, pid);
        if recent_disk_error(kernel, place, pid, status).is_none() {
            report_failure(kernel, pid, status);
        }
    } else if may_fail && is_servers_failure(kernel, exit, announcer) {
        follow_servers_failure(kernel, exit);
    } else if may_fail && fails_before_relay(kernel, exit) {
        unannounced_failure = Some(FailedChild::new(kernel, place, pid, status));
    }
    let parent = kernel.process_of(pid).parent;
    if is_subshell(kernel, parent) {
        kernel.process_of(parent).last_child_end = meaning_of(kernel, place, pid, status);
        kernel.process_of(parent).had_empty_sieve |=
            has_sieved_all(kernel, place, pid, status) && has_input_ended(kernel, parent);
    }
    let children = kernel.tasks.select(|child| child.parent == pid && !child.is_zombie());
    let drops_request = matches!(status, Status::Signalled(signal) if asks_to_end(signal))
        && runs_any(kernel, pid, &SHELLS);
    for &child in &children {
        let (now, received) = (kernel.now, kernel.process_of(child).signals.from_others);
        let start = &mut service(kernel, place).start;
        start.orphaned.insert(child, now);
        start.signalled_before.insert(child, received);
    }
    // A script that ends its own loop doesn't mean to end the job of that.
    let is_scripts = runs_any(kernel, parent, &SHELLS);
    let (now, own) = (kernel.now, service(kernel, place));
    if drops_request && own.is_to_end(now) {
        let Start { untold, servers, .. } = &mut own.start;
        untold.extend(children.iter().filter(|child| !is_scripts || servers.contains(child)));
    }
    let start = &mut own.start;
    start.announcer.take_if(|announcer| *announcer == pid);
    if start.piped_signs.is_author(pid) {
        start.piped_signs.end_author(pid, unannounced_failure);
    }
    start.orphaned.remove(&pid);
    start.signalled_before.remove(&pid);
    start.failed_children.remove(&pid);
    if may_fail && has_failed_by_itself(kernel, pid, status) {
        note_failed_child(kernel, place, pid, status);
    }
    judge_unawaited_children(kernel, place, pid);
    // A parent that is killed might still have waited for the others.
    if !is_struck && matches!(status, Status::Exited(_)) {
        leave_failed_children(kernel, place, pid);
    }
}

/// Whether `pid` exits with a failure, or dies of a signal that is no order, such as `SIGPIPE` from a socket.
/// A crash is judged whoever waits for it.
fn has_failed_by_itself(kernel: &Kernel, pid: Pid, status: Status) -> bool {
    let Status::Signalled(number) = status else { return matches!(status, Status::Exited(1..)) };
    !ORDERS.map(Signal::number).contains(&number)
        && !status.is_crash()
        && !is_cut_off(kernel, pid, status)
}

/// Whether `pid` ends because nobody reads its output any more.
fn is_cut_off(kernel: &Kernel, pid: Pid, status: Status) -> bool {
    dies_of(status, Signal::SIGPIPE.number())
        && [Fd(1), Fd(2)]
            .into_iter()
            .any(|fd| family::pipe_at(kernel, pid, fd).is_some_and(|pipe| !pipe.has_readers()))
}

fn lose_daemon(kernel: &mut Kernel, place: u32, pid: Pid) {
    record(kernel, place, Some(pid), Action::FailsUnseen);
    spoil_start(kernel, place, pid);
}

/// `pid` and its ancestors.
fn lineage(kernel: &Kernel, pid: Pid) -> Vec<Pid> {
    let parent = |&pid: &Pid| Some(kernel.tasks.process(pid)?.parent);
    Vec::from_iter(core::iter::successors(Some(pid), parent))
}

/// The caller listens on a port.
pub fn note_listener(kernel: &mut Kernel, place: u32) {
    let lineage = lineage(kernel, kernel.pid());
    service(kernel, place).start.listeners.extend(lineage);
    note_server(kernel, place, kernel.pid());
}

/// `pid` listens on a port, or prints the sign of readiness.
pub fn note_server(kernel: &mut Kernel, place: u32, pid: Pid) {
    let lineage = lineage(kernel, pid);
    let start = &mut service(kernel, place).start;
    start.servers.extend(lineage);
    start.has_lost_daemon = false;
}

/// `pid` has failed unseen. If it was a server, the start fails when a leader next ends. Otherwise it may have
/// been a helper, so the start fails only when the last does. A step that `runs: once` doesn't answer for its daemons.
fn spoil_start(kernel: &mut Kernel, place: u32, pid: Pid) {
    if view(kernel, place).1.lifecycle.runs != Runs::Once {
        let start = &mut service(kernel, place).start;
        start.has_lost_daemon = true;
        if start.servers.contains(&pid) {
            start.outcome = Outcome::Failure;
        }
    }
}

fn note_failed_child(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) {
    if kernel.process_of(pid).parent == Pid::INIT {
        return;
    }
    let child = FailedChild::new(kernel, place, pid, status);
    let mut children = core::mem::take(&mut service(kernel, place).start.failed_children);
    // Of those that a parent has long put up with, one is enough to fail a start.
    let first = children.iter().find(|(_, child)| child.is_discarded).map(|(&first, _)| first);
    children.retain(|&other, child| child.is_unseen(kernel, other) || Some(other) == first);
    let began = child.last_second;
    lines::record_last_second(kernel, place, began);
    children.insert(pid, child);
    let mut seconds = Vec::from_iter(children.values().map(|child| (child.at, child.last_second)));
    seconds.sort_unstable();
    lines::set_words_aside(kernel, place, began).retain(|lines::Words { at: written, .. }| {
        let next = seconds.get(seconds.partition_point(|(ended, _)| ended < written));
        next.is_some_and(|(_, began)| began <= written)
    });
    service(kernel, place).start.failed_children = children;
}

/// Whether `pid` is a filter or a subshell whose output was all that was wanted, as in `server <(grep …)` or
/// `client 2> >(grep …)`. GNU's filters close their stdout before they exit.
fn has_found_nothing(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) -> bool {
    let is_piped =
        family::pipe_at(kernel, pid, Fd(1)).is_some() || kernel.process_of(pid).began_piped;
    status == Status::Exited(1)
        && (has_sieved_all(kernel, place, pid, status)
            || is_subshell(kernel, pid) && writes_to_parent(kernel, pid)
            || is_piped && runs_any(kernel, pid, &FILTERS))
        && !view(kernel, place).0.start.servers.contains(&pid)
}

/// Whether `pid` is a sieve that has read a pipe to its end and let nothing through, or a subshell around one.
/// Any other subshell that reads a pipe may be a server.
fn has_sieved_all(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) -> bool {
    let is_around = is_subshell(kernel, pid) && kernel.process_of(pid).had_empty_sieve;
    (is_around || runs_any(kernel, pid, &SIEVES))
        && has_input_ended(kernel, pid)
        && matches!(meaning_of(kernel, place, pid, status), ChildEnd::Answer(1))
}

fn has_input_ended(kernel: &Kernel, pid: Pid) -> bool {
    family::pipe_at(kernel, pid, Fd(0)).is_some_and(|pipe| !pipe.has_writers())
}

fn is_subshell(kernel: &Kernel, pid: Pid) -> bool {
    kernel.tasks.process(pid).is_some_and(|process| !process.has_execed)
        && runs_any(kernel, pid, &SHELLS)
}

/// What this end of a helper says. No server's status is an answer, and nor is one that comes with a complaint.
fn meaning_of(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) -> ChildEnd {
    let code = match status {
        Status::Exited(0) => return ChildEnd::Success,
        Status::Exited(code) => code,
        _ => return ChildEnd::Failure,
    };
    let last_child_end = kernel.process_of(pid).last_child_end;
    let is_answer = match last_child_end {
        ChildEnd::Success if is_subshell(kernel, pid) => code == 1,
        ChildEnd::Answer(passed) if is_subshell(kernel, pid) => code == 1 || code == passed,
        _ if code == TIMED_OUT => runs_any(kernel, pid, &["timeout"]),
        _ => runs_any(kernel, pid, &FILTERS),
    };
    let is_server = view(kernel, place).0.start.servers.contains(&pid);
    if is_answer && !is_server && !kernel.process_of(pid).has_written_stderr {
        ChildEnd::Answer(code)
    } else {
        ChildEnd::Failure
    }
}

/// Whether the stdout of `pid` is a pipe that its parent reads, or that nobody does any more. One to a `tee` is not.
fn writes_to_parent(kernel: &Kernel, pid: Pid) -> bool {
    let Some(pipe) = family::pipe_at(kernel, pid, Fd(1)) else { return false };
    let parent = kernel.tasks.process(pid).and_then(|child| kernel.tasks.process(child.parent));
    let mut descriptors = parent.into_iter().flat_map(|parent| parent.descriptors.iter());
    !pipe.has_readers()
        || descriptors.any(|(_, descriptor)| {
            let file = &kernel.files[descriptor.file];
            file.is_readable() && file.object_as().is_some_and(|other| Rc::ptr_eq(&pipe, &other))
        })
}

fn runs_any(kernel: &Kernel, pid: Pid, programs: &[&str]) -> bool {
    kernel.tasks.process(pid).is_some_and(|process| {
        [&process.program, &process.first_argument]
            .iter()
            .any(|path| programs.contains(&file_name(path)))
    })
}

/// Whether this is a failure of the program that gave its service's sign of readiness, or of a parent such as
/// `timeout` that passes that on. It answers another process's request to end as it likes, unless the whole service
/// is to end. Then it must do so properly, and so must any that has listened, unless one of those gave the sign.
fn is_servers_failure(
    kernel: &Kernel,
    Exit { place, pid, status, .. }: Exit,
    announcer: Option<Pid>,
) -> bool {
    let Some(process) = kernel.tasks.process(pid) else { return false };
    let start = &view(kernel, place).0.start;
    let passes_on = start.bereaved.is_some_and(|(parent, at)| {
        parent == pid && start.holds.last_second_began(kernel.now) <= at
    });
    let has_announced = announcer == Some(pid);
    let (own, plan) = view(kernel, place);
    let is_judged = match REQUESTS_TO_END
        .into_iter()
        .any(|signal| process.signals.from_others.contains(signal))
    {
        true => {
            (has_announced
                || passes_on
                || start.listeners.contains(&pid) && !start.has_named_listener)
                && own.is_to_end(kernel.now)
                && !answers_request(kernel, pid, status)
                && !plan.expects(status)
        }
        false => {
            (has_announced || passes_on)
                && is_daemons_failure(kernel, place, pid, status, kernel.now)
        }
    };
    is_judged && has_failed_by_itself(kernel, pid, status) && process.has_execed
}

/// A script may drop the status of that failure, as `server; cleanup` does, so it is judged below one.
fn follow_servers_failure(kernel: &mut Kernel, Exit { place, pid, status, .. }: Exit) {
    let parent = kernel.process_of(pid).parent;
    if runs_any(kernel, parent, &SHELLS) {
        let began = view(kernel, place).0.start.holds.last_second_began(kernel.now);
        lines::record_words(kernel, place, began..=kernel.now);
        record(kernel, place, Some(pid), Action::FailsUnseen);
        let leader = view(kernel, place).0.pid();
        if recent_disk_error(kernel, place, pid, status).is_none()
            && !leader.is_some_and(|leader| may_be_allowed(kernel, leader, status))
        {
            report_failure(kernel, pid, status);
        }
    } else {
        service(kernel, place).start.bereaved = Some((parent, kernel.now));
    }
}

/// Whether this end below a script is a server's failure if the sign that it has put in a pipe comes out.
fn fails_before_relay(kernel: &Kernel, exit @ Exit { place, pid, .. }: Exit) -> bool {
    let start = &view(kernel, place).0.start;
    start.announcer.is_none()
        && start.piped_signs.is_author(pid)
        && !runs_any(kernel, pid, &FILTERS)
        && kernel.tasks.process(pid).is_some_and(|child| runs_any(kernel, child.parent, &SHELLS))
        && is_servers_failure(kernel, exit, Some(pid))
}

/// It has come out, after the `failure` of its author `pid`.
pub fn blame_author(kernel: &mut Kernel, place: u32, pid: Pid, failure: &FailedChild) {
    service(kernel, place).start.failed_children.remove(&pid);
    lines::record_words(kernel, place, failure.last_second..=failure.at);
    record(kernel, place, Some(pid), Action::FailsUnseen);
}

/// The service's probe has succeeded. If only one of its programs has listened, that is the one which has got ready.
pub fn note_probed(kernel: &mut Kernel, place: u32) {
    let mut listeners = family::survivors(kernel, place);
    listeners.retain(|pid| view(kernel, place).0.start.listeners.contains(pid));
    let parents = Vec::from_iter(listeners.iter().map(|&pid| kernel.process_of(pid).parent));
    listeners.retain(|pid| !parents.contains(pid) && !runs_any(kernel, *pid, &SHELLS));
    if let [only] = listeners[..] {
        note_sign(kernel, place, only);
    }
}

/// A relay has printed the sign of readiness that `pid` wrote.
pub fn note_author(kernel: &mut Kernel, place: u32, pid: Pid) {
    if !runs_any(kernel, pid, &FILTERS) {
        note_server(kernel, place, pid);
        note_sign(kernel, place, pid);
    }
}

/// `pid` has given the sign of readiness of its service. A filter only repeats another's.
pub fn note_sign(kernel: &mut Kernel, place: u32, pid: Pid) {
    if !runs_any(kernel, pid, &FILTERS) {
        let is_shell = runs_any(kernel, pid, &SHELLS);
        let start = &mut service(kernel, place).start;
        start.announcer.get_or_insert(pid);
        start.has_named_listener |= !is_shell && start.listeners.contains(&pid);
    }
}

/// Judges each failed child that `parent` has not waited for as if it had failed just after that.
fn leave_failed_children(kernel: &mut Kernel, place: u32, parent: Pid) {
    let heir = heir_of(&kernel.tasks, parent);
    let has_crashed = |life| match life {
        Life::Zombie(Change::Killed(signal)) => Status::Signalled(signal.number()).is_crash(),
        _ => false,
    };
    let crashed = kernel.tasks.select(|child| child.parent == parent && has_crashed(child.life));
    if heir == Pid::INIT {
        crashed.into_iter().for_each(|child| spoil_start(kernel, place, child));
    }
    let children = &mut service(kernel, place).start.failed_children;
    let mut left = Vec::from_iter(children.extract_if(.., |_, child| child.parent == parent));
    left.retain(|(pid, child)| {
        child.is_unseen(kernel, *pid)
            || child.is_discarded && family::survivors(kernel, place) == [parent]
    });
    for (pid, child) in left {
        if heir != Pid::INIT {
            let child = FailedChild { parent: heir, ..child };
            service(kernel, place).start.failed_children.insert(pid, child);
        } else if is_daemons_failure(kernel, place, pid, child.status, kernel.now)
            && !is_dismissed(kernel, place, pid, child.status)
        {
            blame_child(kernel, place, pid, &child);
            if child.may_end_run {
                barrier::report_failure(kernel);
            }
        }
    }
}

/// The run is over, so nobody will wait for any child.
pub fn judge_zombies(kernel: &mut Kernel) {
    kernel.supervisor.places().for_each(|place| judge_forgotten(kernel, place, |_, _| true));
}

/// `parent` ends, perhaps by a fault. It might yet have collected the status of a job of its own. But a server
/// was to run on, and a child from before its `exec` is none that it knows of.
pub fn judge_unawaited_children(kernel: &mut Kernel, place: u32, parent: Pid) {
    let start = &view(kernel, place).0.start;
    let failed = start.failed_children.keys().copied();
    let is_inherited = |pid| kernel.tasks.process(pid).is_some_and(|child| child.is_inherited);
    let unawaited =
        Vec::from_iter(failed.filter(|&pid| start.servers.contains(&pid) || is_inherited(pid)));
    judge_forgotten(kernel, place, |pid, child| child.parent == parent && unawaited.contains(&pid));
}

/// Judges those of the wanted children that their parents have long been free to wait for.
fn judge_forgotten(kernel: &mut Kernel, place: u32, is_wanted: impl Fn(Pid, &FailedChild) -> bool) {
    let start = &view(kernel, place).0.start;
    let lately = start.holds.last_second_began(start.frozen_since.unwrap_or(kernel.now));
    let forgotten = start.failed_children.iter().filter(|&(&pid, child)| {
        is_wanted(pid, child)
            && child.was_failure
            && child.at < lately
            && child.is_unseen(kernel, pid)
    });
    for pid in Vec::from_iter(forgotten.map(|(&pid, _)| pid)) {
        if let Some(child) = service(kernel, place).start.failed_children.remove(&pid) {
            blame_child(kernel, place, pid, &child);
        }
    }
}

/// Records a child that nobody has waited for as a lost daemon.
fn blame_child(kernel: &mut Kernel, place: u32, pid: Pid, child: &FailedChild) {
    lines::record_words(kernel, place, child.last_second..=child.at);
    lose_daemon(kernel, place, pid);
}

/// Whether the process is a daemon, which no parent waits for, and this end is a failure of its own.
fn fails_unseen(kernel: &Kernel, Exit { place, pid, status, .. }: Exit) -> bool {
    let service = view(kernel, place).0;
    let Some(&orphaned) = service.start.orphaned.get(&pid) else { return false };
    kernel.tasks.process(pid).is_some_and(|process| process.parent == Pid::INIT)
        && service.pid() != Some(pid)
        && is_daemons_failure(kernel, place, pid, status, orphaned)
        && !is_dismissed(kernel, place, pid, status)
}

/// Whether `pid`, whose parent is gone by now, is a program's mere fork that exits on that parent's parting signal.
/// Redis ends the child that saves its data so, and has that exit with 255.
fn is_dismissed(kernel: &Kernel, place: u32, pid: Pid, status: Status) -> bool {
    let start = &view(kernel, place).0.start;
    kernel.tasks.process(pid).is_some_and(|process| {
        !process.has_execed
            && Some(start.holds.last_second_began(kernel.now)) <= process.signals.prompted_at
    }) && matches!(status, Status::Exited(_))
        && !runs_any(kernel, pid, &SHELLS)
        && !start.servers.contains(&pid)
}

/// Whether it is a failure of its own if a daemon that was `orphaned` then ends like this now.
fn is_daemons_failure(
    kernel: &Kernel,
    place: u32,
    pid: Pid,
    status: Status,
    orphaned: Instant,
) -> bool {
    let (service, plan) = view(kernel, place);
    let is_struck = service.start.strikes.iter().any(|strike| strike.explains(status, kernel.now));
    // As after a script's `kill $!`, or by `PR_SET_PDEATHSIG`. It has never been a daemon.
    let goes_with_parent = service.start.holds.last_second_began(kernel.now) <= orphaned;
    // One that had been asked to end by then may take its time.
    let is_slow = service.start.signalled_before.get(&pid).is_some_and(|received| {
        REQUESTS_TO_END.into_iter().any(|it| received.contains(it) && dies_of(status, it.number()))
    });
    let is_ordinary = status == Status::Exited(0)
        || is_slow
        || obeys(kernel, pid, status) && (is_struck || goes_with_parent);
    !(is_ordinary || is_left_over(kernel, place, pid, status) || plan.expects(status))
}

/// Whether `pid` dies of one of the [`ORDERS`] that it didn't send itself, or says that a child has died of one.
fn obeys(kernel: &Kernel, pid: Pid, status: Status) -> bool {
    let received = kernel.tasks.process(pid).map(|process| process.signals.from_others);
    ORDERS.into_iter().any(|signal| {
        let was_sent = received.is_some_and(|received| received.contains(signal));
        dies_of(status, signal.number()) && (was_sent || matches!(status, Status::Exited(_)))
    })
}

/// Whether `pid` ends of a request to end that it has got, which its script may have made of another signal.
fn answers_request(kernel: &Kernel, pid: Pid, status: Status) -> bool {
    let Some(process) = kernel.tasks.process(pid) else { return false };
    REQUESTS_TO_END.into_iter().any(|signal| {
        process.signals.from_others.contains(signal) && dies_of(status, signal.number())
    })
}

/// What is left of a start that is ending may well fail for want of the rest. Only those whom the shutdown
/// or a fault has told to end must still do so properly, unless it has taken the reader of their output.
fn is_left_over(kernel: &Kernel, place: u32, pid: Pid, status: Status) -> bool {
    let (service, plan) = view(kernel, place);
    match (plan.shutdown.filter(|_| service.is_shut_down), service.phase) {
        _ if service.is_down() => true,
        (Some(_), _) | (_, Phase::Ending { .. })
            if is_cut_off(kernel, pid, status) || answers_request(kernel, pid, status) =>
        {
            true
        }
        (Some(shutdown), _) => {
            !service.start.stopping.contains(&pid) || dies_of(status, shutdown.signal)
        }
        (None, Phase::Ending { .. }) => {
            !service.start.strikes.iter().any(|strike| strike.told.contains(&pid))
        }
        (None, _) => false,
    }
}
