//! Policy routing: the rules that say which tables a packet is looked up in.

use alloc::boxed::Box;
use core::net::IpAddr;

use super::{Entry, LOOPBACK_INDEX, Prefix, Query, Route, Routing, table};
use crate::{Error, Family};

/// Numbered as Linux's `FR_ACT_*`.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum RuleAction {
    LookUp = 1,
    Blackhole = 6,
    Unreachable = 7,
    Prohibit = 8,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Rule {
    pub family: Family,
    pub priority: u32,
    pub from: Option<Prefix>,
    pub to: Option<Prefix>,
    /// The names of the interfaces that a packet must come by, and that its socket must be bound to.
    pub arrival: Option<Box<str>>,
    pub departure: Option<Box<str>>,
    /// A packet's mark must equal `mark` in the bits of `mark_mask`.
    pub mark: u32,
    pub mark_mask: u32,
    /// It is for the packets that don't match.
    pub is_inverted: bool,
    pub action: RuleAction,
    pub table: u32,
    /// A route whose prefix has no more bits than this is passed over.
    pub suppressed_bits: Option<u32>,
    pub protocol: u8,
}

impl Rule {
    pub const fn look_up(family: Family, priority: u32, table: u32) -> Self {
        Self {
            family,
            priority,
            from: None,
            to: None,
            arrival: None,
            departure: None,
            mark: 0,
            mark_mask: 0,
            is_inverted: false,
            action: RuleAction::LookUp,
            table,
            suppressed_bits: None,
            protocol: Route::BY_KERNEL,
        }
    }
}

static FIRST_RULES: [Rule; 5] = [
    Rule::look_up(Family::V4, 0, table::LOCAL),
    Rule::look_up(Family::V6, 0, table::LOCAL),
    Rule::look_up(Family::V4, 32_766, table::MAIN),
    Rule::look_up(Family::V6, 32_766, table::MAIN),
    Rule::look_up(Family::V4, 32_767, table::DEFAULT),
];

impl Routing {
    /// In the order in which they are tried.
    pub fn rules(&self, family: Family) -> impl Iterator<Item = &Rule> {
        let all = self.rules.as_deref().unwrap_or(&FIRST_RULES);
        all.iter().filter(move |rule| rule.family == family)
    }

    pub fn add_rule(&mut self, rule: Rule, is_exclusive: bool) -> Result<(), Error> {
        let rules = self.rules.get_or_insert_with(|| FIRST_RULES.to_vec());
        if is_exclusive && rules.contains(&rule) {
            return Err(Error::Exists);
        }
        rules.insert(rules.partition_point(|old| old.priority <= rule.priority), rule.clone());
        self.note(Entry::Rule(rule), false);
        Ok(())
    }

    /// Removes the first rule that `is_meant`.
    pub fn remove_rule(&mut self, is_meant: impl Fn(&Rule) -> bool) -> Result<(), Error> {
        let rules = self.rules.get_or_insert_with(|| FIRST_RULES.to_vec());
        let gone = rules.remove(rules.iter().position(is_meant).ok_or(Error::NoEntry)?);
        self.note(Entry::Rule(gone), true);
        Ok(())
    }

    pub(super) fn applies(&self, rule: &Rule, query: &Query) -> bool {
        let is_in = |prefix: Option<Prefix>, address: Option<IpAddr>| {
            prefix.is_none_or(|prefix| address.is_some_and(|address| prefix.contains(address)))
        };
        let is_by = |name: &Option<Box<str>>, index| {
            name.as_ref()
                .is_none_or(|name| self.interface(index).is_some_and(|it| it.name == *name))
        };
        let matches = is_in(rule.from, query.source)
            && is_in(rule.to, Some(query.destination))
            && is_by(&rule.arrival, query.arrival.max(LOOPBACK_INDEX))
            && is_by(&rule.departure, query.interface)
            && (query.mark ^ rule.mark) & rule.mark_mask == 0;
        matches != rule.is_inverted
    }
}
