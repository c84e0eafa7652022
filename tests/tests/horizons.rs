//! Counted threads do the same wherever their host's horizons fall. The threads are those of `scripted_job.c`.

use fastrand::Rng;
use tidelock_tests::Bench;

/// Returns a host whose threads are parked, retried and preempted, and make calls in between.
fn draw_host(random: &mut Rng) -> String {
    let mut steps = format!("q{}", random.u32(1_000..4_000));
    for _ in 0..random.u32(1..4) {
        steps += &format!(" x{}", random.choice([0, 5, 40, 200]).unwrap());
    }
    steps += random.choice(["", "", " h0", " b30", " l3"]).unwrap();
    let (cpus, speed_mhz) = (random.u32(1..4), random.choice([100, 1_000, 8_000]).unwrap());
    format!(
        "{{ execution: counted, cpus: {cpus}, cpu_speed: {speed_mhz} MHz,
    processes: [{{ path: ./scripted_job, args: {steps} w, expected_final_state: running }}] }}"
    )
}

/// The tickers and the short latency make horizons fall within the work before a call.
#[test]
fn random_spinners_have_one_digest_on_any_workers() {
    let bench = Bench::with_program("scripted_job");
    for seed in 0..4 {
        let mut random = Rng::with_seed(seed);
        let hosts = (0..6).map(|number| format!("  host{number}: {}\n", draw_host(&mut random)));
        let scenario = format!(
            "general: {{ stop_time: 100ms }}
host_option_defaults: {{ latency: 5us }}
hosts:
  ticker: {{ count: 2, processes: [{{ path: ./scripted_job, args: q1 w, expected_final_state: running }}] }}
{}",
            String::from_iter(hosts)
        );
        let run = format!("run{seed}");
        bench.run(&scenario, &run, "--workers 1").expect(0);
        for options in ["--strict-lockstep --workers 1", "--workers 3", "--host host0"] {
            bench.tidelock(&format!("replay {run} {options}")).expect(0).says("identical");
        }
    }
}
