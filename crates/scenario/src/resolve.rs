//! Makes the draws for one seed, and writes the world's table. Each draw is keyed by the host's
//! name and its purpose, so a host keeps its values when others are added or taken away.

use std::collections::{BTreeSet, HashMap};

use tidelock_protocol::home::Home;
use tidelock_protocol::lower::PREPARED_IMAGE;
use tidelock_protocol::random::Random;
use tidelock_protocol::world::lifecycle::{Lifecycle, Program, Version};
use tidelock_protocol::world::{
    Chance, Conditions, HOSTS_FOLDER, HostEntry, HostPlan, Link, ProcessPlan, Shutdown, World,
    WorldBuilder,
};
use tidelock_protocol::{HostId, Instant, Span};

use crate::command::{Commands, Environment};
use crate::document::distributions::Spread;
use crate::document::units::{Bandwidth, Quantity, Time};
use crate::document::{
    self, Fault, FinalState, Located, Process, RECEIVE_BUFFER, SEND_BUFFER, Settings, Signal,
};
use crate::error::Result;
use crate::faults::{self, HostEvents, ListedFault, Timelines};
use crate::files::{self, View};
use crate::frozen::Draw;
use crate::hosts::HostInstance;
use crate::lifecycle::{orders, versions};
use crate::places::{SEARCH_PATH, image_in_lower_layer};
use crate::{
    Allowance, Check, Found, Requirement, Scenario, antithesis, chaos, dns, homes, lifecycle,
    sysctls,
};

/// Two hosts that say nothing are 1 ms apart at 1 Gbit/s, as on Shadow's `1_gbit_switch`.
pub(crate) const DEFAULT_LATENCY: Span = Span::from_micros(500);
const DEFAULT_BANDWIDTH: Bandwidth = Bandwidth(1_000_000_000);
/// Linux's `vm.dirty_expire_centisecs`.
const DEFAULT_DIRTY_EXPIRE: Span = Span::from_secs(30);
/// In instructions, of which a server's core runs several in each cycle. See journal/counted-time.md.
pub(crate) const DEFAULT_CPU_SPEED: u64 = 8_000_000_000;
/// As in Shadow, where users' scripts expect it in the names of output files.
const DEFAULT_FIRST_PID: u32 = 1000;

/// A scenario with every draw made.
pub struct Resolved {
    /// The bytes of the [`World`].
    pub table: Vec<u8>,
    /// For each host, and each process in its plan.
    pub expected_final_states: Vec<Vec<FinalState>>,
    /// In order of time, each with a fixed time, hosts and values. They are all in the table too.
    pub faults: Vec<Fault>,
    pub listed_faults: Vec<ListedFault>,
    /// The groups and hosts that have Antithesis's test commands, which nothing runs.
    pub with_test_commands: BTreeSet<String>,
    /// The programs of all processes and probes, by their paths in the lower layer.
    pub programs: BTreeSet<String>,
}

impl Resolved {
    pub fn world(&self) -> World<'_> {
        World::new(&self.table).expect("the builder wrote it")
    }
}

