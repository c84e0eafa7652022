//! That a native guest can't tell its translations, and what they cost, in counts that don't depend on the machine's load.

use std::process::Command;

use tidelock_tests::{Bench, alone, counted, execute};

fn count(bench: &Bench, name: &str) -> u64 {
    bench.json("run/stats.json")[name].as_u64().expect("it is counted")
}

/// A few pages of libcrypto hold both assembly and its tables, and so are in doubt.
#[test]
fn pages_in_doubt_do_not_draw_their_program_into_the_cache() {
    let bench = Bench::default();
    let request =
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=server -keyout key.pem -out cert.pem";
    execute(Command::new("openssl").args(request.split(' ')).current_dir(bench.path(""))).expect(0);
    execute(Command::new("chmod").args(["a+r", "key.pem"]).current_dir(bench.path(""))).expect(0);
    let scenario = "
        general: { stop_time: 20s }
        host_option_defaults: { latency: 5ms, execution: native }
        hosts:
          server:
            processes:
              - path: openssl
                args: s_server -www -quiet -key /scenario/key.pem -cert /scenario/cert.pem
                expected_final_state: running
          client:
            processes: [{ path: openssl, args: s_time -connect server:4433 -www / -new -time 15, start_time: 1s }]";
    bench.run(scenario, "run", "").expect(0);
    assert!(bench.output("run", "client", "stdout").contains("connections in"));
    let blocks = count(&bench, "translated_blocks");
    assert!(blocks < 1000, "{blocks} blocks");
}

#[test]
fn no_call_or_return_of_generated_code_shows_its_translation() {
    let bench = Bench::with_program("caller");
    let on_linux = execute(&mut Command::new(bench.path("caller"))).expect(0).stdout;
    let scenario = alone("./caller", "");
    bench.run(&scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), on_linux);
    bench.tidelock("replay run --disturb").expect(0).says("identical");
    bench.run(&counted(&scenario), "counted", "").expect(0);
    assert_eq!(bench.output("counted", "host", "stdout"), on_linux);
}

#[test]
fn a_store_to_code_costs_only_the_block_that_it_changes() {
    for way in ["own", "alias"] {
        let bench = Bench::with_program("patcher");
        bench.run(&alone("./patcher", way), "run", "--no-pack").expect(0);
        assert_eq!(bench.output("run", "host", "stdout"), "25050\n");
        let blocks = count(&bench, "translated_blocks");
        assert!((200..500).contains(&blocks), "{way}: {blocks} blocks");
        bench.tidelock("replay run --disturb --no-pack").expect(0).says("identical");
    }
}

/// The program's second round translates its 3,000 functions anew only if the cache has been dropped.
#[test]
fn stores_to_code_are_seen_after_a_cache_that_metering_has_filled_is_dropped() {
    let bench = Bench::with_program("metered_then_lean");
    for way in ["own", "alias"] {
        let scenario = alone("./metered_then_lean", way);
        std::fs::remove_dir_all(bench.path("run")).ok();
        let said = bench.run(&scenario, "run", "--no-pack").expect(0).stderr;
        // A machine that stalls may have the run begin again, metered throughout.
        let blocks = count(&bench, "translated_blocks");
        assert!(blocks > 6000 || said.contains("began again"), "{way}: {blocks} blocks");
        for options in ["--disturb --no-pack", "--pack"] {
            bench.tidelock(&format!("replay run {options}")).expect(0).says("identical");
        }
    }
}

/// The program has no generated code, so it takes no fault at which its cache could be dropped.
#[test]
fn a_cache_that_only_metering_has_used_is_dropped_when_its_host_tidies() {
    let bench = Bench::default();
    bench.write(
        "main.py",
        "import sys, time
for _ in range(2):
    for _ in range(12): time.time()
    sorted(str(number) for number in range(100))
    for _ in range(30): time.sleep(float(sys.argv[1]))",
    );
    let blocks = |pause: &str| {
        let process = format!("{{ path: python3, args: -I /scenario/main.py {pause} }}");
        let hosts = format!("host: {{ count: 2, latency: 5ms, processes: [{process}] }}");
        let scenario = format!("{{ general: {{ stop_time: 70s }}, hosts: {{ {hosts} }} }}");
        bench.run(&scenario, pause, "--no-pack --strict-lockstep").expect(0);
        bench.json(&format!("{pause}/stats.json"))["translated_blocks"].as_u64().unwrap()
    };
    let (kept, dropped) = (blocks("0.001"), blocks("1"));
    assert!(kept > 100 && dropped > kept * 3 / 2, "{kept} blocks, and {dropped}");
}
