//! A daemon that polls and changes its memory is made to nap, though it may be working and not waiting
//! (`kernel/src/run/spin.rs`). Nobody is blamed for what that may have made late: a failure must also come
//! in a control, in which the last such loops before it get the rounds of a job with no naps.

use tidelock_protocol::Instant;
use tidelock_protocol::world::{JOB_ROUNDS, World};
use tidelock_scenario::{Check, Requirement};
use tidelock_trace::{Failure, HostSummary, Outcome, Verdict};

use crate::Result;
use crate::checks::UNDECIDED;

/// How many loops of each host those are. What is late shows during its job, or in the loop after it.
const LOOPS: usize = 2;
/// The control's `cpu_budget` is this many times the run's, since its loops make more rounds.
pub const CONTROLS_COST: u32 = 32;

/// Marks the failures that came after such naps, and that the control lacks. `judge` runs a table.
pub fn excuse(
    world: World<'_>,
    hosts: &[HostSummary],
    checks: &[Check],
    verdict: &mut Verdict,
    judge: impl FnOnce(&[u8]) -> Result<Verdict>,
) -> Result<()> {
    let firsts = world.hosts().zip(hosts).filter_map(|(host, it)| Some((it.naps.first()?, host)));
    let Some(((since, label), host)) = firsts.min() else { return Ok(()) };
    let in_doubt = Vec::from_iter(verdict.failures.iter_mut().filter(|failure| {
        failure.at_ns.is_none_or(|at| at >= *since)
            && !failure.signature.ends_with(UNDECIDED)
            && !is_wrong_at_any_speed(world, hosts, checks, failure)
    }));
    let Some(first) = in_doubt.first().filter(|_| verdict.outcome == Outcome::Failed) else {
        return Ok(());
    };
    let failed_at = first.at_ns.unwrap_or(Instant::NEVER);
    let control = judge(&world.with_plans(|host, plan| {
        let earlier = hosts[host.index()].naps.iter().rev().filter(|it| it.0 <= failed_at);
        plan.skipped_naps = earlier.take(LOOPS).last().map(|it| (it.0, LOOPS as u64 * JOB_ROUNDS));
    }))?;
    for failure in in_doubt {
        if control.failures.iter().all(|it| it.signature != failure.signature) {
            failure.signature += UNDECIDED;
            failure.text += &format!(
                "; this{UNDECIDED}, because {label} on {} kept polling and was slowed down, and it doesn't happen otherwise: give that host `execution: counted`",
                world.name(host)
            );
        }
    }
    verdict.signature = verdict.failures.first().map(|first| first.signature.clone());
    Ok(())
}

/// No slow machine excuses a crash, or an inconsistent history.
fn is_wrong_at_any_speed(
    world: World<'_>,
    hosts: &[HostSummary],
    checks: &[Check],
    failure: &Failure,
) -> bool {
    let host = failure.host.as_ref().and_then(|name| world.resolve(name));
    let mut ends = host.into_iter().map(|host| &hosts[host.index()]).flat_map(|host| {
        let starts = host.processes.iter().filter_map(|it| it.end.as_ref());
        starts.chain(host.crashes.iter().map(|it| &it.1))
    });
    let mut histories =
        checks.iter().filter(|it| matches!(it.requirement, Requirement::History(_)));
    ends.any(|end| end.status.is_crash() && Some(end.at) == failure.at_ns)
        || histories.any(|check| check.signature() == failure.signature)
}
