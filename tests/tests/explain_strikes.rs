//! `explain` finds the strike that a failure needs, whatever has set it off.

use tidelock_tests::Bench;

/// The server fails if it is ever started again. `orders` is a script.
fn scenario(faults: &str, orders: &str) -> String {
    format!(
        "general: {{ stop_time: 20s }}
host_option_defaults: {{ latency: 10ms }}
hosts:
  db:
    processes:
      - path: sh
        args: [-c, 'test $(date +%S) -gt 2 && exit 7; sleep 5; echo leader; exec sleep 100']
        expected_final_state: running
    versions: {{ two: {{ environment: {{ NEW: 1 }} }} }}
  other:
    processes:
      - {{ path: sh, may_order: true, args: [-ec, 'PATH=$PATH:/dev/tidelock; sleep 5; echo leader; {orders}'] }}
faults: [{faults}]"
    )
}

/// The lines that `explain` has starred.
fn stars(scenario: &str) -> Vec<String> {
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(1);
    let said = bench.tidelock("explain run --jobs 2 --core-time 1h").expect(0);
    assert!(!said.stdout.contains("with no more faults"), "{said:?}");
    said.stdout.lines().filter(|line| line.starts_with('*')).map(String::from).collect()
}

fn assert_stars(scenario: &str, text: &str) {
    let stars = stars(scenario);
    assert!(matches!(&stars[..], [only] if only.contains(text)), "{stars:?} for {scenario}");
}

fn listed(fault: &str) -> String {
    scenario(&format!("{{ hosts: db, {fault} }}"), "").replace("may_order: true,", "")
}

#[test]
fn a_fault_that_lands_after_its_cue_is_starred() {
    for key in ["delay: 50ms", "on_hosts: other"] {
        assert_stars(&listed(&format!("do: restart, on_output: leader, {key}")), "db: restart");
    }
}

#[test]
fn an_ordered_fault_is_starred_among_harmless_ones() {
    let orders =
        "order pause db for=1s; sleep 2; order crash db for=1s; order dns_failure db for=1s";
    assert_stars(&scenario("", orders), "db: cut the power");
}

#[test]
fn an_order_that_ends_an_earlier_fault_stays_with_it() {
    assert_stars(&scenario("", "order kill db; sleep 2; order restart db"), "db: kill");
}

#[test]
fn one_fault_with_two_records_is_starred() {
    assert_stars(&listed("do: wipe, at: 5s, for: 1s, new_address: true"), "5.000000000s db");
    assert_stars(&listed("do: upgrade, at: 5s, to: two"), "5.000000000s db");
}
