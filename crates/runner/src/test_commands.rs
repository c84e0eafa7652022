//! Whether a run has tested what Antithesis's test commands are for, by the composer's log. The [contract](crate::contract)
//! judges how each command has ended.

use std::collections::BTreeMap;

use tidelock_composer::{Deed, Kind, Line};
use tidelock_scenario::SETUP_PLACE;
use tidelock_trace::{ComposerLog, Failure, Verdict};

use crate::Result;
use crate::checks::{Evidence, excerpt};
use crate::endings::RunEnd;
use crate::findings::{Finding, Symptom};

/// What has become of one command in a run.
#[derive(Default)]
struct Tally {
    /// It has been started or awaited so many times more than it has been over.
    open: i64,
    has_ended: bool,
    /// It has gone down with a container that never came back.
    is_stranded: bool,
}

/// Returns what is still missing at the end of the run, and adds to `verdict` which commands have run.
pub fn judge(
    Evidence { scenario, resolved, draft, .. }: &Evidence<'_>,
    run_end: &RunEnd,
    verdict: &mut Verdict,
) -> Result<Vec<Finding>> {
    let Some(host) = scenario.composer() else { return Ok(Vec::new()) };
    let log = ComposerLog::read(draft.streams()?.records(host, resolved.world().name(host)))?;
    let (mut tallies, mut awaited) = (BTreeMap::<&str, Tally>::new(), None);
    let is_early = |end: &tidelock_trace::summary::End| end.at < run_end.at;
    let is_gone = |container: &str| {
        let (name, place) = container.split_once('/')?;
        let host = resolved.world().hosts().find(|&host| resolved.world().name(host) == name)?;
        let mut starts = draft.hosts[host.index()].processes.iter();
        starts.rfind(|start| place.parse() == Ok(start.planned))?.end.as_ref().map(is_early)
    };
    let mut has_last_begun = false;
    for Line { deed, command, container, .. } in log.lines() {
        let (tally, kind) = (tallies.entry(command).or_default(), Kind::of(command));
        has_last_begun |= deed == Deed::Started && kind.is_some_and(Kind::is_last);
        tally.is_stranded |= deed == Deed::Killed
            && !has_last_begun
            && kind.is_some_and(Kind::is_driver)
            && is_gone(container) == Some(true);
        match deed {
            Deed::Awaited => awaited = Some(command),
            Deed::Started => tally.open += 1,
            Deed::Ended | Deed::Killed => tally.open -= 1,
            Deed::Found | Deed::Skipped => {}
        }
        tally.has_ended |= deed == Deed::Ended;
    }
    // No seed is blamed for what it didn't choose. But what a run has waited for must come in some run.
    let has_list = scenario.checks().iter().any(|check| check.must_reach.is_some());
    for (&command, tally) in &tallies {
        let is_missed = tally.open > 0 || tally.is_stranded || awaited == Some(command);
        let is_owed = !has_list && (tally.has_ended || is_missed);
        let claims =
            if is_owed { &mut verdict.sometimes } else { &mut verdict.tested.optional_assertions };
        claims.insert(
            excerpt(&format!("the test command {command} runs to its end")),
            tally.has_ended,
        );
    }

    let starts = &draft.hosts[host.index()].processes;
    if starts
        .iter()
        .any(|start| start.planned != SETUP_PLACE && start.end.as_ref().is_some_and(is_early))
    {
        return Ok(Vec::new());
    }
    let is_unfinished = |(command, tally): &(&&str, &Tally)| {
        tally.open > 0
            && Kind::of(command).is_some_and(|kind| kind == Kind::First || kind.is_last())
    };
    let failure = |signature: String, advice: &str| {
        Failure::new(None, Some(run_end.at), format!("{signature}{advice}"), signature)
    };
    let needs_time = "\n  that could not be decided: if it only needs longer, raise `stop_time`";
    let needs_commands = scenario.needs_test_commands();
    let failure = if needs_commands && starts.iter().all(|start| start.planned != SETUP_PLACE) {
        let advice = ", so no test command has run. The composer's `test_commands: { after: … }` can stand in for `setup_complete`";
        Some(failure("the setup was never complete".into(), advice))
    } else if let Some((command, _)) = tallies.iter().find(is_unfinished) {
        Some(
            failure(excerpt(&format!("test command {command} never ended")), needs_time)
                .undecided(),
        )
    } else if (needs_commands || !tallies.is_empty())
        && log
            .lines()
            .all(|line| line.deed != Deed::Started || Kind::of(line.command) == Some(Kind::First))
    {
        Some(failure("the run ended before any driver".into(), needs_time).undecided())
    } else {
        None
    };
    Ok(Vec::from_iter(failure.map(|failure| Finding::new(failure, Symptom::Wait))))
}