pub fn resolve(
    scenario: &Scenario,
    seed: u64,
    look: &mut dyn FnMut(&str) -> Found,
) -> Result<Resolved> {
    let Scenario { document, hosts, network, .. } = scenario;
    let drawn = scenario.draw_faults(seed)?;
    let timelines = Timelines::new(hosts, &drawn)?;
    let events = faults::host_events(document, hosts, &drawn)?;
    let listed_faults = faults::listed(document, hosts, &drawn, &events)?;
    let events = events.into_iter().zip(chaos::plans(scenario, seed)?);

    let mut builder = WorldBuilder::new(seed, document.stop_time());
    builder.set_routes(&network.routes);
    let entries = dns::entries(document, hosts)?;
    let quotes = scenario.quoted_reports();
    let cues = crate::reports::cues(quotes.iter().map(String::as_str));
    builder.set_zone_and_cues(dns::zone(document, hosts, &entries)?, &cues);
    builder.set_first_edges(&network.first_edges);
    builder.set_lossless_until(document.general.bootstrap_end_time.instant());
    if document.general.faults_after.is_some() {
        let has_quiet_period = document.general.quiet_period.0 > 0;
        let quiet = has_quiet_period.then(|| faults::quiet_start(document).instant());
        builder.postpone_faults(quiet.unwrap_or(Instant::NEVER));
    }
    let (mut resolver, fork) = (Resolver::new(scenario, seed, look), scenario.fork_plan(seed));
    let reseeds = scenario.reseeds(seed);
    let roster = document.has_orders().then(|| orders::roster(document));
    let file_patterns = faults::file_patterns(document);
    let mut absences = scenario.absences(seed)?;
    let mut movers = scenario.renewing_hosts(seed)?;
    movers.extend(crate::chaos::roaming_hosts(scenario)?);
    let mut spares = faults::spare_addresses(document, hosts, movers)?;
    let mut elsewhere = faults::addresses_elsewhere(document, hosts, &spares);
    for ((id, host), (events, chaos)) in (0..).map(HostId).zip(&hosts.all).zip(events) {
        let HostEvents { timed, triggered, watches, foreign, rollouts, .. } = events;
        let mut plan = HostPlan {
            faults: timed,
            triggered,
            watches,
            rollouts,
            chaos,
            reseeds: reseeds.clone(),
            calm_from: document.general.calm_from.map(|from| from.instant()),
            ..resolver.plan(id, host)?
        };
        (plan.network, plan.fork) = (network.plans[id.index()].clone(), fork);
        roster.iter().for_each(|roster| orders::prepare(roster, &mut plan));
        plan.foreign_faults.extend(foreign);
        plan.fault_files.extend(file_patterns.iter().map(|(&key, patterns)| {
            (key, patterns.0.iter().map(|pattern| files::absolute(pattern, host)).collect())
        }));
        plan.absences = std::mem::take(&mut absences[id.index()]);
        plan.network.addresses_elsewhere = elsewhere.remove(&id).unwrap_or_default();
        plan.spare_addresses = spares.remove(&id).unwrap_or_default();
        scenario.lifecycles.add_to(
            id,
            &host.written(document).processes,
            &scenario.checks,
            &mut plan,
        );
        crate::measures::add_scrapes(&scenario.measures, id, &mut plan);
        crate::composer::prepare(scenario, id, &mut plan);
        if hears_assertions(scenario, id) {
            antithesis::hear_assertions(&mut plan);
        }
        builder.add_host(HostEntry {
            plan: &plan,
            address: host.address,
            node: network.node_of(id).0,
            timeline: &timelines.of(id, resolver.conditions(id, host)),
        });
    }

    for (id, edge) in (hosts.all.len() as u32..).map(HostId).zip(&hosts.edges) {
        let plan = HostPlan {
            name: edge.name.clone(),
            working_directory: format!("{HOSTS_FOLDER}/{}", edge.name),
            network: edge.plan.clone(),
            reseeds: reseeds.clone(),
            fork,
            cpus: 1,
            cpu_speed: DEFAULT_CPU_SPEED,
            cpu_budget: Span::MAX,
            first_pid: DEFAULT_FIRST_PID,
            ..HostPlan::default()
        };
        let timeline = &timelines.of(id, edge.normal);
        builder.add_host(HostEntry {
            plan: &plan,
            address: edge.address,
            node: edge.node,
            timeline,
        });
    }
    scenario.new_links(seed)?.inspect(|links| builder.redraw_links(links));

    let of_host = |host: &HostInstance| {
        host.written(document).processes.iter().map(Process::expected).collect()
    };
    Ok(Resolved {
        table: builder.build(),
        expected_final_states: hosts
            .all
            .iter()
            .map(of_host)
            .chain(hosts.edges.iter().map(|_| Vec::new()))
            .collect(),
        faults: drawn.into_iter().map(|fault| fault.value).collect(),
        listed_faults,
        with_test_commands: resolver.with_test_commands,
        programs: resolver.chosen,
    })
}

/// Each host's link as `seed` draws it, with no fault.
pub fn normal_links(scenario: &Scenario, seed: u64) -> Vec<Conditions> {
    let look = &mut |_: &str| Found::Nothing;
    let resolver = Resolver { seed, ..Resolver::new(scenario, seed, look) };
    (0..)
        .zip(&scenario.hosts.all)
        .map(|(id, host)| resolver.conditions(HostId(id), host))
        .chain(scenario.hosts.edges.iter().map(|edge| edge.normal))
        .collect()
}

/// Whether a check or a sign of readiness needs what Antithesis's SDK says on `host`.
pub(crate) fn hears_assertions(scenario: &Scenario, host: HostId) -> bool {
    let is_about_them = |check: &Check| {
        matches!(check.requirement, Requirement::Assertions)
            && check.hosts.binary_search(&host).is_ok()
    };
    let processes = &scenario.hosts.all[host.index()].written(&scenario.document).processes;
    let mut signs = processes.iter().filter_map(|process| process.ready.as_ref());
    scenario.composer().is_some()
        || scenario.checks.iter().any(is_about_them)
        || signs.any(|sign| sign.setup_complete.is_some())
}

