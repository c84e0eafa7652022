//! Seeks forbidden lines in the buffers that a host can't read, such as Perl's. In a control, the programs that may have one
//! take their stdout for a terminal, and so flush each line. They may then do other things too, so that can only raise a doubt.

use tidelock_protocol::Instant;
use tidelock_scenario::Requirement;
use tidelock_trace::Failure;

use super::{Evidence, Patterns, UNFLUSHED};
use crate::Result;
use crate::controls::{Control, Simulate};

/// `write_out` makes the table of the run with its chaos written out, and the run ended `at` that time.
pub fn doubts(
    Evidence { scenario, resolved, draft, patterns, .. }: &Evidence<'_>,
    at: Instant,
    write_out: &dyn Fn() -> Result<Vec<u8>>,
    simulate: &mut Simulate<'_>,
) -> Result<Vec<Failure>> {
    let mut open = Vec::new();
    for check in scenario.checks() {
        let Requirement::MustNotPrint { pattern } = &check.requirement else { continue };
        for &host in &check.hosts {
            if !draft.hosts[host.index()].holding_programs.is_empty()
                && patterns.first_offence(host, pattern).is_none()
                && patterns.first_unflushed(host, pattern).is_none()
            {
                open.push((check, pattern, host));
            }
        }
    }
    if open.is_empty() {
        return Ok(Vec::new());
    }
    let table = write_out()?;
    let world = tidelock_protocol::world::World::new(&table).expect("the builder wrote it");
    let table = world.with_plans(|host, plan| {
        plan.terminal_programs.extend(draft.hosts[host.index()].holding_programs.iter().cloned());
        plan.when_failed = None;
    });
    let control = simulate(Control { table: &table, until: at, save_at: &[] })?;
    let (streams, mut printed, mut doubts) = (control.streams()?, Patterns::default(), Vec::new());
    for (check, pattern, host) in open {
        let name = resolved.world().name(host);
        printed.search(host, scenario.checks(), || streams.records(host, name))?;
        if let Some((at, offence)) = printed.first_offence(host, pattern) {
            let text = format!(
                "check `{}`: {offence}, in a control whose stdout is a terminal\n  that could not be decided: {UNFLUSHED}",
                check.name
            );
            doubts.push(
                Failure::new(Some(name.into()), Some(at), text, check.signature()).undecided(),
            );
        }
    }
    Ok(doubts)
}
