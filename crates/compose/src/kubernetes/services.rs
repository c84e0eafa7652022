//! Services: their names, the addresses that lead to their endpoints, and their variables.

use std::net::Ipv4Addr;

use serde_json::{Value, json};

use super::Report;
use super::environment::INDEX;
use super::objects::{Object, Stage, dns_name};
use super::workload::{Role, Workload};
use crate::tree::{Keys, Take};
use crate::{Error, Result};

pub const DOMAIN: &str = "svc.cluster.local";
/// Kubernetes leaves the start of the range to Services that choose their own addresses.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 100, 0, 1);

pub struct Service {
    name: String,
    namespace: String,
    selector: Keys,
    stage: Option<Stage>,
    /// A headless Service has none, and nor has one with an external name.
    pub address: Option<Ipv4Addr>,
    is_sticky: bool,
    publishes_unready: bool,
    external_name: Option<String>,
    ports: Vec<Port>,
}

struct Port {
    name: Option<String>,
    protocol: String,
    number: u32,
    /// A number, or the name of a container's port.
    target: Option<String>,
}

/// Which of a workload's pods a Service stands for.
#[derive(Clone, Copy, PartialEq)]
enum Pods {
    All,
    One(u32),
}

impl Service {
    pub fn read(mut object: Object, earlier: &[Self], report: &mut Report<'_>) -> Result<Self> {
        let (title, mut spec) = (object.title(), object.rest.take_mapping("spec")?);
        let name = dns_name(object.name)?;
        let port = |mut keys: Keys| {
            Ok(Port {
                name: keys
                    .take_text("name")?
                    .filter(|name| !name.is_empty())
                    .map(dns_name)
                    .transpose()?,
                protocol: dns_name(keys.take_text("protocol")?.unwrap_or("tcp".into()))?
                    .to_ascii_lowercase(),
                number: keys.take_number("port")?.unwrap_or(0),
                target: keys
                    .take_text("targetPort")?
                    .filter(|target| !matches!(&**target, "" | "0")),
            })
        };
        let external_name = spec.take_text("externalName")?.filter(|name| !name.is_empty());
        let external_name = external_name.map(dns_name).transpose()?;
        let address = match spec.take_text("clusterIP")?.as_deref() {
            _ if external_name.is_some() => None,
            Some("None") => None,
            None | Some("") => Some((FIRST_ADDRESS.to_bits() + earlier.len() as u32).into()),
            Some(own) => Some(own.parse().map_err(|cause| Error::new(cause).within("clusterIP"))?),
        };
        if let Some(other) =
            earlier.iter().find(|other| address.is_some() && other.address == address)
        {
            return Err(Error::new(format!("Service/{} has the same address", other.name)));
        }
        let service = Self {
            name,
            namespace: object.namespace,
            selector: spec.take_mapping("selector")?,
            stage: object.stage,
            address,
            is_sticky: spec.take("sessionAffinity") == "ClientIP",
            publishes_unready: spec.take_flag("publishNotReadyAddresses")? == Some(true),
            external_name,
            ports: spec.take_mappings("ports")?.into_iter().map(port).collect::<Result<_>>()?,
        };
        spec.retain(|key, value| key != "type" && value != "None");
        report.omissions.used_leftovers(&title, "", spec);
        Ok(service)
    }

    fn domain(&self) -> String {
        format!("{}.{}.{DOMAIN}", self.name, self.namespace)
    }

    fn selects(&self, workload: &Workload) -> Option<Pods> {
        let mut pods = Pods::All;
        for (key, wanted) in &self.selector {
            let (label, wanted) = (workload.labels.get(key)?.as_str()?, wanted.as_str()?);
            if let Some(prefix) = label.strip_suffix(INDEX) {
                let index = wanted.strip_prefix(prefix)?.parse().ok();
                pods = Pods::One(index.filter(|&index| index < workload.count)?);
            } else if label != wanted {
                return None;
            }
        }
        (!self.selector.is_empty() && self.namespace == workload.namespace).then_some(pods)
    }

