//! By default a poll has one fixed price, so a job that polls is never later than the sum of its calls and sleeps.
//! The jobs are the steps of `scripted_job.c`.

use fastrand::Rng;
use tidelock_tests::{Bench, counted};

const POLL_NS: u64 = 100;
/// With the most jitter.
const CLOCK_READ_NS: u64 = 56;
/// The first calls of a step cost what any call does.
const STEP_NS: u64 = 20_000;
/// For the programs' starts, a datagram's way, and `abort`.
const REST_NS: u64 = 3_000_000;

/// Returns random steps, and the most time that they may take beside so many `spinners`.
fn draw_job(random: &mut Rng, spinners: u64) -> (String, u64) {
    let (mut steps, mut most_ns) = (String::new(), 0);
    for _ in 0..random.u32(4..24) {
        let magnitude = random.u32(4..15);
        let count = random.u64(1..1 << magnitude);
        let beside_ns = spinners * POLL_NS;
        let (letter, each_ns) = match random.choice(['c', 'f', 'p', 'y', 's']).unwrap() {
            'c' => ('c', CLOCK_READ_NS + beside_ns),
            's' => ('s', 1_000),
            letter => (letter, POLL_NS + beside_ns),
        };
        steps += &format!("{letter}{count} ");
        most_ns += STEP_NS + count * each_ns;
    }
    (steps, most_ns)
}

fn daemon(steps: &str) -> String {
    format!("{{ path: ./scripted_job, args: {steps} w, expected_final_state: running }}")
}

fn scenario(stop_ns: u64, host: &str, peer: &str) -> String {
    format!(
        "general: {{ stop_time: {stop_ns}ns }}
host_option_defaults: {{ latency: 100us }}
hosts: {{ host: {{ processes: [{host}] }}, peer: {{ processes: [{peer}] }} }}\n"
    )
}

#[test]
fn a_random_job_fails_in_time_and_a_shorter_run_is_its_beginning() {
    let bench = Bench::with_program("scripted_job");
    for seed in 0..12 {
        let mut random = Rng::with_seed(seed);
        let (thread, service) = match seed % 4 {
            0 => ("", String::new()),
            1 => ("t0", String::new()),
            2 => ("t1", String::new()),
            _ => ("", daemon("t1")),
        };
        let (first, first_ns) = draw_job(&mut random, u64::from(seed % 4 > 0));
        let (second, second_ns) = draw_job(&mut random, 0);
        let host = format!("{}, {service}", daemon(&format!("{thread} {first} m")));
        let peer = daemon(&format!("r {second} a"));
        let (long, short, cut_ns) = (format!("long{seed}"), format!("short{seed}"), first_ns / 2);
        let whole = scenario(first_ns + second_ns + REST_NS, &host, &peer);
        bench.run(&whole, &long, "").expect(1).says("SIGABRT");
        bench.run(&scenario(cut_ns, &host, &peer), &short, "");
        let [long, short] = [long, short].map(|run| {
            let listed = bench.tidelock(&format!("trace syscalls {run} --to {}ns", cut_ns - 1));
            // The end of a run adds the tally of clock reads that was still open.
            let lines = listed.expect(0).stdout;
            String::from_iter(lines.lines().filter(|line| !line.contains("--- clock reads")))
        });
        assert!(!short.is_empty() && long == short, "{whole}");
    }
}

#[test]
fn a_counted_job_is_not_slowed_either() {
    let job = scenario(30_000_000, &daemon("f100000 c200000 a"), &daemon(""));
    Bench::with_program("scripted_job").run(&counted(&job), "run", "").expect(1).says("SIGABRT");
}

#[test]
fn a_native_spinner_does_not_slow_a_job_beside_it() {
    let spinner = daemon("t1").replace(" }", ", execution: native }");
    let host = format!("{spinner}, {}", daemon("s100000 y20000 a"));
    let run = scenario(110_000_000, &host, &daemon(""));
    Bench::with_program("scripted_job").run(&run, "run", "").expect(1).says("SIGABRT");
}

#[test]
fn polls_that_are_over_stop_no_run() {
    let order = "{ path: /dev/tidelock/order, args: run host -- /scenario/scripted_job f20000, may_order: true, after: host }";
    let server = daemon(&format!("f100000 {}", "s100000 ".repeat(40)));
    let run = scenario(60_000_000_000, &server, order).replace("ns }", "ns, stop_after: peer }");
    Bench::with_program("scripted_job").run(&run, "run", "").expect(0);
}

#[test]
fn the_note_on_a_spinner_names_the_line_that_slows_it() {
    let run = scenario(110_000_000, &daemon("t1"), &daemon(""));
    let ended = Bench::with_program("scripted_job").run(&run, "run", "");
    ended.expect(0).says("was spinning on sched_yield").says("`execution: native`");
}

/// Proving it idle takes as much real time as polling for some 7 ms.
#[test]
fn a_poller_with_much_memory_naps_only_where_that_pays() {
    let bench = Bench::with_program("hoarder");
    for (period_us, wanted_calls) in [(1_000, 1_900_000..2_000_000), (50_000, 0..100_000)] {
        let server = daemon(&format!("64 poll {period_us}")).replace("scripted_job", "hoarder");
        let run = format!("run{period_us}");
        bench.run(&scenario(200_000_000, &server, "{ path: 'true' }"), &run, "").expect(0);
        let calls = bench.json(&format!("{run}/stats.json"))["syscalls"].as_u64().unwrap();
        assert!(wanted_calls.contains(&calls), "{period_us} µs: {calls} calls");
    }
}
