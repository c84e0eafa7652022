//! The ways to name many hosts besides their group: `peer0..peer9`, `peer1*` and, in a fault, `{ region: asia }`.

use std::borrow::Cow;
use std::ops::Range;

use tidelock_protocol::HostId;

use crate::document::distributions::Pick;
use crate::document::{Document, Fault, FaultKind, Located, REGION, Words};
use crate::error::{Mistake, Result};
use crate::hosts::Hosts;

impl Fault {
    pub(crate) fn names_region(&self) -> bool {
        let lists = [&self.hosts, &self.peers, &self.on_hosts].into_iter().flatten();
        lists.flat_map(|names| &names.0).any(|word| word.starts_with(REGION))
    }
}

impl Hosts {
    /// Returns the hosts that one word of a list stands for. It was written at `bytes`.
    pub(crate) fn matching(&self, word: &str, bytes: &Range<usize>) -> Result<Vec<u32>> {
        let mistake = |message: String, help: &str| Err(Mistake::new(bytes.clone(), message, help));
        if word.starts_with(REGION) {
            return mistake("only a fault can name a region".into(), "name hosts or groups");
        }
        if word.contains('*') {
            let pattern = glob::Pattern::new(&word.to_ascii_lowercase()).unwrap_or_default();
            let all = (0..)
                .zip(&self.all)
                .filter(|(_, host)| pattern.matches(&host.name.to_ascii_lowercase()));
            let ids = Vec::from_iter(all.map(|(id, _)| id));
            if ids.is_empty() {
                return mistake(
                    format!("no host's name matches `{word}`"),
                    "a `*` stands for any text",
                );
            }
            return Ok(ids);
        }
        let Some((first, last)) = word.split_once("..") else {
            return Ok(self.require(word, bytes)?.collect());
        };
        let ends = [self.require(first, bytes)?, self.require(last, bytes)?];
        let [Some(low), Some(high)] = ends.map(|ids| (ids.len() == 1).then_some(ids.start)) else {
            return mistake(
                format!("the ends of `{word}` are not single hosts"),
                "write a range such as `peer0..peer9`",
            );
        };
        if low > high || self.all[low as usize].group() != self.all[high as usize].group() {
            let help = "name two hosts of one group, the lower first, as in `peer0..peer9`";
            return mistake(format!("`{word}` is no range of hosts"), help);
        }
        Ok((low..=high).collect())
    }

    pub(crate) fn names_of(&self, ids: &[HostId]) -> Located<Words> {
        let names = ids.iter().map(|id| self.all[id.index()].name.clone());
        Located { value: Words::new(names.collect()), bytes: 0..0 }
    }

    /// Returns `fault` with the hosts of this seed in place of each region, or `None` if that leaves a list empty.
    pub(crate) fn without_regions<'a>(
        &self,
        document: &Document,
        fault: &'a Located<Fault>,
    ) -> Result<Option<Cow<'a, Located<Fault>>>> {
        if !fault.names_region() {
            return Ok(Some(Cow::Borrowed(fault)));
        }
        let (mut aimed, mut is_void) = (fault.clone(), false);
        let Fault { hosts, peers, on_hosts, .. } = &mut aimed.value;
        for names in [hosts, peers, on_hosts].into_iter().flatten() {
            let mut words = Vec::new();
            for word in &names.0 {
                let Some(region) = word.strip_prefix(REGION) else {
                    words.push(word.clone());
                    continue;
                };
                let nodes = self.map.nodes_in(region, &names.bytes)?;
                let others =
                    self.all.iter().filter(|host| host.written(document).router_of.is_none());
                let there = others.filter(|host| {
                    self.placed_with(host).draws.node.is_some_and(|node| nodes.contains(&node))
                });
                words.extend(there.map(|host| host.name.clone()));
            }
            is_void |= words.is_empty();
            names.value = Words::new(words);
        }
        if is_void {
            return Ok(None);
        }
        let most = self.select(aimed.hosts.as_ref())?.len() as u64;
        if let Some(Pick::Count(range)) = &mut aimed.value.pick {
            (range.low.0, range.high.0) = (range.low.0.min(most), range.high.0.min(most));
        }
        Ok(Some(Cow::Owned(aimed)))
    }

    /// A partition acts on each hop, so a host's own router must be on that host's side.
    pub(crate) fn add_routers_to_sides(&self, fault: &mut Fault) -> Result<()> {
        if fault.kind != FaultKind::Partition || !fault.is_laid_out() {
            return Ok(());
        }
        for names in [&mut fault.hosts, &mut fault.peers].into_iter().flatten() {
            let side = self.select(Some(names))?;
            let routers = side.iter().filter_map(|id| self.all[id.index()].router);
            let missing =
                Vec::from_iter(routers.filter(|router| side.binary_search(router).is_err()));
            names.value.0.extend(self.names_of(&missing).value.0);
        }
        Ok(())
    }
}
