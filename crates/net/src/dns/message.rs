//! From a query to its answer: RFC 1035, with AAAA (RFC 3596) and EDNS (RFC 6891).

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::cell::Cell;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use core::ops::RangeInclusive;

use tidelock_protocol::HostId;
use tidelock_protocol::world::zone::{Data, Endpoint, Entry, encode_name};
use tidelock_protocol::world::{World, ipv6_for};

use crate::node::Pods;
use crate::wire::u16_at;

const HEADER_BYTES: usize = 12;
const MAX_NAME_BYTES: usize = 255;
const MAX_LABEL_BYTES: u8 = 63;
const TIME_TO_LIVE_SECS: u32 = 60;

/// RFC 1035, 4.2.1, and what [`OUR_OPT`] offers.
const MAX_DATAGRAM_BYTES: RangeInclusive<usize> = 512..=1232;
/// A longer list of addresses is cut to this, so that any answer fits a socket's buffer.
const MAX_ADDRESSES: usize = 256;
const MAX_CANONICAL_NAMES: usize = 8;

const RESPONSE: u16 = 0x8000;
const OPCODE: u16 = 0x7800;
const AUTHORITATIVE: u16 = 0x0400;
const TRUNCATED: u16 = 0x0200;
const RECURSION_DESIRED: u16 = 0x0100;
const RECURSION_AVAILABLE: u16 = 0x0080;

const A: u16 = 1;
const CNAME: u16 = 5;
const PTR: u16 = 12;
const AAAA: u16 = 28;
const OPT: u8 = 41;
const ANY: u16 = 255;
const INTERNET: u16 = 1;

/// A pointer to the name in the question.
const QUESTIONED_NAME: u16 = 0xc000 | HEADER_BYTES as u16;

/// An OPT record that offers 1,232 bytes and has no options.
const OUR_OPT: [u8; 11] = [0, 0, OPT, 0x04, 0xd0, 0, 0, 0, 0, 0, 0];

#[derive(Clone, Copy)]
enum Failure {
    Malformed = 1,
    Server = 2,
    NoSuchName = 3,
    NotImplemented = 4,
}

/// A record's type and data.
type Record = (u16, Vec<u8>);

struct Question<'a> {
    /// Lower case, without the last dot.
    name: String,
    kind: u16,
    class: u16,
    /// As it was sent, for some clients check that its case comes back unchanged.
    bytes: &'a [u8],
}

