//! The scenario as it is written. These types are the format: the parser, the suggestions for a
//! misspelt key and the JSON schema all come from them.

mod allow;
pub mod attachment;
mod chaos;
pub mod container;
mod date;
mod defaults;
pub mod distributions;
mod dns;
mod fault;
mod files;
mod lifecycle;
mod located;
mod measure;
pub mod parameters;
mod retired;
mod shadow;
pub mod test_commands;
pub mod units;
pub mod values;
mod words;
mod yaml;

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidelock_protocol::Instant;
use tidelock_protocol::counted;

pub use self::allow::{After, Allow};
use self::attachment::{CongestionControl, Nat, NatKind, OrType, Queue, QueueKind};
use self::chaos::ChaosSection;
pub use self::chaos::{Branch, Chaos, Preset};
pub use self::date::Date;
pub use self::defaults::Defaults;
use self::distributions::{Choice, Name, Spread, Truth};
pub use self::dns::{Dns, Forward, Record, RecordKind, While};
pub use self::fault::{Direction, Fault, FaultKind};
pub use self::files::{DirectoryKind, File};
pub use self::lifecycle::{Ready, RestartPolicy, Runs, Version};
pub use self::located::{Entries, Located};
pub use self::measure::{LinkDirection, Measure, Quota};
pub use self::shadow::{RECEIVE_BUFFER, SEND_BUFFER};
use self::units::{Bandwidth, Count, Drawn, Fraction, Frequency, Size, Time};
use self::values::{Account, Address, Feature, Ignored, LinePart, Nodes, Paths, User};
pub use self::values::{FinalState, Signal};
pub use self::words::{REGION, Words, command};
pub use self::yaml::parse_value;

/// The format as a JSON schema, for editors.
pub fn json_schema() -> serde_json::Value {
    schemars::schema_for!(Document).to_value()
}

/// A network of hosts, and the programs that they run.
#[derive(JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(title = "Tidelock scenario", extend("patternProperties" = { "^x-": true }))]
pub struct Document {
    /// Values that stand wherever the scenario says `{NAME}`. `--set NAME=VALUE` gives others.
    #[schemars(with = "Option<BTreeMap<String, serde_json::Value>>")]
    pub parameters: parameters::Parameters,
    pub general: General,
    /// Commands that make keys and the like, inside the simulation and before time zero.
    #[schemars(with = "Option<Vec<crate::prepare::Step>>")]
    pub prepare: Vec<Located<crate::prepare::Step>>,
    pub network: Option<Network>,
    /// Names besides those of hosts and groups.
    pub dns: Option<Dns>,
    /// Settings for every host that doesn't have its own.
    pub host_option_defaults: Option<HostOptions>,
    /// Each key is a host's name, or with `count` the name of a group.
    #[schemars(with = "BTreeMap<String, Host>")]
    pub hosts: Entries<Host>,
    #[schemars(with = "Option<Vec<Fault>>")]
    pub faults: Vec<Located<Fault>>,
    /// The entries of `faults` that say `do: churn`.
    #[schemars(skip)]
    pub churn: Vec<Located<Fault>>,
    // Finds what calm seeds don't: three planted races in 13, 60 and 21 of 200 seeds, against none
    // in 1,500 calm runs, and an example's seed costs 1.02 to 1.16 times a calm one. Off because
    // its delays fail checks of timing or throughput. Turn it on to look for bugs. See
    // journal/chaos.md.
    /// Delays and failures that each seed draws for itself.
    #[schemars(with = "Option<ChaosSection>")]
    pub chaos: Option<Chaos>,
    /// Figures to take from each run, by name.
    #[schemars(with = "Option<BTreeMap<String, Measure>>")]
    pub measures: Entries<Measure>,
    #[schemars(with = "Option<Vec<Check>>")]
    pub checks: Vec<Located<Check>>,
    /// Shadow's options. Those for socket buffers are obeyed, and the rest are ignored.
    #[schemars(with = "Option<BTreeMap<String, Ignored>>")]
    pub experimental: Entries<Option<shadow::Setting>>,
    /// Where the text has keys of earlier releases. The other fields say what those meant.
    #[schemars(skip)]
    retired: Vec<retired::Retired>,
}

