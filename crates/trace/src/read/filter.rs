//! Which part of a run to read. Hosts and times choose blocks, so the rest is never unpacked.

use std::net::{IpAddr, SocketAddr};

use tidelock_protocol::{HostId, Instant};

use super::merge::merge;
use super::{Cursor, Entry, Item, Run};
use crate::headers::Headers;
use crate::{Error, Result};

/// The default lets everything through.
#[derive(Clone, Debug)]
pub struct Filter {
    /// Empty for all.
    pub hosts: Vec<HostId>,
    pub from: Instant,
    pub to: Instant,
    pub process: Option<u32>,
    /// Syscall numbers; empty for all.
    pub calls: Vec<u16>,
    /// Calls that have this descriptor as an argument.
    pub descriptor: Option<i32>,
    pub connection: Option<Connection>,
}

/// Packets either way between two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection(pub [AddressPattern; 2]);

/// What is `None` matches anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddressPattern {
    pub host: Option<HostId>,
    pub port: Option<u16>,
}

impl Default for Filter {
    fn default() -> Self {
        Self {
            hosts: Vec::new(),
            from: Instant::ZERO,
            to: Instant::NEVER,
            process: None,
            calls: Vec::new(),
            descriptor: None,
            connection: None,
        }
    }
}

impl Filter {
    pub fn covers(&self, at: Instant) -> bool {
        (self.from..=self.to).contains(&at)
    }

    pub fn has_process(&self, process: u32) -> bool {
        self.process.is_none_or(|wanted| wanted == process)
    }
}

impl Connection {
    /// Reads `END` or `END,END`, where an end is `HOST`, `HOST:PORT` or `:PORT`, and a host is a
    /// name or an address.
    pub fn parse(run: &Run, text: &str) -> Result<Self> {
        let (first, second) = text.split_once(',').unwrap_or((text, ""));
        Ok(Self([
            AddressPattern::parse(run, first.trim())?,
            AddressPattern::parse(run, second.trim())?,
        ]))
    }

    pub fn has(&self, source: HostId, destination: HostId, headers: &Headers) -> bool {
        let fits = |from: AddressPattern, to: AddressPattern| {
            from.is(source, headers.source.port()) && to.is(destination, headers.destination.port())
        };
        let [first, second] = self.0;
        fits(first, second) || fits(second, first)
    }
}

impl AddressPattern {
    fn parse(run: &Run, text: &str) -> Result<Self> {
        let unknown = |kind, name: &str| Error::Unknown { kind, name: name.into() };
        let at = |address| run.world().host_at(address).ok_or_else(|| unknown("host", text));
        if let Ok(address) = text.parse::<SocketAddr>() {
            return Ok(Self { host: Some(at(address.ip())?), port: Some(address.port()) });
        }
        if let Ok(address) = text.parse::<IpAddr>() {
            return Ok(Self { host: Some(at(address)?), port: None });
        }
        let (name, port) = text.split_once(':').unwrap_or((text, ""));
        let number = (!port.is_empty()).then(|| port.parse().map_err(|_| unknown("port", port)));
        let host = (!name.is_empty()).then(|| run.host(name));
        Ok(Self { host: host.transpose()?, port: number.transpose()? })
    }

    fn is(self, host: HostId, port: u16) -> bool {
        self.host.is_none_or(|it| it == host) && self.port.is_none_or(|it| it == port)
    }
}

impl Run {
    /// The hosts with these names, in the run's order. A name that ends in `*` is a prefix.
    pub fn hosts_named(&self, names: &[String]) -> Result<Vec<HostId>> {
        let mut hosts = Vec::new();
        for name in names {
            let before = hosts.len();
            if let Some(prefix) = name.strip_suffix('*') {
                hosts.extend(self.world().hosts().filter(|&it| self.name(it).starts_with(prefix)));
            }
            if hosts.len() == before {
                hosts.push(self.host(name)?);
            }
        }
        hosts.sort_unstable();
        hosts.dedup();
        Ok(hosts)
    }

    /// A cursor for each of the filter's hosts, over about the filter's times.
    pub fn cursors(&self, filter: &Filter) -> impl Iterator<Item = (HostId, Cursor<'_>)> + use<'_> {
        let hosts = if filter.hosts.is_empty() { self.hosts() } else { filter.hosts.clone() };
        let (from, to) = (filter.from, filter.to);
        hosts.into_iter().map(move |host| (host, self.records_between(host, from, to)))
    }

    /// Gives `take` what `pick` makes of the records at the filter's hosts and times, in order of time.
    pub(crate) fn merged<T: Item>(
        &self,
        filter: &Filter,
        pick: impl Fn(HostId, &Entry<'_>) -> Option<T> + Sync,
        mut take: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        merge(
            self.cursors(filter),
            |host, entry| filter.covers(entry.at).then(|| pick(host, entry)).flatten(),
            |item| take(item).map(|()| true),
        )
    }
}
