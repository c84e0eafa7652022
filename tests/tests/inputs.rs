//! What guests learn of the world: files are recorded and can be bundled, and the processor is fixed.

use std::fs;
use std::process::Command;

use tidelock_tests::{Bench, alone, execute};

const PROCESSOR: &str = "\
Tidelock x86-64-v3 Processor
leaf 1: 00800f12 00010800 3ed83203 07888111
leaf 7: 00000000 00000128 00000000 00000000
xcr0: 7, hwcap2: 0
processor: 0 0 0, table: fffffffe00000000
xsave: 832 bytes, in use 7, mask ffff
for binding: 70000ffff
no protection keys
";

fn on_one_cpu(program: &str) -> String {
    alone(program, "").replace("{ processes", "{ cpus: 1, processes")
}

#[test]
fn every_kind_of_program_sees_the_model_however_it_is_caught() {
    for linking in ["-pie", "-no-pie", "-static", "-static-pie"] {
        let bench = Bench::default();
        bench.compile("programs/processor.c", &[linking, "-s"]);
        bench.run(&on_one_cpu("./processor"), "run", "").expect(0);
        assert_eq!(bench.output("run", "host", "stdout"), PROCESSOR, "{linking}");
        for option in ["--no-fast-path", "--no-cpuid-faulting"] {
            bench.tidelock(&format!("replay run {option}")).expect(0);
        }
    }
}

#[test]
fn instructions_name_the_processor_that_a_thread_is_bound_to() {
    let bench = Bench::with_program("processor");
    let scenario =
        alone("taskset", "-c 2 /scenario/processor").replace("{ processes", "{ cpus: 4, processes");
    bench.run(&scenario, "run", "").expect(0);
    assert!(bench.output("run", "host", "stdout").contains("processor: 2 2 2,"));
}

#[test]
fn the_seed_decides_rdrand() {
    let bench = Bench::with_program("processor");
    let draws = [("a", 1), ("b", 1), ("c", 2)].map(|(run, seed)| {
        bench.run(&alone("./processor", ""), run, &format!("--seed {seed}")).expect(0);
        bench.output(run, "host", "stderr")
    });
    assert_eq!(draws[0], draws[1]);
    assert_ne!(draws[0], draws[2]);
}

/// Reads one file, misses another, and lists the folder in which its own run is stored.
fn reader() -> Bench {
    let bench = Bench::default();
    bench.write("data", "first\n");
    let script = "-c 'cat /scenario/data /scenario/absent; ls -A /scenario'";
    bench.run(&alone("/bin/sh", script), "stored", "").expect(0);
    assert_eq!(bench.output("stored", "host", "stdout"), "first\ndata\nrun\nscenario.yaml\n");
    bench
}

#[test]
fn replay_names_each_input_that_has_changed() {
    let bench = reader();
    bench.tidelock("replay stored").expect(0);
    bench.write("data", "other\n");
    bench.write("absent", "");
    for command in ["replay stored", "bundle stored"] {
        let ended = bench.tidelock(command).expect(2).says("/scenario/data was a file with hash");
        ended.says("/scenario/absent was missing").says("/scenario has gained absent");
    }
}

#[test]
fn a_bundle_replays_when_all_else_is_gone() {
    let (bench, elsewhere) = (reader(), Bench::default());
    let bundle = elsewhere.path("bundle");
    let make = || execute(bench.command(["bundle", "stored", "--out"]).arg(&bundle));
    make().expect(0);
    make().expect(2).says("already exists");
    let digest = bench.digest("stored");
    drop(bench);

    elsewhere.tidelock("replay bundle --out again").expect(0);
    assert_eq!(elsewhere.digest("again"), digest);

    let bytes = fs::read(&bundle).unwrap();
    elsewhere.write("cut", &bytes[..bytes.len() / 2]);
    elsewhere.tidelock("replay cut").expect(2);
    elsewhere.tidelock("replay again/stats.json").expect(2).says("no bundle");
}

