//! Who waits for whom: `after`, `faults_after`, `stop_after` and `startup_time`, turned into barriers.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::notice::EndReason;
use tidelock_protocol::world::HostPlan;
use tidelock_protocol::world::lifecycle::{Barrier, Collection, Effect};
use tidelock_protocol::{HostId, Span};

use crate::chaos::TIME_TO_START;
use crate::composer;
use crate::document::test_commands::TestCommands;
use crate::document::{Document, FinalState, Located, Process, Words};
use crate::error::{Mistake, Result};
use crate::faults::{file_name, matching};
use crate::hosts::Hosts;

/// A process of the scenario: its host, and its place in that host's list.
type Member = (HostId, u32);

/// What the scenario's waits add to the plans.
#[derive(Default)]
pub struct Barriers {
    /// By the barriers' ids.
    members: Vec<BTreeSet<Member>>,
    collections: BTreeMap<HostId, Vec<Collection>>,
    waits: BTreeMap<Member, Wait>,
    when_ready: BTreeMap<Member, Vec<Barrier>>,
    when_started: BTreeMap<Member, Vec<Barrier>>,
    when_done: BTreeMap<Member, Barrier>,
    when_failed: Option<Barrier>,
    early_end: Option<Barrier>,
    /// The barrier for which chaos waits.
    startup: Option<u32>,
    /// The one that any host's `setup_complete` opens.
    pub setup: Option<Barrier>,
}

#[derive(Clone, Default)]
struct Wait {
    own: Vec<u32>,
    barrier: Option<u32>,
}

/// At the end of a word of `after`: the others need only have started.
pub const STARTED: &str = ":started";

/// Splits `HOSTS/PROCESS`.
pub fn split_reference(word: &str) -> (&str, Option<&str>) {
    word.split_once('/').map_or((word, None), |(hosts, process)| (hosts, Some(process)))
}

/// Returns a word of `after` as the host with this index means it. Nobody comes before the first.
pub fn reference_of(word: &str, index: Option<u32>) -> Option<String> {
    let index = index.unwrap_or(0);
    let word = word.replace("{index}", &index.to_string());
    match word.contains("{index-1}") {
        true => Some(word.replace("{index-1}", &index.checked_sub(1)?.to_string())),
        false => Some(word),
    }
}

struct Names<'a> {
    document: &'a Document,
    hosts: &'a Hosts,
}

impl<'a> Names<'a> {
    fn hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.hosts.all.len() as u32).map(HostId)
    }

    fn processes(&self, host: HostId) -> &'a [Process] {
        &self.hosts.all[host.index()].written(self.document).processes
    }

    /// The processes that one of `words` stands for. `own` is the host that `.` means.
    fn members(
        &self,
        words: &Located<Words>,
        word: &str,
        own: Option<HostId>,
    ) -> Result<Vec<Member>> {
        let (name, process) = split_reference(word);
        let bytes = words.bytes.clone();
        let hosts = match own.filter(|_| name == ".") {
            Some(own) => vec![own],
            None => {
                self.hosts.select(Some(&Located { value: Words::new(vec![name.into()]), bytes }))?
            }
        };
        let wanted = process.map(|it| Located { value: it.to_owned(), bytes: words.bytes.clone() });
        let places = |&host: &HostId| {
            matching(self.processes(host), wanted.as_ref()).map(move |place| (host, place))
        };
        let members = Vec::from_iter(hosts.iter().flat_map(places));
        match process {
            _ if !members.is_empty() => Ok(members),
            None => Err(words.mistake(format!("`{name}` runs no process"), "name another host")),
            Some(process) => {
                let known = self.processes(hosts[0]).iter().map(file_name);
                Err(Mistake::unknown(words.bytes.clone(), "process", process, known))
            }
        }
    }

    fn all_members<'w>(
        &self,
        words: &Located<Words>,
        chosen: impl Iterator<Item = &'w String>,
        own: Option<HostId>,
    ) -> Result<BTreeSet<Member>> {
        let lists: Result<Vec<_>> = chosen.map(|word| self.members(words, word, own)).collect();
        Ok(lists?.into_iter().flatten().collect())
    }

    /// For a key of `general`, which must name something.
    fn general(&self, words: &Located<Words>) -> Result<BTreeSet<Member>> {
        if words.0.is_empty() {
            return Err(words.mistake("this names no host", "name some, or leave it out"));
        }
        self.all_members(words, words.0.iter(), None)
    }
}

