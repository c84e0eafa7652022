//! A host is counted once one of its processes has a timer or a limit on CPU time.

use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs};
use tidelock_tests::{Bench, alone, edited, execute};

const COUNTED: &str = "set a timer or a limit on CPU time";
const NATIVE: (&str, &str) = ("cpu_speed", "execution: native, cpu_speed");

/// The processor is so slow that the job takes over two counted seconds.
fn slowly(program: &str, arguments: &str) -> String {
    format!("host_option_defaults: {{ cpu_speed: 10 MHz }}\n{}", alone(program, arguments))
}

#[test]
fn each_kind_fires_and_the_run_replays() {
    let bench = Bench::with_program("cpu_timer");
    for (way, signal) in [
        ("prof", 27),
        ("virtual", 26),
        ("process", 14),
        ("thread", 14),
        ("limit", 24),
        ("sleep", 0),
    ] {
        let auto = slowly("./cpu_timer", &format!("{way} 1"));
        let native = edited(&auto, &[NATIVE]);
        for (name, scenario) in [(way.into(), auto), (format!("native-{way}"), native)] {
            bench.run(&scenario, &name, "").expect(0).says(COUNTED);
            assert_eq!(bench.output(&name, "host", "stdout"), format!("signal {signal}\n"));
            for options in ["--disturb --no-fast-path --pack", "--host host"] {
                bench.tidelock(&format!("replay {name} {options}")).expect(0).says("identical");
            }
        }
    }
    bench.tidelock("trace syscalls prof").expect(0).says("limits CPU time, so its host is counted");
}

#[test]
fn an_inherited_limit_fires_in_a_sweep_as_in_a_run() {
    let bench = Bench::with_program("cpu_timer");
    let scenario = slowly("sh", "-c 'sleep 1; ulimit -St 1; /scenario/cpu_timer none 0; true'");
    bench.run(&scenario, "run", "").expect(0).says(COUNTED);
    assert_eq!(bench.output("run", "host", "stdout"), "signal 24\n");
    bench.write("scenario.yaml", &scenario);
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --store store").expect(0);
    let results = by_seed(&bench.tidelock("results store --json").expect(0));
    compare_with_plain_runs(&bench, "scenario.yaml", &results);
}

#[test]
fn a_far_timer_fires_too() {
    let bench = Bench::with_program("cpu_timer");
    for (way, speed, signal) in [("prof 11", "1 MHz", 27), ("limit 3600", "3 kHz", 24)] {
        let changes = [("10 MHz", speed), ("10 min", "2h, cpu_budget: 2h")];
        let name = way.replace(' ', "-");
        bench
            .run(&edited(&slowly("./cpu_timer", way), &changes), &name, "")
            .expect(0)
            .says(COUNTED);
        assert_eq!(bench.output(&name, "host", "stdout"), format!("signal {signal}\n"));
    }
}

#[test]
fn a_containers_limit_kills_its_program_and_those_that_it_starts() {
    let bench = Bench::with_program("cpu_timer");
    let limited = ("}]", ", container: { ulimits: { cpu: [1, 1] } } }]");
    let script = "-c '/scenario/cpu_timer none 0; exit $?'";
    for (name, scenario) in [
        ("own", slowly("./cpu_timer", "none 0")),
        ("child", slowly("sh", script)),
        ("native", edited(&slowly("sh", script), &[NATIVE])),
    ] {
        let scenario = edited(&scenario, &[limited]);
        bench.run(&scenario, name, "").expect(1).says(COUNTED);
        assert_eq!(bench.output(name, "host", "stdout"), "");
        bench.tidelock(&format!("replay {name} --disturb --pack")).says("identical");
    }
}

#[test]
fn other_timers_count_nothing() {
    let bench = Bench::with_program("cpu_timer");
    for (index, way) in ["real 1", "prof 0", "limit -1"].into_iter().enumerate() {
        let name = format!("run{index}");
        let said = bench.run(&slowly("./cpu_timer", way), &name, "").expect(0).stderr;
        assert!(!said.contains("is counted from"), "{said}");
        assert_eq!(bench.output(&name, "host", "stdout"), "done\n");
    }
}

#[test]
fn a_native_neighbour_without_a_timer_stays_native() {
    let bench = Bench::with_program("cpu_timer");
    let neighbour = "}, { path: ./cpu_timer, args: none 0, start_time: 599s }]";
    let scenario = edited(&slowly("./cpu_timer", "prof 1"), &[("}]", neighbour)]);
    bench.run(&edited(&scenario, &[NATIVE]), "native", "").expect(0).says(COUNTED);
    // Counted, the neighbour's work outlasts the run.
    bench.run(&scenario, "auto", "").expect(1).says(COUNTED);
}

#[test]
fn gdb_stops_before_and_after_the_timer_is_set() {
    let bench = Bench::with_program("cpu_timer");
    bench.run(&slowly("./cpu_timer", "prof 1"), "run", "").expect(0).says(COUNTED);
    let commands =
        ["break main", "break on_signal", "continue", "stepi 20", "continue", "continue"];
    let mut debug =
        bench.command(["debug", "run", "--host", "host", "--at", "0s", "--", "-nx", "-batch"]);
    let ended = execute(debug.args(commands.iter().flat_map(|command| ["-ex", command])));
    ended.expect(0).says("Breakpoint 1, main").says("Breakpoint 2, on_signal").says("identical");
}
