//! A process's `container`, as it is written.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::units::{Size, Time};
use super::{Located, Signal};

/// Its descendants end with it. All texts may have placeholders.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Container {
    /// What `process`, and `HOSTS/PROCESS`, may call it.
    pub name: Option<String>,
    /// What it has for itself, though it shares the host with other containers.
    pub machine: Option<Machine>,
    #[serde(default)]
    pub probes: Vec<Located<Probe>>,
    /// A shell and an order's command run in it, in place of the host's first process.
    pub main: Option<bool>,
    /// Its command is process 1 of a new namespace of ids. It adopts orphans, and ignores signals that it doesn't handle.
    pub pid_1: Option<bool>,
    /// Its control group shows this. A process that alone fills it is killed. If it may be broken in another way, the run stops with `MemoryLimit`.
    pub memory_limit: Option<Size>,
    /// Its control group's `cpu.max` shows this quota and this period, in microseconds. Nothing slows it down.
    pub cpu_max: Option<[u64; 2]>,
    /// The most threads that it may have.
    pub pids_limit: Option<u32>,
    /// No run passes in which it talks with a container that has only other networks.
    #[serde(default)]
    pub networks: Vec<String>,
    /// The run stops with `NetworkPolicy` if it turns to any other port of these hosts.
    #[serde(default)]
    pub network_policy: Vec<OpenPorts>,
    /// Its bounding set, in hexadecimal as `/proc/self/status` has it. All by default.
    pub capabilities: Option<Located<String>>,
    /// A set-user-id program gains nothing.
    pub no_new_privileges: Option<bool>,
    /// The calls that Docker's default seccomp profile forbids fail as they do there.
    pub default_seccomp: Option<bool>,
    /// The soft and the hard limit of each resource, or -1 for none.
    #[serde(default)]
    pub ulimits: BTreeMap<Resource, [i64; 2]>,
    /// What a probe ends it with. SIGTERM by default.
    pub stop_signal: Option<Signal>,
    /// From that signal to SIGKILL. 30 s by default.
    pub grace: Option<Time>,
    /// It first starts this long after the other hosts of its `after` let it.
    pub creation_time: Option<Time>,
    /// Its `restart` follows only so many failures, with a delay that doubles each time.
    pub retries: Option<u32>,
    /// Only its first restart has the `restart_delay`. The next waits 10 s, and each later one twice as long, up to 5 min.
    pub back_off: Option<bool>,
    /// In a pod: the paths of the host's volumes that each start finds as the first did. The run stops with `JobVolume` if it can't.
    #[serde(default)]
    pub renewed: Vec<String>,
    /// In a pod: the paths of the host's `files` that it doesn't get.
    #[serde(default)]
    pub without: Vec<String>,
    /// Paths of its own, each with the host's path of the volume, or the part of one, that it has there.
    #[serde(default)]
    pub mounts: BTreeMap<String, String>,
    /// It can change nothing at or below these paths, down to the next mount.
    #[serde(default)]
    pub read_only: Vec<String>,
    /// Exceptions to `read_only`.
    #[serde(default)]
    pub writable: Vec<String>,
    /// The paths of the host's volumes into which nothing of its image is copied.
    #[serde(default)]
    pub nocopy: Vec<String>,
}

/// The host has the container's root as `/.containers/NAME`, and lays its `files` below that path into it.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub image: Located<String>,
    /// It has its own ports there, and its own loopback.
    pub address: Located<super::values::Address>,
    /// The container's name by default.
    pub hostname: Option<String>,
    /// Its supplementary groups.
    #[serde(default)]
    pub groups: Vec<u32>,
}

/// Each range has its first and its last port.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenPorts {
    /// The entry holds only on this host of the container's group.
    pub from: Option<String>,
    /// A host or a group.
    pub group: Option<String>,
    /// They are the name server's.
    pub name_server: Option<bool>,
    #[serde(default)]
    pub tcp: Vec<[u16; 2]>,
    #[serde(default)]
    pub udp: Vec<[u16; 2]>,
}

/// In the order of their numbers in Linux.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
#[rustfmt::skip]
pub enum Resource {
    Cpu, Fsize, Data, Stack, Core, Rss, Nproc, Nofile, Memlock, As, Locks, Sigpending, Msgqueue, Nice, Rtprio, Rttime,
}

/// Has either `run` or `port`. A hook may have just a `delay`.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Probe {
    #[serde(rename = "type")]
    pub kind: ProbeKind,
    /// It can't be simulated, for this reason. The run stops with `UnsupportedHook` if it is ever due.
    pub unsupported: Option<String>,
    /// This command exits with 0.
    pub run: Option<Vec<String>>,
    /// The host's own address accepts a connection at this TCP port.
    pub port: Option<u16>,
    /// With `port`: an HTTP request for this path gets a status from 200 to 399.
    pub get: Option<String>,
    /// With `get`: each is `NAME: value`.
    #[serde(default)]
    pub headers: Vec<String>,
    /// With `get`: the path of a curl, which follows a redirect to HTTPS. Without one, that stops the run if it connects.
    pub curl: Option<String>,
    /// With `port`: gRPC's health check says that the service of this name is serving.
    pub grpc: Option<String>,
    /// Until this long after each start, no failure counts.
    pub delay: Option<Time>,
    /// 10 s by default.
    pub every: Option<Time>,
    /// For `health`: takes the place of `every` within the `delay`. 5 s by default.
    pub first_every: Option<Time>,
    /// A try that takes longer has failed. There is no limit by default.
    pub timeout: Option<Time>,
    /// So many tries in a row must fail for the probe to. 1 by default.
    pub failures: Option<NonZeroU32>,
    /// The same for a success.
    pub successes: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProbeKind {
    /// As `startup`, but tried at once, and before that.
    PostStart,
    /// Other probes and the pod's next container wait for its success. Its failure ends the container.
    Startup,
    /// Its pod is ready only while it succeeds.
    Readiness,
    /// Its failure ends the container.
    Liveness,
    /// Docker's, which is tried until it has succeeded or failed.
    Health,
    /// It is tried once before the signal of a graceful restart, within the grace.
    PreStop,
}
