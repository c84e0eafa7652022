//! Whether a run has tested what Antithesis's test commands are for, by the composer's log. The [contract](crate::contract)
//! judges how each command has ended, and this judges those that haven't.

use std::collections::BTreeMap;

use tidelock_composer::{Deed, Kind, Line, OVERDUE_MS};
use tidelock_protocol::record::Status;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::{Allow, EndFacts, SETUP_PLACE};
use tidelock_trace::summary::End;
use tidelock_trace::{ComposerLog, Failure, Verdict};

use crate::Result;
use crate::checks::{Evidence, excerpt};
use crate::endings::RunEnd;
use crate::findings::{Finding, Symptom};

const KILLED: Status = Status::Signalled(9);
const NEEDS_TIME: &str =
    "\n  that could not be decided: if it only needs longer, raise `stop_time`";

/// What has become of one command in a run.
#[derive(Default)]
struct Tally<'a> {
    /// It has been started so many times more than it has been over.
    open: i64,
    last_started_ms: u64,
    /// Where it was last seen, as `HOST/PLACE`.
    container: &'a str,
    has_ended: bool,
    /// The composer has waited for it, or it has gone down with a container that never came back.
    is_awaited: bool,
    overdue_at_ms: Option<u64>,
}

impl Tally<'_> {
    /// Returns when this `command` was seen to hang, and what may be done about that.
    fn hang(&self, command: &str, run_end: &RunEnd) -> Option<(Instant, &'static str)> {
        let instant = |at_ms| Instant::ZERO + Span::from_millis(at_ms);
        if let Some(at_ms) = self.overdue_at_ms {
            let advice = "\n  that could not be decided: it had outlasted the drivers and the faults. If it only needs longer, raise `stop_time` and the composer's `duration`";
            return Some((instant(at_ms), advice));
        }
        // `shrink` stops a run just after its failure, amid drivers that have only begun.
        let has_had_time = stands_alone(command)
            || !run_end.is_interrupted
                && instant(self.last_started_ms.saturating_add(OVERDUE_MS)) <= run_end.at;
        (self.open > 0 && has_had_time).then_some((run_end.at, NEEDS_TIME))
    }
}

/// Whether it is a `first_` or a last command, which the composer never kills.
fn stands_alone(command: &str) -> bool {
    Kind::of(command).is_some_and(|kind| kind == Kind::First || kind.is_last())
}

