//! The `dns` section, as it is written.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Located, Words};

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Dns {
    /// The address of the name server, such as 127.0.0.11 for Docker's. 169.254.0.53 by default.
    pub resolver: Option<Located<String>>,
    /// Whether the names of hosts and groups have AAAA records. True by default.
    pub ipv6: Option<bool>,
    #[serde(default)]
    pub records: Vec<Record>,
    /// Addresses that no host has, and that lead to pods.
    #[serde(default)]
    pub forwards: Vec<Forward>,
}

/// Several may have one `from`. Each socket is led to one of all their pods, or refused if there is none.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Forward {
    /// An IPv4 address and a port.
    pub from: Located<String>,
    /// It is for TCP by default.
    pub udp: Option<bool>,
    /// Hosts or groups with `role: pod`. None by default.
    pub hosts: Option<Located<Words>>,
    /// Their port. That of `from` by default.
    pub port: Option<u16>,
    /// `ready` by default.
    #[serde(rename = "while")]
    pub condition: Option<While>,
    /// Whether all of a host's sockets are led to one pod.
    pub sticky: Option<bool>,
}

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum While {
    /// For the whole run.
    Listed,
    /// From the pod's first start until it has ended for good.
    Present,
    Ready,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Record {
    /// It may begin with `*.`.
    pub name: Located<String>,
    #[serde(rename = "type")]
    pub kind: RecordKind,
    /// As in a zone file, but with no quotes: `10 5 2380 db0` for an SRV record.
    pub value: Located<String>,
    /// Makes a record for each of these hosts or groups, with its placeholders filled in for that host.
    pub hosts: Option<Located<Words>>,
    /// With `hosts` that have `role: pod`: when each has its record.
    #[serde(rename = "while")]
    pub condition: Option<While>,
}

/// Each has the number of its TYPE.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum RecordKind {
    A = 1,
    Ns = 2,
    Cname = 5,
    Ptr = 12,
    Mx = 15,
    Txt = 16,
    Aaaa = 28,
    Srv = 33,
}
