//! The promises, as rules about a record. A command must agree with every command that ended
//! before it began. It may always say "no result" instead, but the last round must get
//! an answer to all that it asks: a store that has lost a trace may fail for ever, and never say so.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::record::{Exchange, Folder, Line, NO_RESULT, Request};

const BAD_INPUT: i32 = 2;
const LISTED_BREACHES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A seed that was reported as finished, or screened, stays so.
    Lasts,
    /// All reports of a seed agree with each other, and with a plain run.
    OneResult,
    /// A fetch leaves a whole run that verifies, or nothing.
    Whole,
    /// Every seed that was asked for ends with a result that can be had, and no other is listed.
    Ends,
    /// Exit codes tell the truth.
    Honest,
}

#[derive(Default)]
pub struct Judgement {
    pub broken: BTreeMap<Promise, Vec<String>>,
    /// How often each thing was seen, so that a record that tested little shows it.
    counts: BTreeMap<String, usize>,
}

#[derive(Default)]
struct Judge {
    judgement: Judgement,
    seeds: BTreeMap<u64, Seed>,
    asked: BTreeSet<u64>,
    /// When the first answer came that showed the sweep to exist.
    exists_ms: Option<u64>,
}

/// What has been said of one seed so far.
#[derive(Default)]
struct Seed {
    finished_ms: Option<u64>,
    screened_ms: Option<u64>,
    facts: BTreeMap<&'static str, String>,
}

pub fn judge(record: &[Exchange]) -> Judgement {
    let mut judge = Judge::default();
    let mut record: Vec<_> = record.iter().collect();
    record.sort_by_key(|exchange| exchange.ended_ms);
    record.iter().for_each(|exchange| judge.hear(exchange));
    judge.conclude(&record);
    judge.judgement
}

impl Judge {
    fn hear(&mut self, exchange: &Exchange) {
        let (name, may_fail) = match &exchange.request {
            Request::Sweep { attaches: false, .. } => ("sweep", true),
            Request::Sweep { attaches: true, .. } => ("attach", true),
            Request::Results(_) => ("results", false),
            Request::Fetch { .. } => ("fetch", false),
            Request::Run { .. } => ("plain run", true),
            Request::Collect => ("collect", false),
            Request::VerifyStore => ("verify of the store", false),
            Request::VerifyAfterLoss => ("verify after a loss", !exchange.is_in_last_round),
        };
        let ending = exchange.exit.map_or("killed".into(), |code| format!("exit {code}"));
        self.count(format!("{name}: {ending}"));
        let is_in_order = match exchange.exit {
            None | Some(0 | NO_RESULT) => true,
            Some(1) => may_fail,
            Some(code) => code == BAD_INPUT && !may_fail && !precedes(self.exists_ms, exchange),
        };
        if !is_in_order {
            self.breach(Promise::Honest, exchange, format!("{name}: {ending}: {}", exchange.said));
        }
        match &exchange.request {
            &Request::Sweep { first, last, screens, .. } => {
                self.hear_sweep(exchange, first..=last, screens);
            }
            Request::Results(lines) if matches!(exchange.exit, Some(0 | 1)) => {
                self.hear_results(exchange, lines);
            }
            // A list that may be too short is still held to what it does say.
            Request::Results(lines) => lines.iter().for_each(|line| self.hear_line(exchange, line)),
            Request::Fetch { seed, left } => self.hear_fetch(exchange, *seed, left.as_ref()),
            Request::Run { seed, left: Some(folder) } => self.hear_folder(exchange, *seed, folder),
            _ => {}
        }
    }

    fn hear_sweep(&mut self, exchange: &Exchange, seeds: impl Iterator<Item = u64>, screens: bool) {
        for number in seeds {
            self.asked.insert(number);
            if exchange.exit == Some(0) {
                self.hear_fact(exchange, number, "outcome", "passed");
                let seed = self.seeds.entry(number).or_default();
                let since_ms = if screens { &mut seed.screened_ms } else { &mut seed.finished_ms };
                since_ms.get_or_insert(exchange.ended_ms);
            }
        }
    }

    fn hear_results(&mut self, exchange: &Exchange, lines: &[Line]) {
        self.exists_ms.get_or_insert(exchange.ended_ms);
        let by_seed: BTreeMap<_, _> = lines.iter().map(|line| (line.seed, line)).collect();
        if by_seed.len() < lines.len() {
            self.breach(Promise::OneResult, exchange, "a seed is listed twice".into());
        }
        let (absent, mut lost) = (Line { state: "absent".into(), ..Line::default() }, Vec::new());
        for (number, seed) in &self.seeds {
            let line = by_seed.get(number).copied().unwrap_or(&absent);
            let was_screened = precedes(seed.screened_ms, exchange) && !line.is_screened();
            if !line.is_finished() && (was_screened || precedes(seed.finished_ms, exchange)) {
                lost.push(format!("seed {number} had a result, and is now {}", line.state));
            }
        }
        lost.into_iter().for_each(|what| self.breach(Promise::Lasts, exchange, what));
        lines.iter().for_each(|line| self.hear_line(exchange, line));
    }

    fn hear_line(&mut self, exchange: &Exchange, line: &Line) {
        for digest in line.digest.iter().chain(&line.digests) {
            self.hear_fact(exchange, line.seed, "digest", digest);
        }
        if let Some(outcome) = line.outcome.as_deref().or(line.is_screened().then_some("passed")) {
            self.hear_fact(exchange, line.seed, "outcome", outcome);
        }
        let seed = self.seeds.entry(line.seed).or_default();
        if line.is_finished() {
            seed.finished_ms.get_or_insert(exchange.ended_ms);
        } else if line.is_screened() {
            seed.screened_ms.get_or_insert(exchange.ended_ms);
        }
    }

