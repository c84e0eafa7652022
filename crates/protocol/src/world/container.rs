//! What a container's engine does for a process of the scenario: its probes, its stop, and its view of the files.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{FileSource, HostPlan};
use crate::{HostId, Instant, Span};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Container {
    /// In the order of their roles.
    pub probes: Vec<ContainerProbe>,
    /// Commands from outside run in it, unless they name another.
    pub is_main: bool,
    /// Its command is process 1 of a namespace of ids.
    pub is_init: bool,
    /// The run stops once it has written more, since it then might have been killed.
    pub memory_limit_bytes: Option<u64>,
    /// Its control group shows these microseconds: a quota of processor time, and its period.
    pub cpu_max: Option<[u64; 2]>,
    /// The most threads that it may have.
    pub pids_limit: Option<u32>,
    /// It could reach only containers that have one of these too, or have none.
    pub networks: Vec<String>,
    pub privileges: Privileges,
    pub guarded_peers: Vec<GuardedPeers>,
    pub stop_signal: u8,
    /// From that signal to `SIGKILL`.
    pub grace: Span,
    /// From when the other hosts let it start, until it first does.
    pub creation_time: Span,
    /// How often it is started again after a failure. The restart's delay doubles with each.
    pub retries: Option<u32>,
    /// After its first restart, it waits as the kubelet makes it.
    pub backs_off: bool,
    /// The host's volumes at these paths belong to the pod, and each start stands for a new pod.
    pub renewed: Vec<String>,
    /// The paths of the host's planned files that its root lacks.
    pub without: Vec<String>,
    /// Paths of its own, each with the host's path of what it has there.
    pub mounts: Vec<(String, String)>,
    /// It can change nothing at or below these paths, down to the next mount or one of `writable`.
    pub read_only: Vec<String>,
    pub writable: Vec<String>,
    /// Its image doesn't fill the host's volumes at these paths.
    pub nocopy: Vec<String>,
    pub tenant: Option<Tenant>,
}

/// What a container has for itself, though it shares its machine with others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    /// The host's tenants count from 1.
    pub number: u8,
    /// The path of the host's [image](super::FileSource::Image) that is its root.
    pub root: String,
    pub address: core::net::Ipv4Addr,
    pub hostname: String,
    pub groups: Vec<u32>,
}

impl HostPlan {
    pub fn tenant_at(&self, place: u32) -> Option<&Tenant> {
        self.processes.get(place as usize)?.lifecycle.container.as_ref()?.tenant.as_ref()
    }