struct Resolver<'a> {
    scenario: &'a Scenario,
    /// The seed with which the run begins, and the one that it has after a fork.
    seed: u64,
    own_seed: u64,
    look: &'a mut dyn FnMut(&str) -> Found,
    /// The guest's path for each `path` that was looked for, by the group, any `PATH` that counted, and the image.
    programs: HashMap<(&'a str, String, Option<String>, String), String>,
    /// The same programs, in the lower layer.
    chosen: BTreeSet<String>,
    with_test_commands: BTreeSet<String>,
}

impl<'a> Resolver<'a> {
    fn new(scenario: &'a Scenario, seed: u64, look: &'a mut dyn FnMut(&str) -> Found) -> Self {
        Self {
            scenario,
            seed: scenario.seed_of(Draw::Machines, seed),
            own_seed: seed,
            look,
            programs: HashMap::new(),
            chosen: BTreeSet::new(),
            with_test_commands: BTreeSet::new(),
        }
    }

    fn start_time(&self, host: &HostInstance, rank: isize, range: &Spread<Time>) -> Instant {
        let purpose = format!("start of process {rank}");
        let first = self.draw(host, &purpose, range);
        let fork = self.scenario.fork().filter(|fork| fork.at <= first);
        let own = &mut Random::new(self.own_seed, &host.name, &purpose);
        fork.and_then(|fork| range.draw_from(fork.at, own)).unwrap_or(first).instant()
    }

