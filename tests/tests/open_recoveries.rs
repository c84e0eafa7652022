//! Faults that strike a recovery across the end of a run, or only in the control that goes on.

use tidelock_tests::{Bench, Ended};

/// The server restarts at 30 s, and then does `recovery` before it is ready. The run ends at 45 s.
fn outcome(recovery: &str, fault: &str) -> Ended {
    let bench = Bench::default();
    bench.write(
        "db.sh",
        format!(
            "[ -e lock ] && {{ {recovery}; }}; touch lock; sleep 2; echo serving; exec sleep 1d"
        ),
    );
    let scenario = format!(
        "general: {{ stop_time: 400s, stop_after: client }}
hosts:
  db: {{ processes: [{{ path: sh, args: /scenario/db.sh, ready: {{ prints: serving }}, expected_final_state: running }}] }}
  peer: {{ processes: [{{ path: busybox, args: httpd -f -p 80, expected_final_state: running }}] }}
  client: {{ processes: [{{ path: sleep, args: '45' }}] }}
faults: [{{ do: restart, hosts: db, at: 30s }}, {{ hosts: db, {fault} }}]"
    );
    bench.run(&scenario, "run", "")
}

#[test]
fn a_pause_hides_no_hang_and_costs_no_slow_server_its_time() {
    for pause in ["at: 50s, for: 10ms", "at: 44s, for: 2s", "at: 50s, for: 100s"] {
        let fault = format!("do: pause, {pause}");
        outcome("sleep 1d", &fault).expect(1).says("never ready again");
        outcome("for second in $(seq 40); do sleep 1; done", &fault).expect(0);
    }
    outcome("sleep 40", "do: pause, at: 44s").expect(0);
}

#[test]
fn a_server_may_wait_out_a_partition_that_outlasts_the_first_control() {
    let partition = "do: partition, at: 29s, for: 120s";
    outcome("until busybox nc -w 1 peer 80 </dev/null; do sleep 1; done", partition).expect(0);
    outcome("sleep 1d", partition).expect(1).says("never ready again");
}
