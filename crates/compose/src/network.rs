//! Networks, as addresses and DNS names. All hosts are on one network.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use serde_json::{Value, json};
use tidelock_scenario::{escape_placeholders, is_dns_name};

use crate::omissions::Omissions;
use crate::project::{Project, Services};
use crate::service::Translator;
use crate::tree::{self, Keys, Take};
use crate::{RESOLVER, Result};

/// The subnet that Docker gives to a machine's first project. Software in containers often insists
/// on a private address.
const DEFAULT_SUBNET: Ipv4Addr = Ipv4Addr::new(172, 18, 0, 0);
/// RFC 1035, 2.3.4.
const MAX_LABEL_BYTES: usize = 63;

pub struct Addresses {
    pub first: String,
    pub has_ipv6: bool,
}

impl Addresses {
    pub fn of(project: &mut Project, omissions: &mut Omissions) -> Self {
        let (mut subnets, mut has_ipv6) = (Vec::new(), false);
        for (name, network) in &mut project.networks {
            let (Some(keys), place) = (network.as_object_mut(), format!("network {name}")) else {
                continue;
            };
            has_ipv6 |= keys.take("enable_ipv6") == "true";
            let ranges = keys.take("ipam")["config"].as_array().cloned().unwrap_or_default();
            subnets.extend(ranges.iter().filter_map(|range| {
                range["subnet"].as_str()?.split('/').next()?.parse::<Ipv4Addr>().ok()
            }));
            for mut range in ranges.into_iter().filter_map(|it| tree::mapping(it).ok()) {
                range.remove("subnet");
                omissions.leftovers_below(&place, "ipam.config.", &range);
            }
            // These say how an engine makes the network, and nothing that a service could tell.
            let mut rest = keys.clone();
            rest.retain(|key, _| !["name", "driver", "internal", "attachable"].contains(&&**key));
            omissions.leftovers(&place, &rest);
        }
        for subnet in subnets.iter().skip(1) {
            let reason = "hosts with no fixed address get one in the first subnet";
            omissions.add(&subnet.to_string(), "subnet", reason);
        }
        // The first address of a subnet is its gateway's.
        let first = subnets.first().unwrap_or(&DEFAULT_SUBNET).to_bits().saturating_add(2);
        Self { first: Ipv4Addr::from_bits(first).to_string(), has_ipv6 }
    }
}

/// Returns the text of an `/etc/resolv.conf`.
pub fn resolver_file(search: &[String], servers: &[String], options: &[String]) -> String {
    let line = |key, words: &[String]| {
        if words.is_empty() { String::new() } else { format!("{key} {}\n", words.join(" ")) }
    };
    let servers = String::from_iter(servers.chunks(1).map(|server| line("nameserver", server)));
    line("search", search) + &servers + &line("options", options)
}

/// What Docker calls the network that the Compose file lists under `key`.
fn network_name(project: &Project, key: &str) -> String {
    let written = project.networks.get(key).unwrap_or(&Value::Null);
    match written["name"].as_str() {
        Some(name) => name.into(),
        None if written["external"] == "true" => key.into(),
        None => format!("{}_{key}", project.name),
    }
}

/// Gives their `networks` to those of the `hosts` that some other couldn't reach.
pub fn mark_separate(
    services: &Services,
    hosts: &mut Keys,
    project: &Project,
    omissions: &mut Omissions,
) {
    let networks_of = |(name, service): (&String, &Keys)| {
        let keys = service["networks"].as_object().into_iter().flat_map(Keys::keys);
        let names = BTreeSet::from_iter(keys.map(|key| network_name(project, key)));
        let names = match service.get("network_mode").and_then(Value::as_str) {
            Some("none") => [format!("only {name}")].into(),
            // It may reach any other by a published port.
            Some(_) => return None,
            None if names.is_empty() => [network_name(project, "default")].into(),
            None => names,
        };
        Some((name.clone(), names))
    };
    let running = services.iter().filter(|(name, _)| hosts.contains_key(*name));
    let all = Vec::from_iter(running.filter_map(networks_of));
    for (name, own) in &all {
        if all.iter().any(|(_, other)| other.is_disjoint(own)) {
            hosts[name]["processes"][0]["container"]["networks"] = json!(own);
            let reason =
                "all hosts reach each other, so a run stops if two with no network in common talk";
            omissions.add(name, "networks", reason);
        }
    }
}