impl Document {
    pub fn stop_time(&self) -> Instant {
        self.general.stop_time.instant()
    }

    /// The host's own value for a setting, or else the default for all hosts.
    pub fn setting<'a, T>(
        &'a self,
        host: &'a Host,
        pick: impl Fn(Settings<'a>) -> Option<T>,
    ) -> Option<T> {
        self.layers(host).find_map(pick)
    }

    pub fn execution(&self, host: &Host, process: &Process) -> Execution {
        let of_host = || self.setting(host, |given| given.execution.copied());
        process.execution.or_else(of_host).unwrap_or(Execution::Auto)
    }

    /// Whether some process may give orders.
    pub fn has_orders(&self) -> bool {
        self.hosts.0.iter().flat_map(|(_, host)| &host.processes).any(Process::may_order)
    }

    pub fn has_pods(&self) -> bool {
        self.hosts.0.iter().any(|(_, host)| host.role == Some(Role::Pod))
    }

    /// Every set of settings that is written anywhere.
    pub fn all_settings(&self) -> impl Iterator<Item = Settings<'_>> {
        self.hosts.0.iter().flat_map(|(_, host)| self.layers(host))
    }

    /// All but the seed, and what says which programs run with which arguments, variables, files and jobs.
    pub fn without_programs(&self) -> serde_json::Value {
        fn strip(value: &mut serde_json::Value) {
            const KEYS: [&str; 12] = [
                "arithmetic",
                "fork",
                "seed",
                "jobs",
                "folder",
                "root",
                "image",
                "bind_named",
                "files",
                "environment",
                "path",
                "args",
            ];
            if let Some(map) = value.as_object_mut() {
                map.retain(|key, _| !KEYS.contains(&key.as_str()));
                map.values_mut().for_each(strip);
            }
            value.as_array_mut().into_iter().flatten().for_each(strip);
        }

        let mut hosts = Vec::from_iter(self.hosts.0.iter().map(|(key, host)| (key.as_str(), host)));
        hosts.sort_by_key(|&(name, _)| name);
        let Self { general, network, dns, host_option_defaults, faults, chaos, checks, .. } = self;
        let mut settings = serde_json::json!([general, host_option_defaults, hosts]);
        strip(&mut settings);
        let checks = (checks, &self.measures);
        let rest = serde_json::json!([settings, network, dns, chaos, checks, self.experimental]);
        serde_json::json!({ "faults": faults, "churn": self.churn, "rest": rest })
    }

    /// All the settings that apply to a host, its own first.
    pub fn layers<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = Settings<'a>> {
        let defaults = self.host_option_defaults.iter().filter(|_| host.router_of.is_none());
        let defaults = defaults.map(|options| match host.role {
            Some(Role::Driver | Role::Composer) => options.settings().for_driver(),
            _ => options.settings(),
        });
        self.own_layers(host).chain(defaults)
    }

    /// The same, without the defaults.
    pub fn own_layers<'a>(&self, host: &'a Host) -> impl Iterator<Item = Settings<'a>> + use<'a> {
        std::iter::once(host.settings()).chain(host.host_options.iter().map(|it| it.settings()))
    }
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct General {
    /// The virtual time at which the run ends.
    pub stop_time: Located<Time>,
    /// Decides every draw, unless the command line gives a seed.
    #[serde(default = "first_seed")]
    pub seed: u64,
    /// What the hosts' clocks read at the start, in UTC. 2027-01-01 by default, and 2000-01-01 with Shadow's defaults.
    pub date: Option<Date>,
    // The same as `--fork-at`, which says what it gains and why it is off. See journal/forks.md.
    /// Until its time, the run is that of its seed.
    pub fork: Option<crate::Fork>,
    /// From each of these times on, the random bytes that programs ask for also depend on that seed. By default these are the branches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reseeds: Option<Vec<Branch>>,
    /// With `false`, programs get formulas in braces as they are written, but for `{index+NUMBER}`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arithmetic: Option<bool>,
    /// Where relative paths start, and what guests see as `/scenario`. The file's own by default.
    pub folder: Option<String>,
    /// A host's working directory starts with the contents of `hosts/NAME` in this folder.
    pub template_directory: Option<Located<String>>,
    /// A folder or an OCI image archive that guests see as `/`, in place of the machine's files.
    pub root: Option<Located<String>>,
    /// Whose addresses, environment and date hosts get. Shadow's by default in a file that was written for Shadow.
    pub defaults: Option<Defaults>,
    /// Hosts with no `ip_addr` get the addresses from this one on.
    pub first_address: Option<Located<Address>>,
    // With a /24 each, 9 of 12 hosts of libtorrent's DHT knew a node, and none without. Off because
    // a subnet's broadcast then reaches nobody. Turn it on for software that takes one peer from a
    // subnet. See journal/compose.md.
    /// Puts each of those hosts in a subnet of its own with this prefix length, from 16 to 24.
    pub subnet_per_host: Option<Located<u8>>,
    // Spares a sweep's submitter the runs that would find those files one by one. Off because it
    // stores files that may never be read. Turn it on if each seed opens other files. Gain not
    // measured. See journal/untrusted-input.md.
    /// Folders that a bundle holds whole, and that guests can find even in `/tmp`.
    #[serde(default)]
    pub include: Vec<String>,
    // 51 Python hosts took about 7 s of CPU with it, and 19 to 22 s without. Off because those
    // times become inputs, which differ between machines. Turn it on for Python's library. See
    // journal/starting.md.
    /// Files that show when they were really modified, so that caches of them are found to be fresh.
    #[serde(default)]
    pub keep_times: Vec<Paths>,
    /// How much real CPU time a host may use while its clock hardly moves.
    pub cpu_budget: Option<Time>,
    /// See [`retired`].
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    jobs: Option<Located<BTreeMap<String, u64>>>,
    /// How much real memory the whole run may take. By default, nearly all that the machine has.
    pub memory_budget: Option<Size>,
    /// For this long before the stop time no fault begins, and those with a `for` are over.
    #[serde(default)]
    pub quiet_period: Time,
    // `explain` sets it in its futures. See journal/futures-by-strikes.md.
    /// From this time of the run on, a fault begins only if it is set for a time, or ends an earlier one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub calm_from: Option<Time>,
    // Keeps faults off a system that is still starting. Off so that a fault's time means what it
    // says. Set it if the start varies in length. See journal/supervisor.md.
    /// The times of faults count from when these hosts' processes are ready.
    pub faults_after: Option<Located<Words>>,
    /// Chaos waits for the `ready` of each process that is due to start within this time.
    pub startup_time: Option<Time>,
    // Saves the time after the workload. Off because only you know which hosts those are. Set it if
    // servers outlive their clients. See journal/supervisor.md.
    /// The run ends when those of these hosts' processes that are expected to end have ended.
    pub stop_after: Option<Located<Words>>,
    // A failing full Driftnet cost 32 to 56 core-seconds with it, and a whole seed 53 to 68. Off
    // because later failures go unseen, and checkers are skipped. Turn it on for a hunt. See
    // journal/chaos.md.
    /// The run ends as soon as a host meets a failure.
    pub stop_at_first_failure: Option<Located<bool>>,
    /// No packet is lost by chance before this time.
    #[serde(default)]
    pub bootstrap_end_time: Time,
    data_directory: Ignored,
    heartbeat_interval: Ignored,
    log_level: Ignored,
    model_unblocked_syscall_latency: Ignored,
    parallelism: Ignored,
    progress: Ignored,
}

