//! Reads the orders that guests give while they run.
//!
//! An ordered fault is checked and drawn as the only fault of a small scenario, the *roster*, which has
//! just the names of the hosts, their processes and their versions. So every fault that a scenario can
//! list can be ordered, with the same keys and the same errors.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Map, Value, json};
use tidelock_protocol::HostId;
use tidelock_protocol::order::{Order, Reading, Request, Task};
use tidelock_protocol::world::{DiskFault, HostFault, HostPlan};

use super::versions;
use crate::document::units::{Drawn, Time};
use crate::document::{self, Document, Fault, FaultKind, Located, Words, parse_value};
use crate::error::{Mistake, Result};
use crate::faults::{self, file_name, matching};
use crate::files;
use crate::hosts::Hosts;

const USAGE: &str = "write `order KIND [HOSTS...] [KEY=VALUE...] [-- COMMAND...]`";

/// The keys of a process that an order may depend on.
const PROCESS_KEYS: [&str; 5] =
    ["path", "expected_final_state", "shutdown_time", "restart", "may_order"];

const ERRANDS: [&str; 5] = ["exec", "interrupt", "list", "ready", "run"];

/// An order that is no fault.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Errand {
    #[serde(rename = "do")]
    kind: String,
    hosts: Option<Located<Words>>,
    process: Option<Located<String>>,
    timeout: Option<Time>,
    #[serde(default, deserialize_with = "document::command")]
    command: Option<Located<Words>>,
}

pub fn roster(document: &Document) -> String {
    let hosts = document.hosts.0.iter().map(|(name, host)| {
        let processes = host.processes.iter().map(|process| {
            let written = json!(process);
            let mut keys = Value::from_iter(PROCESS_KEYS.map(|key| (key, written[key].clone())));
            keys["execution"] = json!(document.execution(host, process));
            keys["container"] = json!(process.container.as_ref().filter(|own| own.main == Some(true) || own.name.is_some()).map(|own| json!({ "main": own.main, "name": own.name })));
            keys
        });
        let processes = Vec::from_iter(processes);
        (
            name.as_str(),
            json!({ "count": host.count, "role": host.role, "nat": host.nat.as_ref().map(|_| "full_cone"), "processes": processes, "versions": host.versions }),
        )
    });
    // An order's `for` is not cut short by the stop time.
    let general = json!({ "stop_time": Time(1 << 62) });
    crate::to_yaml(&json!({ "general": general, "hosts": BTreeMap::from_iter(hosts) }))
}

/// Makes a host ready to take orders, and to give them if it may.
pub fn prepare(roster: &str, plan: &mut HostPlan) {
    plan.foreign_faults.extend([HostFault::Crash, HostFault::Disk(DiskFault::FailedSync)]);
    if plan.processes.iter().any(|process| process.lifecycle.may_order) {
        plan.roster = roster.into();
    }
}

pub fn read_order(Request { roster, seed, text }: Request<'_>) -> Reading {
    read(roster, seed, text).map_err(|mistake| match mistake {
        Mistake::InText { message, help, .. } => format!("{message}; {help}"),
        Mistake::Elsewhere(error) => error.to_string(),
    })
}

fn refusal(message: impl Into<String>, help: &str) -> Mistake {
    Mistake::new(0..0, message, help)
}

fn read(roster: &str, seed: u64, text: &str) -> Result<Order> {
    let mut document = Document::parse(roster)?;
    let hosts = Hosts::expand(&document)?;
    let is_command_line = text.is_empty() || text.starts_with('\0');
    let text = &if is_command_line { from_words(text)? } else { text.into() };
    let mut keys: Map<String, Value> = parse_value(text)?;
    keys.retain(|_, value| !value.is_null());
    let kind = keys.get("do").and_then(Value::as_str).unwrap_or_default().to_owned();
    let needs_hosts = !keys.contains_key("hosts") && !["list", "heal", "quiet"].contains(&&*kind);
    let no_hosts = || refusal("this order names no host", "say which, in `hosts`");
    if ERRANDS.contains(&&*kind) {
        let errand = parse_value(text)?;
        return if needs_hosts { Err(no_hosts()) } else { read_errand(&document, &hosts, errand) };
    }
    if !kind.is_empty() && serde_json::from_value::<FaultKind>(json!(kind)).is_err() {
        let schema = schemars::schema_for!(FaultKind).to_value();
        let faults = schema["oneOf"]
            .as_array()
            .into_iter()
            .flatten()
            .filter_map(|kind| kind["const"].as_str());
        return Err(Mistake::unknown(0..0, "order", &kind, ERRANDS.into_iter().chain(faults)));
    }
    let mut fault: Located<Fault> = parse_value(text)?;
    let timeout = fault.value.timeout.take_if(|_| kind == "upgrade").map(Time::span);
    if needs_hosts {
        return Err(no_hosts());
    }
    if fault.kind == FaultKind::Churn {
        return Err(refusal("churn is drawn before the run", "list it under `faults`"));
    }
    if fault.at.or(fault.between).is_some() || fault.every.is_some() || fault.is_triggered() {
        return Err(refusal("an order strikes at once", "give it no time, call or line"));
    }
    fault.value.at = Some(Drawn::exactly(Time(0)));
    document.faults = vec![fault];
    faults::validate(&document, &hosts)?;
    let Some(fault) = faults::draw(crate::Edition::Current, &document, &hosts, seed, None)?.pop()
    else {
        return Ok(Order::default());
    };
    let order = match fault.kind {
        FaultKind::Upgrade => versions::rollout(&document, &hosts, &fault, timeout)?,
        _ => read_fault(&document, &hosts, fault)?,
    };
    Ok(Order { prints_hosts: keys.contains_key("pick"), ..order })
}

