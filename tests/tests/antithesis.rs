//! Each way in which a set-up for Antithesis reports is heard, and its workload is never passed over.

use serde_json::json;
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{compose, ends_with, with_input};
use tidelock_tests::{Bench, edited};

const BROKEN: &str = r#"{"antithesis_assert":{"hit":true,"must_hit":true,"assert_type":"always","message":"one leader","condition":false}}"#;

fn scenario(settings: &str, process: &str) -> String {
    format!(
        "general: {{ stop_time: 20s }}
hosts: {{ h: {{ {settings} processes: [{process}] }} }}
checks: [{{ assertions: antithesis }}]"
    )
}

#[test]
fn the_library_takes_the_place_of_a_stub_and_draws_from_the_seed() {
    let bench = Bench::with_program("voidstar_client");
    for execution in ["native", "counted"] {
        let settings = format!(
            "execution: {execution}, files: {{ /usr/lib/libvoidstar.so: {{ text: stub }} }},"
        );
        let client =
            |truth| scenario(&settings, &format!("{{ path: ./voidstar_client, args: [{truth}] }}"));
        bench
            .run(&client("false"), &format!("{execution}-broken"), "")
            .expect(1)
            .says("`one leader` was false");
        bench.tidelock(&format!("replay {execution}-broken")).expect(0);
        let draws = [1, 2].map(|seed| {
            let run = format!("{execution}{seed}");
            bench.run(&client("true"), &run, &format!("--seed {seed}")).expect(0);
            bench.output(&run, "h", "stdout")
        });
        let numbers = std::collections::BTreeSet::from_iter(
            draws.iter().flat_map(|line| line.split_whitespace()),
        );
        assert_eq!(numbers.len(), 4, "{draws:?}");
    }
}

#[test]
fn a_script_is_heard_by_either_variable_under_any_account_and_with_no_environment() {
    let bench = Bench::default();
    bench.write("broken", format!("{BROKEN}\n"));
    let files =
        ["$ANTITHESIS_SDK_LOCAL_OUTPUT", "$ANTITHESIS_OUTPUT_DIR/sdk.jsonl", "/tmp/sdk.jsonl"];
    for (run, file) in files.into_iter().enumerate() {
        let first = "{ path: sh, args: [-c, ': > $ANTITHESIS_SDK_LOCAL_OUTPUT'], user: 0 }";
        let second = format!(
            "{{ path: sh, args: [-c, 'cat /scenario/broken >> {file}'], user: 77, start_time: 9s }}"
        );
        let text = scenario("", &format!("{first}, {second}"))
            + "\nfaults: [{ do: crash, at: 1s, for: 1s }]";
        bench.run(&text, &format!("run{run}"), "").expect(1).says("`one leader` was false");
    }
}

#[test]
fn a_host_with_test_commands_passes_only_if_the_scenario_says_so() {
    let bench = Bench::default();
    bench.write("commands/test/v1/bank/parallel_driver_pay", "#!/bin/sh\nexit 1\n");
    let with = |settings: &str| {
        format!(
            "general: {{ stop_time: 1s }}\nhosts: {{ h: {{ {settings}, processes: [{{ path: 'true' }}] }} }}"
        )
    };
    let (whole, one) =
        ("/opt/antithesis: { bind: commands }", "/opt/antithesis/test/v1/a/first_x: { text: x }");
    for (run, files) in [whole, one].into_iter().enumerate() {
        let files = format!("files: {{ {files} }}");
        bench
            .run(&with(&files), &format!("run{run}"), "")
            .expect(1)
            .says("were not run: h has them");
        bench
            .run(&with(&(files + ", ignore_test_commands: true")), &format!("said{run}"), "")
            .expect(0);
    }
}

#[test]
fn what_the_go_sdk_asserts_of_its_own_build_fails_nothing() {
    let own = BROKEN.replace("one leader", "Go application under test compiled with CGO enabled");
    let process = "{ path: sh, args: [-c, 'cat /scenario/said >> $ANTITHESIS_SDK_LOCAL_OUTPUT'] }";
    for (said, code) in [(format!("{own}\n"), 0), (format!("{own}\n{BROKEN}\n"), 1)] {
        let bench = Bench::default();
        bench.write("said", said);
        let stderr = bench.run(&scenario("", process), "run", "").expect(code).stderr;
        assert!(!stderr.contains("CGO"), "{stderr}");
    }
}

