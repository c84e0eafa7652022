//! What the real processor has beyond the model neither spoils a run nor goes unsaid.

use tidelock_tests::{Bench, alone};

fn caveats(bench: &Bench, run: &str) -> String {
    bench.json(&format!("{run}/manifest.json"))["caveats"].to_string()
}

/// A machine without AVX-512 can try only the registers of the model.
#[test]
fn each_thread_and_each_handler_has_its_own_vector_registers() {
    let bench = Bench::with_program("wide");
    for is_wide in [false, true].into_iter().filter(|it| !it || is_x86_feature_detected!("avx512f"))
    {
        let (run, scenario) =
            (is_wide.to_string(), alone("./wide", &u8::from(is_wide).to_string()));
        let summary = bench.run(&scenario, &run, "").expect(0).stderr;
        assert_eq!(bench.output(&run, "host", "stderr"), "");
        bench.tidelock(&format!("replay {run} --disturb")).expect(0);
        assert_eq!(summary.contains("AVX-512"), is_wide, "{summary}");
        assert_eq!(caveats(&bench, &run).contains("AVX-512"), is_wide);
    }
}

#[test]
fn generated_code_on_a_machine_that_cannot_trap_cpuid_is_reported() {
    let bench = Bench::with_program("spinner");
    let can_trap = !bench.tidelock("doctor").expect(0).stdout.contains("`cpuid`");
    let flags = std::fs::read_to_string("/proc/cpuinfo").expect("Linux has it");
    assert_eq!(can_trap, flags.contains("cpuid_fault"));
    for (run, way, options, is_reported) in [
        ("files", "thread", "--no-cpuid-faulting", false),
        ("uncaught", "generated", "--no-cpuid-faulting", true),
        ("plain", "generated", "", !can_trap),
    ] {
        let summary = bench.run(&alone("./spinner", way), run, options).expect(0).stderr;
        assert_eq!(summary.contains("`cpuid`"), is_reported, "{run}: {summary}");
        assert_eq!(caveats(&bench, run).contains("`cpuid`"), is_reported, "{run}");
    }
}

#[test]
fn an_entropy_source_finds_jitter_in_the_clock_that_differs_between_hosts_and_seeds() {
    let bench = Bench::with_program("jitter");
    for clock in ["rdtsc", "clock_gettime"] {
        let scenario = alone("./jitter", clock).replace("{ processes", "{ count: 2, processes");
        let mut pools = std::collections::BTreeSet::new();
        for seed in 1..=2 {
            let run = format!("{clock}{seed}");
            bench.run(&scenario, &run, &format!("--seed {seed}")).expect(0);
            bench.tidelock(&format!("replay {run} --disturb")).expect(0);
            pools.extend(["host0", "host1"].map(|host| bench.output(&run, host, "stdout")));
        }
        assert_eq!(pools.len(), 4, "{pools:?}");
    }
}
