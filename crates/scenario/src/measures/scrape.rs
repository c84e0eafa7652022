//! Metrics in Prometheus's text format: where hosts fetch them, and which series a measure means.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::world::{HostPlan, Scrape};
use tidelock_protocol::{HostId, Span};

use super::{Measure, Source};
use crate::document::{self, Located};
use crate::error::Result;

/// A name, its labels, and what follows them.
static SERIES: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"^\s*([A-Za-z_:][A-Za-z0-9_:]*)\s*(?:\{((?:[^"}]|"(?:[^"\\]|\\.)*")*)\})?\s*(.*)"#)
        .expect("valid")
});
static LABEL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"\s*(\w+)\s*=\s*"((?:[^"\\]|\\.)*)"\s*,?\s*"#).expect("valid"));
static URL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^http://(localhost|127\.0\.0\.1|\{address\})(?::(\d+))?(/[!-~]*)?$")
        .expect("valid")
});

/// The names and values that tell one series of a metric from the others.
pub type Labels = BTreeSet<(String, String)>;

#[derive(Clone, Debug)]
pub struct Metric {
    is_on_loopback: bool,
    port: u16,
    path: String,
    pub(super) every: Span,
    name: String,
    labels: Labels,
    /// Whether a sample is the metric's growth in a second.
    pub is_rate: bool,
}

impl Metric {
    pub(super) fn read(
        url: &Located<String>,
        written: &document::Measure,
        every: Span,
    ) -> Result<Self> {
        let bad_url = || {
            let help =
                "write `http://localhost:PORT/PATH`, or `{address}` for the host's own address";
            url.mistake("a host scrapes only itself, by plain HTTP", help)
        };
        let parts = URL.captures(url).ok_or_else(bad_url)?;
        let port = parts.get(2).map_or(Ok(80), |port| port.as_str().parse());
        let no_metric = || url.mistake("`scrape` needs a `metric`", "name one");
        let text = written.metric.as_ref().ok_or_else(no_metric)?;
        let series = SERIES.captures(text).filter(|series| series[3].is_empty());
        let labels =
            series.as_ref().and_then(|series| series.get(2)).map_or("", |all| all.as_str());
        let (Some(series), true) = (&series, LABEL.replace_all(labels, "").is_empty()) else {
            let help = r#"write `name`, or `name{label="value"}` in quotes"#;
            return Err(text.mistake("this selects no metric", help));
        };
        Ok(Self {
            is_on_loopback: &parts[1] != "{address}",
            port: port.map_err(|_| bad_url())?,
            path: parts.get(3).map_or("/", |path| path.as_str()).into(),
            every,
            name: series[1].into(),
            labels: labels_in(labels),
            is_rate: written.rate.as_deref() == Some(&true),
        })
    }

    /// Returns the value of each of this metric's series among `lines`. It is NaN for one that has no number.
    pub fn series_in(&self, lines: &str) -> BTreeMap<Labels, f64> {
        let mut values = BTreeMap::new();
        let all = lines.lines().filter_map(|line| SERIES.captures(line));
        for series in all.filter(|series| series[1] == self.name) {
            let labels = labels_in(series.get(2).map_or("", |all| all.as_str()));
            let number = series[3].split_whitespace().next().and_then(|word| word.parse().ok());
            if self.labels.is_subset(&labels) {
                *values.entry(labels).or_default() += number.unwrap_or(f64::NAN);
            }
        }
        values
    }
}

fn labels_in(text: &str) -> Labels {
    LABEL.captures_iter(text).map(|pair| (pair[1].into(), pair[2].into())).collect()
}

pub fn add_scrapes(measures: &[Measure], host: HostId, plan: &mut HostPlan) {
    for measure in measures {
        if let Source::Scrape(metric) = &measure.source
            && measure.has_host(host)
        {
            plan.scrapes.push(Scrape {
                measure: measure.name.clone(),
                is_on_loopback: metric.is_on_loopback,
                port: metric.port,
                path: metric.path.clone(),
                metric: metric.name.clone(),
                first: measure.between.start + metric.every,
                last: measure.between.end,
                every: metric.every,
            });
        }
    }
}