impl Barriers {
    pub fn read(document: &Document, hosts: &Hosts) -> Result<Self> {
        let (mut barriers, names) = (Self::default(), Names { document, hosts });
        barriers.read_starts(&names)?;
        barriers.refuse_cycles(&names)?;
        if let Some((host, TestCommands { after: None, .. })) = composer::of(document, hosts) {
            let barrier = barriers.add_barrier(BTreeSet::new(), Effect::Start(vec![host]));
            barriers.waits.entry((host, composer::SETUP_PLACE)).or_default().barrier =
                Some(barrier.id);
            barriers.setup = Some(barrier);
        }
        if let Some(words) = &document.general.faults_after {
            let barrier = barriers.add_barrier(names.general(words)?, Effect::BeginFaults);
            // The collector counts a fork as one more arrival.
            let collections = barriers.collections.entry(barrier.collector).or_default();
            let collection = collections.last_mut().expect("it has just been added");
            collection.needed += u32::from(document.general.fork.is_some());
        }
        if let Some(words) = &document.general.stop_after {
            let mut members = names.general(words)?;
            members.retain(|&(host, place)| {
                names.processes(host)[place as usize].expected() != FinalState::Running
            });
            if members.is_empty() {
                let help = "name the clients, or take `expected_final_state: running` from them";
                return Err(words.mistake("none of these processes is expected to end", help));
            }
            barriers.early_end =
                Some(barriers.add_barrier(members, Effect::EndRun(EndReason::Done)));
        }
        if let Some(time) = document.general.startup_time {
            barriers.read_startup(&names, time.span());
        }
        if document.general.stops_at_first_failure() {
            let effect = Effect::EndRun(EndReason::Failure);
            barriers.when_failed = Some(barriers.add_barrier(BTreeSet::new(), effect));
        }
        Ok(barriers)
    }

    /// Processes that wait for the same others share a barrier, however large their groups are.
    fn read_starts(&mut self, names: &Names<'_>) -> Result<()> {
        let mut waiters = BTreeMap::<Vec<String>, (&Located<Words>, Vec<Member>)>::new();
        for host in names.hosts() {
            for (place, process) in (0..).zip(names.processes(host)) {
                let Some(words) = &process.after else { continue };
                let is_own = |word: &String| {
                    let name = split_reference(word).0;
                    name == "." || names.hosts.named(name) == (host.0..host.0 + 1)
                };
                let index = names.hosts.all[host.index()].index;
                let meant = words.0.iter().filter_map(|word| reference_of(word, index));
                let (own, foreign): (Vec<_>, Vec<_>) = meant.partition(is_own);
                let mut own = names.all_members(words, own.iter(), Some(host))?;
                // A barrier stays open, but after a reboot a host's own processes must be ready again.
                for word in foreign.iter().filter(|word| !word.ends_with(STARTED)) {
                    let (name, process) = split_reference(word);
                    if names.hosts.named(name).contains(&host.0) {
                        let word = process.map_or(".".into(), |process| format!("./{process}"));
                        own.extend(names.members(words, &word, Some(host))?);
                    }
                }
                // So that a whole group can be told to start after its first host.
                own.remove(&(host, place));
                let own = own.into_iter().map(|(_, place)| place).collect();
                self.waits.insert((host, place), Wait { own, barrier: None });
                if !foreign.is_empty() {
                    waiters.entry(foreign).or_insert((words, Vec::new())).1.push((host, place));
                }
            }
        }
        for (foreign, (words, waiters)) in waiters {
            let mut hosts = Vec::from_iter(waiters.iter().map(|&(host, _)| host));
            hosts.dedup();
            let (early, ready): (Vec<_>, Vec<_>) =
                foreign.into_iter().partition(|it| it.ends_with(STARTED));
            let early =
                Vec::from_iter(early.iter().map(|it| it.trim_end_matches(STARTED).to_owned()));
            let mut early = names.all_members(words, early.iter(), None)?;
            let ready = names.all_members(words, ready.iter(), None)?;
            early.retain(|member| !ready.contains(member));
            let barrier = self.add_barrier(&ready | &early, Effect::Start(hosts));
            for member in early {
                self.when_ready.entry(member).or_default().pop();
                self.when_started.entry(member).or_default().push(barrier);
            }
            for waiter in waiters {
                self.waits.entry(waiter).or_default().barrier = Some(barrier.id);
            }
        }
        Ok(())
    }