    fn setting<T>(
        &self,
        host: &HostInstance,
        pick: impl Fn(Settings<'a>) -> Option<T>,
    ) -> Option<T> {
        let document = &self.scenario.document;
        document.setting(host.written(document), pick)
    }

    fn draw<T: Quantity>(&self, host: &HostInstance, purpose: &str, range: &Spread<T>) -> T {
        range.draw(&mut Random::new(self.seed, &host.name, purpose))
    }

    fn conditions(&self, id: HostId, host: &HostInstance) -> Conditions {
        let node = self.scenario.network.node_of(id).1;
        let up = self.bandwidth(host, "bandwidth up", |given| given.bandwidth_up);
        let down = self.bandwidth(host, "bandwidth down", |given| given.bandwidth_down);
        let link = Link {
            up_bits_per_second: up.or(node.bandwidth_up).unwrap_or(DEFAULT_BANDWIDTH).0,
            down_bits_per_second: down.or(node.bandwidth_down).unwrap_or(DEFAULT_BANDWIDTH).0,
        };

        let span = |purpose, range: &Spread<Time>| self.draw(host, purpose, range).span();
        let latency = match self.setting(host, |given| given.latency) {
            Some(range) => span("latency", range),
            None if self.scenario.document.network.is_some() => Span::ZERO,
            None => DEFAULT_LATENCY,
        };
        let jitter = self.setting(host, |given| given.jitter);
        let loss = self.setting(host, |given| given.loss);
        Conditions {
            jitter: jitter.map_or(Span::ZERO, |range| span("jitter", range)),
            loss: loss.map_or(Chance::NEVER, |range| self.draw(host, "loss rate", range).chance()),
            ..Conditions::clean(latency, link)
        }
    }

    /// A range for one direction has a stream of its own. One for both gives them the same value.
    fn bandwidth(
        &self,
        host: &HostInstance,
        direction: &str,
        one_way: fn(Settings<'a>) -> Option<&'a Spread<Bandwidth>>,
    ) -> Option<Bandwidth> {
        let (purpose, range) = self.setting(host, |given| {
            let both_ways = given.bandwidth.map(|range| ("bandwidth", range));
            one_way(given).map(|range| (direction, range)).or(both_ways)
        })?;
        Some(self.draw(host, purpose, range))
    }

    fn plan(&mut self, id: HostId, host: &'a HostInstance) -> Result<HostPlan> {
        let scenario = self.scenario;
        let mut view = View::of(scenario, host, self.look)?;
        let working_directory = format!("{HOSTS_FOLDER}/{}", host.name);
        let written = &host.written(&scenario.document).processes;
        let processes = (0..).zip(homes::ranks(written));
        let processes = processes.map(|(place, rank)| self.process(id, place, rank, &view));
        let mut processes = processes.collect::<Result<Vec<_>>>()?;
        view.bind_named(&processes, self.look);
        let versions = self.versions(id, &processes, &mut view)?;
        let mut views = vec![view.clone()];
        for image in versions.iter().filter_map(|version| version.image.clone()) {
            let mut later = view.clone();
            later.image = image;
            views.push(later);
        }
        if let Some(first) =
            versions.iter().find(|one| Some(&one.name) == host.draws.version.as_ref())
        {
            view.image = first.image.clone().unwrap_or(view.image);
            for program in &first.programs {
                program.clone().put_in(&mut processes[program.place as usize]);
            }
        }
        let has_root = scenario.places.root.is_some();
        if self.setting(host, |given| given.ignore_test_commands) != Some(&true)
            && scenario.composer().is_none()
            && views.iter().any(|view| view.has_own(antithesis::TEST_COMMANDS, has_root, self.look))
        {
            self.with_test_commands.insert(host.group().into());
        }
        let patterns = |pick| {
            let paths = files::patterns_for(scenario, host, pick);
            paths.map(|paths| Vec::from_iter(paths.iter().map(|it| files::absolute(it, host))))
        };
        Ok(HostPlan {
            processes,
            versions,
            name: host.name.clone(),
            template: scenario.places.template_for(&working_directory, self.look),
            working_directory,
            date: scenario.date.start(),
            is_pod: host.written(&scenario.document).role == Some(document::Role::Pod),
            has_own_root: scenario.places.root.is_some(),
            cpu_budget: scenario
                .cpu_budget()
                .as_nanos()
                .try_into()
                .map_or(Span::MAX, Span::from_nanos),
            cpus: self.setting(host, |given| given.cpus).map_or(1, |cpus| cpus.get()),
            cpu_speed: self
                .setting(host, |given| given.cpu_speed)
                .map_or(DEFAULT_CPU_SPEED, |range| self.draw(host, "CPU speed", range).0),
            uid: Commands { scenario, host }.user().uid,
            groups: Vec::from_iter(
                self.all_of(host, |given| given.groups).copied().collect::<BTreeSet<_>>(),
            ),
            hostname: dns::hostname(&scenario.document, &scenario.hosts, host)?,
            image: view.image,
            files: view.files,
            logs: patterns(|given| given.logs)?,
            kept: patterns(|given| given.keep)?,
            accounts: self.all_of(host, |given| given.accounts).map(|it| it.0.clone()).collect(),
            sysctls: sysctls::of(&scenario.document, host.written(&scenario.document))?,
            dirty_expire: self
                .setting(host, |given| given.dirty_expire)
                .map_or(DEFAULT_DIRTY_EXPIRE, |age| Span::from_nanos(age.0)),
            disk_bytes: self.setting(host, |given| given.disk_size).map(|size| size.0),
            absent: self.all_of(host, |given| given.absent).map(|it| it.0.clone()).collect(),
            send_buffer: scenario.document.socket_buffer(&SEND_BUFFER)?,
            receive_buffer: scenario.document.socket_buffer(&RECEIVE_BUFFER)?,
            tolerated_statuses: scenario
                .allowances_of(host)
                .iter()
                .filter_map(Allowance::status)
                .collect(),
            first_pid: self
                .setting(host, |given| given.first_pid)
                .map_or(DEFAULT_FIRST_PID, |range| {
                    range.draw(&mut Random::new(self.seed, &host.name, "first pid")).0 as u32
                }),
            ..HostPlan::default()
        })
    }

    /// A list setting adds to the default, so that one more line never takes another away.
    fn all_of<T: 'a>(
        &self,
        host: &HostInstance,
        pick: fn(Settings<'a>) -> Option<&'a Vec<T>>,
    ) -> impl Iterator<Item = &'a T> {
        let document = &self.scenario.document;
        document.layers(host.written(document)).filter_map(pick).flatten()
    }

    /// The guest's path for a program as the scenario names it. An image comes with its own `PATH`.
    fn program(
        &mut self,
        host: &'a HostInstance,
        name: Located<String>,
        view: &View,
        environment: &Environment,
    ) -> Result<String> {
        let of_image = environment.get("PATH").filter(|_| !view.image.is_empty()).cloned();
        let key = (host.group(), name.value.clone(), of_image, view.image.clone());
        if !self.programs.contains_key(&key) {
            let search_path = key.2.clone().unwrap_or(SEARCH_PATH.join(":"));
            let look = &mut |path: &str| view.look(path, self.look);
            let found = self.scenario.places.find_program(&name, &search_path, look)?;
            self.chosen
                .extend(view.lower_path(&found).filter(|path| !path.starts_with(PREPARED_IMAGE)));
            self.programs.insert(key.clone(), found);
        }
        Ok(self.programs[&key].clone())
    }

    /// What the process at `place` runs, as it is written or as a `version` changes it.
    fn command(
        &mut self,
        id: HostId,
        place: u32,
        version: Option<&document::Version>,
        view: &View,
    ) -> Result<Program> {
        let host = &self.scenario.hosts.all[id.index()];
        let process = &host.written(&self.scenario.document).processes[place as usize];
        let commands = Commands { scenario: self.scenario, host };
        let is_pod = host.written(&self.scenario.document).role == Some(document::Role::Pod);
        let own = commands.container(process)?.and_then(|own| view.of_container(&own, is_pod));
        let view = own.as_ref().unwrap_or(view);
        let mut environment = commands.environment(process, !view.image.is_empty())?;
        if let Some(version) = version {
            environment
                .extend(commands.variables(&version.environment, commands.has_placeholders())?);
        }
        if hears_assertions(self.scenario, id) {
            environment.extend(antithesis::variables());
        }
        let path = version.and_then(|version| version.path.as_ref()).unwrap_or(&process.path);
        let words = version.and_then(|version| version.args.as_ref()).unwrap_or(&process.args);
        let path = self.program(host, path.clone(), view, &environment)?;
        let probe = process.ready.as_ref().and_then(|ready| ready.run.as_ref()).map(|words| {
            let name = Located { value: words.0[0].clone(), bytes: words.bytes.clone() };
            Ok([vec![self.program(host, name, view, &environment)?], commands.words(words, 1)?]
                .concat())
        });
        let ready = lifecycle::readiness(process, probe.transpose()?);
        let arguments = [vec![path], commands.words(words, 0)?].concat();
        let mut environment =
            Vec::from_iter(environment.iter().map(|(name, value)| format!("{name}={value}")));
        environment.sort_unstable();
        Ok(Program { place, arguments, environment, ready })
    }

    /// Also adds to the `view` the binds that the versions' images need.
    fn versions(
        &mut self,
        id: HostId,
        processes: &[ProcessPlan],
        view: &mut View,
    ) -> Result<Vec<Version>> {
        let host = &self.scenario.hosts.all[id.index()];
        let (written, mut resolved) = (host.written(&self.scenario.document), Vec::new());
        for change in versions::changes(written) {
            let mut later = view.clone();
            if let Some(image) = change.written.and_then(|version| version.image.as_ref()) {
                later.image = image_in_lower_layer(image);
            }
            let mut programs = Vec::new();
            for &place in &change.places {
                let own = change
                    .written
                    .filter(|version| versions::place_of(written, version) == Some(place));
                let program = self.command(id, place, own, &later)?;
                let mut process = processes[place as usize].clone();
                program.clone().put_in(&mut process);
                later.bind_named(&[process], self.look);
                programs.push(program);
            }
            view.files = later.files;
            let image = change.has_image.then_some(later.image);
            resolved.push(Version { name: change.name.into(), image, programs });
        }
        Ok(resolved)
    }

    fn process(&mut self, id: HostId, place: u32, rank: isize, view: &View) -> Result<ProcessPlan> {
        let host = &self.scenario.hosts.all[id.index()];
        let commands = Commands { scenario: self.scenario, host };
        let process = &host.written(&self.scenario.document).processes[place as usize];
        let Program { arguments, environment, ready, .. } = self.command(id, place, None, view)?;
        let user = process.user.unwrap_or(commands.user());
        let start = process
            .start_time
            .as_ref()
            .map_or(Instant::ZERO, |range| self.start_time(host, rank, range));
        let fork = self.scenario.fork().filter(|fork| fork.holds_back(process));
        let start = fork.map_or(start, |fork| start.max(fork.at()));
        let document = &self.scenario.document;
        let signal = process.shutdown_signal.unwrap_or(Signal::TERMINATE).0;
        Ok(ProcessPlan {
            path: arguments[0].clone(),
            arguments,
            environment,
            directory: (Commands { scenario: self.scenario, host }.directory(process)?)
                .map(|path| files::absolute(&path, host)),
            uid: user.uid,
            gid: user.gid,
            may_exit: process.may_exit == Some(true),
            rank: rank as i32,
            home: homes::own_home(self.scenario, id).unwrap_or(Home::FIRST).after(rank),
            execution: document.execution(host.written(document), process).into(),
            start,
            expected: process.expected().into(),
            lifecycle: Lifecycle {
                container: commands.container(process)?,
                ..lifecycle::of(process, ready)
            },
            shutdown: process
                .shutdown_time
                .as_ref()
                .map(|at| Shutdown { at: at.instant(), signal }),
        })
    }
}