impl<'a> Question<'a> {
    fn parse(body: &'a [u8]) -> Option<Self> {
        let (mut name, mut rest) = (String::new(), body);
        loop {
            let length = *rest.split_off_first().filter(|&&length| length <= MAX_LABEL_BYTES)?;
            if length == 0 {
                break;
            }
            name.extend(
                rest.split_off(..length.into())?
                    .iter()
                    .map(|byte| char::from(byte.to_ascii_lowercase())),
            );
            name.push('.');
        }
        name.pop();
        let name_bytes = Some(body.len() - rest.len()).filter(|&bytes| bytes <= MAX_NAME_BYTES)?;
        let fields = rest.get(..4)?;
        Some(Self {
            name,
            kind: u16_at(fields, 0),
            class: u16_at(fields, 2),
            bytes: &body[..name_bytes + 4],
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    Udp,
    Tcp,
}

/// Every host of the world, the scenario's other names, and `localhost`.
pub struct Zone<'a> {
    pub world: World<'a>,
    /// The hosts whose addresses are no longer those of the world.
    pub moved: &'a BTreeMap<HostId, Ipv4Addr>,
    pub pods: Option<&'a Pods>,
    /// The host that asks.
    pub host: HostId,
    pub is_failing: bool,
    /// A query has met that failure.
    pub has_failed: Cell<bool>,
}

impl<'a> Zone<'a> {
    /// `None` if `query` isn't one.
    pub fn answer(&self, query: &[u8], transport: Transport) -> Option<Vec<u8>> {
        let (header, body) = query.split_at_checked(HEADER_BYTES)?;
        let flags = Some(u16_at(header, 2)).filter(|flags| flags & RESPONSE == 0)?;
        let question = Question::parse(body).filter(|_| u16_at(header, 4) == 1);
        let records = match &question {
            _ if flags & OPCODE != 0 => Err(Failure::NotImplemented),
            None => Err(Failure::Malformed),
            Some(_) if self.is_failing => {
                self.has_failed.set(true);
                Err(Failure::Server)
            }
            Some(question) => self.look_up(question),
        };
        let (code, records) =
            records.map_or_else(|failure| (failure as u16, Vec::new()), |found| (0, found));
        let echoed = question.map_or(&[][..], |question| question.bytes);
        let has_opt = u16_at(header, 10) > 0 && body[echoed.len()..].starts_with(&[0, 0, OPT]);
        let mut flags =
            flags & (OPCODE | RECURSION_DESIRED) | RESPONSE | AUTHORITATIVE | RECURSION_AVAILABLE;
        let offered = body[echoed.len()..].get(3..5).filter(|_| has_opt).map(|it| u16_at(it, 0));
        let room = usize::from(offered.unwrap_or(0))
            .clamp(*MAX_DATAGRAM_BYTES.start(), *MAX_DATAGRAM_BYTES.end());
        let (mut count, mut section) = (records.len() as u16, records.concat());
        let others_bytes = HEADER_BYTES + echoed.len() + usize::from(has_opt) * OUR_OPT.len();
        if transport == Transport::Udp && others_bytes + section.len() > room {
            // Some clients never try again over TCP, so they get as many whole records as fit.
            let (mut used, mut fitting) = (others_bytes, records);
            fitting.retain(|record| {
                used += record.len();
                used <= room
            });
            (flags, count, section) = (flags | TRUNCATED, fitting.len() as u16, fitting.concat());
        }
        let counts = [u16::from(!echoed.is_empty()), count, 0, has_opt.into()];

        let mut answer = Vec::new();
        answer.extend(
            [u16_at(header, 0), flags | code].into_iter().chain(counts).flat_map(u16::to_be_bytes),
        );
        answer.extend(echoed);
        answer.extend(section);
        if has_opt {
            answer.extend(OUR_OPT);
        }
        Some(answer)
    }

    /// The encoded records of the answer. A name that has no record of the type gives none, and no
    /// failure. A CNAME is followed: RFC 1034, 4.3.2.
    fn look_up(&self, question: &Question) -> Result<Vec<Vec<u8>>, Failure> {
        let is_wanted = |kind| [kind, ANY].contains(&question.kind) && question.class == INTERNET;
        let (mut name, mut owner) =
            (question.name.as_str(), QUESTIONED_NAME.to_be_bytes().to_vec());
        let mut answers = Vec::new();
        for _ in 0..MAX_CANONICAL_NAMES {
            let canonical = self.entries_for(name).find_map(|data| match data {
                Data::CanonicalName(canonical) => Some(canonical),
                _ => None,
            });
            let Some(canonical) = canonical else {
                let records = self.records_of(name).ok_or(Failure::NoSuchName)?;
                let wanted = records.into_iter().filter(|record| is_wanted(record.0));
                answers.extend(wanted.map(|record| encode_record(&owner, record)));
                return Ok(answers);
            };
            answers.push(encode_record(&owner, (CNAME, encode_name(canonical))));
            if is_wanted(CNAME) {
                return Ok(answers);
            }
            (name, owner) = (canonical, encode_name(canonical));
        }
        Err(Failure::Server)
    }

    /// The scenario's entries for `name`. If it has none and is no host's, those of the longest
    /// wildcard that covers it.
    fn entries_for(&self, name: &str) -> impl Iterator<Item = Data<'a>> + use<'a> {
        let zone = self.world.zone();
        let covers = |entry: &Entry| {
            entry.name.strip_prefix('*').is_some_and(|it| name.ends_with(it))
                && self.world.resolve(name).is_none()
        };
        let wildcard = || zone.entries().filter(covers).max_by_key(|entry| entry.name.len());
        let best = zone.entries().find(|entry| entry.name == name).or_else(wildcard);
        let best = best.map(|entry| entry.name);
        zone.entries().filter(move |entry| Some(entry.name) == best).map(|entry| entry.data)
    }

    fn records_of(&self, name: &str) -> Option<Vec<Record>> {
        let named = self.world.resolve(name).filter(|&host| !self.hides_name_of(host));
        let (mut hosts, mut records) = (Vec::from_iter(named), Vec::new());
        for data in self.entries_for(name) {
            match data {
                Data::Pods { first, .. } if self.hides_name_of(HostId(first)) => {}
                Data::OfEndpoint { endpoint, .. } if !self.has(endpoint) => {}
                Data::OfEndpoint { endpoint, record: None } => hosts.push(endpoint.pod),
                Data::Hosts { first, end } | Data::Pods { first, end } => {
                    hosts.extend((first..end).map(HostId))
                }
                Data::Record { kind, rdata }
                | Data::OfEndpoint { record: Some((kind, rdata)), .. } => {
                    records.push((kind, rdata.to_vec()))
                }
                Data::AddressOf { host, is_ipv6 } => records.push(self.address_of(host, is_ipv6)),
                Data::CanonicalName(_) | Data::Forward(_) | Data::WithoutIpv6 { .. } => {}
            }
        }
        if hosts.is_empty() && records.is_empty() {
            return self.implied_records(name);
        }
        hosts.sort_unstable();
        hosts.dedup();
        // Most clients take the first address, so each host is given another one first.
        let turn = self.host.index() % hosts.len().max(1);
        hosts.rotate_left(turn);
        hosts.truncate(MAX_ADDRESSES);
        records.extend(hosts.iter().map(|&host| self.address_of(host, false)));
        if self.world.zone().has_ipv6 {
            for entry in self.world.zone().entries() {
                if let Data::WithoutIpv6 { first, end } = entry.data {
                    hosts.retain(|host| !(first..end).contains(&host.0));
                }
            }
            records.extend(hosts.iter().map(|&host| self.address_of(host, true)));
        }
        Some(records)
    }

    fn address_of(&self, host: HostId, is_ipv6: bool) -> Record {
        let address = self.moved.get(&host).copied().unwrap_or(self.world.ipv4(host));
        match is_ipv6 {
            true => (AAAA, ipv6_for(address).octets().to_vec()),
            false => (A, address.octets().to_vec()),
        }
    }

    fn has(&self, endpoint: Endpoint) -> bool {
        self.pods.is_some_and(|pods| pods.has(endpoint))
    }

    /// Pods know each other only by the names that their cluster gives them.
    fn hides_name_of(&self, host: HostId) -> bool {
        let is_pod = |HostId(id)| {
            self.world.zone().entries().any(
                |entry| matches!(entry.data, Data::Pods { first, end } if (first..end).contains(&id)),
            )
        };
        self.pods.is_some() && is_pod(self.host) && is_pod(host)
    }

    /// Of an endpoint's names the longest is its own, if it has one.
    fn name_of(&self, host: HostId) -> Option<&'a str> {
        if !self.hides_name_of(host) {
            return Some(self.world.name(host));
        }
        let own = self.world.zone().entries().filter(|entry| match entry.data {
            Data::OfEndpoint { endpoint, record: None } => {
                endpoint.pod == host && self.has(endpoint)
            }
            _ => false,
        });
        own.map(|entry| entry.name).max_by_key(|name| name.len())
    }

    /// The reverse of hosts' addresses, and `localhost`: RFC 6761, 6.3.
    fn implied_records(&self, name: &str) -> Option<Vec<Record>> {
        if let Some(address) = reversed_address(name) {
            let host = self.world.host_at(address).and_then(|host| self.name_of(host));
            let name = host.or(address.is_loopback().then_some("localhost"))?;
            return Some(Vec::from([(PTR, encode_name(name))]));
        }
        let (v4, v6) =
            (Ipv4Addr::LOCALHOST.octets().to_vec(), Ipv6Addr::LOCALHOST.octets().to_vec());
        (name.rsplit('.').next() == Some("localhost")).then(|| Vec::from([(A, v4), (AAAA, v6)]))
    }
}

fn encode_record(owner: &[u8], (kind, data): Record) -> Vec<u8> {
    let (class, length) = (INTERNET.to_be_bytes(), (data.len() as u16).to_be_bytes());
    [owner, &kind.to_be_bytes(), &class, &TIME_TO_LIVE_SECS.to_be_bytes(), &length, &data].concat()
}

/// The address that a name under `in-addr.arpa` or `ip6.arpa` spells backwards.
fn reversed_address(name: &str) -> Option<IpAddr> {
    if let Some(octets) = name.strip_suffix(".in-addr.arpa") {
        return Some(
            Ipv4Addr::from_bits(octets.parse::<Ipv4Addr>().ok()?.to_bits().swap_bytes()).into(),
        );
    }
    let digits: String =
        name.strip_suffix(".ip6.arpa").filter(|digits| digits.len() == 63)?.rsplit('.').collect();
    let bits = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32)?;
    Some(Ipv6Addr::from_bits(bits).into())
}
