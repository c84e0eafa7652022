//! A pod's `/etc/resolv.conf`, by its `dnsPolicy` and its `dnsConfig`.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use super::services::DOMAIN;
use super::workload::Workload;
use super::{Cluster, RESOLVER, Report};
use crate::tree::{Keys, Take};
use crate::{Error, Result};

/// Nothing answers here. A node's own name server knows only names outside the simulation.
const NODES_RESOLVER: &str = "127.0.0.53";

/// Takes those keys from the pod's `spec`, and returns the file's text.
pub fn configuration(
    workload: &Workload,
    spec: &mut Keys,
    cluster: &Cluster,
    report: &mut Report<'_>,
) -> Result<String> {
    let mut config = spec.take_mapping("dnsConfig")?;
    let is_on_node = spec.get("hostNetwork").is_some_and(|flag| flag == "true");
    let asks_cluster = match spec.take_text("dnsPolicy")?.unwrap_or_default().as_str() {
        "" | "ClusterFirst" => !is_on_node,
        "ClusterFirstWithHostNet" => true,
        "Default" | "None" => false,
        other => return Err(Error::new(format!("`{other}` is no DNS policy"))),
    };
    let (mut servers, mut search, mut options) = (Vec::new(), Vec::new(), BTreeMap::new());
    if asks_cluster {
        servers.push(String::from(RESOLVER));
        search.push(format!("{}.{DOMAIN} {DOMAIN} cluster.local", workload.namespace));
        options.insert(String::from("ndots"), String::from(":5"));
    }
    for server in config.take_texts("nameservers")? {
        let is_inside = |address: Ipv4Addr| {
            address.is_loopback() || cluster.services.iter().any(|it| it.address == Some(address))
        };
        if server == RESOLVER || server.parse().is_ok_and(is_inside) {
            servers.push(server);
        } else if !servers.is_empty() {
            let reason = "another name server comes first, and these are outside the simulation";
            report.omissions.add(&workload.host, "dnsConfig.nameservers", reason);
        } else {
            let reason = format!(
                "{server} is outside the simulation; without it, the pod asks the cluster's name server"
            );
            report.refuse(&format!("{}/dnsConfig.nameservers", workload.host), reason);
            servers.push(RESOLVER.into());
        }
    }
    // Some resolvers take a file with no server for a broken one.
    servers.extend(servers.is_empty().then(|| NODES_RESOLVER.into()));
    search.extend(config.take_texts("searches")?);
    for mut option in config.take_mappings("options")? {
        let value = option.take_text("value")?.filter(|value| !value.is_empty());
        options.insert(
            option.take_required("name")?,
            value.map_or(String::new(), |it| format!(":{it}")),
        );
    }
    report.omissions.used_leftovers(&workload.host, "dnsConfig.", config);
    let options = Vec::from_iter(options.iter().map(|(name, value)| format!("{name}{value}")));
    Ok(crate::network::resolver_file(&search, &servers, &options))
}
