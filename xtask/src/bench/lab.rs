//! Builds the programs, and runs things on the clock. Within a round, the rows share the runs that
//! they have in common.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Sub;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use tempfile::TempDir;
use xshell::{Shell, cmd};

use super::marks::MarkedRun;
use super::memory;
use super::scenarios::Steady;

/// For a run of which only the counts matter.
const COUNTING_WORKERS: usize = 8;

pub struct Lab {
    /// In the project's root.
    pub shell: Shell,
    /// As deep as an example's folder, so that relative paths mean the same in both.
    folder: TempDir,
    tidelock: PathBuf,
    round_trip_s: Option<f64>,
    /// By scenario, workers and option.
    steady_costs: BTreeMap<(String, usize, Option<&'static str>), Cost>,
    /// By scenario. Only their counts are used, which are the same in every round.
    warm_ups: BTreeMap<String, Cost>,
}

/// Of a whole run, from the command's start to its end, or of a part of one.
#[derive(Clone, Copy)]
pub struct Cost {
    pub wall_s: f64,
    /// Guests included.
    pub cpu_s: f64,
    pub simulated_s: f64,
    pub syscalls: f64,
    pub packets: f64,
    pub trace_bytes: f64,
}

impl Sub for Cost {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            wall_s: self.wall_s - other.wall_s,
            cpu_s: self.cpu_s - other.cpu_s,
            simulated_s: self.simulated_s - other.simulated_s,
            syscalls: self.syscalls - other.syscalls,
            packets: self.packets - other.packets,
            trace_bytes: self.trace_bytes - other.trace_bytes,
        }
    }
}

impl Lab {
    pub fn prepare(shell: &Shell, tidelock: &Path) -> Result<Self> {
        let folder = TempDir::with_prefix_in("bench-", shell.create_dir("target")?)?;
        let out = folder.path();
        shell.copy_file("bench/regions.gml", out)?;
        shell.copy_file("examples/python-asyncio/digests.py", out)?;
        for mut build in [
            cmd!(shell, "cc -O2 -o {out}/handoff_model bench/handoff_model.c"),
            cmd!(shell, "cc -O2 -o {out}/bulk bench/bulk.c"),
            cmd!(shell, "cc -O2 -o {out}/gossip bench/gossip.c"),
            cmd!(shell, "cc -O2 -pthread -o {out}/calls-glibc bench/calls.c"),
            cmd!(shell, "musl-gcc -O2 -static -o {out}/calls-musl bench/calls.c"),
            cmd!(shell, "go build -o {out}/calls-go bench/calls.go"),
            cmd!(shell, "examples/go/build"),
        ] {
            build.set_quiet(true);
            build.run()?;
        }
        Ok(Self {
            shell: shell.clone(),
            folder,
            tidelock: std::path::absolute(tidelock)?,
            round_trip_s: None,
            steady_costs: BTreeMap::new(),
            warm_ups: BTreeMap::new(),
        })
    }

    pub fn begin_round(&mut self) {
        self.round_trip_s = None;
        self.steady_costs.clear();
    }

    /// R: one round trip to a central simulator, on this machine and at this time.
    pub fn round_trip_s(&mut self) -> Result<f64> {
        if let Some(known) = self.round_trip_s {
            return Ok(known);
        }
        let output = self.on_one_core("./handoff_model")?.args(["3900", "5", "none"]).output()?;
        let line = String::from_utf8(output.stdout)?;
        let figure = line.split_whitespace().skip_while(|&word| word != "central").nth(1);
        let round_trip_ns: f64 = figure.context("handoff_model has failed")?.parse()?;
        Ok(*self.round_trip_s.insert(round_trip_ns / 1e9))
    }

    pub fn native_wall_s(&self, program: &str, arguments: &str) -> Result<f64> {
        time(self.on_one_core(program)?.args(arguments.split(' ')))
    }

    /// The counts are those of the whole run, less those of one that stops where the stretch begins.
    pub fn steady_cost(&mut self, scenario: &Steady, workers: usize) -> Result<Cost> {
        let key = (scenario.whole(), workers, scenario.option);
        if !self.steady_costs.contains_key(&key) {
            let mut run = self.marked_run(&key.0, workers, scenario.option, 2)?;
            run.next_stretch_s()?;
            let cpu_before_s = run.cpu_s()?;
            let wall_s = run.next_stretch_s()?;
            let cpu_s = run.cpu_s()? - cpu_before_s;
            run.finish()?;
            let counts = self.cost_of_last_run(wall_s)? - self.warm_up(scenario)?;
            self.steady_costs.insert(key.clone(), Cost { wall_s, cpu_s, ..counts });
        }
        Ok(self.steady_costs[&key])
    }