    fn hear_fetch(&mut self, exchange: &Exchange, number: u64, left: Option<&Folder>) {
        let finished_ms = self.seeds.get(&number).and_then(|seed| seed.finished_ms);
        match (exchange.exit, left) {
            (Some(0) | None, Some(folder)) => {
                self.hear_folder(exchange, number, folder);
                self.seeds.entry(number).or_default().finished_ms.get_or_insert(exchange.ended_ms);
            }
            (Some(0), None) | (_, Some(_)) => {
                let what = format!("seed {number}: the exit code belies what was left");
                self.breach(Promise::Whole, exchange, what);
            }
            (Some(code), None) if code != NO_RESULT && precedes(finished_ms, exchange) => {
                let what = format!("seed {number} can't be fetched: {}", exchange.said);
                self.breach(Promise::Lasts, exchange, what);
            }
            _ => {}
        }
    }

    fn hear_folder(&mut self, exchange: &Exchange, number: u64, folder: &Folder) {
        if !folder.verifies || folder.seed != number {
            self.breach(Promise::Whole, exchange, format!("seed {number} came as {folder:?}"));
        }
        self.hear_fact(exchange, number, "digest", &folder.digest);
        self.hear_fact(exchange, number, "outcome", &folder.outcome);
        self.hear_fact(exchange, number, "output", &folder.output);
    }

    fn hear_fact(&mut self, exchange: &Exchange, number: u64, name: &'static str, value: &str) {
        let facts = &mut self.seeds.entry(number).or_default().facts;
        let first = facts.entry(name).or_insert_with(|| value.into());
        if first != value {
            let what = format!("the {name} of seed {number} was {first}, and is now {value}");
            self.breach(Promise::OneResult, exchange, what);
        }
    }

    fn conclude(&mut self, record: &[&Exchange]) {
        let mut listings = record.iter().rev().filter_map(|exchange| match &exchange.request {
            Request::Results(lines) => Some((exchange, lines)),
            _ => None,
        });
        let Some((exchange, lines)) = listings.next() else {
            self.judgement.broken.insert(Promise::Ends, vec!["nothing was listed".into()]);
            return;
        };
        let may_screen =
            record.iter().any(|it| matches!(it.request, Request::Sweep { screens: true, .. }));
        let has_result = |line: &&Line| line.is_finished() || may_screen && line.is_screened();
        let blames =
            |it: &&&Exchange| matches!(it.request, Request::Sweep { .. }) && it.exit == Some(1);
        // Each try of the last round must be whole, even while a node is silent.
        let earlier_tries = listings.take_while(|(exchange, _)| exchange.is_in_last_round);
        for (exchange, lines) in earlier_tries.chain([(exchange, lines)]) {
            let ended: BTreeSet<_> =
                lines.iter().filter(has_result).map(|line| line.seed).collect();
            for number in &ended ^ &self.asked {
                let what =
                    if ended.contains(&number) { "was not asked for" } else { "has no result" };
                self.breach(Promise::Ends, exchange, format!("seed {number} {what}"));
            }
            if let Some(sweep) = record.iter().find(blames)
                && !lines.iter().any(Line::has_failed)
            {
                self.breach(Promise::Honest, sweep, "the sweep failed, but no seed did".into());
            }
        }
        for line in lines {
            self.count(format!("in the end: {}", line.outcome.as_ref().unwrap_or(&line.state)));
        }
        self.demand_answers(record.iter().filter(|it| precedes(Some(exchange.ended_ms), it)));
    }

    fn demand_answers<'a>(&mut self, last_round: impl Iterator<Item = &'a &'a Exchange>) {
        let latest: BTreeMap<_, _> = last_round
            .filter_map(|&exchange| match &exchange.request {
                Request::Fetch { seed, .. } => Some((format!("fetch of seed {seed}"), exchange)),
                Request::Run { seed, .. } => Some((format!("plain run of seed {seed}"), exchange)),
                Request::VerifyStore => Some(("verify of the store".into(), exchange)),
                _ => None,
            })
            .collect();
        for (what, exchange) in latest {
            if matches!(exchange.exit, None | Some(NO_RESULT)) {
                let what = format!("the last {what} gave no result: {}", exchange.said);
                self.breach(Promise::Ends, exchange, what);
            }
        }
    }

    fn count(&mut self, what: String) {
        *self.judgement.counts.entry(what).or_default() += 1;
    }

    fn breach(&mut self, promise: Promise, exchange: &Exchange, what: String) {
        let what = format!("from {} to {} ms: {what}", exchange.began_ms, exchange.ended_ms);
        self.judgement.broken.entry(promise).or_default().push(what);
    }
}

fn precedes(time_ms: Option<u64>, exchange: &Exchange) -> bool {
    time_ms.is_some_and(|time_ms| time_ms <= exchange.began_ms)
}

impl fmt::Display for Judgement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(formatter, "{count:>8} {what}")?;
        }
        for (promise, breaches) in &self.broken {
            writeln!(formatter, "BROKEN {} times: {promise:?}", breaches.len())?;
            for breach in breaches.iter().take(LISTED_BREACHES) {
                writeln!(formatter, "  {breach}")?;
            }
        }
        if self.broken.is_empty() { writeln!(formatter, "every promise held") } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests;
