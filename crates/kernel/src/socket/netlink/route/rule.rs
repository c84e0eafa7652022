//! Messages about the rules of policy routing.

use tidelock_net::Family;
use tidelock_net::routing::{Prefix, Rule, RuleAction, table};

use super::routes::{RtMsg, short_table};
use super::{address_of, allow_only, family_of, is_v4, lacking, octets, unspecified, with_zero};
use crate::prelude::*;
use crate::socket::interfaces;
use crate::socket::netlink::wire::{Record, Request};
use crate::user::text_of;

const FRA_DST: u16 = 1;
const FRA_SRC: u16 = 2;
const FRA_IIFNAME: u16 = 3;
const FRA_PRIORITY: u16 = 6;
const FRA_FWMARK: u16 = 10;
const FRA_SUPPRESS_PREFIXLEN: u16 = 14;
const FRA_TABLE: u16 = 15;
const FRA_FWMASK: u16 = 16;
const FRA_OIFNAME: u16 = 17;
const FRA_PROTOCOL: u16 = 21;
const FIB_RULE_INVERT: u32 = 2;

/// `versions` says for each family that is asked for whether it is IPv4.
pub fn list(kernel: &Kernel, versions: impl Iterator<Item = bool>) -> Vec<Record> {
    let families = versions.map(|is_v4| Family::of(unspecified(is_v4)));
    families.flat_map(|family| interfaces::routing(kernel).rules(family)).map(record).collect()
}

/// The fixed part and the rule, which has zeros where the request says nothing.
fn parse(request: &Request) -> Result<(RtMsg, Rule)> {
    let known = [
        FRA_DST,
        FRA_SRC,
        FRA_IIFNAME,
        FRA_PRIORITY,
        FRA_FWMARK,
        FRA_SUPPRESS_PREFIXLEN,
        FRA_TABLE,
        FRA_FWMASK,
        FRA_OIFNAME,
        FRA_PROTOCOL,
    ];
    let asked: RtMsg = request.fixed()?;
    let is_v4 = is_v4(request, asked.family)?;
    allow_only::<RtMsg>(request, &known)?;
    let number = |name| request.number::<RtMsg>(name);
    let name = |name| {
        request.attribute::<RtMsg>(name).map(|it| String::from_utf8_lossy(text_of(it)).into())
    };
    let prefix = |name, bits| match address_of::<RtMsg>(request, name, is_v4)? {
        _ if bits == 0 => Ok(None),
        Some(address) if bits <= Prefix::host(address).bits => Ok(Some(Prefix { address, bits })),
        _ => Err(Errno::EINVAL),
    };
    let actions =
        [RuleAction::LookUp, RuleAction::Blackhole, RuleAction::Unreachable, RuleAction::Prohibit];
    let action = actions.into_iter().find(|&action| action as u8 == asked.kind.max(1));
    let mark = number(FRA_FWMARK)?.unwrap_or(0);
    let rule = Rule {
        family: Family::of(unspecified(is_v4)),
        priority: number(FRA_PRIORITY)?.unwrap_or(0),
        from: prefix(FRA_SRC, asked.source_prefix_bits)?,
        to: prefix(FRA_DST, asked.prefix_bits)?,
        arrival: name(FRA_IIFNAME),
        departure: name(FRA_OIFNAME),
        mark,
        mark_mask: number(FRA_FWMASK)?.unwrap_or(if mark == 0 { 0 } else { u32::MAX }),
        is_inverted: asked.flags & FIB_RULE_INVERT != 0,
        action: action.filter(|_| asked.traffic_class == 0).ok_or_else(|| lacking(request))?,
        table: number(FRA_TABLE)?.unwrap_or(asked.table.into()),
        suppressed_bits: number(FRA_SUPPRESS_PREFIXLEN)?.filter(|&bits| bits != u32::MAX),
        protocol: request
            .attribute::<RtMsg>(FRA_PROTOCOL)
            .and_then(<[u8]>::first)
            .map_or(0, |it| *it),
    };
    Ok((asked, rule))
}

pub fn add(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let (_, mut rule) = parse(request)?;
    let routing = interfaces::routing(kernel);
    if request.attribute::<RtMsg>(FRA_PRIORITY).is_none() {
        // It goes before all rules but the first.
        let second = routing.rules(rule.family).nth(1);
        rule.priority = second.map_or(0, |second| second.priority.saturating_sub(1));
    }
    if rule.action == RuleAction::LookUp && rule.table == 0 {
        let is_empty = |&table: &u32| routing.routes().iter().all(|route| route.table != table);
        let empty = (1..table::DEFAULT).find(is_empty).filter(|_| rule.family == Family::V4);
        rule.table = empty.ok_or(Errno::EINVAL)?;
    }
    let is_exclusive = request.has(linux_raw_sys::netlink::NLM_F_EXCL);
    Ok(interfaces::reconfigure(kernel, |routing| routing.add_rule(rule, is_exclusive))?)
}

/// Deletes the first rule that has all that the request names.
pub fn delete(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let (asked, pattern) = parse(request)?;
    let has_priority = request.attribute::<RtMsg>(FRA_PRIORITY).is_some();
    let is_meant = |rule: &Rule| {
        let numbers = |it: &Rule| [it.table, it.mark, it.mark_mask, it.protocol.into()];
        rule.family == pattern.family
            && (!has_priority || rule.priority == pattern.priority)
            && (asked.kind == 0 || rule.action == pattern.action)
            && numbers(&pattern)
                .into_iter()
                .zip(numbers(rule))
                .all(|(asked, own)| [0, own].contains(&asked))
            && [None, rule.from].contains(&pattern.from)
            && [None, rule.to].contains(&pattern.to)
            && [None, rule.suppressed_bits].contains(&pattern.suppressed_bits)
            && (pattern.arrival.is_none() || rule.arrival == pattern.arrival)
            && (pattern.departure.is_none() || rule.departure == pattern.departure)
    };
    Ok(interfaces::reconfigure(kernel, |routing| routing.remove_rule(is_meant))?)
}

pub fn record(rule: &Rule) -> Record {
    let bits = |prefix: Option<Prefix>| prefix.map_or(0, |prefix| prefix.bits);
    let header = RtMsg {
        family: family_of(unspecified(rule.family == Family::V4)),
        prefix_bits: bits(rule.to),
        source_prefix_bits: bits(rule.from),
        table: short_table(rule.table),
        kind: rule.action as u8,
        flags: if rule.is_inverted { FIB_RULE_INVERT } else { 0 },
        ..RtMsg::default()
    };
    let any = |number: u32| Some(number).filter(|&number| number != 0);
    Record::new(linux_raw_sys::netlink::RTM_NEWRULE as u16, &header)
        .with(FRA_TABLE, &rule.table)
        .with(FRA_SUPPRESS_PREFIXLEN, &rule.suppressed_bits.unwrap_or(u32::MAX))
        .with(FRA_PROTOCOL, &rule.protocol)
        .with_any(FRA_IIFNAME, rule.arrival.as_deref().map(with_zero).as_deref())
        .with_any(FRA_OIFNAME, rule.departure.as_deref().map(with_zero).as_deref())
        .with_any(FRA_PRIORITY, any(rule.priority).as_ref())
        .with_any(FRA_FWMARK, any(rule.mark).as_ref())
        .with_any(FRA_FWMASK, any(rule.mark_mask).as_ref())
        .with_any(FRA_DST, rule.to.map(|to| octets(to.address)).as_deref())
        .with_any(FRA_SRC, rule.from.map(|from| octets(from.address)).as_deref())
}
