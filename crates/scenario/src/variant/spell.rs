//! Placeholders that would mean something else in a variant are written as their values.
//!
//! That goes for `{index}` in a host that leaves its group, and for every host once a list or a count
//! would lose a member: the programs must still be told of the peers that they were told of.

use serde_json::{Value, json};
use tidelock_protocol::HostId;

use super::Variant;
use crate::command::{Commands, Environment};
use crate::document::{Host, HostOptions, Role};
use crate::error::Result;
use crate::placeholders::Filler;
use crate::{Scenario, dns, files};

impl Variant<'_> {
    /// A scaled scenario is a new one, whose lists and counts are meant to follow.
    fn has_lost_hosts(&self) -> bool {
        !self.follows_counts && self.hosts.len() < self.scenario.hosts.all.len()
    }

    pub(super) fn spells_all_out(&self) -> bool {
        // A group's `ip_addr` can only give consecutive addresses.
        let has_subnets = self.scenario.document.general.subnet_per_host.is_some();
        (self.refers_to_others || has_subnets) && self.has_lost_hosts()
    }

    /// A host that has left its group would read `{index}` in a default path as 0, and get that path
    /// beside its own. So with hosts left out, each entry lists all its paths itself.
    pub(super) fn without_paths(&self, options: Option<&HostOptions>) -> Value {
        let mut options = json!(options);
        if let Some(options) = options.as_object_mut().filter(|_| self.has_lost_hosts()) {
            options.retain(|key, _| !["files", "logs", "keep"].contains(&key.as_str()));
            // Each host then has its variables as values, and the groups that these may name are gone.
            options.retain(|key, _| key != "environment" || !self.spells_all_out());
        }
        options
    }

    /// Gives a host's `entry` the paths that [`Self::without_paths`] takes away.
    pub(super) fn gather_paths(&self, written: &Host, entry: &mut Value) {
        if !self.has_lost_hosts() {
            return;
        }
        let layers = || self.scenario.document.layers(written);
        let files = Vec::from_iter(layers().filter_map(|it| it.files));
        let files = files.into_iter().rev().flat_map(|files| &files.0);
        entry["files"] = files.map(|(path, file)| (path.value.clone(), json!(file))).collect();
        entry["logs"] = json!(Vec::from_iter(layers().filter_map(|it| it.logs).flatten()));
        entry["keep"] = json!(Vec::from_iter(layers().filter_map(|it| it.keep).flatten()));
        entry["host_options"] = self.without_paths(written.host_options.as_ref());
    }

    /// The files must stay the same, and so must the commands that are run for hosts that are left out.
    pub(super) fn steps(&self) -> Value {
        let spelt_out = self.has_lost_hosts().then(|| self.scenario.steps_spelt_out());
        spelt_out.flatten().unwrap_or_else(|| json!(self.scenario.document.prepare))
    }

    pub(super) fn dns(&self) -> Value {
        let Some(section) = &self.scenario.document.dns else { return Value::Null };
        if !self.has_lost_hosts() {
            return json!(section);
        }
        let escape = self.scenario.hosts.syntax.escaper();
        let records = section.records.iter().flat_map(|record| {
            let all = dns::spelt_out(record, &self.scenario.hosts).unwrap_or_default().into_iter();
            all.filter_map(|(host, name, value)| {
                let pod = record.condition.map(|_| &self.host(host).name);
                let is_kept = pod.is_none() || self.hosts.binary_search(&host).is_ok();
                let (kind, value) = (record.kind, escape(&value));
                is_kept.then(|| json!({
                    "name": name, "type": kind, "value": value, "hosts": pod, "while": record.condition,
                }))
            })
        });
        let forwards = section.forwards.iter().map(|forward| {
            let left = self.with_hosts(json!(forward), "hosts", forward.hosts.as_ref());
            left.unwrap_or_else(|| json!({ "from": forward.from, "udp": forward.udp }))
        });
        let mut whole = json!(section);
        (whole["records"], whole["forwards"]) = (records.collect(), forwards.collect());
        whole
    }

    /// A host that is in no group, with all its placeholders spelt out. A mistake in one of them stays
    /// as it was written, to be reported when the variant is resolved.
    pub(super) fn entry_outside_group(&self, id: HostId) -> Value {
        let host = self.host(id);
        let nodes = host.written(&self.scenario.document).network_node_id.as_ref();
        let mut entry = self.entry(id, 1);
        entry["count"] = Value::Null;
        entry["behind"] = self.behind(id.0..id.0 + 1);
        entry["network_node_id"] = json!(nodes.and(host.draws.node));
        let commands = Commands { scenario: self.scenario, host };
        let _mistake =
            spell_settings(commands, &mut entry).and(spell_processes(commands, &mut entry));
        entry
    }
}

