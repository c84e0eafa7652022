//! The names that a scenario adds to those of its hosts: groups, aliases, and records of its own.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::ops::Range;

use tidelock_protocol::HostId;
use tidelock_protocol::world::container::PodState;
use tidelock_protocol::world::ipv6_for;
use tidelock_protocol::world::zone::{
    DEFAULT_RESOLVER, Data, Endpoint, Entry, Forward, Zone, encode_name,
};

use crate::document::{self, Document, Located, Record, RecordKind, Role, While};
use crate::error::Result;
use crate::hosts::{HostInstance, Hosts};
use crate::placeholders::Filler;

/// What all the records of one name may take, so that an answer fits a socket's buffer.
const MAX_BYTES_PER_NAME: usize = 8 << 10;
/// A record's name, TYPE, CLASS, TTL and RDLENGTH.
const RECORD_HEADER_BYTES: usize = 12;

pub fn zone<'a>(document: &Document, hosts: &Hosts, entries: &'a [u8]) -> Result<Zone<'a>> {
    let section = document.dns.as_ref();
    let resolver = section.and_then(|dns| dns.resolver.as_ref()).map(|written| {
        let is_free = |address: &Ipv4Addr| {
            matches!(address.octets(), [1..=223, .., 2..=254])
                && hosts.all.iter().all(|host| host.address != *address)
        };
        let help = "write an IPv4 address that no host has, such as 127.0.0.11";
        let address = written.parse().ok().filter(is_free);
        address.ok_or_else(|| written.mistake("the name server can't be here", help))
    });
    Ok(Zone {
        resolver: resolver.transpose()?.unwrap_or(DEFAULT_RESOLVER),
        has_ipv6: section.and_then(|dns| dns.ipv6) != Some(false),
        entries,
    })
}

/// The entries of the world's zone.
pub fn entries(document: &Document, hosts: &Hosts) -> Result<Vec<u8>> {
    let mut entries = Vec::new();
    let mut add =
        |name: &str, data| Entry { name: &name.to_ascii_lowercase(), data }.append_to(&mut entries);
    for (id, host) in (0..).zip(&hosts.all) {
        let is_pod = host.written(document).role == Some(Role::Pod);
        let own = |Range { start: first, end }| match is_pod {
            true => Data::Pods { first, end },
            false => Data::Hosts { first, end },
        };
        if host.index.map_or(is_pod, |index| index == 0) {
            add(host.group(), own(hosts.named(host.group())));
        }
        for alias in aliases(document, hosts, host)? {
            add(&alias, Data::Hosts { first: id, end: id + 1 });
        }
        hostname(document, hosts, host)?.inspect(|name| add(name, own(id..id + 1)));
    }
    let without_ipv6 = (0..).map(HostId).zip(&hosts.all).filter(|(_, host)| host.draws.lacks_ipv6);
    for run in
        Vec::from_iter(without_ipv6.map(|(id, _)| id.0)).chunk_by(|one, next| one + 1 == *next)
    {
        add(".", Data::WithoutIpv6 { first: run[0], end: run[0] + run.len() as u32 });
    }
    for written in document.dns.iter().flat_map(|dns| &dns.forwards) {
        for forward in forwards(document, hosts, written)? {
            add(&written.from, Data::Forward(forward));
        }
    }
    let mut sizes = std::collections::HashMap::<String, usize>::new();
    for record in document.dns.iter().flat_map(|dns| &dns.records) {
        for (host, name, value) in spelt_out(record, hosts)? {
            let name = checked(&record.name, name)?.to_ascii_lowercase();
            let rdata = rdata(record.kind, &value).ok_or_else(|| malformed(record, &value))?;
            let size = sizes.entry(name.clone()).or_default();
            *size += RECORD_HEADER_BYTES + rdata.len();
            if *size > MAX_BYTES_PER_NAME {
                let message = format!("the records of `{name}` take more than 8 KiB");
                return Err(record.name.mistake(message, "spread them over several names"));
            }
            let canonical = value.trim_end_matches('.').to_ascii_lowercase();
            let data = match (record.kind, record.condition) {
                (kind, Some(condition)) => {
                    let endpoint = endpoint(document, hosts, (host, condition), &record.name)?;
                    // The pod's own address follows it when it moves.
                    let is_own =
                        kind == RecordKind::A && rdata == hosts.all[host.index()].address.octets();
                    Data::OfEndpoint {
                        endpoint,
                        record: (!is_own).then_some((kind as u16, &rdata)),
                    }
                }
                (RecordKind::Cname, None) => Data::CanonicalName(&canonical),
                (kind, None) if let Some(host) = named_owner(record, &value, hosts) => {
                    Data::AddressOf { host, is_ipv6: kind == RecordKind::Aaaa }
                }
                (kind, None) => Data::Record { kind: kind as u16, rdata: &rdata },
            };
            Entry { name: &name, data }.append_to(&mut entries);
        }
    }
    Ok(entries)
}

/// The host whose address is the `value` of `record`, if that is an A or an AAAA record with a placeholder.
fn named_owner(record: &Record, value: &str, hosts: &Hosts) -> Option<HostId> {
    let is_named = matches!(record.kind, RecordKind::A | RecordKind::Aaaa)
        && record.value.contains("{address");
    let address: IpAddr = value.parse().ok().filter(|_| is_named)?;
    let owns = |host: &HostInstance| address == host.address || address == ipv6_for(host.address);
    hosts.all.iter().position(owns).map(|place| HostId(place as u32))
}

