//! A quarter of the machines take 2.7 times as long as the others.

use super::*;

const RUN_TIME: Duration = Duration::from_secs(150);
const UNEVEN: Model = Model {
    run_time: |_, worker| if worker % 4 == 3 { RUN_TIME.mul_f64(2.7) } else { RUN_TIME },
    spread: 0.05,
    ..PLAIN
};

impl Fleet {
    /// Returns in how many runs' time the user's sweep of so many `seeds` is done, and how many of them pass after
    /// its last seed is begun.
    async fn time_of(&self, user: &str, seeds: u64) -> (f64, f64) {
        let began = Instant::now();
        self.order(user, seeds, RUN_TIME).await;
        while self.outcome(user).await.1 <= seeds as usize {
            sleep(5 * SECOND).await;
        }
        let begun = lock(&self.begun);
        let last = begun.iter().rfind(|(.., begun)| !begun.job.is_backup).unwrap().1;
        (began.elapsed().div_duration_f64(RUN_TIME), last.elapsed().div_duration_f64(RUN_TIME))
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_sweep_ends_within_little_more_than_a_run_of_its_last_start() {
    for seeds in [400, 417, 440, 465] {
        let fleet = Fleet::new(UNEVEN, 80).await;
        let (whole, end) = fleet.time_of("ann", seeds).await;
        let ideal = seeds as f64 / (60.0 + 20.0 / 2.7);
        println!(
            "{seeds} seeds: {whole:.2} runs' time against {ideal:.2}, end {end:.2}, {} begun",
            fleet.runs_begun()
        );
        assert!(end <= 1.3 && whole <= ideal + 1.3, "{seeds}: {whole} {end}");
        assert!(fleet.runs_begun() <= seeds as usize + 20);
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn small_sweeps_avoid_slow_machines_though_the_first_has_shown_only_some() {
    let fleet = Fleet::new(UNEVEN, 24).await;
    println!("first: {:.2}", fleet.time_of("first", 12).await.0);
    for user in ["second", "third", "fourth"] {
        let (whole, _) = fleet.time_of(user, 12).await;
        println!("{user}: {whole:.2}, {} begun so far", fleet.runs_begun());
        assert!(whole <= 1.3, "{user}: {whole}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_small_sweep_avoids_the_machines_whose_probes_were_slow() {
    // Each probe is off by up to a quarter.
    let probe_us =
        |worker| (if worker % 4 == 3 { 27 } else { 10 }) * (75 + worker as u32 * 37 % 51);
    for seeds in [1, 12, 18] {
        let fleet = Fleet::new(Model { probe_us, ..UNEVEN }, 24).await;
        let (whole, _) = fleet.time_of("first", seeds).await;
        println!("{seeds} seeds: {whole:.2}");
        assert!(whole <= 1.3 && fleet.runs_begun() == seeds as usize, "{seeds}: {whole}");
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_worker_takes_what_the_quick_ones_do_not() {
    let fleet = Fleet::new(UNEVEN, 4).await;
    fleet.time_of("ann", 20).await;
    fleet.cut_off.send_replace([0, 1, 2].into());
    sleep(30 * SECOND).await;
    assert!(fleet.time_of("bob", 1).await.0 < 3.0);
}

#[tokio::test(start_paused = true)]
async fn long_seeds_on_equal_machines_cost_few_runs_and_no_time() {
    let run_time = |seed: u64, _| RUN_TIME * if seed.is_multiple_of(7) { 4 } else { 1 };
    let fleet = Fleet::new(Model { run_time, ..UNEVEN }, 40).await;
    let (whole, _) = fleet.time_of("ann", 280).await;
    println!("long seeds: {whole:.2}, {} begun", fleet.runs_begun());
    // The work takes 10 runs' time, and a long seed may begin last.
    assert!(whole < 14.0 && fleet.runs_begun() < 300, "{whole} {}", fleet.runs_begun());
}