fn read_fault(document: &Document, hosts: &Hosts, fault: Located<Fault>) -> Result<Order> {
    // With no time, a fault of the network is carried out by its hosts, and not laid out before the run.
    let fault = Fault { at: None, ..fault.value };
    if fault.bandwidth.or(fault.bandwidth_up).or(fault.bandwidth_down).is_some() {
        return Err(refusal("an order can't change a bandwidth", "list that under `faults`"));
    }
    let lasts = fault.lasts.map(|lasts| lasts.low.span());
    let parts = faults::parts_on(document, hosts, &fault)?.into_iter();
    let tasks = parts.map(|(host, fault)| (host, Task::Strike { fault, lasts })).collect();
    let patterns = fault.files.iter().flat_map(|files| &files.0);
    let words = patterns.map(|pattern| files::below_directory(pattern, ".") + "\0").collect();
    Ok(Order {
        steps: vec![tasks],
        hosts: hosts.select(fault.hosts.as_ref())?,
        words,
        ..Order::default()
    })
}

fn read_errand(document: &Document, hosts: &Hosts, errand: Errand) -> Result<Order> {
    let Errand { kind, hosts: names, process, timeout, command } = errand;
    let (chosen, timeout) = (hosts.select(names.as_ref())?, timeout.map(Time::span));
    let listed = |host: HostId| &hosts.all[host.index()].written(document).processes;
    let places = chosen
        .iter()
        .flat_map(|&host| matching(listed(host), process.as_ref()).map(move |place| (host, place)));
    let mut places = Vec::from_iter(places);
    if let Some(wanted) = process.as_ref().filter(|_| places.is_empty()) {
        let known = chosen.iter().take(1).flat_map(|&host| listed(host)).map(file_name);
        return Err(Mistake::unknown(0..0, "process", wanted, known));
    }
    let words = command.map_or(Vec::new(), |command| command.value.0);
    let tasks = match (kind.as_str(), words.is_empty()) {
        ("run" | "exec" | "interrupt", true) => {
            return Err(refusal("there is no command to run", "give one"));
        }
        ("run" | "exec" | "interrupt", _) if chosen.len() != 1 || places.is_empty() => {
            return Err(refusal(
                "a command runs on one host, beside a process",
                "name such a host",
            ));
        }
        ("run" | "exec" | "interrupt", _) => {
            let main = places.iter().find(|&&(host, place)| {
                let container = &listed(host)[place as usize].container;
                container.as_ref().is_some_and(|own| own.main == Some(true))
            });
            let process = main.unwrap_or(&places[0]).1;
            let task = match kind.as_str() {
                "run" => Task::Run { process, timeout },
                "exec" => Task::Exec { process, timeout },
                _ => Task::Interrupt { process },
            };
            vec![(chosen[0], task)]
        }
        (_, false) => {
            return Err(refusal("only `run`, `exec` and `interrupt` take a command", "remove it"));
        }
        ("ready", _) => {
            // A test would otherwise wait for its own end.
            places.retain(|&(host, place)| {
                process.is_some() || !listed(host)[place as usize].may_order()
            });
            places
                .iter()
                .map(|&(host, process)| (host, Task::AwaitReady { process, timeout }))
                .collect()
        }
        _ => Vec::new(),
    };
    let words = words.into_iter().map(|word| word + "\0").collect();
    Ok(Order {
        steps: vec![tasks],
        hosts: chosen,
        prints_hosts: kind == "list",
        words,
        over_by: None,
    })
}

/// Returns the YAML for a command line, which has a NUL before each word.
fn from_words(text: &str) -> Result<String> {
    let mut words = text.split('\0').skip(1);
    let kind = words.next().filter(|kind| !kind.starts_with('-'));
    let kind = kind.ok_or_else(|| {
        refusal(
            "KIND is a fault, or `heal`, `quiet`, `ready`, `run`, `exec`, `interrupt` or `list`",
            USAGE,
        )
    })?;
    let (mut pairs, mut hosts) = (vec![format!("do: {}", json!(kind))], Vec::new());
    for word in words.by_ref().take_while(|&word| word != "--") {
        let Some((key, value)) = word.split_once('=') else {
            hosts.push(word);
            continue;
        };
        // Numbers, truths and lists are left for YAML to read.
        let is_text = !value.starts_with('[')
            && !value.parse().is_ok_and(|value: Value| value.is_number() || value.is_boolean());
        pairs.push(format!(
            "{}: {}",
            json!(key),
            if is_text { json!(value).to_string() } else { value.into() }
        ));
    }
    for (key, list) in [("hosts", hosts), ("command", words.collect())] {
        pairs.extend((!list.is_empty()).then(|| format!("{key}: {}", json!(list))));
    }
    Ok(format!("{{{}}}", pairs.join(", ")))
}
