//! Measured values, as a file with a line for each figure, and as a Markdown table.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};

use super::rows::{Figure, ROWS, Target};

#[derive(Default)]
pub struct Samples(BTreeMap<String, Vec<f64>>);

#[derive(Clone, Copy)]
pub struct Spread {
    pub least: f64,
    pub median: f64,
    pub most: f64,
}

impl Spread {
    pub fn of(mut values: Vec<f64>) -> Option<Self> {
        values.sort_by(f64::total_cmp);
        let last = values.len().checked_sub(1)?;
        let median = values[last / 2].midpoint(values[last.div_ceil(2)]);
        Some(Self { least: values[0], median, most: values[last] })
    }
}

impl Samples {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let mut samples = Self::default();
        for (key, values) in text.lines().filter_map(|line| line.split_once(' ')) {
            for value in values.split_whitespace() {
                samples.0.entry(key.into()).or_default().push(value.parse()?);
            }
        }
        Ok(samples)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let line = |(key, values): (&String, &Vec<f64>)| {
            let values: Vec<_> = values.iter().map(|value| format!("{value:.4}")).collect();
            format!("{key} {}\n", values.join(" "))
        };
        Ok(std::fs::write(path, self.0.iter().map(line).collect::<String>())?)
    }

    pub fn add(&mut self, figure: &Figure, value: f64) {
        self.0.entry(figure.key.into()).or_default().push(value);
    }

    pub fn spread(&self, figure: &Figure) -> Option<Spread> {
        Spread::of(self.0.get(figure.key)?.clone())
    }

    /// The figures that have samples, in the table's order.
    pub fn measured(&self) -> impl Iterator<Item = (&'static Figure, Spread)> {
        let figures = ROWS.iter().flat_map(|row| row.figures);
        figures.filter_map(|figure| Some((figure, self.spread(figure)?)))
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { least, median, most } = self;
        let decimals = [100.0, 10.0, 0.2].into_iter().filter(|bound| median < bound).count();
        write!(f, "{median:.decimals$} ({least:.decimals$} to {most:.decimals$})")
    }
}

pub fn table(samples: &Samples, baseline: &Samples) -> String {
    let mut table = "| figure | unit | baseline | median (range) | target | |\n".to_owned();
    table += "|---|---|---|---|---|---|\n";
    for (figure @ Figure { label, unit, target, .. }, spread) in samples.measured() {
        let before = baseline.spread(figure).map(|spread| spread.to_string()).unwrap_or_default();
        let verdict = target.map_or("", |target| match target.shortfall(spread.median) <= 1.0 {
            true => "met",
            false => "**missed**",
        });
        let target = target.map_or(String::new(), |target| match target {
            Target::AtMost(most) => format!("≤ {most}"),
            Target::AtLeast(least) => format!("≥ {least}"),
        });
        table += &format!("| {label} | {unit} | {before} | {spread} | {target} | {verdict} |\n");
    }
    table
}