    fn warm_up(&mut self, scenario: &Steady) -> Result<Cost> {
        let text = scenario.warm_up();
        if !self.warm_ups.contains_key(&text) {
            let cost = self.cost_of_file(&self.save(&text)?, COUNTING_WORKERS)?;
            self.warm_ups.insert(text.clone(), cost);
        }
        Ok(self.warm_ups[&text])
    }

    pub fn marked_run(
        &self,
        scenario: &str,
        workers: usize,
        option: Option<&str>,
        marks: usize,
    ) -> Result<MarkedRun> {
        MarkedRun::start(
            self.run(&self.save(scenario)?, workers)?.args(option),
            self.folder(),
            marks,
        )
    }

    /// On one core.
    pub fn cost(&self, scenario: &str) -> Result<Cost> {
        self.cost_of_file(&self.save(scenario)?, 1)
    }

    pub fn cost_of_file(&self, scenario: &Path, workers: usize) -> Result<Cost> {
        self.cost_of_last_run(time(&mut self.run(scenario, workers)?)?)
    }

    fn cost_of_last_run(&self, wall_s: f64) -> Result<Cost> {
        let stats = self.shell.read_file(self.folder().join("run/stats.json"))?;
        let stats: serde_json::Value = serde_json::from_str(&stats)?;
        let stat = |name: &str| stats[name].as_f64().with_context(|| format!("no {name} in stats"));
        let mut trace_bytes = 0;
        for file in walkdir::WalkDir::new(self.folder().join("run/trace")) {
            trace_bytes += file?.metadata()?.len();
        }
        Ok(Cost {
            wall_s,
            cpu_s: stat("cpu_s")?,
            simulated_s: stat("simulated_s")?,
            syscalls: stat("syscalls")?,
            packets: stat("packets")?,
            trace_bytes: trace_bytes as f64,
        })
    }

    /// Watching memory takes time, so this is a run of its own.
    pub fn peak_bytes(&self, scenario: &str) -> Result<f64> {
        memory::peak_bytes(self.run(&self.save(scenario)?, 1)?.stderr(Stdio::null()).spawn()?)
    }

    pub fn tidelock(&self) -> &Path {
        &self.tidelock
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn save(&self, scenario: &str) -> Result<PathBuf> {
        let path = self.folder().join("scenario.yaml");
        self.shell.write_file(&path, scenario)?;
        Ok(path)
    }

    fn run(&self, scenario: &Path, workers: usize) -> Result<Command> {
        let out = self.folder().join("run");
        self.shell.remove_path(&out)?;
        // Or the run would wait, when it syncs, for the last one's removal too.
        rustix::fs::syncfs(File::open(self.folder())?)?;
        let mut command = match workers {
            1 => self.on_one_core(&self.tidelock)?,
            _ => Command::new(&self.tidelock),
        };
        command.arg("run").arg(scenario).arg(format!("--workers={workers}")).arg("--out").arg(out);
        command.stdout(Stdio::null());
        Ok(command)
    }

    fn on_one_core(&self, program: impl AsRef<Path>) -> Result<Command> {
        let mut command = on_one_core()?;
        command.arg(program.as_ref()).current_dir(self.folder());
        Ok(command)
    }
}

/// Runs its arguments on the last processor, since the first tends to get the interrupts.
pub fn on_one_core() -> Result<Command> {
    let allowed = sched_getaffinity(None)?;
    let last = (0..CpuSet::MAX_CPU).rfind(|&cpu| allowed.is_set(cpu)).context("no CPU")?;
    let mut command = Command::new("taskset");
    command.arg("-c").arg(last.to_string());
    Ok(command)
}

/// Programs and scenarios check their own answers, so only a success counts.
pub fn time(command: &mut Command) -> Result<f64> {
    let start = Instant::now();
    let output = command.output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?}: {}\n{complaint}", output.status);
    Ok(start.elapsed().as_secs_f64())
}
