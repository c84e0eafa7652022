//! What a server is told of its own address, after its host has taken a new one.

use tidelock_tests::{Bench, Ended};

/// Listens at its argument, or with none at the address that it found at its first start.
const SERVER: &str = "import os, socket, sys, time
if not os.path.exists('stored'):
    open('stored', 'w').write(socket.gethostbyname('db'))
    os.sync()
address = sys.argv[1] if sys.argv[1:] else open('stored').read()
listener = socket.create_server((address, 80), family=socket.AF_INET6 if ':' in address else socket.AF_INET)
print(address, os.environ['URL'], flush=True)
time.sleep(99)";

fn moved(argument: &str) -> (Bench, Ended) {
    let bench = Bench::default();
    bench.write("server.py", SERVER);
    let scenario = format!(
        "general: {{ stop_time: 9s }}
hosts:
  db:
    environment: {{ URL: 'http://{{current_address}}/' }}
    processes: [{{ path: python3, args: '-IS /scenario/server.py {argument}', expected_final_state: running }}]
faults: [{{ do: crash, at: 2s, for: 1s, new_address: true }}]"
    );
    let ended = bench.run(&scenario, "run", "");
    (bench, ended)
}

#[test]
fn the_current_address_is_filled_in_at_each_start() {
    for (argument, expected) in [
        ("{current_address}", "12.0.0.1 http://12.0.0.1/\n12.0.0.41 http://12.0.0.41/\n"),
        ("{current_address6}", "fd00::c00:1 http://12.0.0.1/\nfd00::c00:29 http://12.0.0.41/\n"),
    ] {
        let (bench, ended) = moved(argument);
        ended.expect(0);
        assert_eq!(bench.output("run", "db", "stdout"), expected);
    }
}

#[test]
fn a_failure_to_bind_is_undecided_only_if_the_scenario_gave_the_old_address() {
    for (argument, is_undecided) in [("{address}", true), ("{address6}", true), ("", false)] {
        let (bench, ended) = moved(argument);
        let said = ended.expect(1).says("Cannot assign");
        assert_eq!(
            (said.stdout + &said.stderr).contains("write `{current_address}`"),
            is_undecided
        );
        let failure = &bench.json("run/manifest.json")["failures"][0];
        assert_eq!(failure["undecided"] == true, is_undecided, "{failure}");
    }
}
