//! Variants of a scenario, each held against the first, seed by seed.

mod intervals;

use std::collections::BTreeMap;

use serde::Serialize;
use tidelock_runner::measures::{figure, show_figure};
use tidelock_scenario::measures::Statistic;
use tidelock_trace::{Measured, Unit};

use self::intervals::{Interval, intervals, seeds_needed};
use crate::measures::{self, Plot, Row};
use crate::page::page;

const COMPARED: [Statistic; 6] = [
    Statistic::Percentile(50),
    Statistic::Percentile(90),
    Statistic::Percentile(99),
    Statistic::Mean,
    Statistic::Count,
    Statistic::Reached,
];

pub struct Variant {
    pub label: String,
    /// By seed.
    pub runs: BTreeMap<u64, Vec<Measured>>,
}

pub struct Comparison<'a> {
    variants: &'a [Variant],
    confidence: f64,
    pub differences: Vec<Difference<'a>>,
}

/// One figure of one measure, in the first variant and another. Values are means over the seeds, in base units.
#[derive(Serialize)]
pub struct Difference<'a> {
    measure: &'a str,
    unit: Unit,
    #[serde(serialize_with = "as_text")]
    statistic: Statistic,
    baseline: &'a str,
    variant: &'a str,
    /// Those in which both have the figure.
    seeds: usize,
    baseline_value: Option<f64>,
    variant_value: Option<f64>,
    difference: Option<f64>,
    /// The ends of the difference's interval, unless it has none.
    low: Option<f64>,
    high: Option<f64>,
    pub verdict: Finding,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    Higher,
    Lower,
    NoDifferenceShown,
    /// Too few seeds have the figure to show any difference.
    Undecided,
}

fn as_text<S: serde::Serializer>(statistic: &Statistic, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(statistic)
}

/// Returns the least number of seeds with which so many `variants` can be told apart.
pub fn least_seeds(variants: usize, confidence: f64) -> usize {
    seeds_needed(risk_for_each(variants, confidence))
}

fn risk_for_each(variants: usize, confidence: f64) -> f64 {
    (1.0 - confidence) / (variants - 1) as f64
}

impl Variant {
    fn figure(&self, seed: u64, name: &str, statistic: Statistic) -> Option<f64> {
        figure(self.runs.get(&seed)?.iter().find(|measured| measured.name == name)?, statistic)
    }
}

impl<'a> Comparison<'a> {
    /// There are two or more `variants`. With this `confidence`, no difference at all is claimed by noise alone.
    pub fn of(variants: &'a [Variant], confidence: f64) -> Self {
        let (baseline, risk) = (&variants[0], risk_for_each(variants.len(), confidence));
        let measures = baseline.runs.values().next().into_iter().flatten();
        let figures =
            Vec::from_iter(measures.flat_map(|one| COMPARED.map(|statistic| (one, statistic))));
        let mut differences = Vec::new();
        for variant in &variants[1..] {
            let seeds = baseline.runs.keys().filter(|seed| variant.runs.contains_key(seed));
            let pairs_of = |&(measured, statistic): &(&Measured, Statistic)| {
                let of = |one: &Variant, seed| one.figure(seed, &measured.name, statistic);
                Vec::from_iter(seeds.clone().map(|&seed| of(baseline, seed).zip(of(variant, seed))))
            };
            let pairs = Vec::from_iter(figures.iter().map(pairs_of));
            let changes = |pairs: &Vec<Option<(f64, f64)>>| {
                pairs.iter().map(|pair| pair.map(|(before, after)| after - before)).collect()
            };
            let intervals = intervals(&Vec::from_iter(pairs.iter().map(changes)), risk);
            for ((&figure, pairs), interval) in figures.iter().zip(&pairs).zip(intervals) {
                let pairs = Vec::from_iter(pairs.iter().flatten().copied());
                let is_all_reached = pairs.iter().all(|&pair| pair == (1.0, 1.0));
                if figure.1 != Statistic::Reached || !is_all_reached {
                    let labels = [baseline, variant].map(|one| &*one.label);
                    differences.push(Difference::of(figure, labels, &pairs, interval));
                }
            }
        }
        Self { variants, confidence, differences }
    }

    fn method(&self) -> String {
        let seeds = self.variants.iter().map(|variant| variant.runs.len()).min().unwrap_or(0);
        let unseen = 1.0 - (1.0 - self.confidence).powf(1.0 / seeds as f64);
        format!(
            "Each figure is the mean over the seeds. The intervals hold together with {}% confidence, and take at least {} seeds.\n\
             They assume normal noise, so they leave out what these seeds have missed. That may strike up to {}% of all seeds.",
            (self.confidence * 1e4).round() / 100.0,
            least_seeds(self.variants.len(), self.confidence),
            (unseen * 1e3).ceil() / 10.0,
        )
    }

