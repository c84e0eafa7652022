//! Measures as a table, JSON or CSV, and as the data of a page's plots.

use serde::Serialize;
use serde_json::{Map, Value, json};
use tidelock_runner::measures::{figure, show_figure};
use tidelock_scenario::measures::Statistic;
use tidelock_trace::{Measured, PERCENTILES, Tally, Unit};

/// A curve has a point at least at each such share of its samples.
const CURVE_STEP: f64 = 0.002;

/// A measure in one run, or in many together.
#[derive(Clone)]
pub struct Row {
    /// Given if a store's runs are listed apart.
    pub run: Option<String>,
    pub measured: Measured,
    pub runs: u64,
    /// How many of those have no sample.
    pub empty_runs: u64,
}

/// What a page needs to list a measure and to draw its distribution.
#[derive(Serialize)]
pub struct Plot {
    name: String,
    unit: Unit,
    cells: Vec<(String, String)>,
    remarks: Vec<String>,
    /// Values, each with the share of the samples that are no greater.
    curve: Vec<(f64, f64)>,
}

fn statistics() -> impl Iterator<Item = Statistic> {
    let percentiles = PERCENTILES.into_iter().map(Statistic::Percentile);
    [Statistic::Count].into_iter().chain(percentiles).chain([Statistic::Mean, Statistic::Reached])
}

/// Returns a row for each measure, with the samples of all the `runs`.
pub fn merged<Run: AsRef<[Measured]>>(runs: impl IntoIterator<Item = Run>) -> Vec<Row> {
    let mut rows = Vec::<Row>::new();
    for run in runs {
        for measured in run.as_ref() {
            let new = Row::of(None, measured);
            if let Some(row) = rows.iter_mut().find(|row| row.measured.name == measured.name) {
                row.measured.merge(measured);
                (row.runs, row.empty_runs) = (row.runs + 1, row.empty_runs + new.empty_runs);
            } else {
                rows.push(new);
            }
        }
    }
    rows
}

impl Row {
    pub fn of(run: Option<String>, measured: &Measured) -> Self {
        let empty_runs = u64::from(measured.tally.count == 0);
        Self { run, measured: measured.clone(), runs: 1, empty_runs }
    }

    pub fn is_undecided(&self) -> bool {
        self.measured.tally.count == 0
    }

    /// Returns what the figures leave out.
    pub fn remarks(&self) -> Vec<String> {
        let Tally { missed, away, cut_off, unreadable, repeated, .. } = self.measured.tally;
        let counts = [
            (missed, "missed"),
            (away, "left out because their host was down"),
            (cut_off, "cut off by the end of the run"),
            (unreadable, "with no number"),
            (repeated, "begun with an id that was still open"),
            (if self.is_undecided() { 0 } else { self.empty_runs }, "of the runs with no sample"),
        ];
        let some = counts.into_iter().filter(|&(count, _)| count > 0);
        let undecided = self.is_undecided().then(|| "undecided, since it has no sample".into());
        undecided.into_iter().chain(some.map(|(count, what)| format!("{count} {what}"))).collect()
    }

    fn cells(&self) -> Vec<(String, String)> {
        let cell = |statistic: Statistic| {
            let show = |value| show_figure(value, statistic, self.measured.unit);
            (statistic.to_string(), figure(&self.measured, statistic).map_or("-".into(), show))
        };
        statistics().map(cell).collect()
    }

    /// The values are in the measure's base unit.
    fn fields(&self) -> Vec<(String, Value)> {
        let Measured { name, unit, tally, .. } = &self.measured;
        let run = self.run.as_ref().map(|run| ("run", json!(run)));
        let first = run.into_iter().chain([("measure", json!(name)), ("unit", json!(unit))]);
        let figures = statistics().map(|statistic| {
            (statistic.to_string(), figure(&self.measured, statistic).map_or(Value::Null, number))
        });
        let last = [
            ("missed", json!(tally.missed)),
            ("away", json!(tally.away)),
            ("cut_off", json!(tally.cut_off)),
            ("unreadable", json!(tally.unreadable)),
            ("repeated", json!(tally.repeated)),
            ("runs", json!(self.runs)),
            ("undecided", json!(self.is_undecided())),
        ];
        let owned = |(key, value): (&str, Value)| (key.to_owned(), value);
        first.map(owned).chain(figures).chain(last.map(owned)).collect()
    }

    pub fn plot(&self) -> Plot {
        let Measured { name, unit, tally, histogram, .. } = &self.measured;
        let mut curve = Vec::<(f64, f64)>::new();
        for (value, so_far) in histogram.cumulative() {
            let share = so_far as f64 / tally.count as f64;
            if curve.last().is_none_or(|last| share - last.1 >= CURVE_STEP) || share >= 1.0 {
                curve.push((value.max(self.measured.min()).min(self.measured.max()), share));
            }
        }
        Plot {
            name: name.clone(),
            unit: *unit,
            cells: self.cells(),
            remarks: self.remarks(),
            curve,
        }
    }
}

/// A whole number is written with no fraction.
fn number(value: f64) -> Value {
    if value == value as i64 as f64 { json!(value as i64) } else { json!(value) }
}

pub fn json_lines(rows: &[Row]) -> String {
    rows.iter().map(|row| format!("{}\n", Value::Object(Map::from_iter(row.fields())))).collect()
}

pub fn csv(rows: &[Row]) -> String {
    let cell = |value: Value| match value {
        Value::Null => String::new(),
        Value::String(text) if text.contains([',', '"', '\n']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        Value::String(text) => text,
        other => other.to_string(),
    };
    let head = rows.first().map(|row| Vec::from_iter(row.fields().into_iter().map(|(key, _)| key)));
    let lines = rows.iter().map(|row| row.fields().into_iter().map(|(_, one)| cell(one)).collect());
    head.into_iter().chain(lines).map(|cells| cells.join(",") + "\n").collect()
}

pub fn table(rows: &[Row]) -> String {
    let label = |row: &Row| match &row.run {
        Some(run) => format!("{} in {run}", row.measured.name),
        None => row.measured.name.clone(),
    };
    let head = ["measure".into()].into_iter().chain(statistics().map(|one| one.to_string()));
    let lines = rows.iter().map(|row| {
        [label(row)].into_iter().chain(row.cells().into_iter().map(|(_, text)| text)).collect()
    });
    let mut text = aligned(&Vec::from_iter([head.collect()].into_iter().chain(lines)));
    for row in rows.iter().filter(|row| !row.remarks().is_empty()) {
        text += &format!("{}: {}\n", label(row), row.remarks().join("; "));
    }
    text
}

/// Sets the first column to the left, and the others to the right.
pub(crate) fn aligned(lines: &[Vec<String>]) -> String {
    tidelock_untrusted::aligned(lines, 1)
}
