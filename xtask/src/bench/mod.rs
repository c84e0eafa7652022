//! The performance table. Each round measures every chosen row once and adds the samples to a
//! file. The table and the plot are made from such files, so that two commits can be measured at
//! different times and then compared.

mod lab;
mod marks;
mod memory;
mod plot;
mod processes;
mod rows;
mod samples;
mod scenarios;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::builder::PossibleValuesParser;
use xshell::Shell;

use self::lab::Lab;
use self::rows::ROWS;
use self::samples::Samples;

#[derive(clap::Args)]
pub struct Bench {
    /// [default: all]
    #[arg(value_name = "ROW", value_parser = PossibleValuesParser::new(ROWS.iter().map(|row| row.name)))]
    rows: Vec<String>,
    /// How often to measure each row. With 0, only show the saved samples
    #[arg(long, default_value_t = 3, value_name = "N")]
    rounds: usize,
    /// The binary to measure [default: this checkout's]
    #[arg(long, value_name = "FILE")]
    tidelock: Option<PathBuf>,
    /// Add the samples to this file, and show all that it holds
    #[arg(long, value_name = "FILE")]
    samples: Option<PathBuf>,
    /// Another commit's samples, to show beside these
    #[arg(long, value_name = "FILE")]
    baseline: Option<PathBuf>,
    /// Draw the table as an SVG file too
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

impl Bench {
    pub fn run(self, shell: &Shell) -> Result<()> {
        let saved = self.samples.as_deref().filter(|path| path.exists());
        let mut samples = saved.map_or(Ok(Samples::default()), Samples::read)?;
        let baseline = self.baseline.as_deref().map_or(Ok(Samples::default()), Samples::read)?;
        for round in 1..=self.rounds {
            let mut lab = Lab::prepare(shell, self.tidelock.as_deref())?;
            for row in ROWS.iter().filter(|row| self.wants(row.name)) {
                let values =
                    (row.measure)(&mut lab).with_context(|| format!("row {}", row.name))?;
                for (figure, value) in row.figures.iter().zip(values) {
                    eprintln!("round {round}: {}: {value:.3} {}", figure.label, figure.unit);
                    samples.add(figure, value);
                }
                self.samples.iter().try_for_each(|path| samples.write(path))?;
            }
        }
        print!("{}", samples::table(&samples, &baseline));
        if let Some(path) = &self.plot {
            std::fs::write(path, plot::draw(&samples, &baseline))?;
        }
        Ok(())
    }

    fn wants(&self, row: &str) -> bool {
        self.rows.is_empty() || self.rows.iter().any(|name| name == row)
    }
}
