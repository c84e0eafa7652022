//! Fills in the host with `role: composer`, whose guest runs Antithesis's test commands.
//!
//! It gets two processes. The first is the composer: chaos waits until that is ready, and the run ends with it.
//! The second only starts and exits, at the first `setup_complete` of any host, which tells the composer of that.

use serde_json::json;
use tidelock_composer::{Deed, Kind, Line, PATH, READY};
use tidelock_protocol::HostId;
use tidelock_protocol::world::HostPlan;

use crate::document::test_commands::{Step, TestCommands};
use crate::document::units::Time;
use crate::document::{
    Document, FaultKind, FinalState, Host, Located, Preset, Role, Words, parse_value,
};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::{Scenario, to_yaml};

/// The place of the process that starts at `setup_complete`.
pub const SETUP_PLACE: u32 = 1;
const DEFAULT_DURATION: Time = Time(120_000_000_000);
/// Drivers may go on for twice the duration, and the last command needs time too.
const DURATION_SHARE: u64 = 5;
const MILLISECOND_NS: u64 = 1_000_000;

fn written<T>(value: T) -> Located<T> {
    Located { value, bytes: 0..0 }
}

/// Adds to `document` all that its composer implies. To do that to a written-out result again changes nothing.
pub fn fill_in(document: &mut Document) -> Result<()> {
    let Some(place) = find(document)? else { return Ok(()) };
    let (key, host) = &mut document.hosts.0[place];
    let (name, settings) = (key.value.clone(), host.test_commands.get_or_insert_default());
    let stop_time = document.general.stop_time.value;
    let duration = DEFAULT_DURATION.min(Time(stop_time.0 / DURATION_SHARE));
    settings.value.duration.get_or_insert(written(duration));
    let (is_optional, after) = (settings.optional == Some(true), settings.after.clone());
    let ready = json!({ "prints": format!("^{READY}$") });
    for process in [
        json!({ "path": PATH, "args": "run", "may_order": true, "ready": ready }),
        json!({ "path": PATH, "args": "signal" }),
    ] {
        host.processes.push(parse_value(&to_yaml(&process))?);
    }
    host.processes[SETUP_PLACE as usize].after = after;

    let general = &mut document.general;
    general.startup_time.get_or_insert(Time(stop_time.0 / DURATION_SHARE));
    let mut last = general.stop_after.take().unwrap_or_default();
    let own = format!("{name}/0");
    if !last.0.contains(&own) && (!is_optional || last.0.is_empty()) {
        last.value.0.push(own);
    }
    general.stop_after = Some(last);
    if document.checks.iter().all(|check| check.assertions.is_none()) {
        document.checks.push(written(parse_value("assertions: antithesis")?));
    }
    spare(document, &name, is_optional)
}

/// Returns the composer's place among the entries of `hosts`.
fn find(document: &Document) -> Result<Option<usize>> {
    let mut found = None;
    for (place, (key, host)) in document.hosts.0.iter().enumerate() {
        match (&host.test_commands, host.role) {
            (_, Some(Role::Composer)) if found.replace(place).is_some() => {
                return Err(key.mistake("this is a second composer", "one serves all hosts"));
            }
            (_, Some(Role::Composer)) => check(key, host)?,
            (Some(settings), _) => {
                let help = "move it to a host of its own, with `role: composer`";
                return Err(settings.mistake("only a composer has `test_commands`", help));
            }
            (None, _) => {}
        }
    }
    if let (Some(0), 1) = (found, document.hosts.0.len()) {
        return Err(document.hosts.0[0]
            .0
            .mistake("the composer is alone", "add the system's hosts"));
    }
    Ok(found)
}

fn check(key: &Located<String>, host: &Host) -> Result<()> {
    if host.count.is_some() || host.nat.is_some() || !host.processes.is_empty() {
        let help = "remove `count`, `nat` and `processes`";
        return Err(key.mistake("a composer is one host, and runs only its own program", help));
    }
    let Some(settings) = &host.test_commands else { return Ok(()) };
    let steps = settings.sequence.as_deref().unwrap_or_default();
    if let Some(Step { run, .. }) = steps.iter().find(|step| Kind::of(&step.run).is_none()) {
        let help = "write TEMPLATE/NAME, as in `bank/parallel_driver_pay`";
        return Err(settings.mistake(format!("`{run}` is no test command"), help));
    }
    if settings.sequence.as_ref().is_some_and(Vec::is_empty) {
        return Err(settings.mistake("the sequence is empty", "add a command, or leave it out"));
    }
    Ok(())
}