#[test]
fn test_commands_are_noticed_in_a_versions_image() {
    let bench = Bench::default();
    bench.compile("programs/versioned.c", &["-static", "-DVERSION=1", "-DFIXED=1"]);
    bench.write("v2/opt/antithesis/test/v1/bank/first_pay", "");
    bench.write("v1/other", "");
    bench.copy("versioned", "v1/app");
    bench.copy("versioned", "v2/app");
    let scenario = "general: { stop_time: 1s }
hosts: { h: { image: v1, versions: { two: { image: v2 } }, processes: [{ path: /app, args: version }] } }";
    bench.run(scenario, "run", "").expect(1).says("were not run: h has them");
}

#[test]
fn an_import_adds_the_check_wherever_a_reporter_lies() {
    let script = format!(
        "test -z \"$ANTITHESIS_OUTPUT_DIR\" || echo '{BROKEN}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl"
    );
    for (in_image, service) in [
        (&*script, json!({ "command": "sh /work" })),
        ("", json!({ "command": "sh /w/deep/work", "volumes": ["./w:/w"] })),
        ("", json!({ "command": "sh /one", "volumes": ["./w/deep/work:/one"] })),
        ("", json!({ "command": ["sh", "-c", script.replace('$', "$$")] })),
    ] {
        let mut file = json!({ "services": { "a": service } });
        file["services"]["a"]["image"] = json!("tools");
        let bench = with_input(file.to_string());
        let layer = Layer::base().file("work", 0o644, 0, in_image).finish();
        bench.write("tools.tar", save("tools:latest", &[layer], json!({})));
        bench.write("w/deep/work", &script);
        bench.sweep_input("", "1..1").expect(1).says("one leader");
    }
    let plain = with_input("services: { a: { image: tools, command: id, volumes: ['.:/w'] } }");
    assert!(!plain.import_input().contains("assertions"));
}

#[test]
fn an_import_that_cannot_search_all_files_adds_the_check_and_says_so() {
    use std::os::unix::fs::PermissionsExt;

    let bench = with_input("services: { a: { image: tools, command: id, volumes: ['./w:/w'] } }");
    let add = |name: &str, bytes: u64| {
        bench.write(name, "");
        std::fs::File::create(bench.path(name)).unwrap().set_len(bytes).unwrap();
    };
    let import = || {
        std::fs::remove_file(bench.path("imported.yaml")).ok();
        bench.import_input()
    };
    add("w/large", (1 << 30) + 1);
    (0..4).for_each(|number| add(&format!("w/{number}.o"), 64 << 20));
    assert!(!import().contains("assertions"));
    std::fs::set_permissions(bench.path("w/large"), PermissionsExt::from_mode(0o755)).unwrap();
    let scenario = import();
    assert!(scenario.contains("assertions: antithesis"), "{scenario}");
    assert!(scenario.contains("too large to search"), "{scenario}");
    bench.write("w/z/deep/work", "ANTITHESIS_OUTPUT_DIR");
    let scenario = import();
    assert!(scenario.contains("assertions: antithesis") && !scenario.contains("too large"));
}

#[test]
fn no_tidying_of_shared_memory_or_of_the_folder_silences_an_assertion() {
    for tidying in ["busybox rm -rf /dev/shm/*", "busybox rm -rf $ANTITHESIS_OUTPUT_DIR || :"] {
        let script = format!("{tidying}; echo '{BROKEN}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl || :");
        ends_with(1, &compose(&[(&script, json!({ "read_only": true }))]), "").says("one leader");
        let main = json!({ "name": "c", "image": "tools", "command": ["sh", "-c", script] });
        let spec = json!({ "restartPolicy": "Never", "containers": [main] });
        let pod =
            json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": spec });
        ends_with(1, &pod.to_string(), "").says("one leader");
    }
}

