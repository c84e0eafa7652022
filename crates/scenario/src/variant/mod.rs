//! A scenario with parts left out, written as a file of its own.
//!
//! What is left must mean what it did. Faults are written as they were drawn. Hosts keep their
//! names, from which all their own draws follow, and their addresses in the network and in memory. The file names the
//! original's folder, so it finds the same programs wherever it is put.

mod futures;
mod remedies;
mod scale;
mod sequence;
mod simplify;
mod spell;
mod stand_ins;
mod strikes;
mod thin;
mod write;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde_json::{Map, Value, json};
use tidelock_protocol::lower::exports;
use tidelock_protocol::{HostId, Instant, Span};

pub use self::simplify::DELAYS;
pub use self::strikes::Struck;
pub use self::write::yaml as to_yaml;
use crate::document::units::Time;
use crate::document::{Branch, Chaos, Fault, FaultKind, Host, Located, Words};
use crate::frozen::Draw;
use crate::homes::own_home;
use crate::hosts::HostInstance;
use crate::lifecycle::{STARTED, reference_of, split_reference};
use crate::{Error, Scenario, chaos, faults};

#[derive(Clone)]
pub struct Variant<'a> {
    scenario: &'a Scenario,
    pub seed: u64,
    pub stop_time: Instant,
    pub quiet_period: Span,
    /// In order of id.
    pub hosts: Vec<HostId>,
    /// As drawn. Those that come too late, or whose hosts are all left out, are not written.
    pub faults: Vec<DrawnFault>,
    /// Until it is [written out](Self::with_strikes) as faults.
    chaos: Option<Chaos>,
    /// These stay when chaos is written out.
    reseeds: Vec<Branch>,
    calm_from: Option<Instant>,
    pub stops_at_first_failure: bool,
    /// Whether arguments [follow](Self::scaled_to) the counts of groups.
    follows_counts: bool,
    /// Whether some placeholder may depend on hosts other than its own.
    refers_to_others: bool,
    /// If it is written [as a part](Self::as_part) of the scenario: the assertions that it must still reach.
    part_reaches: Option<Vec<String>>,
    /// The test commands to start. With none, they are drawn.
    sequence: Vec<crate::document::test_commands::Step>,
}

#[derive(Clone)]
pub struct DrawnFault {
    pub fault: Fault,
    /// For a strike that a call or a line set off, when that was.
    begins: Instant,
    /// When the scenario lets it begin. A correct program need not survive it at another time.
    window: RangeInclusive<Instant>,
    /// For a strike of chaos: from when chaos was striking, with all processes started and installed.
    chaos_since: Option<Instant>,
    /// Whether it was written from a run's trace, and no entry of the scenario has made it.
    is_of_chaos: bool,
    /// Those that have one are written first and in its order, in which they strike if one call or line sets them off.
    rank: Option<usize>,
}

impl DrawnFault {
    /// When it begins, as far as that is known before the run.
    pub fn start(&self) -> Instant {
        if self.fault.is_triggered() { self.begins } else { self.fault.start() }
    }
}

impl<'a> Variant<'a> {
    /// With nothing left out, it gives the same run as `scenario` does with `seed`.
    pub fn whole(scenario: &'a Scenario, seed: u64) -> Result<Self, Error> {
        let for_seed = scenario.for_seed(seed)?;
        let drawn = (for_seed.as_ref().unwrap_or(scenario))
            .draw_faults(seed)
            .map_err(|mistake| mistake.in_file(&scenario.path, &scenario.text))?;
        let document = &scenario.document;
        let with_window = |drawn: Located<Fault>| {
            let written = document.faults.iter().find(|written| written.bytes == drawn.bytes);
            let window = written.map(|written| faults::window(document, written));
            DrawnFault {
                window: window.unwrap_or(drawn.start()..=drawn.start()),
                begins: drawn.start(),
                fault: drawn.value,
                chaos_since: None,
                is_of_chaos: false,
                rank: None,
            }
        };
        Ok(Self {
            scenario,
            seed,
            stop_time: scenario.stop_time(),
            quiet_period: document.general.quiet_period.span(),
            hosts: (0..scenario.hosts.all.len() as u32).map(HostId).collect(),
            faults: drawn.into_iter().map(with_window).collect(),
            chaos: document.chaos.clone().map(|chaos| chaos::with_fixed_window(document, chaos)),
            reseeds: document.general.reseeds.clone().unwrap_or_default(),
            calm_from: document.general.calm_from.map(Time::instant),
            stops_at_first_failure: document.general.stops_at_first_failure(),
            follows_counts: false,
            refers_to_others: scenario.any_text(crate::placeholders::may_refer_to_others),
            part_reaches: None,
            sequence: sequence::written_in(scenario),
        })
    }

