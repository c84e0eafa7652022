//! The performance table. Each round measures every chosen row once and adds the samples to a
//! file. The table and the plot are made from such files, so that two commits can be measured at
//! different times and then compared. One thing is measured at a time, on the whole machine.

mod against;
mod causes;
mod lab;
mod large_ledger;
mod marks;
mod memory;
mod networks;
mod plot;
mod processes;
mod rows;
mod samples;
mod scenarios;
mod small_machine;
mod spins;
mod tor_story;

use std::fs::File;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use self::lab::Lab;
use self::rows::ROWS;
use self::samples::Samples;

#[derive(clap::Args)]
pub struct Bench {
    /// Rows of the table [default: all but those that end in `-full`], or with `--against` the beginnings of cases' names
    #[arg(value_name = "ROW")]
    rows: Vec<String>,
    /// Instead of the table, time real servers and each command in turn with this older binary
    #[arg(long, value_name = "FILE", conflicts_with_all = ["samples", "baseline", "plot"])]
    against: Option<PathBuf>,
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
        if let Some(old) = &self.against {
            let _alone = wait_for_other_benchmarks()?;
            return against::compare(shell, [old, &self.build(shell)?], &self.rows, self.rounds);
        }
        let known = Vec::from_iter(ROWS.iter().map(|row| row.name));
        for row in &self.rows {
            ensure!(
                known.contains(&row.as_str()),
                "no row `{row}`. There are: {}",
                known.join(" ")
            );
        }
        let saved = self.samples.as_deref().filter(|path| path.exists());
        let mut samples = saved.map_or(Ok(Samples::default()), Samples::read)?;
        let baseline = self.baseline.as_deref().map_or(Ok(Samples::default()), Samples::read)?;
        let outcome = if self.rounds > 0 { self.measure(shell, &mut samples) } else { Ok(()) };
        print!("{}", samples::table(&samples, &baseline));
        if let Some(path) = &self.plot {
            std::fs::write(path, plot::draw(&samples, &baseline))?;
        }
        outcome
    }

    /// A row that fails costs no other row its samples.
    fn measure(&self, shell: &Shell, samples: &mut Samples) -> Result<()> {
        let _alone = wait_for_other_benchmarks()?;
        let mut lab = Lab::prepare(shell, &self.build(shell)?)?;
        let mut failed = Vec::new();
        for round in 1..=self.rounds {
            lab.begin_round();
            for row in ROWS.iter().filter(|row| self.wants(row.name)) {
                let began = Instant::now();
                let values = (row.measure)(&mut lab).unwrap_or_else(|error| {
                    eprintln!("round {round}: row {} has failed: {error:#}", row.name);
                    failed.push(row.name);
                    Vec::new()
                });
                eprintln!("round {round}: row {} took {:.0?}", row.name, began.elapsed());
                for (figure, value) in row.figures.iter().zip(values) {
                    eprintln!("  {}: {value:.3} {}", figure.label, figure.unit);
                    samples.add(figure, value);
                }
                self.samples.iter().try_for_each(|path| samples.write(path))?;
            }
        }
        ensure!(failed.is_empty(), "the table lacks samples of: {}", failed.join(", "));
        Ok(())
    }

    /// Returns the binary to measure.
    fn build(&self, shell: &Shell) -> Result<PathBuf> {
        crate::setup::install_packages(shell)?;
        let only_guests = self.tidelock.is_some().then_some("--package=driftnet");
        cmd!(shell, "cargo build --quiet --locked --release {only_guests...}").quiet().run()?;
        Ok(self.tidelock.clone().unwrap_or(shell.current_dir().join("target/release/tidelock")))
    }

    fn wants(&self, row: &str) -> bool {
        self.rows.is_empty() && !row.ends_with("-full") || self.rows.iter().any(|name| name == row)
    }
}

/// Runs on different processors still share caches, memory and Linux's locks, and slow each other
/// by a fifth. The lock is on the temporary folder, which every checkout and user has in common.
fn wait_for_other_benchmarks() -> Result<File> {
    let lock = File::open(std::env::temp_dir())?;
    if lock.try_lock().is_err() {
        eprintln!("waiting for another `cargo xtask bench` to end");
        lock.lock()?;
    }
    Ok(lock)
}
