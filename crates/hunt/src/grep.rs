//! Searches what the programs printed in all of a store's runs.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use regex::bytes::Regex;
use tidelock_protocol::Instant;
use tidelock_sweep::{History, Result, RunName, State, Sweep};
use tidelock_trace::show::{self, Style};
use tidelock_trace::{Filter, Run};
use tidelock_untrusted::Escaped;

use crate::findings;

/// Which lines of a run are wanted.
#[derive(Clone)]
pub struct Query {
    /// As `--host` takes them.
    pub hosts: Vec<String>,
    /// Without its hosts.
    pub filter: Filter,
    pub pattern: Option<Regex>,
    /// Only runs count that have a failure with this in its signature.
    pub failure: Option<String>,
    /// Only lines count that came before that failure, or before the first.
    pub is_before_failure: bool,
    pub style: Style,
}

/// How many runs had a line that is wanted, and how many were searched.
#[derive(Default)]
pub struct Matches {
    /// By the runs' status.
    counts: BTreeMap<&'static str, [u64; 2]>,
    /// The passes whose traces were not kept.
    traceless: u64,
    /// Each run that could not be searched, with the reason.
    pub unread: Vec<String>,
}

impl Query {
    fn wants(&self, signature: &str) -> bool {
        self.failure.as_ref().is_none_or(|part| signature.contains(part))
    }

    fn needs_failure(&self) -> bool {
        self.failure.is_some() || self.is_before_failure
    }

    /// Returns `None` if `run` lacks the failure that is wanted.
    pub fn filter_for(&self, run: &Run) -> tidelock_trace::Result<Option<Filter>> {
        let mut filter = Filter { hosts: run.hosts_named(&self.hosts)?, ..self.filter.clone() };
        match run.manifest().verdict.failures.iter().find(|failure| self.wants(&failure.signature))
        {
            None if self.needs_failure() => return Ok(None),
            Some(failure) if self.is_before_failure => {
                filter.to = filter.to.min(failure.at_ns.unwrap_or(Instant::NEVER));
            }
            _ => {}
        }
        Ok(Some(filter))
    }

    /// Gives `print` the lines of each run that has some, in the order of the runs.
    pub async fn search(
        self,
        sweep: &Sweep,
        mut print: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<Matches> {
        let (query, watch, mut matches) =
            (&Arc::new(self), &sweep.watch().await?, Matches::default());
        let is_wanted = |run: &Arc<History>| {
            let mut failures =
                findings::result_of(run).into_iter().flat_map(|result| &result.failures);
            !query.needs_failure() || failures.any(|signature| query.wants(signature))
        };
        let read = async |history: Arc<History>| {
            let (query, name) = (query.clone(), history.name.clone());
            let lines = match history.state() {
                State::Finished(_)
                | State::Diverged(_)
                | State::Lost(_)
                | State::Unreachable(_) => Some(
                    sweep.read_run(watch, &history, move |run| query.lines_of(run, &name)).await,
                ),
                _ => None,
            };
            (history, lines)
        };
        let processors = std::thread::available_parallelism().map_or(1, usize::from);
        let runs = stream::iter(watch.survey().values().filter(is_wanted));
        let mut runs = runs.map(read).buffered(processors.max(2));
        while let Some((history, lines)) = runs.next().await {
            match lines {
                None => matches.traceless += u64::from(findings::result_of(&history).is_some()),
                Some(Err(
                    error @ tidelock_sweep::Error::Trace(tidelock_trace::Error::Unknown { .. }),
                )) => {
                    return Err(error);
                }
                Some(Err(error)) => matches.unread.push(format!("seed {}: {error}", history.name)),
                Some(Ok(lines)) => {
                    let [matched, all] =
                        matches.counts.entry(findings::status(&history.state())).or_default();
                    (*matched, *all) = (*matched + u64::from(!lines.is_empty()), *all + 1);
                    if !lines.is_empty() && print(&lines).is_break() {
                        break;
                    }
                }
            }
        }
        Ok(matches)
    }

    /// Returns the lines as for one run, but each with the run's name.
    fn lines_of(&self, run: &Run, name: &RunName) -> tidelock_trace::Result<Vec<u8>> {
        let (mut out, Some(filter)) = (Vec::new(), self.filter_for(run)?) else {
            return Ok(Vec::new());
        };
        let label =
            show::Label { name: name.to_string(), seed: name.seed, digest: run.manifest().digest };
        show::output_lines(run, &filter, |line| {
            if self.pattern.as_ref().is_none_or(|pattern| pattern.is_match(&line.text)) {
                line.write(run, Some(&label), self.style, &mut out).expect("memory takes all");
            }
            Ok(())
        })?;
        Ok(out)
    }
}

impl fmt::Display for Matches {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for problem in &self.unread {
            writeln!(f, "warning: not searched: {}", Escaped::field(problem))?;
        }
        let counts = self
            .counts
            .iter()
            .map(|(status, [matched, all])| format!("{matched} of {all} {status} runs"));
        match Vec::from_iter(counts).join(", ") {
            counts if counts.is_empty() => write!(f, "no run was searched")?,
            counts => write!(f, "found in {counts}")?,
        }
        if self.traceless > 0 {
            write!(f, "; {} more passed, and have no trace", self.traceless)?;
        }
        Ok(())
    }
}