    /// Chaos doesn't wait for a process that is due after `time`, or that the run may end without.
    fn read_startup(&mut self, names: &Names<'_>, time: Span) {
        let due = self.due_times(names);
        let last_client = self.when_done.keys().map(|member| due[member]).max();
        let time = last_client.map_or(time, |last| time.min(last.max(TIME_TO_START)));
        let has_sign =
            |&(host, place): &Member| names.processes(host)[place as usize].ready.is_some();
        let early = due.into_iter().filter(|(member, at)| *at <= time && has_sign(member));
        let members = BTreeSet::from_iter(early.map(|(member, _)| member));
        if !members.is_empty() {
            self.startup =
                Some(self.add_barrier(members, Effect::Start(names.hosts().collect())).id);
        }
    }

    /// For each process, the latest `start_time` among its own and those of all that it comes after.
    fn due_times(&self, names: &Names<'_>) -> BTreeMap<Member, Span> {
        let of_host = |host| {
            (0..).zip(names.processes(host)).map(move |(place, process): (u32, &Process)| {
                ((host, place), process.start_time.as_ref().map_or(Span::ZERO, |it| it.high.span()))
            })
        };
        let (mut due, mut has_changed) =
            (BTreeMap::from_iter(names.hosts().flat_map(of_host)), true);
        while std::mem::take(&mut has_changed) {
            let last_of = |members: &BTreeSet<Member>| members.iter().map(|it| due[it]).max();
            let barriers = Vec::from_iter(self.members.iter().map(last_of));
            for (member, Wait { own, barrier }) in &self.waits {
                let own = own.iter().map(|&place| due[&(member.0, place)]);
                let others = barrier.and_then(|id| barriers[id as usize]);
                let at = own.chain(others).fold(due[member], Span::max);
                has_changed |= due.insert(*member, at) != Some(at);
            }
        }
        due
    }

    /// One with no members opens for the first host that arrives.
    fn add_barrier(&mut self, members: BTreeSet<Member>, effect: Effect) -> Barrier {
        let collector = members.first().map_or(HostId(0), |&(host, _)| host);
        let barrier = Barrier { id: self.members.len() as u32, collector };
        for &member in &members {
            match effect {
                Effect::EndRun(_) => _ = self.when_done.insert(member, barrier),
                _ => self.when_ready.entry(member).or_default().push(barrier),
            }
        }
        let collection =
            Collection { barrier: barrier.id, needed: members.len().max(1) as u32, effect };
        self.collections.entry(collector).or_default().push(collection);
        self.members.push(members);
        barrier
    }

    /// Fails if processes wait for each other in a cycle. It repeatedly removes those that can
    /// start, as in a topological sort, and reports any that are left.
    fn refuse_cycles(&self, names: &Names<'_>) -> Result<()> {
        let mut stuck = BTreeSet::from_iter(self.waits.keys().copied());
        while let Some(&(host, place)) = stuck.first() {
            let is_closed = Vec::from_iter(self.members.iter().map(|it| !it.is_disjoint(&stuck)));
            let is_stuck = |member: &&Member| {
                let Wait { own, barrier } = &self.waits[member];
                own.iter().any(|&place| stuck.contains(&(member.0, place)))
                    || barrier.is_some_and(|id| is_closed[id as usize])
            };
            let still_stuck = BTreeSet::from_iter(stuck.iter().filter(is_stuck).copied());
            if still_stuck.len() == stuck.len()
                && let Some(words) = &names.processes(host)[place as usize].after
            {
                let help = "take one `after` out of the circle, or name a process: `HOSTS/PROCESS`";
                return Err(
                    words.mistake("this waits for processes that wait for each other", help)
                );
            }
            stuck = still_stuck;
        }
        Ok(())
    }

    pub fn does_chaos_await(&self, member: Member) -> bool {
        self.startup.is_some_and(|barrier| self.members[barrier as usize].contains(&member))
    }

    pub fn add_to(&self, host: HostId, plan: &mut HostPlan) {
        plan.collections = self.collections.get(&host).cloned().unwrap_or_default();
        (plan.when_failed, plan.chaos.after_barrier) = (self.when_failed, self.startup);
        plan.early_end = self.early_end;
        for (place, process) in (0..).zip(&mut plan.processes) {
            let (member, lifecycle) = (&(host, place), &mut process.lifecycle);
            let wait = self.waits.get(member).cloned().unwrap_or_default();
            (lifecycle.after_own, lifecycle.after_barrier) = (wait.own, wait.barrier);
            lifecycle.when_ready = self.when_ready.get(member).cloned().unwrap_or_default();
            lifecycle.when_started = self.when_started.get(member).cloned().unwrap_or_default();
            lifecycle.when_done = self.when_done.get(member).copied();
        }
    }
}
