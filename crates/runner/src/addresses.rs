//! Programs complain of addresses, and a scenario's author knows hosts by their names.

use std::net::IpAddr;
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::HostId;
use tidelock_protocol::world::World;

const MAX_NAMED: usize = 8;

/// Returns each address in `text` that is a host's, with that host.
pub fn hosts_at_addresses_in<'a>(
    text: &'a str,
    world: World<'a>,
) -> impl Iterator<Item = (&'a str, HostId)> {
    static CANDIDATES: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)[0-9]+(\.[0-9]+){3,}|[[:xdigit:]]{4}(:[[:xdigit:]]*){2,7}")
            .expect("valid")
    });
    CANDIDATES.find_iter(text).filter_map(move |found| {
        // What follows the last colon may be a port.
        let found = found.as_str();
        let readings = [found, found.rsplit_once(':').map_or(found, |(address, _)| address)];
        readings
            .into_iter()
            .find_map(|address| Some((address, world.host_at(address.parse::<IpAddr>().ok()?)?)))
    })
}

/// Adds a line that names the hosts whose addresses are in `text`. What a guest said stays as it is.
pub fn name_hosts_in(text: &mut String, world: World<'_>) {
    let mut named = Vec::new();
    for (address, host) in hosts_at_addresses_in(text, world) {
        let known = format!("{address} is {}", world.name(host));
        if named.len() < MAX_NAMED && !named.contains(&known) {
            named.push(known);
        }
    }
    if !named.is_empty() {
        *text += &format!("\n  ({})", named.join(", "));
    }
}
