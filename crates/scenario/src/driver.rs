//! Adds the host that runs a test to a scenario that was written without one.
//!
//! What the scenario says of all its hosts is said of the system under test. So the driver is spared the
//! faults and the duties of "all hosts", and inherits no allowance. It comes last, and so moves no other host.

use std::path::Path;

use serde_json::{Value, json};

use crate::document::{Check, Document, Fault, FaultKind};
use crate::error::{Mistake, Result};
use crate::{Error, places, to_yaml};

const DRIVER: &str = "driver";
/// The driver prints this line, and no run passes without it.
const PASSED: &str = "^The test has passed[.]$";

/// Returns a scenario in which `process` drives the hosts of `text`, which was read from `path`.
/// The process starts when all that have a `ready` are ready, and the run ends when it has ended.
pub fn with_driver(text: &str, path: &Path, process: Value) -> Result<String, Error> {
    let made = Document::parse(text).and_then(|mut document| {
        document.refuse_retired_keys()?;
        let folder = places::folder_for(&document, path);
        document.fill_templates(&mut |name| places::read_side_file(&folder, name));
        add(&document, path, process)
    });
    made.map(|whole| to_yaml(&whole)).map_err(|mistake| mistake.in_file(path, text))
}

fn add(document: &Document, path: &Path, mut process: Value) -> Result<Value> {
    require_room(document)?;
    let others = json!(Vec::from_iter(document.hosts.0.iter().map(|(name, _)| name)));
    let mut general = json!(document.general);
    let last_clients = document.general.stop_after.iter().flat_map(|words| &words.0);
    general["stop_after"] = last_clients.map(String::as_str).chain([DRIVER]).collect();
    general["folder"] = json!(places::folder_for(document, path).to_string_lossy());
    general["defaults"] = json!(document.defaults_to_write());
    // Without their sources' times, Python would compile all of pytest again in each run.
    let kept = document.general.keep_times.iter().map(|paths| json!(paths));
    general["keep_times"] = kept.chain([json!("*.py")]).collect();

    (process["may_order"], process["after"]) = (json!(true), with_signs(document).collect());
    let node = document.hosts.0.iter().find_map(|(_, host)| host.network_node_id.as_ref());
    let mut hosts = json!(document.hosts);
    hosts[DRIVER] = json!({
        "role": "driver",
        "network_node_id": node.and_then(|nodes| nodes.alternatives().next()).map(|nodes| nodes.of(None)),
        "processes": [process],
    });
    let faults =
        document.faults.iter().chain(&document.churn).map(|written| fault(written, &others));
    let checks = document.checks.iter().map(|written| check(written, &others));
    let own_word = json!({
        "name": "the test runs to its end, and passes",
        "hosts": DRIVER,
        "must_print": PASSED,
    });
    Ok(json!({
        "general": general,
        "prepare": document.prepare,
        "network": document.network,
        "dns": document.dns,
        "host_option_defaults": document.host_option_defaults,
        "hosts": hosts,
        "faults": Vec::from_iter(faults),
        "chaos": document.chaos,
        "measures": document.measures,
        "checks": Vec::from_iter(checks.chain([own_word])),
        "experimental": document.experimental,
    }))
}

fn require_room(document: &Document) -> Result<()> {
    if let Some(root) = &document.general.root {
        let help = "give each of the other hosts an `image` of its own";
        return Err(root.mistake("the test's host needs this machine's Python", help));
    }
    match document.hosts.0.iter().find(|(name, _)| name.eq_ignore_ascii_case(DRIVER)) {
        Some((name, _)) => Err(name.mistake("the test's own host has this name", "rename it")),
        None if document.hosts.0.is_empty() => {
            Err(Mistake::new(0..0, "the scenario has no hosts", "add one under `hosts`"))
        }
        None => Ok(()),
    }
}

/// Returns `HOSTS/PROCESS` for each process that has a `ready`.
fn with_signs(document: &Document) -> impl Iterator<Item = String> {
    let present = document.hosts.0.iter().filter(|(_, host)| host.count != Some(0));
    present.flat_map(|(name, host)| {
        let signed = host.processes.iter().zip(0..).filter(|(process, _)| process.ready.is_some());
        signed.map(|(_, place): (_, u32)| format!("{}/{place}", name.value))
    })
}

/// A jump of all clocks moves the date, which the driver shares.
fn fault(written: &Fault, others: &Value) -> Value {
    let moves_date =
        written.kind == FaultKind::ClockJump && written.pick.is_none() && !written.is_triggered();
    let mut fault = json!(written);
    if written.hosts.is_none() && !moves_date {
        fault["hosts"] = others.clone();
    }
    fault
}

/// Other checks read what the driver prints too, since it may be the client whose history they judge.
fn check(written: &Check, others: &Value) -> Value {
    let mut check = json!(written);
    if written.hosts.is_none() && (written.must_print.is_some() || written.deadline.is_some()) {
        check["hosts"] = others.clone();
    }
    check
}