/// Has `{seed}` written as itself, so that a sweep of the variant gives each seed its own. A name in DNS can
/// hold no mark, and all uses must agree, so one there fixes them all.
pub(super) fn keeping_seed(mut scenario: Scenario) -> Scenario {
    scenario.hosts.keeps_seed = true;
    let Scenario { document, hosts, .. } = &scenario;
    let mut records = document.dns.iter().flat_map(|section| &section.records);
    let are_names_free = records.all(|record| !json!(record).to_string().contains("{seed}"))
        && hosts.all.iter().all(|host| {
            dns::hostname(document, hosts, host)
                .is_ok_and(|name| json!(name).to_string().is_ascii())
                && dns::aliases(document, hosts, host).is_ok_and(|names| names.concat().is_ascii())
        });
    scenario.hosts.keeps_seed = are_names_free;
    scenario
}

fn escaped(variables: Environment, escape: impl Fn(&str) -> String) -> Value {
    variables.into_iter().map(|(name, value)| (name, escape(&value))).collect()
}

fn spell_settings(commands: Commands<'_>, entry: &mut Value) -> Result<()> {
    let Commands { scenario, host } = commands;
    let Scenario { document, hosts, .. } = scenario;
    let escape = hosts.syntax.escaper();
    entry["environment"] = escaped(commands.shared_variables()?, escape);
    entry["hostname"] = json!(dns::hostname(document, hosts, host)?);
    // An alias would let pods find a name that is hidden from them.
    let is_pod = host.written(document).role == Some(Role::Pod);
    let group = host.index.filter(|_| !is_pod).map(|_| host.group().to_owned());
    entry["aliases"] = dns::aliases(document, hosts, host)?.into_iter().chain(group).collect();
    entry["files"] = json!({});
    for (path, file) in files::written_for(scenario, host)? {
        let mut written = json!(file);
        let bind = file.bind.as_ref().map(|it| Filler::new(hosts, host, &it.bytes).text(it));
        written["bind"] = json!(bind.transpose()?.as_deref().map(escape));
        written["text"] = json!(files::text_of(scenario, host, file)?.as_deref().map(escape));
        written["template"] = Value::Null;
        entry["files"][escape(&path)] = written;
    }
    entry["logs"] =
        files::patterns_for(scenario, host, |it| it.logs)?.iter().map(|it| escape(it)).collect();
    entry["keep"] =
        files::patterns_for(scenario, host, |it| it.keep)?.iter().map(|it| escape(it)).collect();
    Ok(())
}

fn spell_processes(commands: Commands<'_>, entry: &mut Value) -> Result<()> {
    let escape = commands.scenario.hosts.syntax.escaper();
    let is_read_again = commands.scenario.defaults == crate::document::Defaults::Tidelock;
    let protect = |text: &str| if is_read_again { escape(text) } else { text.to_owned() };
    let written = &commands.host.written(&commands.scenario.document).processes;
    for (process, written) in entry["processes"].as_array_mut().into_iter().flatten().zip(written) {
        process["args"] = commands.words(&written.args, 0)?.iter().map(|it| protect(it)).collect();
        process["environment"] = escaped(commands.own_variables(written)?, protect);
        process["working_directory"] = json!(commands.directory(written)?.as_deref().map(escape));
        process["container"] = json!(commands.filled_container(written, escape)?);
        if let Some(probe) = written.ready.as_ref().and_then(|ready| ready.run.as_ref()) {
            let arguments = commands.words(probe, 1)?.into_iter().map(|it| protect(&it));
            process["ready"]["run"] = probe.0.iter().take(1).cloned().chain(arguments).collect();
        }
    }
    for (name, written) in commands.host.written(&commands.scenario.document).versions() {
        let version = &mut entry["versions"][&name.value];
        if let Some(words) = &written.args {
            version["args"] = commands.words(words, 0)?.iter().map(|word| protect(word)).collect();
        }
        let variables = commands.variables(&written.environment, commands.has_placeholders())?;
        version["environment"] = escaped(variables, protect);
    }
    Ok(())
}
