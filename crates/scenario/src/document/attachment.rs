//! A host's `nat`, `queue` and `congestion_control`, as they are written.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;
use std::num::NonZeroU16;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::value::{MapAccessDeserializer, MapDeserializer};
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelock_protocol::packet::MTU;
use tidelock_protocol::world::network::QueueLimit;

use super::Located;
use super::units::{Size, Time};
use super::values::from_scalar;

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Nat {
    /// Stands for a `mapping`, a `filtering` and `ports`. `port_restricted_cone` by default.
    #[serde(rename = "type", default)]
    pub kind: NatKind,
    /// Which destinations of one internal address and port share an external port.
    pub mapping: Option<Dependence>,
    /// Who may send to an external port, given where packets have gone from it.
    pub filtering: Option<Dependence>,
    /// How external ports are chosen.
    pub ports: Option<Ports>,
    /// How long a UDP mapping lasts after the last packet that went out. 2 min by default.
    pub udp_timeout: Option<Time>,
    /// How long a TCP connection may be idle. 124 min by default.
    pub tcp_timeout: Option<Time>,
    /// Whether the hosts behind it can reach each other at their external ports. True by default.
    pub hairpinning: Option<bool>,
    /// What it does with a packet from outside that it doesn't let in. `drop` by default.
    pub unsolicited: Option<Unsolicited>,
    /// The ways in which the hosts behind it may ask for a port.
    pub port_mapping: Option<Vec<PortMapping>>,
    /// Ports that it lets in from anybody.
    pub forward: Option<Vec<Forward>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PortMapping {
    NatPmp,
    Upnp,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "ForwardedPort")]
pub struct Forward {
    pub port: NonZeroU16,
    /// A host, or a group, of which the first host behind this NAT is meant.
    pub to: Located<String>,
    /// The same as `port` by default.
    pub to_port: Option<NonZeroU16>,
    /// Both by default.
    pub protocol: Option<Transport>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    Tcp,
    Udp,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Inbound {
    Accept,
    /// A stateful firewall lets in only the answers to what the host has sent.
    Drop,
}

/// The names of RFC 3489.
#[derive(Clone, Copy, Default, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum NatKind {
    /// Anybody may send to a mapping.
    FullCone,
    /// Any port of an address that was sent to may answer.
    RestrictedCone,
    /// Only the address and port that were sent to may answer.
    #[default]
    PortRestrictedCone,
    /// The same, and each destination sees another external port, chosen at random.
    Symmetric,
}

/// The names of RFC 4787.
#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Dependence {
    EndpointIndependent,
    AddressDependent,
    AddressAndPortDependent,
}

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Ports {
    /// The internal port if that is free, and otherwise a random one.
    Preserve,
    /// The next free one after the last.
    Sequential,
    Random,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unsolicited {
    Drop,
    /// Answers with a TCP reset, or with ICMP's port unreachable.
    Reject,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Queue {
    #[serde(rename = "type")]
    pub kind: QueueKind,
    /// For `fifo` and `codel`: a number of packets, or a size. 1000 packets by default.
    pub limit: Option<Limit>,
    /// For `codel`: the delay that it tolerates. 5 ms by default.
    pub target: Option<Time>,
    /// For `codel`: how long it tolerates more. 100 ms by default.
    pub interval: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum QueueKind {
    /// Holds about 250 ms of traffic, and drops from the flows that hold the most.
    Fair,
    /// Drops what arrives when it is full.
    Fifo,
    /// Also drops to keep the delay near a target, as in RFC 8289.
    Codel,
}

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum CongestionControl {
    Cubic,
    Reno,
    Bbr,
}

/// A number of packets, or a size with its unit.
#[derive(Clone, Copy)]
pub struct Limit(pub QueueLimit);

impl FromStr for Limit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let limit = match (text.trim_end_matches("packets").trim_end().parse(), text.parse()) {
            (Ok(packets @ 1..=1_000_000), _) => Some(QueueLimit::Packets(packets)),
            (Err(_), Ok(Size(bytes))) if (MTU as u64..=1 << 30).contains(&bytes) => {
                Some(QueueLimit::Bytes(bytes as u32))
            }
            _ => None,
        };
        limit.map(Self).ok_or_else(|| {
            format!(
                "`{text}` is not a queue's limit; write from 1 to 1000000 packets, or from `{MTU} B` to `1 GiB`"
            )
        })
    }
}

impl Serialize for Limit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            QueueLimit::Packets(packets) => serializer.serialize_u32(packets),
            QueueLimit::Bytes(bytes) => serializer.collect_str(&format_args!("{bytes} B")),
        }
    }
}

impl<'de> Deserialize<'de> for Limit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        from_scalar(deserializer)
    }
}

impl JsonSchema for Limit {
    fn schema_name() -> Cow<'static, str> {
        "Limit".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": ["string", "integer"], "examples": [100, "64 KiB"] })
    }
}

/// `Settings`, or just the `Kind` that is their `type`: `queue: fifo` means `queue: { type: fifo }`.
#[derive(Serialize)]
#[serde(transparent)]
pub struct OrType<Settings, Kind>(pub Settings, #[serde(skip)] PhantomData<Kind>);

impl<'de, Settings: Deserialize<'de>, Kind> Deserialize<'de> for OrType<Settings, Kind> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let settings = deserializer.deserialize_any(OrTypeVisitor(PhantomData))?;
        Ok(Self(settings, PhantomData))
    }
}

struct OrTypeVisitor<Settings>(PhantomData<Settings>);

impl<'de, Settings: Deserialize<'de>> Visitor<'de> for OrTypeVisitor<Settings> {
    type Value = Settings;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the name of a type, or a mapping")
    }

    fn visit_str<E: de::Error>(self, kind: &str) -> Result<Settings, E> {
        Settings::deserialize(MapDeserializer::new([("type", kind)].into_iter()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Settings, A::Error> {
        Settings::deserialize(MapAccessDeserializer::new(map))
    }
}

impl<Settings: JsonSchema, Kind: JsonSchema> JsonSchema for OrType<Settings, Kind> {
    fn schema_name() -> Cow<'static, str> {
        format!("{}OrType", Settings::schema_name()).into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        json_schema!({ "anyOf": [generator.subschema_for::<Kind>(), generator.subschema_for::<Settings>()] })
    }
}