    /// Returns the headings and the rows for each variant but the first.
    fn tables(&self) -> Vec<Vec<Vec<String>>> {
        let table_of = |variant: &Variant| {
            let head =
                ["", &self.variants[0].label, &variant.label, "change", "interval", "seeds", ""];
            let own =
                self.differences.iter().filter(|one| std::ptr::eq(one.variant, &*variant.label));
            [head.map(String::from).into()].into_iter().chain(own.map(Difference::cells)).collect()
        };
        self.variants[1..].iter().map(table_of).collect()
    }

    pub fn text(&self) -> String {
        let tables = self.tables().into_iter().map(|table| measures::aligned(&table) + "\n");
        String::from_iter(tables) + &self.method() + "\n"
    }

    pub fn json_lines(&self) -> String {
        let line = |one| serde_json::to_string(one).expect("a difference is plain data") + "\n";
        self.differences.iter().map(line).collect()
    }

    /// `notes` say what went wrong in the runs.
    pub fn page(&self, notes: &[String]) -> String {
        #[derive(Serialize)]
        struct Data<'a> {
            labels: Vec<&'a str>,
            method: String,
            notes: &'a [String],
            tables: Vec<Vec<Vec<String>>>,
            differences: &'a [Difference<'a>],
            /// For each variant.
            plots: Vec<Vec<Plot>>,
        }
        let plots =
            |one: &Variant| measures::merged(one.runs.values()).iter().map(Row::plot).collect();
        let data = Data {
            labels: self.variants.iter().map(|variant| &*variant.label).collect(),
            method: self.method(),
            notes,
            tables: self.tables(),
            differences: &self.differences,
            plots: self.variants.iter().map(plots).collect(),
        };
        page(
            &data,
            &[include_str!("../../assets/measures.js"), include_str!("../../assets/comparison.js")],
        )
    }
}

impl<'a> Difference<'a> {
    fn of(
        (measured, statistic): (&'a Measured, Statistic),
        [baseline, variant]: [&'a str; 2],
        pairs: &[(f64, f64)],
        interval @ Interval { mean, margin }: Interval,
    ) -> Self {
        let finite = |value: f64| value.is_finite().then_some(value);
        // Seeds that are all equal say nothing of how large a rare difference may be.
        let has_interval = pairs.iter().any(|(before, after)| before != after);
        let average = |pick: fn(&(f64, f64)) -> f64| {
            finite(pairs.iter().map(pick).sum::<f64>() / pairs.len() as f64)
        };
        Self {
            measure: &measured.name,
            unit: measured.unit,
            statistic,
            baseline,
            variant,
            seeds: pairs.len(),
            baseline_value: average(|pair| pair.0),
            variant_value: average(|pair| pair.1),
            difference: (!pairs.is_empty()).then_some(mean),
            low: finite(mean - margin).filter(|_| has_interval),
            high: finite(mean + margin).filter(|_| has_interval),
            verdict: match interval.excludes_zero() {
                _ if !margin.is_finite() => Finding::Undecided,
                true if mean > 0.0 => Finding::Higher,
                true => Finding::Lower,
                false => Finding::NoDifferenceShown,
            },
        }
    }

    fn cells(&self) -> Vec<String> {
        let show = |value: f64| show_figure(value, self.statistic, self.unit);
        let change = |value: f64| match self.baseline_value.filter(|&base| base != 0.0) {
            Some(base) if (value / base).abs() < 0.001 && value != 0.0 => {
                format!("{:+.3}%", 100.0 * value / base.abs())
            }
            Some(base) => format!("{:+.1}%", 100.0 * value / base.abs()),
            None => format!("{}{}", if value < 0.0 { "" } else { "+" }, show(value)),
        };
        let interval = self.low.zip(self.high);
        let verdict = match self.verdict {
            Finding::Higher => "higher",
            Finding::Lower => "lower",
            Finding::NoDifferenceShown if interval.is_none() => {
                "no difference shown: equal in each seed"
            }
            Finding::NoDifferenceShown => "no difference shown",
            Finding::Undecided if self.seeds == 0 => "undecided: no samples",
            Finding::Undecided => "undecided: too few seeds",
        };
        vec![
            format!("{} {}", self.measure, self.statistic),
            self.baseline_value.map_or("-".into(), show),
            self.variant_value.map_or("-".into(), show),
            self.difference.map_or("-".into(), change),
            interval
                .map_or("-".into(), |(low, high)| format!("({} to {})", change(low), change(high))),
            self.seeds.to_string(),
            verdict.into(),
        ]
    }
}