/// Returns what is still missing at the end of the run, and adds to `verdict` which commands have run.
pub fn judge(
    evidence: &Evidence<'_>,
    run_end: &RunEnd,
    verdict: &mut Verdict,
) -> Result<Vec<Finding>> {
    let Evidence { scenario, resolved, draft, .. } = evidence;
    let Some(host) = scenario.composer() else { return Ok(Vec::new()) };
    let log = ComposerLog::read(draft.streams()?.records(host, resolved.world().name(host)))?;
    let tallies = tally(&log, evidence, run_end);
    let has_list = scenario.checks().iter().any(|check| check.must_reach.is_some());
    let mut failures = Vec::new();
    for (&command, tally) in &tallies {
        let killed = killing_of(command);
        let own = host_of(resolved.world(), tally.container).filter(|_| !stands_alone(command));
        let allowances = own.map(|(own, _)| scenario.allowances(own)).unwrap_or_default();
        let permit = allowances.iter().find(|entry| entry.permits_end(&killed, || None));
        let hang = tally.hang(command, run_end);
        let is_missed = hang.is_some() || tally.open > 0 || tally.is_awaited;
        match (permit, hang) {
            (Some(permit), _) if is_missed => {
                *verdict.allowed.entry(permit.name.clone()).or_default() += 1;
            }
            (None, Some((at, advice))) => {
                let signature = excerpt(&format!("test command {command} never ended"));
                let name = own.map(|(own, _)| resolved.world().name(own).into());
                let allow =
                    Vec::from_iter(own.map(|_| Allow::for_end(&killed, None, None).to_string()));
                let failure =
                    Failure::new(name, Some(at), format!("{signature}{advice}"), signature);
                failures.push(Failure { allow, ..failure }.undecided());
            }
            _ => {}
        }
        // No seed is blamed for what it didn't choose. But what a run has waited for must come in some run.
        let is_owed = !has_list && (tally.has_ended || is_missed && permit.is_none());
        let claims =
            if is_owed { &mut verdict.sometimes } else { &mut verdict.tested.optional_assertions };
        claims.insert(
            excerpt(&format!("the test command {command} runs to its end")),
            tally.has_ended,
        );
    }

    let starts = &draft.hosts[host.index()].processes;
    let mut own_ends = starts.iter().filter(|start| start.planned != SETUP_PLACE);
    let has_finished = own_ends.any(|start| is_early(start.end.as_ref(), run_end));
    let failure = |signature: &str, advice: &str| {
        Failure::new(None, Some(run_end.at), format!("{signature}{advice}"), signature.into())
    };
    let needs_commands = scenario.needs_test_commands();
    let is_drivers_start =
        |line: Line<'_>| line.deed == Deed::Started && Kind::of(line.command) != Some(Kind::First);
    if has_finished {
        // A composer that has failed leaves its commands open.
        failures.retain(|failure| failure.at_ns < Some(run_end.at));
    } else if needs_commands && starts.iter().all(|start| start.planned != SETUP_PLACE) {
        let advice = ", so no test command has run. The composer's `test_commands: { after: … }` can stand in for `setup_complete`";
        failures.push(failure("the setup was never complete", advice));
    } else if failures.is_empty()
        && (needs_commands || !tallies.is_empty())
        && !log.lines().any(is_drivers_start)
    {
        failures.push(failure("the run ended before any driver", NEEDS_TIME).undecided());
    }
    Ok(failures.into_iter().map(|failure| Finding::new(failure, Symptom::Wait)).collect())
}

fn tally<'a>(
    log: &'a ComposerLog,
    Evidence { resolved, draft, .. }: &Evidence<'_>,
    run_end: &RunEnd,
) -> BTreeMap<&'a str, Tally<'a>> {
    let is_gone = |container: &str| {
        host_of(resolved.world(), container).is_some_and(|(host, place)| {
            let mut starts = draft.hosts[host.index()].processes.iter();
            let last = starts.rfind(|start| start.planned == place);
            is_early(last.and_then(|start| start.end.as_ref()), run_end)
        })
    };
    let (mut tallies, mut has_last_begun) = (BTreeMap::<_, Tally>::new(), false);
    for Line { at_ms, deed, command, container } in log.lines() {
        let tally = tallies.entry(command).or_default();
        tally.container = container;
        match deed {
            Deed::Started => {
                (tally.open, tally.last_started_ms) = (tally.open + 1, at_ms);
                has_last_begun |= Kind::of(command).is_some_and(Kind::is_last);
            }
            Deed::Ended => (tally.open, tally.has_ended) = (tally.open - 1, true),
            Deed::Killed => {
                tally.open -= 1;
                tally.is_awaited |= !has_last_begun && is_gone(container);
            }
            Deed::Awaited => tally.is_awaited = true,
            Deed::Overdue => tally.overdue_at_ms = Some(at_ms),
            Deed::Found | Deed::Skipped => {}
        }
    }
    tallies
}

fn is_early(end: Option<&End>, run_end: &RunEnd) -> bool {
    end.is_some_and(|end| end.at < run_end.at)
}

/// Returns the host of a `container`, and its place there.
fn host_of(world: World<'_>, container: &str) -> Option<(HostId, u32)> {
    let (name, place) = container.split_once('/')?;
    Some((world.hosts().find(|&host| world.name(host) == name)?, place.parse().ok()?))
}

/// Returns the end that `allow` must permit, if this `command` is meant to run until it is killed.
fn killing_of(command: &str) -> EndFacts<'_> {
    EndFacts {
        programs: command.rsplit('/').take(1).collect(),
        status: KILLED,
        last_lines: Vec::new(),
        has_reported: false,
        is_final_state: false,
        follows_disk_error: false,
    }
}
