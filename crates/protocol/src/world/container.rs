//! What a container's engine does for a process of the scenario: its probes, its stop, and its view of the files.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Span;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Container {
    /// In the order of their roles.
    pub probes: Vec<ContainerProbe>,
    pub stop_signal: u8,
    /// From that signal to `SIGKILL`.
    pub grace: Span,
    /// From when the other hosts let it start, until it first does.
    pub creation_time: Span,
    /// How often it is started again after a failure. The restart's delay doubles with each.
    pub retries: Option<u32>,
    /// The paths of the host's planned files that its root lacks.
    pub without: Vec<String>,
    /// Paths of its own, each with the host's path of what it has there.
    pub mounts: Vec<(String, String)>,
    /// It can change nothing at or below these paths, down to the next mount or one of `writable`.
    pub read_only: Vec<String>,
    pub writable: Vec<String>,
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
        }
    }
}

/// All but the first connect to a TCP port at the host's own address.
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
    },
    Grpc {
        port: u16,
        service: String,
    },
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