/// What is said of all hosts is said of the system under test.
fn spare(document: &mut Document, name: &str, is_optional: bool) -> Result<()> {
    let names = document.hosts.0.iter().map(|(key, _)| key.value.clone());
    let others = written(Words::new(names.filter(|other| other != name).collect()));
    let of_faults = document.faults.iter().chain(&document.churn).map(|fault| &fault.hosts);
    for named in of_faults.chain(document.chaos.iter().map(|chaos| &chaos.may_fail)).flatten() {
        if named.0.iter().any(|host| host.eq_ignore_ascii_case(name)) {
            return Err(named.mistake("no fault can strike the composer", "leave it out"));
        }
    }
    for fault in document.faults.iter_mut().chain(&mut document.churn) {
        if !matches!(fault.kind, FaultKind::Heal | FaultKind::Quiet) {
            fault.value.hosts.get_or_insert_with(|| others.clone());
        }
    }
    for check in &mut document.checks {
        if check.must_print.is_some() || check.must_not_print.is_some() || check.deadline.is_some()
        {
            check.value.hosts.get_or_insert_with(|| others.clone());
        }
    }
    // Antithesis strikes any container with these unasked, so test commands are written for them.
    if let Some(chaos) = document.chaos.as_mut().filter(|_| !is_optional)
        && chaos.may_fail.is_none()
    {
        chaos.may_fail = Some(others);
        chaos.failures.get_or_insert(vec![Preset::Network, Preset::Pauses]);
    }
    Ok(())
}

/// Returns the composer and its settings, once the document is [filled in](fill_in).
pub fn of<'a>(document: &'a Document, hosts: &Hosts) -> Option<(HostId, &'a TestCommands)> {
    let mut entries = document.hosts.0.iter();
    let (key, settings) =
        entries.find_map(|(key, host)| Some((key, host.test_commands.as_ref()?)))?;
    Some((HostId(hosts.named(key).start), settings))
}

impl Scenario {
    /// The host that runs Antithesis's test commands.
    pub fn composer(&self) -> Option<HostId> {
        of(&self.document, &self.hosts).map(|(host, _)| host)
    }

    /// Whether a run fails if it has no `setup_complete`, or no test command.
    pub fn needs_test_commands(&self) -> bool {
        of(&self.document, &self.hosts).is_some_and(|(_, settings)| settings.optional != Some(true))
    }
}

/// Completes the `plan` of `host`, if that is the composer.
pub fn prepare(scenario: &Scenario, host: HostId, plan: &mut HostPlan) {
    let Scenario { document, hosts, .. } = scenario;
    let Some((_, settings)) = of(document, hosts).filter(|(composer, _)| *composer == host) else {
        return;
    };
    plan.chaos.rules.clear();
    let duration = settings.duration.as_deref().unwrap_or(&DEFAULT_DURATION);
    let words = &mut plan.processes[0].arguments;
    words.push(format!("signal={}/{SETUP_PLACE}", plan.name));
    words.push(format!("duration_ms={}", duration.0 / MILLISECOND_NS));
    words.push(format!("optional={}", settings.optional == Some(true)));
    for name in settings.templates.iter().flat_map(|names| &names.0) {
        words.push(format!("template={name}"));
    }
    for Step { run, host, at } in settings.sequence.iter().flatten() {
        let (at_ms, container) = (at.unwrap_or_default().0 / MILLISECOND_NS, host.as_deref());
        let (deed, container) = (Deed::Started, container.unwrap_or_default());
        words.push(format!("step={}", Line { at_ms, deed, command: run, container }));
    }
    for other in hosts.all.iter().filter(|other| other.name != plan.name) {
        let entry = other.written(document);
        let searched = searched_places(document, entry);
        for (place, process) in entry.processes.iter().enumerate() {
            let is_searched = searched.contains(&place);
            words.extend(is_searched.then(|| format!("in={}/{place}", other.name)));
            let serves = process.container.is_some() && process.expected() == FinalState::Running;
            if process.start_time.is_none() && (process.ready.is_some() || is_searched && serves) {
                words.push(format!("await={}/{place}", other.name));
            }
        }
    }
}

/// Returns the places of the processes beside which test commands are looked for. This machine's own files have none.
fn searched_places(document: &Document, host: &Host) -> Vec<usize> {
    let mut layers = document.layers(host);
    let has_own_files = document.general.root.is_some()
        || layers.any(|given| given.image.is_some() || given.files.is_some());
    if !has_own_files || document.setting(host, |given| given.ignore_test_commands) == Some(&true) {
        return Vec::new();
    }
    let lasting = (0..host.processes.len()).filter(|&place| {
        let process = &host.processes[place];
        process.expected() == FinalState::Running
            || process.container.as_ref().is_some_and(|own| own.main == Some(true))
    });
    let (containers, plain): (Vec<_>, Vec<_>) =
        lasting.partition(|&place| host.processes[place].container.is_some());
    if containers.is_empty() { vec![plain.first().copied().unwrap_or(0)] } else { containers }
}
