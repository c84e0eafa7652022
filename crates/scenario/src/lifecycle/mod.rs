//! Readiness, the order of starts, restart policies and early ends: checked once, and then added
//! to each seed's plans.

mod barriers;
pub mod orders;
pub mod pattern;
pub mod versions;

use std::collections::HashMap;
use std::slice;
use std::sync::LazyLock;

use tidelock_protocol::world::FileSource;
use tidelock_protocol::world::HostPlan;
use tidelock_protocol::world::lifecycle::{
    Lifecycle, LinePattern, LineWatch, Meaning, Port, Probe, Readiness, Restart, Runs,
};
use tidelock_protocol::{HostId, Span};

use self::barriers::Barriers;
pub use self::barriers::{STARTED, reference_of, split_reference};
use crate::document::units::Time;
use crate::document::{self, Document, FinalState, Located, Process, Ready, RestartPolicy};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::{Check, Requirement};

/// As in systemd.
const RESTART_DELAY: Span = Span::from_millis(100);
const PROBE_INTERVAL: Span = Span::from_millis(250);
const PROBE_TIMEOUT: Span = Span::from_secs(10);

// Lines of JSON from the Antithesis SDK, each as patterns that must all match.
static SETUP_COMPLETE: LazyLock<Vec<LinePattern>> =
    LazyLock::new(|| of_sdk(&[r#""antithesis_setup": *\{"#, r#""status": *"complete""#], None));
/// An assertion's details may have fields of the same names. A line that says both of two things
/// ends no run, and is judged afterwards.
static BROKEN_ASSERTIONS: LazyLock<[Vec<LinePattern>; 2]> = LazyLock::new(|| {
    let (assertion, hit) = (r#""antithesis_assert": *\{"#, r#""hit": *true"#);
    [
        of_sdk(
            &[assertion, hit, r#""assert_type": *"always""#, r#""condition": *false"#],
            Some(r#""assert_type": *"[rs]|"hit": *false|"condition": *true"#),
        ),
        of_sdk(
            &[assertion, hit, r#""assert_type": *"reachability""#, r#""must_hit": *false"#],
            Some(r#""assert_type": *"[as]|"hit": *false|"must_hit": *true"#),
        ),
    ]
});

fn of_sdk(present: &[&str], absent: Option<&str>) -> Vec<LinePattern> {
    let compile = |text: &str| pattern::compile(text).expect("it is valid");
    present.iter().copied().map(compile).chain(absent.map(compile).map(pattern::negated)).collect()
}

pub struct Lifecycles {
    barriers: Barriers,
    /// The patterns of `ready`, by their text.
    signs: HashMap<String, LinePattern>,
    /// The same for `must_not_print`, if the first failure ends the run.
    offences: HashMap<String, Vec<LinePattern>>,
}

impl Lifecycles {
    pub fn read(document: &Document, hosts: &Hosts) -> Result<Self> {
        let processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
        processes.clone().try_for_each(check_process)?;
        let (mut signs, mut offences) = (HashMap::new(), HashMap::new());
        for text in processes.filter_map(|process| process.ready.as_ref()?.prints.as_ref()) {
            signs.insert(text.value.clone(), pattern::for_hosts(text)?);
        }
        if document.general.stops_at_first_failure() {
            for text in document.checks.iter().filter_map(|check| check.must_not_print.as_ref()) {
                offences.insert(text.value.clone(), pattern::for_check(text)?);
            }
        }
        Ok(Self { barriers: Barriers::read(document, hosts)?, signs, offences })
    }

    /// Adds what concerns more than one process. `processes` are the host's, as written.
    /// Whether chaos waits until the process at this place of this host is ready.
    pub fn does_chaos_await(&self, process: (HostId, u32)) -> bool {
        self.barriers.does_chaos_await(process)
    }

    pub fn add_to(
        &self,
        host: HostId,
        processes: &[Process],
        checks: &[Check],
        plan: &mut HostPlan,
    ) {
        self.barriers.add_to(host, plan);
        let of_setup = |barrier| watch(&SETUP_COMPLETE, true, Meaning::Arrival(barrier));
        plan.watches.extend(self.barriers.setup.map(of_setup));
        for (place, process) in (0..).zip(processes) {
            let Some(ready) = &process.ready else { continue };
            let meaning = Meaning::Ready(place);
            let sign = ready.prints.as_ref().map(|text| slice::from_ref(&self.signs[&text.value]));
            plan.watches.extend(sign.map(|sign| watch(sign, false, meaning)));
            let of_sdk = ready.setup_complete.as_ref();
            plan.watches.extend(of_sdk.map(|_| watch(&SETUP_COMPLETE, true, meaning)));
        }
        let own_checks = checks.iter().filter(|check| check.hosts.binary_search(&host).is_ok());
        plan.has_history_check = own_checks.clone().any(|check| {
            matches!(check.requirement, Requirement::History(_) | Requirement::Checker(_))
        });
        plan.has_forbidden_lines = own_checks
            .clone()
            .any(|check| matches!(check.requirement, Requirement::MustNotPrint { .. }));
        plan.has_checker =
            own_checks.clone().any(|check| matches!(check.requirement, Requirement::Checker(_)));
        let has_bind = plan.files.iter().any(|file| matches!(file.source, FileSource::Bind(_)));
        for check in own_checks.clone().filter(|_| has_bind) {
            if let Requirement::Checker(checker) = &check.requirement {
                plan.checked_paths.extend(checker.mentioned_paths.iter().cloned());
            }
        }
        let stops_early = plan.when_failed.is_some();
        for check in own_checks.filter(|_| stops_early) {
            match &check.requirement {
                Requirement::MustNotPrint { pattern } => {
                    plan.watches.push(watch(
                        &self.offences[pattern.as_str()],
                        false,
                        Meaning::Failure,
                    ));
                }
                Requirement::Assertions => {
                    plan.watches.extend(
                        BROKEN_ASSERTIONS.iter().map(|it| watch(it, true, Meaning::Failure)),
                    );
                }
                _ => {}
            }
        }
    }
}

fn watch(patterns: &[LinePattern], reads_assertions: bool, meaning: Meaning) -> LineWatch {
    LineWatch { reads_assertions, patterns: patterns.to_vec(), meaning }
}

/// `probe` is the command of the process's `ready`, with the program found.
pub fn readiness(process: &Process, probe: Option<Vec<String>>) -> Readiness {
    match (process.ready.as_deref(), probe) {
        (None, _) if is_step(process) => Readiness::Finished,
        (None, _) => Readiness::Started,
        (Some(ready), Some(arguments)) => Readiness::Probe(Probe {
            arguments,
            interval: ready.every.map_or(PROBE_INTERVAL, Time::span),
            timeout: ready.timeout.map_or(PROBE_TIMEOUT, Time::span),
        }),
        (Some(Ready { probes: Some(true), .. }), None) => Readiness::Container,
        (Some(ready), None) => {
            let port = ready.port.map(Port::Tcp).or(ready.udp_port.map(Port::Udp));
            port.map_or(Readiness::Line, Readiness::Port)
        }
    }
}

/// What concerns the process alone.
pub fn of(process: &Process, ready: Readiness) -> Lifecycle {
    let runs = match process.runs.as_deref() {
        None => Runs::AsNeeded,
        Some(document::Runs::Once) => Runs::Once,
        Some(document::Runs::AtEachBoot) => Runs::AtEachBoot,
    };
    let delay = process.restart_delay.as_ref().map_or(RESTART_DELAY, |delay| delay.span());
    let restart = process
        .restart
        .as_deref()
        .map(|&it| Restart { always: it == RestartPolicy::Always, delay });
    let recovery_time = process.ready.as_ref().and_then(|it| it.recovery_time).map(Time::span);
    Lifecycle {
        runs,
        restart,
        ready,
        recovery_time,
        may_order: process.may_order(),
        ..Lifecycle::default()
    }
}

/// Whether it is meant to do its work and exit, as opposed to serving until it is shut down.
fn is_step(process: &Process) -> bool {
    matches!(process.expected(), FinalState::Exited(_))
        && process.shutdown_time.is_none()
        && process.restart.as_deref() != Some(&RestartPolicy::Always)
}

fn check_process(process: &Process) -> Result<()> {
    if let (Some(delay), None) = (&process.restart_delay, &process.restart) {
        return Err(
            delay.mistake("`restart_delay` goes with `restart`", "add `restart: on_failure`")
        );
    }
    if let Some(runs) = process.runs.as_ref().filter(|_| !is_step(process)) {
        let help = "remove it: a process that should be running comes back after a reboot anyway";
        return Err(runs.mistake("`runs` is for a step that exits by itself and stays ended", help));
    }
    if let Some(ready) = process.ready.as_ref().filter(|ready| ready.probes.is_some())
        && process.container.is_none()
    {
        return Err(ready.mistake("only a `container` has probes", "choose another sign"));
    }
    process.ready.as_ref().map_or(Ok(()), check_ready)
}

fn check_ready(ready: &Located<Ready>) -> Result<()> {
    let Ready { prints, port, udp_port, run, every, timeout, setup_complete, .. } = &ready.value;
    let signs = [
        prints.is_some(),
        port.is_some(),
        udp_port.is_some(),
        run.is_some(),
        setup_complete.is_some(),
        ready.probes == Some(true),
    ];
    let (message, help) = if signs.iter().filter(|&&is_given| is_given).count() != 1 {
        (
            "readiness has exactly one sign",
            "give it one of `prints`, `port`, `udp_port`, `run`, `setup_complete` and `probes`",
        )
    } else if run.is_none() && (every.is_some() || timeout.is_some()) {
        ("`every` and `timeout` go with `run`", "remove them: other signs are seen at once")
    } else if run.as_ref().is_some_and(|command| command.0.is_empty()) {
        ("the command is empty", "name a program")
    } else if [every, timeout].contains(&&Some(Time(0))) {
        ("`every` and `timeout` can't be zero", "give a time, such as `1s`")
    } else {
        return Ok(());
    };
    Err(ready.mistake(message, help))
}