    pub fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        (0..self.processes.len() as u32).filter_map(|place| self.tenant_at(place))
    }

    /// Returns the place in `files` of the tenant's root that `path` lies below, its image, and the rest of the path.
    pub fn tenants_root_above<'p>(&self, path: &'p str) -> Option<(usize, &str, &'p str)> {
        self.files.iter().enumerate().find_map(|(place, file)| {
            let FileSource::Image(image) = &file.source else { return None };
            let rest = path.strip_prefix(&file.path).filter(|rest| rest.starts_with('/'))?;
            Some((place, image.as_str(), rest))
        })
    }

    /// Returns the image whose files the host has around `path`, and what that calls the place.
    pub fn in_image(&self, path: &str) -> (String, String) {
        let (_, image, rest) = self.tenants_root_above(path).unwrap_or((0, &self.image, path));
        (image.into(), rest.into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges {
    /// The bits that its bounding set lacks.
    pub dropped_capabilities: u64,
    pub has_no_new_privileges: bool,
    /// It has the runtime's default seccomp profile.
    pub has_default_profile: bool,
    /// Each has one of `RLIMIT_*`, and the soft and the hard limit.
    pub limits: Vec<(u32, [u64; 2])>,
}

/// Hosts that a network policy lets a container reach only at these ranges of ports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuardedPeers {
    /// `None` stands for the name server.
    pub hosts: Option<Vec<HostId>>,
    pub tcp: Vec<[u16; 2]>,
    pub udp: Vec<[u16; 2]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContainerProbe {
    pub action: ProbeAction,
    pub rules: ProbeRules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeRules {
    pub role: ProbeRole,
    /// Until this long after the start, a health check's failures don't count, and other probes aren't tried.
    pub delay: Span,
    pub period: Span,
    /// A health check's period within the `delay`.
    pub first_period: Span,
    pub timeout: Span,
    /// So many in a row change its result.
    pub failures: u32,
    pub successes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ProbeRole {
    PostStart,
    Startup,
    Readiness,
    Liveness,
    /// Docker's. The others are the kubelet's.
    Health,
    /// It is tried only before a graceful restart's signal, whatever comes of it.
    PreStop,
}

impl ProbeRole {
    /// Whether the later probes, and the pod's next container, wait for its success.
    pub fn comes_first(self) -> bool {
        self <= Self::Startup
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::PostStart => "postStart hook",
            Self::Startup => "startup probe",
            Self::Readiness => "readiness probe",
            Self::Liveness => "liveness probe",
            Self::Health => "health check",
            Self::PreStop => "preStop hook",
        }
    }
}

/// Those with a TCP port connect to it at the host's own address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeAction {
    Run(Vec<String>),
    Connect {
        port: u16,
    },
    /// Each of the `headers` is `NAME: value`.
    Get {
        port: u16,
        path: String,
        headers: Vec<String>,
        /// The program that follows a redirect to HTTPS.
        curl: Option<String>,
    },
    Grpc {
        port: u16,
        service: String,
    },
    /// A hook that only takes its delay.
    Nothing,
    /// The run stops with this text.
    Unsupported(String),
}

/// Returns the command by which the program `curl` makes a probe's request with HTTPS.
pub fn curl_words(curl: String, url: String, headers: Vec<String>) -> Vec<String> {
    let mut words = alloc::vec![curl, "-qfgksL".into(), "--noproxy".into(), "*".into(), url];
    words.extend(headers.into_iter().flat_map(|header| ["--header".into(), header]));
    words
}

/// What the cluster knows of a pod.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PodState {
    /// It has not been made yet, or has ended for good.
    #[default]
    Absent,
    Present,
    Ready,
}

/// What a host has done at a path in its copy of a volume that containers share. Of equal changes, only the first counts,
/// unless they are `Named`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SharedUse {
    /// It changes the file's contents or times.
    Changed,
    /// It gives the file this mode, user and group.
    Permitted { mode: u32, owner: (u32, u32) },
    /// It makes an empty regular file.
    Created { uid: u32 },
    /// It adds the name in another way, or removes it.
    Named,
    /// It has looked there between these times. A directory's list has a final slash, and all its files have two.
    Seen { look: Look, first: Instant, last: Instant },
    /// It has told the other hosts of this change. Each such counts, and has a number of its own.
    Told { number: u64, change: SharedChange },
    /// It has repeated in its own copy what `source` has told or shown it.
    Heard { source: HostId, number: u64 },
    /// From now on its own copy has something there that one volume couldn't have.
    Diverged,
    /// It has put all its changes there so far into the entry of a [view](crate::view) with this number.
    Shown { number: u64 },
}

/// A change of a shared volume that other hosts can repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SharedChange {
    /// A directory, or an empty regular file.
    Made {
        mode: u32,
        owner: (u32, u32),
    },
    Permitted {
        mode: u32,
        owner: (u32, u32),
    },
    /// Copies get the same size from these, but perhaps not the same order.
    Appended,
}

impl SharedChange {
    /// Returns what it is to a host that hasn't heard of it.
    pub fn unheard(self) -> SharedUse {
        const S_IFREG: u32 = 0o100_000;
        match self {
            Self::Made { mode, owner: (uid, _) } if mode & S_IFREG != 0 => {
                SharedUse::Created { uid }
            }
            Self::Made { .. } => SharedUse::Named,
            Self::Permitted { mode, owner } => SharedUse::Permitted { mode, owner },
            Self::Appended => SharedUse::Changed,
        }
    }
}

/// What a host can learn of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Look {
    Whole,
    /// Whether this user may open the file, which it makes if that is missing.
    Opening {
        uid: u32,
    },
    Contents,
    /// Whether another's lock is in the way.
    Lock {
        is_exclusive: bool,
    },
    /// Its size and its other attributes.
    Status,
    /// A directory's time of modification.
    #[serde(alias = "Standstill")]
    FolderTime,
    /// Each change, as an event.
    Watch,
}
