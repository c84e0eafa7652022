//! A host's `versions`, and the order that takes hosts to one of them, one host at a time.

use tidelock_protocol::Span;
use tidelock_protocol::order::{Order, Task};
use tidelock_protocol::world::HostFault;

use crate::document::units::Time;
use crate::document::{Document, Fault, Host, Located, Signal, Version};
use crate::error::{Mistake, Result};
use crate::faults::{file_name, matching, usual_grace};
use crate::hosts::Hosts;

/// The version that undoes all others.
pub const ORIGINAL: &str = "original";

impl Host {
    pub fn versions(&self) -> impl Iterator<Item = &(Located<String>, Version)> + Clone {
        self.versions.iter().flat_map(|versions| &versions.0)
    }
}

/// What an upgrade to one version does to a host.
pub struct Change<'a> {
    pub name: &'a str,
    /// The original has none.
    pub written: Option<&'a Version>,
    pub has_image: bool,
    /// The processes that get their programs anew.
    pub places: Vec<u32>,
}

/// Returns them in the order of the host's plan: the original, and then the others by name.
pub fn changes(host: &Host) -> Vec<Change<'_>> {
    let change = |name, written, versions: &[&Version]| {
        let has_image = versions.iter().any(|version| version.image.is_some());
        let is_changed = |&place: &u32| {
            has_image || versions.iter().any(|version| place_of(host, version) == Some(place))
        };
        let places = (0..host.processes.len() as u32).filter(is_changed).collect();
        Change { name, written, has_image, places }
    };
    let named =
        host.versions().map(|(name, version)| change(name.as_str(), Some(version), &[version]));
    let mut changes = Vec::from_iter(named);
    changes.sort_by_key(|change| change.name);
    if !changes.is_empty() {
        let all = Vec::from_iter(host.versions().map(|(_, version)| version));
        changes.insert(0, change(ORIGINAL, None, &all));
    }
    changes
}

/// Returns the one process that the version's `process` fits.
pub fn place_of(host: &Host, version: &Version) -> Option<u32> {
    let mut places = matching(&host.processes, version.process.as_ref());
    places.next().filter(|_| places.next().is_none())
}

pub fn validate(document: &Document) -> Result<()> {
    for (_, host) in &document.hosts.0 {
        host.versions().try_for_each(|(name, version)| check(host, name, version))?;
    }
    Ok(())
}

fn check(host: &Host, name: &Located<String>, version: &Version) -> Result<()> {
    let Version { image, process, path, args, environment } = version;
    let has_command = path.is_some() || args.is_some() || !environment.0.is_empty();
    if let Some(wanted) = process
        && matching(&host.processes, Some(wanted)).next().is_none()
    {
        let known = host.processes.iter().map(file_name);
        return Err(Mistake::unknown(wanted.bytes.clone(), "process", wanted, known));
    }
    let (message, help) = if name.value == ORIGINAL {
        ("`original` stands for the host as it is written", "give this version another name")
    } else if host.processes.is_empty() {
        ("this host runs no process", "remove `versions`")
    } else if !has_command && image.is_none() {
        ("this version changes nothing", "give it an `image`, a `path`, `args` or an `environment`")
    } else if has_command && place_of(host, version).is_none() {
        ("it isn't clear which process this version is for", "give its place in `process`")
    } else {
        return Ok(());
    };
    Err(name.mistake(message, help))
}

/// Returns the steps of an upgrade. Each host has `timeout` to get its servers ready again.
pub fn rollout(
    document: &Document,
    hosts: &Hosts,
    fault: &Located<Fault>,
    timeout: Option<Span>,
) -> Result<Order> {
    let to =
        fault.to.as_ref().ok_or_else(|| fault.mistake("this fault is incomplete", "add to"))?;
    let signal = fault.signal.unwrap_or(Signal::TERMINATE).0;
    let grace = fault.grace.map_or(usual_grace(Signal::TERMINATE), Time::span);
    let mut order = Order { hosts: hosts.select(fault.hosts.as_ref())?, ..Order::default() };
    for &id in &order.hosts {
        let host = &hosts.all[id.index()];
        let changes = changes(host.written(document));
        let Some((version, change)) = (0..).zip(&changes).find(|(_, known)| known.name == **to)
        else {
            let known = changes.iter().map(|change| change.name);
            let help = match changes.is_empty() {
                true => "list it in the host's `versions`, or name other `hosts`".into(),
                false => crate::error::suggest(to, known),
            };
            return Err(to.mistake(format!("{} has no version `{}`", host.name, to.value), help));
        };
        let upgrade =
            Task::Strike { fault: HostFault::Upgrade { version, signal, grace }, lasts: None };
        let waits = change.places.iter().map(|&process| Task::AwaitUpgraded { process, timeout });
        order.steps.push([upgrade].into_iter().chain(waits).map(|task| (id, task)).collect());
    }
    Ok(order)
}
