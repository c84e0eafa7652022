//! A host that comes near the limit of its work is run again alone, so that the run needn't begin again. The jobs are
//! the steps of `scripted_job.c`.

use tidelock_tests::{Bench, alone};

const BEGAN_AGAIN: &str = "began again";
const COUNTED: &str = "is counted from";
const LIMIT_TURNS: u64 = 24_000_000_000 / 128;

/// After a datagram, `peer` does so many hundredths of the limit, with a read of the clock or a poll between its parts.
fn scenario(hundredths: u64, other_hosts: &str) -> String {
    let parts = format!("k{} c1 y1 ", LIMIT_TURNS / 100).repeat(hundredths as usize);
    format!(
        "general: {{ stop_time: 10s }}
hosts:
  peer: {{ processes: [{{ path: ./scripted_job, args: r {parts} o }}] }}
  client: {{ processes: [{{ path: ./scripted_job, args: s600000 m }}] }}
{other_hosts}"
    )
}

fn measured_alone(bench: &Bench, run: &str) -> u64 {
    bench.json(&format!("{run}/stats.json"))["measured_alone"].as_u64().unwrap()
}

#[test]
fn a_job_just_below_the_limit_is_measured_and_not_counted() {
    let bench = Bench::with_program("scripted_job");
    let said = bench.run(&scenario(99, ""), "run", "").expect(0).stderr;
    assert!(!said.contains(BEGAN_AGAIN) && !said.contains(COUNTED), "{said}");
    assert_eq!(measured_alone(&bench, "run"), 1);
}

/// The later runs meter the whole period, which is the reference.
#[test]
fn a_job_above_it_is_counted_from_the_point_that_whole_metering_finds() {
    let bench = Bench::with_program("scripted_job");
    let said = bench.run(&scenario(102, ""), "run", "").expect(0).says(COUNTED).stderr;
    assert!(!said.contains(BEGAN_AGAIN), "{said}");
    bench.run(&scenario(102, ""), "second", "").expect(0);
    assert_eq!(["run", "second"].map(|run| measured_alone(&bench, run)), [1, 0]);
    assert_eq!(bench.digest("second"), bench.digest("run"));
    for options in ["--disturb", "--host peer"] {
        bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
    }
}

#[test]
fn a_host_that_has_had_too_many_packets_has_the_run_begin_again() {
    let bench = Bench::with_program("scripted_job");
    bench.write(
        "flood.py",
        "import socket
udp = socket.socket(type=socket.SOCK_DGRAM)
peer = socket.gethostbyname('peer')
for _ in range(6000): udp.sendto(bytes(1400), (peer, 1))",
    );
    let flood = "  flood: { processes: [{ path: python3, args: -BS /scenario/flood.py }] }";
    bench.run(&scenario(102, flood), "run", "").expect(0).says(BEGAN_AGAIN).says(COUNTED);
    assert_eq!(measured_alone(&bench, "run"), 0);
}

/// `c3` reads the clock three times from one frame.
#[test]
fn a_step_that_its_thread_times_is_counted_at_exactly_its_own_lower_limit() {
    const TURNS: u64 = (1 << 32) / 128;
    let bench = Bench::with_program("scripted_job");
    for (reads, turns, is_counted) in
        [(3, TURNS - 4_000, false), (3, TURNS + 4_000, true), (2, TURNS + 4_000, false)]
    {
        let run = format!("run-{reads}-{turns}");
        let scenario = alone("./scripted_job", &format!("c{reads} k{turns} o"));
        let said = bench.run(&scenario, &run, "").expect(0).stderr;
        assert_eq!(said.contains(COUNTED), is_counted, "{run}: {said}");
        for options in ["--disturb", "--host host"] {
            bench.tidelock(&format!("replay {run} {options}")).expect(0).says("identical");
        }
    }
}

/// The first job takes over 100 ms on any processor. The second makes no call, so no copy of its host could measure it.
/// The replay meters its whole period.
#[test]
fn a_restart_among_many_hosts_is_metered_throughout_after_a_long_start() {
    let bench = Bench::with_program("scripted_job");
    let first = format!("k{} c1 y1 ", LIMIT_TURNS / 100).repeat(30);
    let second = format!("k{}", LIMIT_TURNS / 100 * 102);
    let script = format!(
        "job={second}; [ $(date +%S) != 00 ] || job=\"{first}\"; /scenario/scripted_job $job; sleep 100"
    );
    let scenario = format!(
        "general: {{ stop_time: 10s }}
hosts:
  peer: {{ processes: [{{ path: sh, args: [-c, '{script}'], expected_final_state: running }}] }}
  idle: {{ count: 99, processes: [{{ path: 'true' }}] }}
faults: [{{ do: crash, hosts: peer, at: 1s, for: 1100ms }}]"
    );
    let said = bench.run(&scenario, "run", "--no-pack").expect(0).says(COUNTED).stderr;
    assert!(!said.contains(BEGAN_AGAIN), "{said}");
    bench.tidelock("replay run").expect(0).says("identical");
}
