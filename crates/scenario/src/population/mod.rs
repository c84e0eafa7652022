//! What a seed decides about the hosts themselves: where each is, whether it is behind a router of its own, and
//! which version it runs. Their names and ids are the same in every seed.
//!
//! A scenario holds the draws of its own seed, and is [built again](Scenario::for_seed) for any other.

pub mod churn;
pub mod map;
mod routers;
mod selection;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::lifecycle::Absence;

use self::map::Map;
pub use self::routers::OwnNat;
use crate::document::{Document, parameters};
use crate::error::{Mistake, Result};
use crate::frozen::Draw;
use crate::hosts::Hosts;
use crate::lifecycle::versions::ORIGINAL;
use crate::{Error, Scenario, files, reader_of};

/// What one host has drawn, apart from its link.
#[derive(Clone, Default)]
pub struct HostDraws {
    /// Its node in the graph, if its entry gives it one.
    pub node: Option<u32>,
    /// Where it is on the map: `REGION/SITE`, or just a region.
    pub place: Option<String>,
    pub version: Option<String>,
    pub lacks_ipv6: bool,
    /// Both a host with an `own_nat` and its router have this.
    pub own_nat: Option<OwnNat>,
    /// Only [`Scenario::draws_of_hosts`] fills these in.
    pub absences: Vec<Absence>,
}

impl Scenario {
    /// Returns the scenario with the hosts that `seed` draws, unless it has those already.
    pub(crate) fn for_seed(&self, seed: u64) -> Result<Option<Self>, Error> {
        let hosts = &self.hosts;
        let draws = [
            (Draw::Population, hosts.seed),
            (Draw::SeedPlaceholder, hosts.shown_seed),
            (Draw::PickPlaceholder, hosts.seed_of_picks),
        ];
        let differs = draws
            .into_iter()
            .any(|(draw, made)| made != self.seed_of(draw, seed) && self.makes(draw));
        differs.then(|| self.built_for(seed)).transpose()
    }

    pub(crate) fn built_for(&self, seed: u64) -> Result<Self, Error> {
        let (text, course) = (self.text.clone(), self.course.clone());
        let mut built = Self::build_for(
            Some(self.seed_of(Draw::Population, seed)),
            self.edition,
            text,
            &self.path,
            course,
            reader_of(&self.side_files),
        )?;
        built.hosts.shown_seed = self.seed_of(Draw::SeedPlaceholder, seed);
        built.hosts.seed_of_picks = self.seed_of(Draw::PickPlaceholder, seed);
        Ok(built)
    }

    pub(crate) fn has_drawn_population(&self) -> bool {
        let mut entries = self.document.hosts.0.iter().map(|(_, host)| host);
        !self.hosts.map.places.is_empty()
            || self
                .document
                .all_settings()
                .any(|given| given.ipv6.is_some_and(|has| has.only().is_none()))
            || entries.any(|host| {
                let has_drawn_node =
                    host.network_node_id.as_ref().is_some_and(|nodes| nodes.only().is_none());
                has_drawn_node || host.version.is_some() || host.own_nat.is_some()
            })
    }

    /// Whether `test` holds for the scenario's text, or for that of one of its hosts' files.
    pub(crate) fn any_text(&self, test: impl Fn(&str) -> bool) -> bool {
        let mut texts = files::all_written(&self.document).filter_map(|(_, file)| {
            let template = file.template.as_ref().map(|name| &self.side_files[&name.value][..]);
            template.or(file.text.as_ref().map(|text| text.as_bytes())).map(String::from_utf8_lossy)
        });
        test(&parameters::filled(&self.text)) || texts.any(|text| test(&text))
    }

    /// Returns what each host draws from `seed`, in order of id.
    pub fn draws_of_hosts(&self, seed: u64) -> Result<Vec<HostDraws>, Error> {
        let drawn = self.for_seed(seed)?;
        let scenario = drawn.as_ref().unwrap_or(self);
        let absences =
            scenario.absences(seed).map_err(|mistake| mistake.in_file(&self.path, &self.text))?;
        let both = scenario.hosts.all.iter().zip(absences);
        Ok(both.map(|(host, absences)| HostDraws { absences, ..host.draws.clone() }).collect())
    }
}

impl Hosts {
    /// Returns the hosts of `document` with all their draws.
    pub(crate) fn draw(document: &Document, map: Map, seed: u64) -> Result<Self> {
        let mut hosts = Self::expand(document)?;
        validate(document, &map)?;
        for host in &mut hosts.all {
            let (written, name) = (host.written(document), &host.name);
            let stream = |purpose| Random::new(seed, name, purpose);
            let nodes = match &written.region {
                Some(regions) => {
                    map.nodes_in(&regions.draw(&mut stream("region")).0, &regions.bytes)?
                }
                None if host.gateway.is_none() && written.router_of.is_none() => {
                    Vec::from_iter(0..map.places.len() as u32)
                }
                None => Vec::new(),
            };
            let site = nodes.get(stream("site").below(nodes.len() as u64) as usize).copied();
            let given = written.network_node_id.as_ref();
            host.draws = HostDraws {
                node: given.map(|nodes| nodes.draw(&mut stream("node")).of(host.index)).or(site),
                place: None,
                lacks_ipv6: document
                    .setting(written, |given| given.ipv6)
                    .is_some_and(|has| !has.draw(&mut stream("IPv6")).0),
                absences: Vec::new(),
                version: written
                    .version
                    .as_ref()
                    .map(|names| names.draw(&mut stream("version")).0.clone()),
                own_nat: written.own_nat.as_ref().map(|kinds| *kinds.draw(&mut stream("own NAT"))),
            };
        }
        hosts.put_behind_routers(document);
        for id in 0..hosts.all.len() {
            let node = hosts.placed_with(&hosts.all[id]).draws.node;
            hosts.all[id].draws.place =
                node.and_then(|node| map.places.get(node as usize)).cloned();
        }
        (hosts.seed, hosts.shown_seed, hosts.seed_of_picks, hosts.map) = (seed, seed, seed, map);
        Ok(hosts)
    }
}

/// Checks every alternative, and not only those that one seed draws.
fn validate(document: &Document, map: &Map) -> Result<()> {
    for (_, host) in &document.hosts.0 {
        if let Some(regions) = &host.region {
            if host.network_node_id.is_some() {
                return Err(regions
                    .mistake("a host has either a `region` or a `network_node_id`", "remove one"));
            }
            for region in regions.alternatives() {
                map.nodes_in(&region.0, &regions.bytes)?;
            }
        }
        if let Some(names) = &host.version {
            let known = || host.versions().map(|(name, _)| name.as_str()).chain([ORIGINAL]);
            if let Some(name) =
                names.alternatives().find(|name| known().all(|known| known != name.0))
            {
                return Err(Mistake::unknown(names.bytes.clone(), "version", &name.0, known()));
            }
        }
        if let Some(kinds) =
            host.own_nat.as_ref().filter(|_| host.nat.is_some() || host.secondary_ip_addr.is_some())
        {
            let message = "a NAT, or a host with two addresses, can't have a router of its own";
            return Err(kinds.mistake(message, "put it `behind` a NAT that the scenario lists"));
        }
    }
    Ok(())
}
