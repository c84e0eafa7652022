//! Readiness, the order of starts, restart policies and early ends: checked once, and then added
//! to each seed's plans.

mod order;
pub mod pattern;

use std::collections::HashMap;

use tidelock_protocol::world::HostPlan;
use tidelock_protocol::world::lifecycle::{
    Lifecycle, LinePattern, LineWatch, Meaning, Port, Probe, Readiness, Restart, Runs,
};
use tidelock_protocol::{HostId, Span};

use self::order::Order;
pub use self::order::split_reference;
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
const SETUP_COMPLETE: &[&str] = &[r#""antithesis_setup": *\{"#, r#""status": *"complete""#];
const BROKEN_ASSERTIONS: [&[&str]; 2] = [
    &[r#""assert_type": *"always""#, r#""hit": *true"#, r#""condition": *false"#],
    &[r#""assert_type": *"reachability""#, r#""hit": *true"#, r#""must_hit": *false"#],
];

pub struct Lifecycles {
    order: Order,
    /// By their text.
    patterns: HashMap<String, LinePattern>,
}

impl Lifecycles {
    pub fn read(document: &Document, hosts: &Hosts) -> Result<Self> {
        let processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
        processes.clone().try_for_each(check_process)?;
        let signs = processes.filter_map(|process| process.ready.as_ref()?.prints.as_ref());
        let stops_early = document.general.stop_at_first_failure == Some(true);
        let offences = document.checks.iter().filter_map(|check| check.must_not_print.as_ref());
        let mut patterns = HashMap::new();
        for text in signs.chain(offences.filter(|_| stops_early)) {
            patterns.insert(text.value.clone(), pattern::for_hosts(text)?);
        }
        let uses_sdk = |process: &Process| {
            process.ready.as_ref().is_some_and(|it| it.setup_complete.is_some())
        };
        if stops_early
            || document.hosts.0.iter().any(|(_, host)| host.processes.iter().any(uses_sdk))
        {
            for &text in BROKEN_ASSERTIONS.iter().chain([&SETUP_COMPLETE]).copied().flatten() {
                patterns.insert(text.into(), pattern::compile(text).expect("it is valid"));
            }
        }
        Ok(Self { order: Order::read(document, hosts)?, patterns })
    }

    /// Adds what concerns more than one process. `processes` are the host's, as written.
    pub fn add_to(
        &self,
        host: HostId,
        processes: &[Process],
        checks: &[Check],
        plan: &mut HostPlan,
    ) {
        self.order.add_to(host, plan);
        for (place, process) in (0..).zip(processes) {
            let Some(ready) = &process.ready else { continue };
            let meaning = Meaning::Ready(place);
            plan.watches.extend(ready.prints.as_ref().map(|it| self.watch(&[it], false, meaning)));
            let of_sdk = ready.setup_complete.as_ref();
            plan.watches.extend(of_sdk.map(|_| self.watch(SETUP_COMPLETE, true, meaning)));
        }
        let stops_early = plan.when_failed.is_some();
        for check in checks.iter().filter(|it| stops_early && it.hosts.binary_search(&host).is_ok())
        {
            match &check.requirement {
                Requirement::MustNotPrint { pattern } => {
                    plan.watches.push(self.watch(&[pattern.as_str()], false, Meaning::Failure));
                }
                Requirement::Assertions => {
                    plan.watches
                        .extend(BROKEN_ASSERTIONS.map(|it| self.watch(it, true, Meaning::Failure)));
                }
                _ => {}
            }
        }
    }

    fn watch(&self, texts: &[&str], reads_assertions: bool, meaning: Meaning) -> LineWatch {
        let patterns = texts.iter().map(|&text| self.patterns[text].clone()).collect();
        LineWatch { reads_assertions, patterns, meaning }
    }
}

/// What concerns the process alone. `probe` is the command of its `ready`, with the program found.
pub fn of(process: &Process, probe: Option<Vec<String>>) -> Lifecycle {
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
    let ready = match (process.ready.as_deref(), probe) {
        (None, _) if is_step(process) => Readiness::Finished,
        (None, _) => Readiness::Started,
        (Some(ready), Some(arguments)) => Readiness::Probe(Probe {
            arguments,
            interval: ready.every.map_or(PROBE_INTERVAL, Time::span),
            timeout: ready.timeout.map_or(PROBE_TIMEOUT, Time::span),
        }),
        (Some(ready), None) => {
            let port = ready.port.map(Port::Tcp).or(ready.udp_port.map(Port::Udp));
            port.map_or(Readiness::Line, Readiness::Port)
        }
    };
    Lifecycle { runs, restart, ready, ..Lifecycle::default() }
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
    process.ready.as_ref().map_or(Ok(()), check_ready)
}

fn check_ready(ready: &Located<Ready>) -> Result<()> {
    let Ready { prints, port, udp_port, run, every, timeout, setup_complete } = &ready.value;
    let signs = [
        prints.is_some(),
        port.is_some(),
        udp_port.is_some(),
        run.is_some(),
        setup_complete.is_some(),
    ];
    let (message, help) = if signs.iter().filter(|&&is_given| is_given).count() != 1 {
        (
            "readiness has exactly one sign",
            "give it one of `prints`, `port`, `udp_port`, `run` and `setup_complete`",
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
