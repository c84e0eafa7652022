//! Who asks what, and when. While the sweep lasts, every kind of client is at work at once. Then a
//! last round asks for everything again.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Mutex;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::commands::Client;
use crate::record::{Line, Recorder};

/// A fetch takes one of this many seeds that finished last, which are the most at risk.
const RECENT_SEEDS: usize = 10;
/// For this long the last round takes "no result" for servers that are not back yet.
const RECOVERY: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Plan {
    /// The record. If it exists it is added to, and judged as a whole
    pub record: PathBuf,
    #[arg(long, value_name = "PROGRAM", default_value = "tidelock")]
    pub tidelock: PathBuf,
    #[arg(long)]
    pub scenario: PathBuf,
    #[arg(long, value_name = "SEED", default_value_t = 1)]
    pub first: u64,
    #[arg(long, value_name = "SEED")]
    pub last: u64,
    #[arg(long)]
    pub store: String,
    #[arg(long, value_name = "FLEET.json")]
    pub fleet: Option<PathBuf>,
    // Checks a sweep that screens, as the one of 6,000 seeds in journal/hunt.md did. Off because
    // passing seeds then have no trace to check. Turn it on if the store can't take every trace.
    /// Sweep with --keep-failing-only
    #[arg(long)]
    pub screens: bool,
    /// On average, how long a submitter lives before it is killed
    #[arg(long, value_name = "SECONDS", default_value_t = 20.0)]
    submitter_life_s: f64,
    /// On average, how long a client rests between two commands
    #[arg(long, value_name = "SECONDS", default_value_t = 0.5)]
    rest_s: f64,
    /// How long to go on asking, even if the sweep is over sooner
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    at_least_s: u64,
    /// Also go on asking for as long as this file exists. Remove it after the last fault
    #[arg(long, value_name = "FILE")]
    while_exists: Option<PathBuf>,
    /// The copies that `verify` may miss. Before a shelf comes back without some files, add each one's name as a line
    #[arg(long, value_name = "FILE")]
    pub destroyed: Option<PathBuf>,
    /// If the sweep ends during that time, ask for this many more seeds, so that every fault meets one
    #[arg(long, value_name = "N", default_value_t = 0)]
    more: u64,
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    give_up_s: u64,
    // Shortens the last round. Off because it checks less. Turn it on for a sweep that is too large
    // to run again. journal/history-check-results.md lists the checks.
    /// Fetch and run only this many seeds in the last round, besides those that failed, and don't
    /// verify the whole store
    #[arg(long, value_name = "N")]
    sample: Option<usize>,
    /// How many seeds the last round takes at once
    #[arg(long, value_name = "N", default_value_t = 4)]
    jobs: usize,
    /// The --workers of each plain run
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub run_workers: usize,
    /// Further options for `tidelock sweep`
    #[arg(last = true)]
    pub sweep_options: Vec<String>,
}

/// The seeds that have been reported as finished, in that order.
#[derive(Default)]
struct Finished(Mutex<(Vec<u64>, BTreeSet<u64>)>);

impl Plan {
    pub fn carry_out(&self) -> Result<()> {
        let give_up = Instant::now() + Duration::from_secs(self.give_up_s);
        let recorder = &Recorder::append_to(&self.record)?;
        let client = Client { plan: self, recorder, give_up, insists_until: None };
        // A submitter would repair what was lost since an earlier record, so look first.
        client.results()?;
        self.accompany_sweep(&client)?;
        self.ask_again(&Client { insists_until: Some(Instant::now() + RECOVERY), ..client })
    }

    fn accompany_sweep(&self, client: &Client) -> Result<()> {
        let earliest_end = Instant::now() + Duration::from_secs(self.at_least_s);
        // The last seed that is wanted, or `None` once the sweep is over.
        let (goal, finished) = (Mutex::new(Some(self.last)), Finished::default());
        let goal = || goal.lock().expect("no client panics");
        let life = || around(self.submitter_life_s);
        let is_held =
            || Instant::now() < earliest_end || self.while_exists.iter().any(|it| it.exists());
        let goes_on = || Instant::now() < client.give_up && (is_held() || goal().is_some());
        let submit = |attaches| {
            let Some(last) = *goal() else { return Ok(()) };
            if client.killed_after(life()).sweep(last, attaches)?
                && let mut goal = goal()
                && *goal == Some(last)
            {
                *goal = (self.more > 0 && is_held()).then(|| last + self.more);
            }
            Ok(())
        };
        let poll = || client.results().map(|lines| finished.add(&lines));
        let fetch = |by: &Client, among| finished.pick(among).map_or(Ok(()), |seed| by.fetch(seed));
        let doomed = || client.killed_after(any_moment());
        // Each with how many rests it takes between its commands.
        let roles: [(u32, &(dyn Fn() -> Result<()> + Sync)); 10] = [
            (1, &|| submit(false)),
            (20, &|| finished.pick(1).map_or(Ok(()), |_| submit(true))),
            (1, &poll),
            (1, &poll),
            (1, &|| fetch(client, RECENT_SEEDS)),
            (1, &|| fetch(client, usize::MAX)),
            (1, &|| fetch(&doomed(), usize::MAX)),
            (4, &|| client.collect()),
            (4, &|| doomed().collect()),
            (20, &|| self.sample.map_or_else(|| client.verify_store(), |_| Ok(()))),
        ];
        in_parallel(roles, |(rests, act)| {
            while goes_on() {
                act()?;
                (0..rests).take_while(|_| goes_on()).for_each(|_| sleep(around(self.rest_s)));
            }
            Ok(())
        })
    }

    fn ask_again(&self, client: &Client) -> Result<()> {
        let mut lines = client.results()?;
        if let Some(sample) = self.sample {
            fastrand::shuffle(&mut lines);
            lines.sort_by_key(|line| !line.has_failed());
            lines.truncate(lines.iter().filter(|line| line.has_failed()).count() + sample);
        } else {
            client.verify_store()?;
        }
        in_parallel(0..self.jobs, |job| {
            for line in lines.iter().skip(job).step_by(self.jobs) {
                if line.is_finished() {
                    client.fetch(line.seed)?;
                }
                client.run(line.seed)?;
            }
            Ok(())
        })
    }
}

impl Finished {
    fn add(&self, lines: &[Line]) {
        let (order, known) = &mut *self.0.lock().expect("no client panics");
        let seeds = lines.iter().filter(|line| line.is_finished()).map(|line| line.seed);
        order.extend(seeds.filter(|&seed| known.insert(seed)));
    }

    fn pick(&self, among_latest: usize) -> Option<u64> {
        let (order, _) = &*self.0.lock().expect("no client panics");
        fastrand::choice(&order[order.len().saturating_sub(among_latest)..]).copied()
    }
}

fn around(mean_s: f64) -> Duration {
    Duration::from_secs_f64(mean_s * (0.5 + fastrand::f64()))
}

/// From 4 ms to 4 s, with as many short as long ones.
fn any_moment() -> Duration {
    Duration::from_millis(4).mul_f64(1000_f64.powf(fastrand::f64()))
}

fn in_parallel<T: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no client panics"))
    })
}
