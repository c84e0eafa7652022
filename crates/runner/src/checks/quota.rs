//! A check that only so many of its hosts need to meet.

use tidelock_scenario::Check;
use tidelock_trace::Failure;

const MAX_NAMED_HOSTS: usize = 8;

/// Returns one failure in place of those `of_hosts`, if those leave fewer hosts than are `wanted`.
pub fn shortfall(check: &Check, wanted: usize, of_hosts: &[Failure]) -> Option<Failure> {
    let (all, first) = (check.hosts.len(), of_hosts.first()?);
    let met = Some(all - of_hosts.len()).filter(|&met| met < wanted)?;
    let names = of_hosts.iter().filter_map(|failure| failure.host.as_deref());
    let mut names = Vec::from_iter(names.take(MAX_NAMED_HOSTS)).join(", ");
    if of_hosts.len() > MAX_NAMED_HOSTS {
        names += &format!(" and {} more", of_hosts.len() - MAX_NAMED_HOSTS);
    }
    let text =
        format!("{} on {names}: {met} of {all} hosts printed one, and {wanted} must", first.text);
    Some(Failure { host: None, text, ..first.clone() })
}