    /// Returns each workload that it selects, with the host or the group that stands for those pods.
    fn pods<'w>(&self, workloads: &'w [Workload]) -> impl Iterator<Item = (&'w Workload, String)> {
        workloads.iter().filter_map(|workload| match self.selects(workload)? {
            Pods::All => Some((workload, workload.host.clone())),
            Pods::One(index) => Some((workload, workload.host_of(index))),
        })
    }

    /// Returns the `while` under which the workload's pods are its endpoints.
    fn condition(&self, workload: &Workload) -> &'static str {
        match (self.publishes_unready, workload.containers[0].role) {
            (false, _) => "ready",
            // The pod's own host can't tell when that container starts.
            (true, Role::InitApart) => "listed",
            (true, _) => "present",
        }
    }

    /// Returns the variables by which the workload's pods find it.
    pub fn links(&self, workload: &Workload) -> Vec<(String, String)> {
        let is_known = self.namespace == workload.namespace && self.stage <= Some(workload.stage);
        let Some(address) = self.address.filter(|_| is_known) else { return Vec::new() };
        let url = |port: &Port| format!("{}://{address}:{}", port.protocol, port.number);
        let mut all = vec![("SERVICE_HOST".into(), address.to_string())];
        if let Some(first) = self.ports.first() {
            all.extend([
                ("SERVICE_PORT".into(), first.number.to_string()),
                ("PORT".into(), url(first)),
            ]);
        }
        for port @ Port { name, protocol, number, .. } in &self.ports {
            all.extend(
                name.iter().map(|name| (format!("SERVICE_PORT_{name}"), number.to_string())),
            );
            let parts = [
                ("", url(port)),
                ("_PROTO", protocol.clone()),
                ("_PORT", number.to_string()),
                ("_ADDR", address.to_string()),
            ];
            all.extend(parts.map(|(end, value)| (format!("PORT_{number}_{protocol}{end}"), value)));
        }
        let variable =
            |key: String| format!("{}_{key}", self.name).to_ascii_uppercase().replace('-', "_");
        all.into_iter().map(|(key, value)| (variable(key), value)).collect()
    }

    /// Returns its entries of `dns.forwards`.
    pub fn forwards(&self, workloads: &[Workload]) -> Vec<Value> {
        let Some(address) = self.address else { return Vec::new() };
        let of_port = |port: &Port| {
            let (from, udp) =
                (format!("{address}:{}", port.number), (port.protocol == "udp").then_some(true));
            let all = Vec::from_iter(self.pods(workloads).filter_map(|(workload, hosts)| {
                Some(json!({
                    "from": from,
                    "udp": udp,
                    "hosts": hosts,
                    "port": port.target_in(workload)?,
                    "while": self.condition(workload),
                    "sticky": self.is_sticky.then_some(true),
                }))
            }));
            if all.is_empty() { vec![json!({ "from": from, "udp": udp })] } else { all }
        };
        self.ports.iter().filter(|port| port.protocol != "sctp").flat_map(of_port).collect()
    }

    /// Returns its entries of `dns.records`.
    pub fn records(&self, workloads: &[Workload]) -> Vec<Value> {
        let domain = self.domain();
        if let Some(name) = &self.external_name {
            return vec![record(&domain, "CNAME", name)];
        }
        let Some(address) = self.address else {
            let pods = self.pods(workloads);
            return pods
                .flat_map(|(workload, hosts)| self.of_endpoints(workload, &hosts))
                .collect();
        };
        let locations =
            self.ports.iter().filter_map(|port| self.location(port, port.number, &domain));
        let reversed =
            format!("{}.in-addr.arpa", Ipv4Addr::from_bits(address.to_bits().swap_bytes()));
        [record(&domain, "A", &address.to_string()), record(&reversed, "PTR", &domain)]
            .into_iter()
            .chain(locations)
            .collect()
    }

    /// Returns the records of a headless Service for `hosts`, which are of `workload`.
    fn of_endpoints(&self, workload: &Workload, hosts: &str) -> Vec<Value> {
        let own = match workload.names_its_host && workload.subdomain.as_ref() == Some(&self.name) {
            true => workload.hostname.replace(INDEX, "{index}"),
            false => "{dashed}".into(),
        };
        let own = format!("{own}.{}", self.domain());
        let mut all = Vec::from([&self.domain(), &own].map(|name| record(name, "A", "{address}")));
        all.extend(
            self.ports
                .iter()
                .filter_map(|port| self.location(port, port.target_in(workload)?, &own)),
        );
        for record in &mut all {
            (record["hosts"], record["while"]) = (json!(hosts), json!(self.condition(workload)));
        }
        all
    }

    /// Returns the SRV record of a port that has a name.
    fn location(&self, port: &Port, number: u32, target: &str) -> Option<Value> {
        let name = format!("_{}._{}.{}", port.name.as_ref()?, port.protocol, self.domain());
        Some(record(&name, "SRV", &format!("0 100 {number} {target}")))
    }
}

impl Port {
    /// A pod that lacks the named port is no endpoint of this one.
    fn target_in(&self, workload: &Workload) -> Option<u32> {
        let Some(target) = &self.target else { return Some(self.number) };
        let all = workload.containers.iter();
        let mut lasting =
            all.filter(|container| matches!(container.role, Role::Main | Role::Sidecar));
        lasting.find_map(|container| container.port(target, &self.protocol))
    }
}

/// Returns the entry of `dns.records` by which each of the workload's pods is known by its address.
pub fn record_of_pods(workload: &Workload) -> Value {
    let name = format!("{{dashed}}.{}.pod.cluster.local", workload.namespace);
    json!({ "name": name, "type": "A", "value": "{address}", "hosts": workload.host })
}

fn record(name: &str, kind: &str, value: &str) -> Value {
    json!({ "name": name, "type": kind, "value": value })
}
