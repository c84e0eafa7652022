//! The trials as Markdown: a table of medians, how the methods compare, and all other failures.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use super::bug::{Bug, HALVES, Origin};
use super::search::{Method, Trial};

pub struct Table<'a> {
    pub bugs: &'a [Bug],
    pub methods: &'a [Method],
    pub trials: &'a [Trial],
}

/// Of the core-seconds to the first failure.
#[derive(Debug, PartialEq)]
struct Median {
    core_s: f64,
    /// It rests on a trial that was capped, so the true median is higher.
    is_lower_bound: bool,
    found: usize,
    trials: usize,
}

impl Median {
    fn of(mut trials: Vec<&Trial>) -> Option<Self> {
        trials.sort_by(|a, b| a.core_s.total_cmp(&b.core_s));
        let middle = [trials.get(trials.len().checked_sub(1)? / 2)?, trials.get(trials.len() / 2)?];
        Some(Self {
            core_s: (middle[0].core_s + middle[1].core_s) / 2.0,
            is_lower_bound: middle.iter().any(|trial| trial.found.is_none()),
            found: trials.iter().filter(|trial| trial.found.is_some()).count(),
            trials: trials.len(),
        })
    }
}

impl fmt::Display for Median {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { core_s, is_lower_bound, found, trials } = *self;
        let digits = if core_s < 1.0 { 2 } else { usize::from(core_s < 10.0) };
        write!(out, "{}{core_s:.digits$}", if is_lower_bound { "> " } else { "" })?;
        if found < trials {
            write!(out, " ({found}/{trials})")?;
        }
        Ok(())
    }
}

/// All core-seconds over all finds. Seeds are independent, so this doesn't depend on the trials' cap.
fn cost_of_a_find(trials: &[&Trial]) -> String {
    let core_s: f64 = trials.iter().map(|trial| trial.core_s).sum();
    match trials.iter().filter(|trial| trial.found.is_some()).count() {
        _ if trials.is_empty() => String::new(),
        0 => format!("none in {core_s:.0}"),
        finds => format!("{:.1} ({finds} finds)", core_s / finds as f64),
    }
}

impl Table<'_> {
    fn trials_of(&self, bug: &Bug, method: Method) -> Vec<&Trial> {
        let is_wanted = |trial: &&Trial| {
            trial.bug == bug.name && !trial.is_control && trial.method == method.name()
        };
        self.trials.iter().filter(is_wanted).collect()
    }

    fn median(&self, bug: &Bug, method: Method) -> Option<Median> {
        Median::of(self.trials_of(bug, method))
    }

    fn write_row(&self, out: &mut fmt::Formatter, bug: &Bug) -> fmt::Result {
        let origin = match bug.facts.origin {
            Origin::Real => "real",
            Origin::Planted => "planted",
        };
        let steps = if bug.facts.has_steps { ", steps" } else { "" };
        write!(out, "| {}/{} | {origin}{steps} |", bug.half, bug.name)?;
        for &method in self.methods {
            let median = self.median(bug, method);
            write!(out, " {} |", median.map(|median| median.to_string()).unwrap_or_default())?;
        }
        write!(out, " {} |", cost_of_a_find(&self.trials_of(bug, Method::Chaos)))?;
        let controls = self.trials.iter().filter(|trial| trial.bug == bug.name && trial.is_control);
        let (mut failed, mut runs) = (0, 0);
        for trial in controls {
            failed += trial.others.values().flatten().collect::<BTreeSet<_>>().len();
            runs += trial.runs;
        }
        writeln!(out, " {failed} of {runs} |")
    }

    /// Over the bugs that the old method found in any trial. A capped median counts as its cap.
    fn write_ratio(
        &self,
        out: &mut fmt::Formatter,
        half: &str,
        [old, new]: [Method; 2],
    ) -> fmt::Result {
        let ratio = |bug| {
            let old = self.median(bug, old).filter(|median| median.found > 0)?;
            Some(self.median(bug, new)?.core_s / old.core_s)
        };
        let ratios: Vec<f64> =
            self.bugs.iter().filter(|bug| bug.half == half).filter_map(ratio).collect();
        if ratios.is_empty() {
            return Ok(());
        }
        let mean = ratios.iter().product::<f64>().powf(1.0 / ratios.len() as f64);
        let (old, new, count) = (old.name(), new.name(), ratios.len());
        writeln!(
            out,
            "- {half}: {new} costs {mean:.2} times as much as {old}, on the {count} bugs that {old} found."
        )
    }

    fn write_other_failures(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut all = BTreeMap::<_, Vec<u64>>::new();
        for trial in self.trials {
            let variant = if trial.is_control { "control" } else { "bug" };
            for (signature, seeds) in &trial.others {
                all.entry((&trial.bug, variant, &trial.method, signature))
                    .or_default()
                    .extend(seeds);
            }
        }
        if !all.is_empty() {
            writeln!(
                out,
                "\n| other failures in | signature | runs | first seed |\n|---|---|---|---|"
            )?;
        }
        for ((bug, variant, method, signature), seeds) in all {
            writeln!(
                out,
                "| {bug}/{variant}/{method}.yaml | {signature} | {} | {} |",
                seeds.len(),
                seeds[0]
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Table<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let names: Vec<_> = self.methods.iter().map(|method| method.name()).collect();
        writeln!(
            out,
            "| bug | kind | {} | chaos, for each find | control's failures |",
            names.join(" | ")
        )?;
        writeln!(out, "|{}", "---|".repeat(names.len() + 4))?;
        self.bugs.iter().try_for_each(|bug| self.write_row(out, bug))?;
        writeln!(out)?;
        for pair in self.methods.windows(2).filter(|pair| pair[0] != Method::Plain) {
            HALVES.iter().try_for_each(|half| self.write_ratio(out, half, [pair[0], pair[1]]))?;
        }
        self.write_other_failures(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn median(costs: &[f64]) -> String {
        let trial = |&core_s: &f64| Trial {
            core_s,
            found: (core_s < 30.0).then_some(1),
            ..Trial::default()
        };
        let trials: Vec<_> = costs.iter().map(trial).collect();
        Median::of(trials.iter().collect()).expect("there are trials").to_string()
    }

    #[test]
    fn a_median_that_rests_on_a_capped_trial_is_a_lower_bound() {
        assert_eq!(median(&[4.0, 1.0, 2.0, 9.0]), "3.0");
        assert_eq!(median(&[30.0, 1.0, 2.0, 4.0]), "3.0 (3/4)");
        assert_eq!(median(&[30.0, 30.0, 2.0, 4.0]), "> 17 (2/4)");
    }
}