    /// For a file that is to be swept once the programs are fixed. Those need not pass the places at which chaos
    /// struck the old ones, nor meet every assertion with the hosts, the faults and the time that are left.
    /// They must still reach the assertion that has `failed`.
    pub fn as_part(&self, failed: Option<&str>) -> Self {
        Self { part_reaches: Some(Vec::from_iter(failed.map(Into::into))), ..self.clone() }
    }

    /// With no faults and no chaos.
    pub fn calm(&self) -> Self {
        Self { chaos: None, quiet_period: Span::ZERO, ..self.with_faults(|_, _| false) }
    }

    pub fn with_seed(&self, seed: u64) -> Self {
        Self { seed, ..self.clone() }
    }

    pub fn scenario(&self) -> &'a Scenario {
        self.scenario
    }

    /// With the scenario's own stop time and quiet period.
    pub fn with_all_time(&self) -> Self {
        let quiet_period = self.scenario.document.general.quiet_period.span();
        Self { stop_time: self.scenario.stop_time(), quiet_period, ..self.clone() }
    }

    /// The earliest stop time that leaves the whole quiet period after the faults.
    pub fn end_of_quiet_period(&self) -> Instant {
        let written = self.faults.iter().filter(|it| self.fault(&it.fault).is_some());
        let lasts = |it: &DrawnFault| it.fault.lasts.map_or(Span::ZERO, |lasts| lasts.low.span());
        let ends = written.map(|it| it.start() + lasts(it).max(Span::from_nanos(1)));
        ends.max().unwrap_or(Instant::ZERO) + self.quiet_period
    }

    /// The names of the scenario's hosts that are left out.
    pub fn hosts_left_out(&self) -> impl Iterator<Item = &'a str> {
        self.left_out().map(|id| self.host(id).name.as_str())
    }

    fn left_out(&self) -> impl Iterator<Item = HostId> + Clone {
        let all = (0..self.scenario.hosts.all.len() as u32).map(HostId);
        all.filter(|id| self.hosts.binary_search(id).is_err())
    }

    /// The scenario file. It need not be valid: a process may be due to start after the end.
    pub fn text(&self) -> String {
        // A seed whose hosts can't be drawn fails in the same way when the text is run.
        let for_seed = match self.scenario.makes(Draw::SeedPlaceholder) {
            true => self.scenario.built_for(self.seed).ok().map(spell::keeping_seed),
            false => self.scenario.for_seed(self.seed).unwrap_or_default(),
        };
        let scenario = for_seed.as_ref().unwrap_or(self.scenario);
        let hosts = scenario.hosts.with_routers(&scenario.document, &self.hosts);
        Variant { scenario, hosts, ..self.clone() }.text_of_drawn_hosts()
    }

    fn text_of_drawn_hosts(&self) -> String {
        let document = &self.scenario.document;
        let mut general = json!(document.general);
        general["seed"] = json!(self.seed);
        let time_cut = self.stop_time..self.scenario.stop_time();
        if let Some(fork) = self.scenario.fork().filter(|fork| time_cut.contains(&fork.at())) {
            (general["seed"], general["fork"]) = (json!(fork.seed), Value::Null);
        }
        general["stop_time"] = json!(Time(self.stop_time.as_nanos()));
        general["folder"] = json!(self.scenario.folder().to_string_lossy());
        general["defaults"] = json!(document.defaults_to_write());
        let quiet_ns = Some(self.quiet_period.as_nanos()).filter(|&nanos| nanos > 0);
        general["quiet_period"] = json!(quiet_ns.map(Time));
        if document.general.bootstrap_end_time.0 == 0 {
            general["bootstrap_end_time"] = Value::Null;
        }
        general["calm_from"] = json!(self.calm_from.map(|from| Time(from.as_nanos())));
        let branches = self.chaos.iter().flat_map(|chaos| &chaos.branches);
        let are_implied = branches.filter(|branch| branch.seed.is_some()).eq(&self.reseeds);
        general["reseeds"] = json!((!are_implied).then_some(&self.reseeds));
        general["stop_at_first_failure"] = json!(self.stops_at_first_failure.then_some(true));
        general["faults_after"] = self.references(document.general.faults_after.as_ref(), 0..0);
        general["stop_after"] = self.references(document.general.stop_after.as_ref(), 0..0);
        let mut faults = Vec::from_iter(&self.faults);
        faults.sort_by_key(|drawn| drawn.rank.unwrap_or(usize::MAX));
        let faults = faults.into_iter().filter_map(|drawn| {
            let mut written = self.fault(&drawn.fault)?;
            if self.part_reaches.is_some() && drawn.is_of_chaos {
                written["must_strike"] = json!(false);
            }
            Some(written)
        });
        let checks = (document.checks.iter().zip(self.scenario.checks()))
            .filter(|(_, check)| self.could_fail(check))
            .filter_map(|(check, _)| {
                let mut written = json!(check);
                if let (Some(names), Some(_)) = (&self.part_reaches, &check.assertions) {
                    let is_asked = |name: &&String| {
                        check.must_reach.as_ref().is_none_or(|it| it.contains(name))
                    };
                    written["must_reach"] = names.iter().filter(is_asked).cloned().collect();
                }
                self.with_hosts(written, "hosts", check.hosts.as_ref())
            });
        exports::SCENARIO.to_owned()
            + &write::yaml(&json!({
                "general": general,
                "prepare": self.steps(),
                "network": document.network,
                "dns": self.dns(),
                "host_option_defaults": self.without_paths(document.host_option_defaults.as_ref()),
                "hosts": self.host_entries(),
                "faults": Vec::from_iter(faults.chain(self.churn())),
                "chaos": self.chaos.as_ref().map(|chaos| {
                    let whole = json!(chaos);
                    let without = || json!(Chaos { may_fail: None, ..chaos.clone() });
                    self.with_hosts(whole, "may_fail", chaos.may_fail.as_ref()).unwrap_or_else(without)
                }),
                "measures": self.measures(),
                "checks": Vec::from_iter(checks),
                "experimental": document.experimental,
            }))
    }

    /// The entries of `faults`, each on one line.
    pub fn faults_as_written(&self) -> Vec<String> {
        let written = self.faults.iter().filter_map(|drawn| self.fault(&drawn.fault));
        written.map(|fault| write::flow(&write::pruned(&fault, &[]))).collect()
    }

    /// Returns the entries of churn. Unless the scenario is scaled, they name the hosts that they have picked.
    fn churn(&self) -> Vec<Value> {
        let entries = self.scenario.churning_hosts(self.seed).unwrap_or_default().into_iter();
        let written = entries.filter_map(|(churn, picked)| {
            let mut churn = churn.value.clone();
            if churn.pick.is_some() && !self.follows_counts {
                (churn.hosts, churn.pick) = (Some(self.scenario.hosts.names_of(&picked)), None);
            }
            self.with_hosts(json!(churn), "hosts", churn.hosts.as_ref())
        });
        written.collect()
    }

    /// Those that have a host left.
    fn measures(&self) -> Map<String, Value> {
        let all = self.scenario.document.measures.0.iter().zip(self.scenario.measures());
        let left = all.filter(|(_, read)| self.hosts.iter().any(|&host| read.has_host(host)));
        left.filter_map(|((name, written), _)| {
            let written = self.with_hosts(json!(written), "hosts", written.hosts.as_ref())?;
            Some((name.value.clone(), written))
        })
        .collect()
    }

    fn could_fail(&self, check: &crate::Check) -> bool {
        let Scenario { hosts, document, .. } = self.scenario;
        let mut left = check.hosts.iter().filter(|host| self.hosts.binary_search(host).is_ok());
        left.any(|host| check.bears_on(hosts.all[host.index()].written(document)))
    }

    fn fault(&self, fault: &Fault) -> Option<Value> {
        let is_kept = |host: &HostId| self.hosts.binary_search(host).is_ok();
        let has_target = fault.kind != FaultKind::Partition
            || fault.is_set_off_by_victim()
            || fault.pick.is_some()
            || fault.names_region()
            || faults::other_side(&self.scenario.hosts, fault).ok()?.iter().any(is_kept);
        let written = (fault.start() < self.stop_time && has_target).then(|| json!(fault))?;
        let written = self.with_hosts(written, "hosts", fault.hosts.as_ref())?;
        let written = self.with_hosts(written, "on_hosts", fault.on_hosts.as_ref())?;
        let written = self.with_hosts(written, "behind", fault.behind.as_ref())?;
        self.with_hosts(written, "peers", fault.peers.as_ref())
    }

    /// Puts what is left of `names` under `key`. `None` if nothing is.
    fn with_hosts(
        &self,
        mut written: Value,
        key: &str,
        names: Option<&Located<Words>>,
    ) -> Option<Value> {
        let Some(names) = names else { return Some(written) };
        let left: Vec<&str> = names.0.iter().flat_map(|name| self.left_of(name)).collect();
        written[key] = json!(left);
        (!left.is_empty()).then_some(written)
    }

    /// What is left of a list of `HOSTS` or `HOSTS/PROCESS`, for which `waiters` wait.
    fn references(&self, words: Option<&Located<Words>>, waiters: std::ops::Range<u32>) -> Value {
        let left = |word: &str| {
            let name = split_reference(word).0.trim_end_matches(STARTED);
            let names = if name == "." { vec![name] } else { self.left_of(name) };
            Vec::from_iter(names.into_iter().map(|left| format!("{left}{}", &word[name.len()..])))
        };
        Value::from_iter(words.iter().flat_map(|words| &words.0).flat_map(|word| {
            let meant =
                waiters.clone().filter_map(|id| reference_of(word, self.host(HostId(id)).index));
            let mut each = meant.map(|word| left(&word));
            match waiters.len() {
                1 => each.next().unwrap_or_default(),
                _ if !word.contains("{index") => left(word),
                _ => Vec::from_iter(each.all(|left| !left.is_empty()).then(|| word.clone())),
            }
        }))
    }

    /// The names that now stand for what is left of a host, a group, a range or a pattern.
    fn left_of<'b>(&'b self, name: &'b str) -> Vec<&'b str> {
        if name.starts_with(crate::document::REGION) {
            return vec![name];
        }
        if self.scenario.hosts.find(name).is_none() {
            let ids = self.scenario.hosts.matching(name, &(0..0)).unwrap_or_default();
            let kept =
                ids.into_iter().map(HostId).filter(|id| self.hosts.binary_search(id).is_ok());
            return kept.map(|id| self.host(id).name.as_str()).collect();
        }
        let (grouped, single) = self.split(self.scenario.hosts.named(name));
        let group = (grouped > 0).then_some(name);
        group.into_iter().chain(single.iter().map(|&id| self.host(id).name.as_str())).collect()
    }

    /// How many hosts at the start of a range are kept, and the kept ones after the first gap.
    fn split(&self, ids: std::ops::Range<u32>) -> (usize, &[HostId]) {
        let [start, end] =
            [ids.start, ids.end].map(|id| self.hosts.partition_point(|it| it.0 < id));
        let kept = &self.hosts[start..end];
        let unbroken = kept.iter().zip(ids).take_while(|(kept, id)| kept.0 == *id).count();
        let unbroken = if self.spells_all_out() { 0 } else { unbroken };
        (unbroken, &kept[unbroken..])
    }

    fn host(&self, id: HostId) -> &'a HostInstance {
        &self.scenario.hosts.all[id.index()]
    }

    fn host_entries(&self) -> Map<String, Value> {
        let mut entries = Map::new();
        let all = self.scenario.document.hosts.0.iter();
        for (key, written) in all.filter(|(_, written)| written.router_of.is_none()) {
            let ids = self.scenario.hosts.named(key);
            let (grouped, single) = self.split(ids.clone());
            if ids.is_empty() {
                entries.insert(key.value.clone(), empty_group(written));
            } else if grouped > 0 {
                let mut entry = self.entry(HostId(ids.start), grouped as u32);
                entry["count"] = json!(written.count.map(|_| grouped));
                entry["behind"] = self.behind(ids.start..ids.start + grouped as u32);
                entries.insert(key.value.clone(), entry);
            }
            for &id in single {
                entries.insert(self.host(id).name.clone(), self.entry_outside_group(id));
            }
        }
        entries
    }

    /// The entry for `count` hosts of a group, from `id` on.
    fn entry(&self, id: HostId, count: u32) -> Value {
        let host = self.host(id);
        let mut entry = json!(host.written(&self.scenario.document));
        self.gather_paths(host.written(&self.scenario.document), &mut entry);
        // Outside their group, hosts are in the order of their names: `db10` comes before `db2`.
        let has_moved_up = self.hosts.get(id.index()) != Some(&id) || self.spells_all_out();
        if has_moved_up {
            entry["ip_addr"] =
                json!(self.host(self.scenario.hosts.outside_of(id)).address.to_string());
        }
        if has_moved_up || self.hosts.len() < self.scenario.host_count() {
            entry["home"] = json!(own_home(self.scenario, id).map(|home| home.index()));
        }
        let written = &host.written(&self.scenario.document).processes;
        for (place, process) in written.iter().enumerate() {
            entry["processes"][place]["after"] =
                self.references(process.after.as_ref(), id.0..id.0 + count);
            if self.follows_counts {
                self.follow_counts(&mut entry["processes"][place]);
            }
        }
        let processes = entry["processes"].as_array_mut();
        // Only from the end, because draws and faults go by a process's place in the list.
        let last_to_start = written.iter().rposition(|process| {
            process.start_time.as_ref().is_none_or(|start| start.low.instant() < self.stop_time)
        });
        processes
            .into_iter()
            .for_each(|all| all.truncate(last_to_start.map_or(0, |last| last + 1)));
        if self.scenario.composer() == Some(id) {
            self.write_composer(&mut entry);
        }
        entry
    }

    /// The NATs over which some hosts at the start of a group take turns, or that of one host. If one
    /// of them is left out, the file is not valid.
    fn behind(&self, ids: std::ops::Range<u32>) -> Value {
        let outside = ids.map(|id| self.scenario.hosts.outside_of(HostId(id)));
        let nats: BTreeSet<HostId> = outside.filter_map(|id| self.host(id).gateway).collect();
        Value::from_iter(nats.into_iter().map(|nat| self.host(nat).name.as_str()))
    }
}

/// Placeholders and DNS still know its name. It refers to no other host, since those may be left out.
fn empty_group(written: &Host) -> Value {
    let mut entry = json!(written);
    entry["behind"] = Value::Null;
    let processes = entry["processes"].as_array_mut().into_iter().flatten();
    processes.for_each(|process| process["after"] = Value::Null);
    entry
}
