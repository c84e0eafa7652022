//! Reads from a store what shows each failure: its text, and the lines and faults that came last before it.
//!
//! It reads five runs for each of the first 200 signatures, however large the store is. An example has 15 lines of the failing host,
//! 15 of the others, and 15 faults, without short delays. Beyond 64 hosts it has only the failing host's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::strike::Strike;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_report::triage::{Example, Finding, TimedLine};
use tidelock_scenario::{DELAYS, FaultKind, kind_of};
use tidelock_sweep::{History, Sweep, Watch};
use tidelock_trace::show::{self, Described};
use tidelock_trace::{Failure, Filter, Run};

use crate::Sorted;

/// A store with more signatures than this has examples only of the first.
const MAX_EXAMPLES: usize = 200;
/// So many runs are read at once.
const READERS: usize = 8;
/// An example has so many lines of the failing host, as many of the others, and as many faults.
const LAST: usize = 15;
/// A host gives no more faults of one kind than this, or a burst would push out all the others.
const LAST_OF_A_KIND: usize = 2;
const BRIEF: Span = Span::from_secs(1);
const MAX_LINE_CHARS: usize = 300;
const MAX_TEXT_CHARS: usize = 4000;
/// In a run with more hosts than this, the others' lines and faults would be mostly noise.
const FEW_HOSTS: usize = 64;

impl Sorted {
    /// A run that can't be read leaves its finding with the reason, and is no error.
    pub async fn read_examples(&mut self, sweep: &Sweep) {
        if self.samples.iter().all(Vec::is_empty) {
            return;
        }
        let watch = &sweep.watch().await.map_err(|error| error.to_string());
        let findings = self.triage.findings.iter_mut().zip(&self.samples).enumerate();
        let read =
            async |(place, (finding, samples)): (usize, (&mut Finding, &Vec<Arc<History>>))| {
                finding.unread = match watch {
                    _ if place >= MAX_EXAMPLES => {
                        Some(format!("only {MAX_EXAMPLES} failures get examples"))
                    }
                    Ok(watch) => read_runs(sweep, watch, samples, finding).await.err(),
                    Err(problem) => Some(problem.clone()),
                };
            };
        stream::iter(findings).for_each_concurrent(READERS, read).await;
    }
}

async fn read_runs(
    sweep: &Sweep,
    watch: &Watch,
    samples: &[Arc<History>],
    finding: &mut Finding,
) -> Result<(), String> {
    let Some((smallest, others)) = samples.split_first() else { return Ok(()) };
    let signature = finding.signature.clone();
    let read = move |run: &Run| {
        let failures = &run.manifest().verdict.failures;
        let failure = failures.iter().find(|failure| failure.signature == signature);
        failure.map(|failure| example(run, failure)).transpose()
    };
    let example = sweep.read_run(watch, smallest, read).await.map_err(|error| error.to_string())?;
    let example = example.ok_or("its manifest lacks the failure")?;
    for other in others {
        let Ok(manifest) = sweep.read_manifest(watch, other).await else { continue };
        let mut failures = manifest.verdict.failures.iter();
        let failure = failures.find(|failure| failure.signature == finding.signature);
        let text = failure.map(|failure| cut(&failure.text, MAX_TEXT_CHARS));
        let is_news = |text: &String| *text != example.text && !finding.other_texts.contains(text);
        finding.other_texts.extend(text.filter(is_news));
    }
    finding.example = Some(example);
    Ok(())
}

fn example(run: &Run, failure: &Failure) -> tidelock_trace::Result<Example> {
    let failing = failure.host.as_deref().map(|name| run.host(name)).transpose()?;
    let hosts = Vec::from_iter(failing.filter(|_| run.hosts().len() > FEW_HOSTS));
    let filter =
        &Filter { hosts, to: failure.at_ns.unwrap_or(Instant::NEVER), ..Filter::default() };
    let timed = |(time_ns, host, text): (Instant, HostId, String)| TimedLine {
        time_ns,
        host: run.name(host).into(),
        text: cut(&text, MAX_LINE_CHARS),
    };
    Ok(Example {
        host: failure.host.clone(),
        at_ns: failure.at_ns,
        text: cut(&failure.text, MAX_TEXT_CHARS),
        source_line: failure.source_line.clone(),
        last_lines: last_lines(run, filter, failing)?.into_iter().map(timed).collect(),
        last_faults: last_faults(run, filter)?.into_iter().map(timed).collect(),
    })
}

type Timed = (Instant, HostId, String);

fn last_lines(
    run: &Run,
    filter: &Filter,
    failing: Option<HostId>,
) -> tidelock_trace::Result<Vec<Timed>> {
    let mut tails = [VecDeque::new(), VecDeque::new()];
    show::output_lines(run, filter, |line| {
        let tail = &mut tails[usize::from(Some(line.host) == failing)];
        tail.push_back(line);
        tail.drain(..tail.len().saturating_sub(LAST));
        Ok(())
    })?;
    let lines = tails.into_iter().flatten();
    let mut lines = Vec::from_iter(
        lines.map(|line| (line.at, line.host, String::from_utf8_lossy(&line.text).into_owned())),
    );
    lines.sort_by_key(|&(at, ..)| at);
    Ok(lines)
}

fn last_faults(run: &Run, filter: &Filter) -> tidelock_trace::Result<Vec<Timed>> {
    let mut faults = Vec::new();
    for (host, mut records) in run.cursors(filter) {
        let mut strikes = Vec::new();
        while let Some(entry) = records.read()?.filter(|entry| entry.at <= filter.to) {
            if let Record::Event(Event::Struck { strike, thread }) = entry.record
                && !is_brief_delay(strike)
            {
                strikes.push((entry.at, Described { run, strike, thread }));
            }
        }
        let mut counts = BTreeMap::new();
        for (at, described) in strikes.into_iter().rev() {
            let count = counts.entry(kind_of(described.strike.fault).name()).or_insert(0);
            *count += 1;
            faults.extend((*count <= LAST_OF_A_KIND).then(|| (at, host, described.to_string())));
        }
        let of_link = show::link_changes(run, host).into_iter().filter(|&(at, _)| at <= filter.to);
        faults.extend(of_link.map(|(at, text)| (at, host, text)));
    }
    faults.sort_by_key(|&(at, ..)| at);
    Ok(faults.split_off(faults.len().saturating_sub(LAST)))
}

/// Chaos makes thousands of those.
fn is_brief_delay(strike: Strike) -> bool {
    let kind = kind_of(strike.fault);
    (kind == FaultKind::Pause || DELAYS.contains(&kind))
        && strike.lasts.is_none_or(|lasts| lasts <= BRIEF)
}

fn cut(text: &str, chars: usize) -> String {
    text.chars().take(chars).collect()
}