#[test]
fn a_workload_can_stop_all_faults_for_some_seconds() {
    let bench = Bench::default();
    let reaches = "timeout 1 busybox nc server 80 < /dev/null";
    let steps = [
        format!("sleep 3; {reaches} && exit 4"),
        "$ANTITHESIS_STOP_FAULTS soon && exit 5".into(),
        "/dev/tidelock/order heal && exit 6".into(),
        format!("$ANTITHESIS_STOP_FAULTS 8.5 || exit 7; sleep 1; {reaches} || exit 8"),
        format!("echo '{}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT", BROKEN.replace("false", "true")),
    ];
    bench.write("work", steps.join("\n"));
    let text = "general: { stop_time: 20s }
hosts:
  server: { processes: [{ path: busybox, args: httpd -f, expected_final_state: running }] }
  h: { processes: [{ path: sh, args: /scenario/work }] }
faults: [{ do: partition, hosts: server, at: 1s, for: 15s }]
checks: [{ assertions: antithesis, hosts: h }]";
    bench.run(text, "run", "").expect(0);
    assert!(bench.output("run", "h", "stderr").contains("takes a number of seconds"));
    bench.tidelock("replay run --workers 2").expect(0);

    let rounds = format!(
        "sleep 5; for it in 1 2 3 4; do $ANTITHESIS_STOP_FAULTS 8; sleep 4; {reaches} || exit 9; sleep 6; done\n{}",
        steps[4]
    );
    bench.write("work", rounds);
    let chaos = "chaos: { may_fail: server, failures: [network, crashes], longest_delay: 100ms }";
    let faults = text.lines().find(|line| line.starts_with("faults")).unwrap();
    bench.write("chaos.yaml", edited(text, &[("20s", "70s"), (faults, chaos)]));
    bench.tidelock("sweep chaos.yaml --seeds 1..12 --jobs 2 --store store").expect(0);
}

#[test]
fn a_store_and_a_bundle_have_the_catalogs_assertions_and_none_of_its_files() {
    let bench = Bench::default();
    let source = "from antithesis.assertions import always\nPASSWORD = 'swordfish'\nalways(True, 'conserved', {})\n";
    bench.write("app/work.py", source);
    let held = BROKEN.replace("false", "true");
    let process = json!({ "path": "sh", "args": ["-c", format!("echo '{held}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT")] });
    let host = json!({ "files": { "/opt/antithesis/catalog/app": { "bind": "app" } }, "processes": [process] });
    let checks = json!([{ "assertions": "antithesis" }]);
    bench.write(
        "s.yaml",
        json!({ "general": { "stop_time": "1s" }, "hosts": { "a": host }, "checks": checks })
            .to_string(),
    );
    bench.tidelock("sweep s.yaml --seeds 1..3 --store store").expect(1).says("conserved");
    bench.tidelock("fetch store --seed 2 --out run --bundle run.bundle").expect(0);
    let has = |text: &str| {
        let inputs = bench.files("store/inputs").into_iter().flat_map(std::fs::read_to_string);
        inputs.filter(|input| input.contains(text)).count()
    };
    assert_eq!((has("conserved"), has("swordfish")), (1, 0));

    bench.write("app/work.py", source.replace("conserved", "preserved"));
    bench.tidelock("sweep s.yaml --seeds 1..4 --store store").expect(2).says("work.py");
    std::fs::remove_dir_all(bench.path("app")).unwrap();
    bench.tidelock("replay run.bundle").expect(0);
}

#[test]
fn an_assertion_in_the_catalog_must_be_reached() {
    const SOURCE: &str =
        "from antithesis.assertions import always\nalways(True, 'one leader', {})\n";
    let (unreached, held) =
        (SOURCE.replace("one leader", "conserved"), BROKEN.replace("false", "true"));
    let script = format!("echo '{held}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT");
    for (status, path, text, said) in [
        (0, "app/work.py", SOURCE, "1 of 1"),
        (1, "app/deep/work.py", &unreached, "conserved"),
        (0, "app/.venv/work.py", &unreached, "1 of 1"),
        (0, "elsewhere/work.py", &unreached, "1 of 1"),
        (1, "app/work.jar", "", "must_reach"),
    ] {
        for is_bound in [false, true] {
            let mut layer = Layer::base();
            layer.link("opt/antithesis/catalog/app", "../../../app");
            if !is_bound {
                layer.file(path, 0o644, 0, text);
            }
            let keys = json!({ "volumes": Vec::from_iter(is_bound.then_some("./app:/app")) });
            let bench = with_input(compose(&[(&script, keys)]));
            bench.write("tools.tar", save("tools:latest", &[layer.finish()], json!({})));
            bench.write("app/other.txt", "");
            bench.write(path, text);
            bench.sweep_input("", "1..2").expect(status).says(said);
            bench.tidelock("fetch store --seed 1 --out run").expect(0);
            bench.tidelock("replay run").expect(0);
        }
    }
}
