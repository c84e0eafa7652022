//! A service that fails after it could not bind to its host's old address may have stored that address, which is its
//! own bug. But if the scenario hands it that address at every start, as `{address}` does, the run can't tell.

use std::net::Ipv4Addr;

use tidelock_protocol::world::{FileSource, HostFault, HostPlan, ipv6_for};
use tidelock_trace::HostSummary;

use crate::findings::Finding;

const REASON: &str = "
  that could not be decided: a `bind` failed for the address that its host had before `new_address`, which the scenario still gives it
  help: write `{current_address}` or `{name}` in place of `{address}`";

/// Marks the `finding` as undecided if it is such a failure. `address` is the first that its host had.
pub fn doubt(
    mut finding: Finding,
    plan: &HostPlan,
    summary: &HostSummary,
    address: Ipv4Addr,
) -> Finding {
    let (Some((_, place)), Some(at)) = (finding.service, finding.failure.at_ns) else {
        return finding;
    };
    let mut starts = summary.processes.iter().filter(|start| start.planned == place);
    let Some(start) = starts.rfind(|start| start.started <= at) else { return finding };
    let mut refusals = summary.faults_on_target.iter();
    if refusals
        .any(|(when, fault)| *fault == HostFault::Move && (start.started..=at).contains(when))
        && is_given(plan, place, address)
    {
        finding.failure = finding.failure.undecided();
        finding.failure.text += REASON;
    }
    finding
}

/// Whether the arguments or the variables of the process at `place`, or a file that the scenario writes, spell the `address`.
fn is_given(plan: &HostPlan, place: u32, address: Ipv4Addr) -> bool {
    let process = &plan.processes[place as usize];
    let of_files = plan.files.iter().filter_map(|file| match &file.source {
        FileSource::Text(text) => Some(text),
        _ => None,
    });
    let spellings = [address.to_string(), ipv6_for(address).to_string()];
    let spells = |text: &str, spelling: &str| {
        let is_digit = |letter: char| letter.is_ascii_hexdigit();
        text.match_indices(spelling).any(|(at, _)| {
            !text[..at].ends_with(|letter: char| letter.is_ascii_digit())
                && !text[at + spelling.len()..].starts_with(is_digit)
        })
    };
    let mut texts = process.arguments.iter().chain(&process.environment).chain(of_files);
    texts.any(|text| spellings.iter().any(|spelling| spells(text, spelling)))
}