fn first_seed() -> u64 {
    1
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub graph: Located<Graph>,
    /// If false, a packet takes the one edge between its two nodes. True by default.
    pub use_shortest_path: Option<bool>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Graph {
    #[serde(rename = "type")]
    pub kind: GraphKind,
    /// The graph, in GML.
    pub inline: Option<Located<String>>,
    #[serde(default, deserialize_with = "GraphFile::or_path")]
    #[schemars(with = "Option<OrType<GraphFile, String>>")]
    pub file: Option<GraphFile>,
    /// Attributes of the graph that are to have no effect. Any other that isn't obeyed is refused.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignore: Vec<String>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub enum GraphKind {
    #[serde(rename = "gml")]
    Gml,
    /// One node, with 1 ms between any two hosts.
    #[serde(rename = "1_gbit_switch")]
    Switch,
    /// A built-in map of 26 sites in 7 regions, with measured round trips.
    #[serde(rename = "world")]
    World,
    /// A map from a `file` in CSV, with the round trip in milliseconds between each two places.
    #[serde(rename = "matrix")]
    Matrix,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GraphFile {
    pub path: Located<String>,
    pub compression: Option<Compression>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Compression {
    Xz,
}

/// Declares structs that begin with the same fields. Serde's `flatten` would do that too, but
/// would lose both the places of values and the check for unknown keys.
macro_rules! with_settings {
    (settings $settings:tt $(struct $name:ident $fields:tt)*) => {
        with_settings!(@view $settings);
        $(with_settings!(@struct $name $settings $fields);)*
    };
    (@view { $($(#[$about:meta])* $key:ident: $value:ty,)* }) => {
        pub struct Settings<'a> {
            $(pub $key: Option<&'a $value>,)*
        }
    };
    (@struct $name:ident { $($(#[$about:meta])* $key:ident: $value:ty,)* } { $($own:tt)* }) => {
        #[derive(Serialize, Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $($(#[$about])* $key: Option<$value>,)*
            $($own)*
            #[serde(default, skip_serializing)]
            #[schemars(skip)]
            may_crash: Option<Located<Vec<String>>>,
            #[serde(default, skip_serializing)]
            #[schemars(skip)]
            harmless_reports: Option<Located<Vec<LinePart>>>,
        }

        impl $name {
            fn settings(&self) -> Settings<'_> {
                Settings { $($key: self.$key.as_ref(),)* }
            }

            fn migrate(&mut self) -> Vec<retired::Retired> {
                retired::into_allow(&mut self.allow, self.may_crash.take(), self.harmless_reports.take())
            }
        }
    };
}

with_settings! {
    settings {
        /// One way, between the host and the network. A value, or a range to draw from.
        latency: Located<Spread<Time>>,
        /// Both up and down. A value, or a range to draw from.
        bandwidth: Spread<Bandwidth>,
        bandwidth_up: Spread<Bandwidth>,
        bandwidth_down: Spread<Bandwidth>,
        /// The chance that the link loses a packet, in each direction.
        loss: Spread<Fraction>,
        /// Each packet takes up to this much longer on the link.
        jitter: Spread<Time>,
        /// What the queue before the downlink drops. `fair` by default.
        queue: Located<OrType<Queue, QueueKind>>,
        /// What TCP uses unless a program chooses. `cubic` by default.
        congestion_control: CongestionControl,
        /// Hosts with the same name here hear each other's multicasts and broadcasts. `none` hears nobody.
        lan: String,
        /// The longest packet that the host's line carries. 1500 by default.
        mtu: Located<u32>,
        /// With `drop`, a stateful firewall lets in only the answers to what the host has sent.
        inbound: attachment::Inbound,
        /// With `false`, the host has no IPv6 but on its loopback. It may be drawn by shares.
        ipv6: Choice<Truth>,
        /// How many CPUs the host reports.
        cpus: Located<NonZeroU32>,
        // With `counted` every loop ends, and threads race anywhere: a racy `counter++` in C showed
        // in 13 of 20 seeds. Off because it took 1.2 to 1.9 times the CPU. Turn it on for data
        // races, overload, or a loop that makes no call. See journal/counted-execution.md.
        /// How the host's processes are run. `auto` by default.
        execution: Execution,
        /// The instructions a second of each CPU, for counted processes. A value, or a range. 8 GHz by default.
        cpu_speed: Spread<Frequency>,
        /// Who runs the host's processes: `root`, `nobody`, `UID` or `UID:GID`.
        user: User,
        /// The supplementary groups of the host's processes, by number.
        groups: Vec<u32>,
        /// Variables for all of the host's processes.
        #[schemars(with = "Option<BTreeMap<String, serde_json::Value>>")]
        environment: Entries<String>,
        /// The host's own root, with the owners and modes that it has there: an image's archive or OCI layout, or `PATH#NAME` for one of several.
        image: Located<String>,
        /// Whether a host with an image is given the files in /scenario that its processes name. True by default.
        bind_named: bool,
        /// Lets a run pass although the host has Antithesis's test commands. A composer leaves them out.
        ignore_test_commands: bool,
        /// Files and directories to lay over the root, by their paths. A relative one is in the working directory.
        #[schemars(with = "Option<BTreeMap<String, File>>")]
        files: Entries<File>,
        /// Files whose lines count as output, for checks, readiness and faults. A `*` stands for any text.
        logs: Vec<Located<String>>,
        /// What the host writes at or below these paths is stored in the run, in `hosts/NAME/rootfs`.
        keep: Vec<Located<String>>,
        /// What the host calls itself, in place of its name. DNS knows both.
        hostname: Located<String>,
        /// Further DNS names. Several hosts may share one.
        aliases: Vec<Located<String>>,
        /// Users to add, each with a group of its name, for daemons that drop their privileges.
        accounts: Vec<Account>,
        /// Settings below /proc/sys, as `sysctl` names them, with which each boot begins.
        #[schemars(with = "Option<BTreeMap<String, serde_json::Value>>")]
        sysctls: Entries<String>,
        /// How long a written file may stay in the page cache before it is written back to the disk.
        dirty_expire: Time,
        /// How much the files that the host writes may take. 4 GiB by default.
        disk_size: Size,
        // Lets a program go on where the run would stop by name. Off because it then runs other
        // code than on a real machine. Set it when the stop's message says so. See
        // journal/io-uring.md and journal/bugs/absent-flag-ignored.md.
        /// Features to report as missing, as an older Linux would.
        absent: Vec<Feature>,
        // Lets a run pass in spite of an end or a report. Empty because each entry can hide a real
        // defect. Add the one that a failure prints, if that is meant. See journal/contract.md.
        /// The ends of processes, and the reports, that don't fail the run.
        allow: Vec<Located<Allow>>,
        /// Asks about each failure of a child, even if its parent collects the status, as in `client | tee log`.
        strict_children: bool,
        // A range varies the ids between hosts and seeds. Off because scripts for Shadow open
        // `NAME.1000.stdout`. Set it if programs take their id for a random number. See
        // journal/reboots.md.
        /// The first process id. A value, or a range to draw from.
        first_pid: Located<Drawn<Count>>,
    }

    struct Host {
        /// Makes this many hosts, named NAME0, NAME1 and so on.
        pub count: Option<u32>,
        /// What the host stands for, if it is no plain machine.
        pub role: Option<Role>,
        /// For `role: composer`: how it runs Antithesis's test commands.
        pub test_commands: Option<Located<test_commands::TestCommands>>,
        /// With `count`, the first host's.
        pub ip_addr: Option<Located<Address>>,
        /// A second address on the same interface, such as a STUN server needs. Not for a group.
        pub secondary_ip_addr: Option<Located<Address>>,
        /// The number of the range of memory addresses in which its first process lies. With `count`, the first host's, and the others get other ones.
        pub home: Option<u16>,
        /// The host's node in the graph. The hosts of a group take turns over a range, or draw by shares.
        pub network_node_id: Option<Located<Choice<Nodes>>>,
        /// Where the host is on the map. A name, or names with their shares: `{ europe: 60%, asia: 40% }`.
        pub region: Option<Located<Choice<Name>>>,
        /// Puts the host behind a router of its own, called `nat-HOST`. A type of NAT or `none`, or several with their shares.
        pub own_nat: Option<Located<Choice<crate::population::OwnNat>>>,
        /// For an entry that `own_nat` has added, the entry whose routers it stands for.
        #[serde(skip)]
        pub router_of: Option<String>,
        /// Which of its `versions` the host begins with. A name or `original`, or several with their shares.
        pub version: Option<Located<Choice<Name>>>,
        /// Makes the host a NAT, which runs no processes.
        pub nat: Option<Located<OrType<Nat, NatKind>>>,
        /// The NAT that the host is behind. The hosts of a group take turns over several.
        pub behind: Option<Located<Words>>,
        pub host_options: Option<HostOptions>,
        #[serde(default)]
        pub processes: Vec<Process>,
        /// What the fault `upgrade` can take the host to, by name.
        #[schemars(with = "Option<BTreeMap<String, Version>>")]
        pub versions: Option<Entries<Version>>,
    }

    struct HostOptions {
        log_level: Ignored,
        pcap_enabled: Ignored,
        pcap_capture_size: Ignored,
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It runs a test of the others. It gets the last address, and none of the defaults' allowances, image, names and logs.
    Driver,
    /// The same, for a host that runs the others' test commands as Antithesis does. It has no `processes`.
    Composer,
    /// Each start of a `container` gets a new root, volumes start empty, and other pods find it only by `aliases` and `dns`.
    Pod,
}

impl Settings<'_> {
    /// Returns the defaults without those that describe or excuse the system under test.
    fn for_driver(self) -> Self {
        Self { allow: None, image: None, hostname: None, aliases: None, logs: None, ..self }
    }
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Process {
    /// Absolute, relative to the scenario, or a bare name to look for in the usual folders.
    pub path: Located<String>,
    /// They may have placeholders, such as `{index}`, `{address}` and `{names:GROUP}`.
    #[serde(default)]
    pub args: Located<Words>,
    /// Variables besides the host's. None of your own is inherited.
    #[serde(default)]
    #[schemars(with = "Option<BTreeMap<String, serde_json::Value>>")]
    pub environment: Entries<String>,
    /// A value, or a range to draw from.
    pub start_time: Option<Located<Spread<Time>>>,
    /// When to send the shutdown signal.
    pub shutdown_time: Option<Located<Time>>,
    /// SIGTERM by default.
    pub shutdown_signal: Option<Signal>,
    /// `{exited: 0}` by default.
    pub expected_final_state: Option<FinalState>,
    // Accepts both a job that ends and a server that runs on. Off because a server could then quit
    // unnoticed. Turn it on if either is right, as `import` does. See journal/compose.md.
    /// An exit with 0 is as good as that state.
    pub may_exit: Option<bool>,
    /// Where it starts, if not in the host's working directory.
    pub working_directory: Option<Located<String>>,
    /// `root`, `nobody`, `UID` or `UID:GID`.
    pub user: Option<User>,
    // Off for the same reason as the host's `execution`, which has the figures. Turn it on here to
    // pay for one process only. See journal/counted-execution.md.
    /// How it and its descendants are run, in place of the host's setting.
    pub execution: Option<Execution>,
    /// What shows that it is ready. By default its start or, if it is expected to exit, its end.
    pub ready: Option<Located<Ready>>,
    /// It starts when these are ready: `HOSTS`, `HOSTS/PROCESS`, or `./PROCESS` on its own host. With `:started`, once they have started.
    pub after: Option<Located<Words>>,
    /// When it is started again after it has ended by itself. Never by default. It excuses no failure: see `allow`.
    pub restart: Option<Located<RestartPolicy>>,
    /// With `restart`: how long it stays down. 100 ms by default.
    pub restart_delay: Option<Located<Time>>,
    /// For a step that is expected to exit.
    pub runs: Option<Located<Runs>>,
    // Lets a test say when and where faults strike. Off because every host must then follow its
    // unsynced writes. Turn it on for the process that drives the test. See journal/orders.md.
    /// Lets it and its descendants order faults and commands on any host, through /dev/tidelock.
    pub may_order: Option<bool>,
    /// Makes it the command of a container, as `import` does.
    pub container: Option<Located<container::Container>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Execution {
    /// The default: native, until the host computes for so long that it must be counted.
    Auto,
    /// Directly on the processor. Computation takes no virtual time, and threads switch only at calls, until a
    /// process sets a timer or a limit on CPU time.
    Native,
    /// From translations that count their work, which takes virtual time and can be preempted anywhere.
    Counted,
}

impl From<Execution> for counted::Execution {
    fn from(execution: Execution) -> Self {
        match execution {
            Execution::Auto => Self::Auto,
            Execution::Native => Self::Native,
            Execution::Counted => Self::Counted,
        }
    }
}

impl Process {
    pub fn may_order(&self) -> bool {
        self.may_order == Some(true)
    }

    pub fn expected(&self) -> FinalState {
        self.expected_final_state.unwrap_or(FinalState::Exited(0))
    }
}

/// Has one of `must_print`, `must_not_print`, `deadline`, `assertions`, `history`, `measure` and `run`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// What a failure is called.
    pub name: Option<String>,
    /// Hosts or groups. All by default.
    pub hosts: Option<Located<Words>>,
    /// A regular expression that a line of each host's output must match.
    pub must_print: Option<Located<String>>,
    /// With `must_print`: by this time.
    pub by: Option<Located<Time>>,
    /// With `must_print`: earlier lines don't count.
    pub from: Option<Located<Time>>,
    /// With `must_print`: a share of the hosts, such as `90%`, or a number of them, is enough.
    pub at_least: Option<Located<Quota>>,
    /// A regular expression that no line of output may match.
    pub must_not_print: Option<Located<String>>,
    /// Every process that is expected to end must have ended by this time.
    pub deadline: Option<Time>,
    /// A command to run on the outputs, outside the simulation. It must exit with 0.
    #[serde(default, deserialize_with = "words::command")]
    pub run: Option<Located<Words>>,
    /// With `run`: files and folders that the command reads, besides those that it names.
    #[serde(default)]
    pub files: Vec<Located<String>>,
    /// With `run`: how much real time the command may take. 2 min by default.
    pub timeout: Option<Located<Time>>,
    /// What the hosts' programs assert through this library must hold.
    pub assertions: Option<AssertionLibrary>,
    /// With `assertions`: the messages of those that some seed of a sweep or a hunt must meet. All by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub must_reach: Option<Vec<String>>,
    /// The operations that the hosts print, on lines that start with `history:`, must have this property.
    pub history: Option<Consistency>,
    /// One of `measures`. The keys below give ranges for its figures, such as `..2s`.
    pub measure: Option<Located<String>>,
    pub min: Option<Located<String>>,
    pub p10: Option<Located<String>>,
    pub p50: Option<Located<String>>,
    pub p90: Option<Located<String>>,
    pub p95: Option<Located<String>>,
    pub p99: Option<Located<String>>,
    pub max: Option<Located<String>>,
    pub mean: Option<Located<String>>,
    pub count: Option<Located<String>>,
    /// The share of the spans or scrapes, at hosts that were up, that gave a sample.
    pub reached: Option<Located<String>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// Each key behaves as one register, on which operations take effect at single instants.
    Linearizable,
    /// The final read of each key shows every write that was acknowledged before it.
    NoLostWrites,
    /// Transactions see only what others have committed.
    ReadCommitted,
    /// Each transaction reads from one snapshot, and no two that overlap append to one key.
    SnapshotIsolation,
    /// The transactions could have run one at a time.
    Serializable,
    /// The same, in an order that respects real time.
    StrictSerializable,
    /// Each message whose enqueue was acknowledged comes out of its queue.
    NoLostMessages,
    /// No message comes out of a queue more often than it went in.
    NoRepeatedMessages,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum AssertionLibrary {
    /// The Antithesis SDK for any language.
    Antithesis,
}
