//! Runs the examples in pairs, with one seed and under different circumstances, and compares the
//! digests. Each example gets the same share of the time, so the cheap ones make most of the pairs.

use std::fs;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidelock_tests::circumstances::{TWISTS, Twist, Twisted};
use tidelock_tests::{Bench, binary, examples, root};

#[derive(clap::Args)]
pub struct Soak {
    #[arg(long, default_value_t = 2000)]
    pairs: u64,
    /// How many pairs run at once
    #[arg(long, default_value_t = 8)]
    jobs: usize,
    /// The seed of the first pair. A seed also chooses its pair's circumstances
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Only these examples
    only: Vec<String>,
}

struct Example {
    name: String,
    bench: Bench,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    started: u32,
    equal: u32,
    /// Both runs gave up, as on a loop that needs to be counted.
    without_result: u32,
    different: u32,
    spent: Duration,
}

impl Soak {
    pub fn run(&self) -> Result<()> {
        let examples = self.prepare()?;
        let tallies = Mutex::new(vec![Tally::default(); examples.len()]);
        std::thread::scope(|scope| {
            for _ in 0..self.jobs {
                scope.spawn(|| while self.run_next(&examples, &tallies) {});
            }
        });
        let tallies = tallies.into_inner()?;
        println!("| example | equal | no result | different |\n|---|---|---|---|");
        for (Example { name, .. }, tally) in examples.iter().zip(&tallies) {
            println!(
                "| {name} | {} | {} | {} |",
                tally.equal, tally.without_result, tally.different
            );
        }
        ensure!(tallies.iter().all(|tally| tally.different == 0), "some pairs differ");
        ensure!(tallies.iter().all(|tally| tally.equal > 0), "an example gave no result at all");
        Ok(())
    }

    fn prepare(&self) -> Result<Vec<Example>> {
        let is_wanted = |name: &str| self.only.is_empty() || self.only.iter().any(|it| it == name);
        let names = examples().into_iter().filter(|name| is_wanted(name));
        let mut all: Vec<_> =
            names.map(|name| Example { bench: Bench::with_example(&name), name }).collect();
        if is_wanted("driftnet") {
            let bench = Bench::default();
            let scenario = fs::read_to_string(root().join("examples/driftnet/small.yaml"))?;
            bench.write("scenario.yaml", scenario.replace("../../target/release/", "./"));
            for program in ["driftnet-relay", "driftnet-client"] {
                fs::copy(binary(program), bench.path(program))?;
            }
            all.push(Example { name: "driftnet".into(), bench });
        }
        ensure!(!all.is_empty(), "there is no such example");
        Ok(all)
    }

    /// False when all pairs have been started.
    fn run_next(&self, examples: &[Example], tallies: &Mutex<Vec<Tally>>) -> bool {
        let lock = || tallies.lock().expect("no job has panicked");
        let mut all = lock();
        let started: u64 = all.iter().map(|tally| u64::from(tally.started)).sum();
        let neediest = all.iter_mut().enumerate().min_by_key(|(_, tally)| tally.share());
        let Some((index, tally)) = neediest.filter(|_| started < self.pairs) else { return false };
        tally.started += 1;
        drop(all);

        let start = Instant::now();
        let digests = run_pair(&examples[index], self.seed + started);
        let tally = &mut lock()[index];
        tally.spent += start.elapsed();
        match digests {
            [None, None] => tally.without_result += 1,
            [first, second] if first == second => tally.equal += 1,
            _ => tally.different += 1,
        }
        if (started + 1).is_multiple_of(100) {
            eprintln!("{} pairs", started + 1);
        }
        true
    }
}

impl Tally {
    /// Pairs that are under way count as a minute each, so that a slow example can't take all jobs.
    fn share(&self) -> Duration {
        let running = self.started - self.equal - self.without_result - self.different;
        self.spent + Duration::from_secs(60) * running
    }
}

fn run_pair(example: &Example, seed: u64) -> [Option<String>; 2] {
    let mut random = fastrand::Rng::with_seed(seed);
    let twists = [(); 2].map(|()| draw_twists(&mut random));
    let runs = twists.each_ref().map(|twists| example.bench.run_twisted(seed, twists));
    let digests = runs.each_ref().map(Twisted::digest);
    if digests[0] != digests[1] || digests[0].is_none() {
        eprintln!("{}, seed {seed}: {digests:?}", example.name);
        name_changed_inputs(&runs);
        for (run, twists) in runs.into_iter().zip(twists) {
            let said = run.ended.stderr.lines().find(|line| line.starts_with("error"));
            let folder = run.bench.keep().join(&run.out);
            eprintln!("  {} {twists:?} {}", folder.display(), said.unwrap_or_default());
        }
    }
    digests
}

/// The usual cause is a package that was installed between the two runs.
fn name_changed_inputs(runs: &[Twisted; 2]) {
    let inputs = |run: &Twisted| {
        run.digest()?;
        run.bench.json(&format!("{}/manifest.json", run.out))["inputs"].as_object().cloned()
    };
    let [Some(first), Some(second)] = runs.each_ref().map(inputs) else { return };
    for (path, facts) in &first {
        if second.get(path).is_some_and(|other| other != facts) {
            eprintln!("  the input {path} differs");
        }
    }
}

fn draw_twists(random: &mut fastrand::Rng) -> Vec<Twist> {
    let drawn = TWISTS.iter().filter_map(|group| group.get(random.usize(..2 * group.len() + 1)));
    drawn.copied().collect()
}
