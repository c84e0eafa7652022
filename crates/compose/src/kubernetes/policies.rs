//! NetworkPolicies, as the ports of each workload that another may connect to.
//!
//! To an `ipBlock`, pods and the name server are in 10.244.0.0/16, and the name server is also 10.96.0.10.

use std::net::Ipv4Addr;

use ipnet::{IpAdd, Ipv4Net};
use serde_json::{Value, json};

use super::environment::INDEX;
use super::objects::Object;
use super::workload::Workload;
use super::{Cluster, FIRST_ADDRESS, RESOLVER};
use crate::tree::{Keys, Take};

/// The first and the last port of each range.
type Ports = Vec<[u32; 2]>;
const ALL_PORTS: [u32; 2] = [0, 65_535];

pub struct Policy {
    namespace: String,
    spec: Value,
}

/// One end of a connection: pods that the policies can't tell apart, or the name server.
struct Peer<'a> {
    namespace: &'a str,
    namespace_labels: Keys,
    labels: Keys,
    /// The first and the last that it may get, since any pod may be the first to start.
    addresses: [Ipv4Addr; 2],
    /// The name server has none.
    workload: Option<&'a Workload>,
    /// Its host, if it is just one of the workload's pods.
    member: Option<String>,
}

/// The words of a policy for one direction: its type, the key of its rules, and that of their peers.
type Direction = [&'static str; 3];
const INGRESS: Direction = ["Ingress", "ingress", "from"];
const EGRESS: Direction = ["Egress", "egress", "to"];

/// Returns the `network_policy` of the `client`'s containers.
pub fn for_client(client: &Workload, cluster: &Cluster) -> Vec<Value> {
    let pods = cluster.workloads.iter().flat_map(|workload| Peer::all_of(workload, cluster));
    let labels = Keys::from_iter([("k8s-app".into(), json!("kube-dns"))]);
    let servers = Vec::from_iter(pods.chain([Peer::new("kube-system", labels, cluster)]));
    let entry = |(client, server): (&Peer<'_>, &Peer<'_>)| {
        let [tcp, udp] = ["TCP", "UDP"].map(|protocol| {
            let ports = |direction| {
                Connection { client, server, protocol }.ports(&cluster.policies, direction)
            };
            common(&ports(EGRESS), &ports(INGRESS))
        });
        let group = server.member.as_ref().or(server.workload.map(|workload| &workload.host));
        let is_open = tcp.contains(&ALL_PORTS) && udp.contains(&ALL_PORTS);
        (!is_open).then(|| json!({ "from": client.member, "group": group, "name_server": group.is_none().then_some(true), "tcp": tcp, "udp": udp }))
    };
    let clients = Peer::all_of(client, cluster);
    let pairs =
        clients.iter().flat_map(|client| servers.iter().map(move |server| (client, server)));
    pairs.filter_map(entry).collect()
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
    fn new(namespace: &'a str, labels: Keys, cluster: &Cluster) -> Self {
        let is_clusters_own = namespace == "default" || namespace.starts_with("kube-");
        let by_helm = (!is_clusters_own).then(|| ("name".into(), json!(namespace)));
        let mut namespace_labels =
            cluster.namespaces.get(namespace).cloned().unwrap_or(Keys::from_iter(by_helm));
        namespace_labels.insert("kubernetes.io/metadata.name".into(), json!(namespace));
        let first = FIRST_ADDRESS.parse::<Ipv4Addr>().expect("it is an address");
        let last = cluster.workloads.iter().fold(first, |last, own| last.saturating_add(own.count));
        Self {
            namespace,
            namespace_labels,
            labels,
            addresses: [first, last],
            workload: None,
            member: None,
        }
    }

    fn all_of(workload: &'a Workload, cluster: &Cluster) -> Vec<Self> {
        let is_split = workload.labels.iter().any(|(key, value)| {
            value.as_str().is_some_and(|text| text.contains(INDEX))
                && cluster.policies.iter().any(|policy| policy.spec.to_string().contains(key))
        });
        let pod = |index: u32| {
            let own = |value: &Value| {
                json!(value.as_str().map(|text| text.replace(INDEX, &index.to_string())))
            };
            let labels = workload.labels.iter().map(|(key, value)| (key.clone(), own(value)));
            let member = is_split.then(|| workload.host_of(index));
            Self {
                workload: Some(workload),
                member,
                ..Self::new(&workload.namespace, labels.collect(), cluster)
            }
        };
        (0..if is_split { workload.count } else { 1 }).map(pod).collect()
    }
}

impl Policy {
    pub fn read(mut object: Object) -> Self {
        Self { spec: object.rest.take("spec"), namespace: object.namespace }
    }

    fn isolates(&self, pod: &Peer<'_>, direction @ [kind, rules, _]: Direction) -> bool {
        let has_type = match items(&self.spec["policyTypes"]) {
            [] => direction == INGRESS || !items(&self.spec[rules]).is_empty(),
            types => types.iter().any(|own| own == kind),
        };
        has_type
            && self.namespace == pod.namespace
            && selects(&self.spec["podSelector"], &pod.labels)
    }

    fn admits(&self, entry: &Value, peer: &Peer<'_>) -> bool {
        if entry["ipBlock"].is_object() {
            // The name server also has the address at which pods ask it.
            let resolver = RESOLVER.parse().ok().filter(|_| peer.workload.is_none());
            let mut ranges = resolver.map(|own| [own; 2]).into_iter().chain([peer.addresses]);
            return ranges.any(|range| has_all(&entry["ipBlock"], range));
        }
        let has_namespace = match &entry["namespaceSelector"] {
            Value::Null => peer.namespace == self.namespace,
            selector => selects(selector, &peer.namespace_labels),
        };
        has_namespace && selects(&entry["podSelector"], &peer.labels)
    }
}

fn has_all(block: &Value, [first, last]: [Ipv4Addr; 2]) -> bool {
    let network = |text: &Value| text.as_str()?.parse::<Ipv4Net>().ok();
    let mut excepted = items(&block["except"]).iter().filter_map(network);
    network(&block["cidr"]).is_some_and(|own| own.contains(&first) && own.contains(&last))
        && !excepted.any(|hole| hole.network() <= last && first <= hole.broadcast())
}

fn selects(selector: &Value, labels: &Keys) -> bool {
    let has = |key: &str, value: &Value| labels.get(key) == Some(value);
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
    client: &'a Peer<'a>,
    server: &'a Peer<'a>,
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
