//! Programs complain of addresses, and a scenario's author knows hosts by their names.

use std::net::IpAddr;
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::world::World;

const MAX_NAMED: usize = 8;

/// Adds a line that names the hosts whose addresses are in `text`. What a guest said stays as it is.
pub fn name_hosts_in(text: &mut String, world: World<'_>) {
    static CANDIDATES: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)[0-9]+(\.[0-9]+){3,}|[[:xdigit:]]{4}(:[[:xdigit:]]*){2,7}")
            .expect("valid")
    });
    let mut named = Vec::new();
    for found in CANDIDATES.find_iter(text) {
        // What follows the last colon may be a port.
        let found = found.as_str();
        let readings = [found, found.rsplit_once(':').map_or(found, |(address, _)| address)];
        let known = readings.into_iter().find_map(|address| {
            let host = world.host_at(address.parse::<IpAddr>().ok()?)?;
            Some(format!("{address} is {}", world.name(host)))
        });
        named.extend(known.filter(|it| named.len() < MAX_NAMED && !named.contains(it)));
    }
    if !named.is_empty() {
        *text += &format!("\n  ({})", named.join(", "));
    }
}