fn forwards(
    document: &Document,
    hosts: &Hosts,
    written: &document::Forward,
) -> Result<Vec<Forward>> {
    let malformed =
        |_| written.from.mistake("this is no address and port", "write one such as 10.96.0.7:80");
    let from: SocketAddrV4 = written.from.parse().map_err(malformed)?;
    let [is_udp, is_sticky] = [written.udp, written.sticky].map(Option::unwrap_or_default);
    let nowhere = Forward { from, is_udp, to: None, is_sticky };
    let Some(names) = &written.hosts else { return Ok(vec![nowhere]) };
    let to_pod = |pod| {
        let condition = written.condition.unwrap_or(While::Ready);
        let endpoint = endpoint(document, hosts, (pod, condition), &written.from)?;
        Ok(Forward { to: Some((endpoint, written.port.unwrap_or(from.port()))), ..nowhere })
    };
    hosts.select(Some(names))?.into_iter().map(to_pod).chain([Ok(nowhere)]).collect()
}

/// A mistake is shown at `entry`.
fn endpoint(
    document: &Document,
    hosts: &Hosts,
    (pod, condition): (HostId, While),
    entry: &Located<String>,
) -> Result<Endpoint> {
    let host = &hosts.all[pod.index()];
    if host.written(document).role != Some(Role::Pod) {
        let help = "name only hosts that have `role: pod` in its `hosts`";
        return Err(entry.mistake(format!("{} is no pod", host.name), help));
    }
    let least = match condition {
        While::Listed => PodState::Absent,
        While::Present => PodState::Present,
        While::Ready => PodState::Ready,
    };
    Ok(Endpoint { pod, least })
}

pub fn aliases(document: &Document, hosts: &Hosts, host: &HostInstance) -> Result<Vec<String>> {
    let written = document.setting(host.written(document), |given| given.aliases);
    written.into_iter().flatten().map(|alias| name_for(alias, hosts, host)).collect()
}

pub fn hostname(document: &Document, hosts: &Hosts, host: &HostInstance) -> Result<Option<String>> {
    const HOST_NAME_MAX: usize = 64;
    let Some(written) = document.setting(host.written(document), |given| given.hostname) else {
        return Ok(None);
    };
    match name_for(written, hosts, host)? {
        name if name.len() <= HOST_NAME_MAX => Ok(Some(name)),
        _ => Err(written.mistake("this hostname is too long", "Linux allows 64 bytes")),
    }
}

fn name_for(written: &Located<String>, hosts: &Hosts, host: &HostInstance) -> Result<String> {
    checked(written, Filler::new(hosts, host, &written.bytes).text(written)?)
}

/// The host, the name and the value of each record that one entry stands for.
pub fn spelt_out(record: &Record, hosts: &Hosts) -> Result<Vec<(HostId, String, String)>> {
    let chosen = record.hosts.as_ref().map(|names| hosts.select(Some(names))).transpose()?;
    let for_host = |id: HostId| {
        let fill =
            |it: &Located<String>| Filler::new(hosts, &hosts.all[id.index()], &it.bytes).text(it);
        Ok((id, fill(&record.name)?, fill(&record.value)?))
    };
    let is_personal = |text: &str| {
        ["{name}", "{index", "{address}", "{address6}", "{dashed}"]
            .iter()
            .any(|it| text.contains(it))
    };
    if chosen.is_none() && !record.value.contains("{each:") && is_personal(&record.value) {
        return Err(record
            .value
            .mistake("this placeholder has no host", "add `hosts` to the record"));
    }
    chosen.unwrap_or(vec![HostId(0)]).into_iter().map(for_host).collect()
}

/// Whether a host or a record may have this name.
pub fn is_dns_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let is_label = |label: &str| (1..=63).contains(&label.len()) && label.bytes().all(is_allowed);
    name.len() <= 253 && name.strip_suffix('.').unwrap_or(name).split('.').all(is_label)
}

fn checked(written: &Located<String>, name: String) -> Result<String> {
    match is_dns_name(name.strip_prefix("*.").unwrap_or(&name)) {
        true => Ok(name.trim_end_matches('.').into()),
        false => Err(written
            .mistake(format!("`{name}` is no DNS name"), "use letters, digits, `-`, `_` and `.`")),
    }
}

fn rdata(kind: RecordKind, value: &str) -> Option<Vec<u8>> {
    let numbers_and_name = |count: usize| {
        let words = Vec::from_iter(value.split_whitespace());
        let (name, numbers) =
            words.split_last().filter(|it| is_dns_name(it.0) && it.1.len() == count)?;
        let numbers = numbers.iter().map(|number| number.parse().ok().map(u16::to_be_bytes));
        Some([numbers.collect::<Option<Vec<_>>>()?.concat(), encode_name(name)].concat())
    };
    match kind {
        RecordKind::A => Some(value.parse::<Ipv4Addr>().ok()?.octets().into()),
        RecordKind::Aaaa => Some(value.parse::<Ipv6Addr>().ok()?.octets().into()),
        RecordKind::Ns | RecordKind::Cname | RecordKind::Ptr => numbers_and_name(0),
        RecordKind::Mx => numbers_and_name(1),
        RecordKind::Srv => numbers_and_name(3),
        RecordKind::Txt if value.is_empty() => Some(vec![0]),
        RecordKind::Txt => {
            let strings = value.as_bytes().chunks(u8::MAX.into());
            Some(strings.flat_map(|string| [&[string.len() as u8], string].concat()).collect())
        }
    }
}

fn malformed(record: &Record, value: &str) -> crate::error::Mistake {
    let form = match record.kind {
        RecordKind::A => "an IPv4 address, or `{address:HOST}`",
        RecordKind::Aaaa => "an IPv6 address, or `{address6:HOST}`",
        RecordKind::Mx => "`PREFERENCE NAME`",
        RecordKind::Srv => "`PRIORITY WEIGHT PORT NAME`",
        _ => "a name",
    };
    record
        .value
        .mistake(format!("`{value}` doesn't fit this type of record"), format!("write {form}"))
}