/// The replicas of `web` are the hosts `web0`, `web1` and so on. If a service has such a name, theirs gives way.
pub fn rename_clashing(hosts: &mut Keys, omissions: &mut Omissions) {
    let clashes = |(name, host): &(&String, &Value)| {
        let mut indices = hosts.keys().filter_map(|other| other.strip_prefix(*name)?.parse().ok());
        indices.any(|index: u64| host["count"].as_u64().is_some_and(|count| index < count))
    };
    for old in Vec::from_iter(hosts.iter().filter(clashes).map(|(name, _)| name.clone())) {
        let (new, mut host) = (format!("{old}-replica"), hosts[&old].clone());
        if hosts.contains_key(&new) {
            continue;
        }
        host["aliases"] =
            tree::list(host["aliases"].take()).into_iter().chain([json!(old)]).collect();
        hosts.remove(&old);
        hosts.insert(new.clone(), host);
        let lists =
            hosts.values_mut().filter_map(|host| host["processes"][0]["after"].as_array_mut());
        for word in lists.flatten() {
            let rest = word.as_str().and_then(|word| word.strip_prefix(&old));
            if let Some(rest @ ("" | ":started")) = rest {
                *word = json!(format!("{new}{rest}"));
            }
        }
        omissions.add(
            &old,
            "scale",
            format!("a replica would have a service's name, so its group is `{new}`"),
        );
    }
}

impl Translator<'_> {
    /// The host's keys for its address and its names. `linked` are the aliases that others' `links` give it.
    pub(crate) fn identity_on_network(&mut self, linked: &[String]) -> Result<Value> {
        let (mut aliases, mut addresses, mut joined) = (Vec::new(), Vec::new(), Vec::new());
        for (key, network) in self.keys.take_mapping("networks")? {
            let mut network = tree::mapping(network)?;
            joined.push((key, network.take_texts("aliases")?));
            addresses.extend(network.take_text("ipv4_address")?);
            self.omissions.leftovers_below(self.name, "networks.", &network);
        }
        for address in addresses.iter().skip(2) {
            self.omit(
                "ipv4_address",
                format!("a host has at most two addresses, so {address} is left out"),
            );
        }
        if let Some(mode) = self.keys.take_text("network_mode")?.filter(|mode| mode != "bridge") {
            let reason =
                format!("in place of `{mode}`, it has its own address and its own localhost");
            self.omit("network_mode", reason);
        }
        let (hostname, domain) =
            (self.take_unless_empty("hostname")?, self.take_unless_empty("domainname")?);
        if hostname.is_none() && domain.is_some() {
            self.omit("domainname", "it is used only together with a `hostname`");
        }
        aliases.extend(hostname.clone());
        aliases
            .extend(hostname.iter().zip(domain).map(|(host, domain)| format!("{host}.{domain}")));
        let numbered = format!("{}-{}-{{index+1}}", self.project.name, self.name);
        let container = self.take_unless_empty("container_name")?;
        let numbered = Some(numbered.trim_start_matches('-').into());
        aliases.extend(container.or(numbered.filter(|it: &String| it.len() <= MAX_LABEL_BYTES)));
        aliases.push(self.name.into());
        if joined.is_empty() {
            joined.push(("default".into(), Vec::new()));
        }
        let mut aliases = self.names_on(&joined, &aliases);
        aliases.extend(linked.iter().cloned());
        aliases.remove(self.name);
        Ok(
            json!({ "ip_addr": addresses.first(), "secondary_ip_addr": addresses.get(1), "hostname": hostname, "aliases": aliases }),
        )
    }

    /// Docker's resolver knows each name of a container by itself, and with its network's name appended.
    /// `joined` has each network's key with the aliases there, and `common` the names on all of them.
    fn names_on(&self, joined: &[(String, Vec<String>)], common: &[String]) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        for (key, aliases) in joined {
            let network = network_name(self.project, key);
            for name in aliases.iter().chain(common) {
                names.insert(name.clone());
                names.extend(is_dns_name(&network).then(|| format!("{name}.{network}")));
            }
        }
        names
    }

    /// The text of an `/etc/resolv.conf` with `dns_search` and `dns_opt` in it, if there are any.
    pub(crate) fn own_resolver_file(&mut self) -> Result<Option<String>> {
        let (mut search, mut options) =
            (self.keys.take_texts("dns_search")?, self.keys.take_texts("dns_opt")?);
        search.retain(|domain| !matches!(&**domain, "" | "."));
        if search.is_empty() && options.is_empty() {
            return Ok(None);
        }
        if !options.iter().any(|option| option.starts_with("ndots:")) {
            options.push("ndots:0".into());
        }
        Ok(Some(escape_placeholders(&resolver_file(&search, &[RESOLVER.into()], &options))))
    }

    /// The text of an `/etc/hosts` with `extra_hosts` in it, if there are any.
    pub(crate) fn hosts_file(&mut self, hostname: &str) -> Result<Option<String>> {
        let mut extra = String::new();
        for (name, addresses) in self.keys.take_mapping("extra_hosts")? {
            for address in tree::list(addresses).into_iter().map(tree::text) {
                match address?.trim_matches(['[', ']']) {
                    "host-gateway" => {
                        self.omit("extra_hosts", format!("`{name}` would be the real machine"));
                    }
                    address => extra += &escape_placeholders(&format!("{address} {name}\n")),
                }
            }
        }
        let own = format!("127.0.0.1 localhost\n::1 localhost\n{{address}} {hostname}\n");
        Ok((!extra.is_empty()).then(|| own + &extra))
    }
}
