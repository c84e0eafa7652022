//! NetworkPolicies, as the ports of each workload that another may connect to.

use serde_json::{Value, json};

use super::environment::INDEX;
use super::objects::Object;
use super::workload::Workload;
use crate::tree::{Keys, Take};

/// The first and the last port of each range.
type Ports = Vec<[u32; 2]>;
const ALL_PORTS: [u32; 2] = [0, 65_535];

pub struct Policy {
    namespace: String,
    spec: Value,
}

/// One end of a connection.
#[derive(Clone, Copy)]
struct Peer<'a> {
    namespace: &'a str,
    labels: &'a Keys,
    /// The name server has none.
    workload: Option<&'a Workload>,
}

/// The words of a policy for one direction: its type, the key of its rules, and that of their peers.
type Direction = [&'static str; 3];
const INGRESS: Direction = ["Ingress", "ingress", "from"];
const EGRESS: Direction = ["Egress", "egress", "to"];

/// Returns the `network_policy` of the `client`'s containers.
pub fn for_client(client: &Workload, workloads: &[Workload], policies: &[Policy]) -> Vec<Value> {
    let labels = Keys::from_iter([("k8s-app".into(), json!("kube-dns"))]);
    let name_server = Peer { namespace: "kube-system", labels: &labels, workload: None };
    let entry = |server: Peer<'_>| {
        let [tcp, udp] = ["TCP", "UDP"].map(|protocol| {
            let connection = Connection { client: Peer::of(client), server, protocol };
            common(&connection.ports(policies, EGRESS), &connection.ports(policies, INGRESS))
        });
        let group = server.workload.map(|workload| &workload.host);
        let is_open = tcp.contains(&ALL_PORTS) && udp.contains(&ALL_PORTS);
        (!is_open).then(|| json!({ "group": group, "name_server": group.is_none().then_some(true), "tcp": tcp, "udp": udp }))
    };
    workloads.iter().map(Peer::of).chain([name_server]).filter_map(entry).collect()
}

fn common(ours: &Ports, theirs: &Ports) -> Ports {
    let pairs = ours.iter().flat_map(|one| theirs.iter().map(move |other| (one, other)));
    let overlaps = pairs.map(|(one, other)| [one[0].max(other[0]), one[1].min(other[1])]);
    overlaps.filter(|[first, last]| first <= last).collect()
}

fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

impl<'a> Peer<'a> {
    fn of(workload: &'a Workload) -> Self {
        Self { namespace: &workload.namespace, labels: &workload.labels, workload: Some(workload) }
    }
}

impl Policy {
    pub fn read(mut object: Object) -> Self {
        Self { spec: object.rest.take("spec"), namespace: object.namespace }
    }

    fn isolates(&self, pod: Peer<'_>, direction @ [kind, rules, _]: Direction) -> bool {
        let has_type = match items(&self.spec["policyTypes"]) {
            [] => direction == INGRESS || !items(&self.spec[rules]).is_empty(),
            types => types.iter().any(|own| own == kind),
        };
        has_type
            && self.namespace == pod.namespace
            && selects(&self.spec["podSelector"], pod.labels)
    }

    /// Whether an `ipBlock` applies to pods depends on the cluster, so it is taken to admit them.
    fn admits(&self, entry: &Value, peer: Peer<'_>) -> bool {
        let names = ["kubernetes.io/metadata.name", "name"];
        let labels = Keys::from_iter(names.map(|key| (key.into(), json!(peer.namespace))));
        let has_namespace = match &entry["namespaceSelector"] {
            Value::Null => peer.namespace == self.namespace,
            selector => selects(selector, &labels),
        };
        entry["ipBlock"].is_object() || has_namespace && selects(&entry["podSelector"], peer.labels)
    }
}

/// A label that differs between a workload's pods fits any value.
fn selects(selector: &Value, labels: &Keys) -> bool {
    let has = |key: &str, value: &Value| {
        labels.get(key).is_some_and(|own| {
            own == value || own.as_str().is_some_and(|text| text.contains(INDEX))
        })
    };
    let holds = |expression: &Value| {
        let key = expression["key"].as_str().unwrap_or_default();
        let is_among = items(&expression["values"]).iter().any(|value| has(key, value));
        match expression["operator"].as_str() {
            Some("Exists") => labels.contains_key(key),
            Some("DoesNotExist") => !labels.contains_key(key),
            Some("NotIn") => !is_among,
            _ => is_among,
        }
    };
    let mut wanted = selector["matchLabels"].as_object().into_iter().flatten();
    wanted.all(|(key, value)| has(key, value))
        && items(&selector["matchExpressions"]).iter().all(holds)
}

struct Connection<'a> {
    client: Peer<'a>,
    server: Peer<'a>,
    protocol: &'static str,
}

impl Connection<'_> {
    /// Returns the ports that the policies of one end allow.
    fn ports(&self, policies: &[Policy], direction @ [_, rules, peers]: Direction) -> Ports {
        let (own, other) = if direction == INGRESS {
            (self.server, self.client)
        } else {
            (self.client, self.server)
        };
        let in_force =
            Vec::from_iter(policies.iter().filter(|policy| policy.isolates(own, direction)));
        let fitting = in_force.iter().flat_map(|policy| {
            items(&policy.spec[rules]).iter().filter(|rule| match items(&rule[peers]) {
                [] => true,
                entries => entries.iter().any(|entry| policy.admits(entry, other)),
            })
        });
        let ports = fitting.flat_map(|rule| match items(&rule["ports"]) {
            [] => vec![ALL_PORTS],
            entries => entries.iter().filter_map(|entry| self.range(entry)).collect(),
        });
        ports.chain(in_force.is_empty().then_some(ALL_PORTS)).collect()
    }

    fn range(&self, entry: &Value) -> Option<[u32; 2]> {
        let entry =
            Some(entry).filter(|_| entry["protocol"].as_str().unwrap_or("TCP") == self.protocol)?;
        let Some(port) = entry["port"].as_str() else { return Some(ALL_PORTS) };
        let first = match self.server.workload {
            Some(workload) => {
                workload.containers.iter().find_map(|own| own.port(port, self.protocol))
            }
            None => port.parse().ok().or(port.starts_with("dns").then_some(53)),
        }?;
        Some([first, entry["endPort"].as_str().and_then(|last| last.parse().ok()).unwrap_or(first)])
    }
}
