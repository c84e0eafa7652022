//! The hosts that a reader should see first, and the picture of who talks to whom.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidelock_protocol::HostId;
use tidelock_runner::hosts_at_addresses_in;
use tidelock_trace::Run;
use tidelock_trace::connections::Overlay;

/// As many as the timeline has on a page.
const MAX_NEAR: usize = 24;
/// A larger overlay is drawn only around the hosts that matter.
const MAX_DRAWN_HOSTS: usize = 300;
const MAX_DRAWN_EDGES: usize = 4000;

#[derive(Serialize)]
pub struct Neighbourhood {
    /// The host of `--around`.
    centre: Option<HostId>,
    /// Those that the first failure names, besides its own.
    named: Vec<HostId>,
    /// The centre and its peers, the busiest first; or else the first failure's host and those that it names.
    pub near: Vec<HostId>,
    description: String,
    is_whole: bool,
    drawn_hosts: Vec<HostId>,
    /// Each with its bytes.
    drawn_edges: Vec<([HostId; 2], u64)>,
}

impl Neighbourhood {
    /// `blamed` is the first failure's host, whose `last_words` these are.
    pub fn of(
        run: &Run,
        overlay: &Overlay,
        centre: Option<HostId>,
        blamed: Option<HostId>,
        last_words: &str,
    ) -> Self {
        let failure = run.manifest().verdict.failures.first();
        let text =
            failure.map(|failure| format!("{}\n{last_words}", failure.text)).unwrap_or_default();
        let mut named = hosts_in(run, &text);
        named.retain(|&host| Some(host) != blamed);

        let mut peers = overlay.peers();
        for own in peers.values_mut() {
            own.sort_by_key(|&(_, bytes)| Reverse(bytes));
        }
        let peers_of = |host: &HostId| peers.get(host).into_iter().flatten().map(|&(peer, _)| peer);
        let near = match centre {
            Some(centre) => {
                let its_named = named.iter().copied().filter(|_| Some(centre) == blamed);
                distinct([centre].into_iter().chain(its_named).chain(peers_of(&centre)), MAX_NEAR)
            }
            None => distinct(blamed.into_iter().chain(named.iter().copied()), MAX_NEAR),
        };
        let is_whole =
            overlay.members.len() <= MAX_DRAWN_HOSTS && overlay.edges.len() <= MAX_DRAWN_EDGES;
        let drawn_hosts = if is_whole {
            overlay.members.clone()
        } else {
            let busiest = peers.iter().max_by_key(|(_, own)| own.len()).map(|(&host, _)| host);
            let hubs =
                Vec::from_iter(near.iter().copied().chain(busiest.filter(|_| near.is_empty())));
            let share = (2 * MAX_NEAR / hubs.len().max(1)).max(1);
            let around =
                hubs.iter().flat_map(|hub| [*hub].into_iter().chain(peers_of(hub).take(share)));
            distinct(around, MAX_DRAWN_HOSTS)
        };
        let is_drawn = BTreeSet::from_iter(&drawn_hosts);
        let edges = overlay
            .edges
            .iter()
            .filter(|edge| edge.hosts.iter().all(|host| is_drawn.contains(host)));
        let drawn_edges =
            edges.map(|edge| (edge.hosts, edge.bytes[0].saturating_add(edge.bytes[1]))).collect();
        Self {
            centre,
            named,
            near,
            description: overlay.describe(run),
            is_whole,
            drawn_hosts,
            drawn_edges,
        }
    }
}

fn distinct(hosts: impl Iterator<Item = HostId>, most: usize) -> Vec<HostId> {
    let mut seen = BTreeSet::new();
    hosts.filter(|&host| seen.insert(host)).take(most).collect()
}

/// Returns the hosts whose addresses or names are in `text`.
fn hosts_in(run: &Run, text: &str) -> Vec<HostId> {
    let by_name = BTreeMap::from_iter(run.hosts().into_iter().map(|host| (run.name(host), host)));
    let words =
        text.split(|letter: char| !letter.is_ascii_alphanumeric() && !"-_".contains(letter));
    let by_address = hosts_at_addresses_in(text, run.world()).map(|(_, host)| host);
    distinct(by_address.chain(words.filter_map(|word| by_name.get(word).copied())), MAX_NEAR)
}
