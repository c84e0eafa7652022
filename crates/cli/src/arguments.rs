//! Kinds of argument that several commands take.

use std::num::NonZeroUsize;
use std::path::Path;

use tidelock_protocol::Instant;
use tidelock_scenario::{Scenario, Setting};

/// As many processors as an affinity mask can name.
const MAX_PARALLELISM: usize = 1024;

/// For a command that has an argument called `scenario`.
#[derive(clap::Args)]
pub struct Settings {
    /// Give one of the scenario's `parameters` another value. It can be given several times
    #[arg(long = "set", value_name = "NAME=VALUE", requires = "scenario")]
    settings: Vec<Setting>,
}

impl Settings {
    pub fn load(&self, scenario: &Path) -> Result<Scenario, tidelock_scenario::Error> {
        Scenario::load_with(scenario, &self.settings)
    }
}

/// A number of workers or jobs.
pub fn parallelism(text: &str) -> Result<NonZeroUsize, String> {
    let number = text.parse().ok().filter(|number: &NonZeroUsize| number.get() <= MAX_PARALLELISM);
    number.ok_or_else(|| format!("write a number from 1 to {MAX_PARALLELISM}"))
}

/// A virtual time, such as `90s`, `1.5min` or `12.000340000s`. A bare number is in seconds.
pub fn instant(text: &str) -> Result<Instant, String> {
    let unit = if text.ends_with(|last: char| last.is_ascii_digit()) { "s" } else { "" };
    let duration = humantime::parse_duration(&format!("{text}{unit}"))
        .map_err(|error| format!("{error}; write a time like 1.5s, 250ms or 2min"))?;
    Ok(u64::try_from(duration.as_nanos()).map_or(Instant::NEVER, Instant::from_nanos))
}

#[test]
fn a_time_reads_back_as_it_is_printed() {
    for nanos in [0, 1, 12_000_340_007, 86_400_000_000_001] {
        let time = Instant::from_nanos(nanos);
        assert_eq!(instant(&time.to_string()), Ok(time));
    }
    assert_eq!(instant("1.5"), instant("1500 ms"));
}