#[test]
fn a_folder_and_an_image_of_it_give_one_digest() {
    let bench = Bench::default();
    bench.compile("programs/processor.c", &["-static"]);
    fs::create_dir_all(bench.path("root/usr/bin")).unwrap();
    fs::rename(bench.path("processor"), bench.path("root/usr/bin/only-here")).unwrap();
    std::os::unix::fs::symlink("/usr/bin/only-here", bench.path("root/usr/bin/link")).unwrap();
    bench.write("manifest.json", r#"[{ "Layers": ["layer.tar"] }]"#);
    for arguments in ["-cf layer.tar -C root .", "-cf image.tar manifest.json layer.tar"] {
        execute(Command::new("tar").args(arguments.split(' ')).current_dir(bench.path("")))
            .expect(0);
    }
    for (root, run) in [("root", "from-folder"), ("image.tar", "from-image")] {
        let general = format!("{{ root: {root}, stop_time");
        bench.run(&on_one_cpu("link").replace("{ stop_time", &general), run, "").expect(0);
        assert_eq!(bench.output(run, "host", "stdout"), PROCESSOR);
    }
    assert_eq!(bench.digest("from-folder"), bench.digest("from-image"));
}

#[test]
fn a_listed_folder_may_gain_names_but_not_lose_them() {
    let bench = Bench::default();
    bench.write("listed", "");
    bench.run(&alone("/bin/sh", "-c 'echo /scenario/*'"), "stored", "").expect(0);
    bench.write("report.html", "");
    bench.tidelock("replay stored").expect(0).says("/scenario has gained report.html");
    bench.tidelock("bundle stored --out bundle").expect(0);
    bench.tidelock("replay bundle").expect(0);
    fs::remove_file(bench.path("listed")).unwrap();
    bench.tidelock("replay stored").expect(2).says("has lost listed");
}

#[test]
fn what_tidelock_writes_beside_a_scenario_changes_no_run() {
    let bench = Bench::default();
    let scenario = alone("/bin/ls", "-la /scenario");
    bench.run(&scenario, "before", "").expect(0);
    for command in [
        "report before --out report.html",
        "trace packets before --pcap packets.pcap",
        "trace perfetto before --out perfetto.json",
        "bundle before --out before.bundle",
    ] {
        bench.tidelock(command).expect(0);
    }
    bench.run(&scenario, "after", "").expect(0);
    assert_eq!(bench.digest("before"), bench.digest("after"));
}

#[test]
fn programs_that_guests_copy_or_unpack_are_patched() {
    for linking in ["-pie", "-static"] {
        let bench = Bench::default();
        bench.compile("programs/processor.c", &[linking, "-Wl,-z,lazy"]);
        let linker = if linking == "-pie" { "./ld-linux-x86-64.so.2" } else { "" };
        let script = format!(
            "-c 'tar -C /scenario -c processor | tar -x; cp /lib64/ld-linux* . && ./processor && \
             {linker} ./processor && cat /bin/echo > processor && ./processor rewritten'"
        );
        let scenario = alone("/bin/sh", &script).replace("{ processes", "{ count: 3, processes");
        bench.run(&scenario, "run", "--workers 2").expect(0);
        assert_eq!(
            bench.output("run", "host2", "stdout"),
            [PROCESSOR, PROCESSOR, "rewritten\n"].concat()
        );
        for option in ["--no-fast-path", "--no-cpuid-faulting", "--host host1"] {
            bench.tidelock(&format!("replay run {option}")).expect(0);
        }
    }
}

#[test]
fn code_that_a_program_maps_for_itself_is_patched() {
    let bench = Bench::with_program("own_loader");
    for (run, script) in
        [("input", "/scenario/own_loader"), ("copy", "cp /scenario/own_loader .; ./own_loader")]
    {
        bench.run(&alone("/bin/sh", &format!("-c '{script}'")), run, "").expect(0);
        assert_eq!(bench.output(run, "host", "stdout"), "7 7 7 42\n");
        bench.tidelock(&format!("replay {run}")).expect(0);
    }
}
