//! Services on one machine share their volumes' very files, and nothing else that Compose keeps apart.

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{compose, with_input};
use tidelock_tests::{Bench, Ended};

fn with(volume: &str) -> Value {
    json!({ "volumes": [volume] })
}

/// The service `b` has an image of its own, with the file `/second`.
fn bench_for(services: &[(&str, Value)]) -> Bench {
    let mut file: Value = serde_json::from_str(&compose(services)).unwrap();
    file["services"]["b"]["image"] = json!("second");
    let bench = with_input(file.to_string());
    for (name, marker) in [("tools", "first"), ("second", "second")] {
        let mut layer = Layer::base();
        layer.programs(&["/usr/bin/flock"]).file(marker, 0o644, 0, name);
        let image = save(&format!("{name}:latest"), &[layer.finish()], json!({}));
        bench.write(&format!("{name}.tar"), image);
    }
    bench
}

fn run_apart(bench: &Bench) -> Ended {
    bench.import_input();
    bench.tidelock("run imported.yaml --out apart").expect(3)
}

fn sweep_joined(bench: &Bench, more: &str) -> Ended {
    bench.tidelock("import input.yaml --join a,b --out joined.yaml").expect(0);
    bench.write("j.yaml", std::fs::read_to_string(bench.path("joined.yaml")).unwrap() + more);
    bench.tidelock("sweep j.yaml --seeds 1..4 --jobs 2 --store joined")
}

#[test]
fn the_line_that_a_stop_prints_lets_services_count_under_one_lock() {
    let count = |at: &str| {
        format!(
            "cd {at}; for it in `busybox seq 20`; do flock lock sh -c 'n=`cat n || echo 0`; sleep 0.01; echo $((n+1)) > n'; done
            sleep 5; test `cat n` = 40"
        )
    };
    let bench = bench_for(&[(&count("/v"), with("v:/v")), (&count("/w"), with("v:/w"))]);
    run_apart(&bench).says("--join a,b");
    sweep_joined(&bench, "").expect(0);
    let racing = |at| count(at).replace("flock lock ", "");
    let broken = bench_for(&[(&racing("/v"), with("v:/v")), (&racing("/w"), with("v:/w"))]);
    sweep_joined(&broken, "").expect(1);
}

#[test]
fn each_keeps_its_image_name_address_ports_and_loopback() {
    let serve = |name: &str, own: &str, other: &str| {
        format!(
            "test -e /{own}; test ! -e /{other}; test `busybox hostname` = {name}; mkdir /www; echo {name} > /www/who
            busybox httpd -p 80 -h /www; sleep 1
            test `wget -qO- http://127.0.0.1/who` = {name}; test `wget -qO- http://a/who` = a; test `wget -qO- http://b/who` = b
            test `busybox ip -4 address show eth0 | busybox grep -c inet` = 1
            busybox nc c 81 -e true; sleep 5"
        )
    };
    let outside = "busybox nc -ll -p 81 -e sh -c 'echo >> /calls' & sleep 3
        test `wget -qO- http://a/who` = a; test `wget -qO- http://b/who` = b; test `busybox wc -l < /calls` = 2";
    let bench = bench_for(&[
        (&serve("a", "first", "second"), with("v:/v")),
        (&serve("b", "second", "first"), with("v:/v")),
        (outside, json!({})),
    ]);
    sweep_joined(&bench, "").expect(0);
}

#[test]
fn a_port_of_one_is_closed_at_the_others_address_and_loopback() {
    let closed = "sleep 1; wget -qO- http://b/second; for at in a 127.0.0.1; do if wget -qO- http://$at/second; then exit 1; fi; done";
    let bench = bench_for(&[(closed, with("v:/v")), ("exec busybox httpd -f -h /", with("v:/v"))]);
    sweep_joined(&bench, "").expect(0);
}

#[test]
fn a_fault_strikes_one_service_or_the_machine_and_its_files_outlast_both() {
    let script = "echo >> /starts; echo >> /v/$HOSTNAME; busybox sync; echo start `busybox wc -l < /starts` of $HOSTNAME; exec sleep 999";
    for (fault, second_starts) in
        [("kill, process: b", [false, true]), ("crash, for: 1s", [true, true])]
    {
        let keys = json!({ "volumes": ["v:/v"], "restart": "always" });
        let bench = bench_for(&[(script, keys.clone()), (script, keys)]);
        let checks = ["a", "b"].into_iter().zip(second_starts).map(|(name, is_due)| {
            let check = if is_due { "must_print" } else { "must_not_print" };
            json!({ check: format!("start 2 of {name}"), "hosts": "a" })
        });
        let checks = Value::from_iter(checks);
        let more = format!("faults: [{{ do: {fault}, hosts: a, at: 3s }}]\nchecks: {checks}");
        sweep_joined(&bench, &more).expect(0);
    }
}

#[test]
fn dependencies_hold_within_the_machine_and_from_outside() {
    let after = |name: &str| json!({ "volumes": ["v:/v"], "depends_on": { name: { "condition": "service_completed_successfully" } } });
    let bench = bench_for(&[
        ("sleep 2; echo a > /v/f", with("v:/v")),
        ("test `cat /v/f` = a; sleep 2; echo b > /v/f", after("a")),
        ("test `cat /v/f` = b", after("b")),
    ]);
    sweep_joined(&bench, "").expect(0);
}

#[test]
fn a_partition_of_the_machine_cuts_off_each_address() {
    let client = "sleep 1; wget -qO- http://b/second; sleep 4; if busybox timeout 2 wget -qO- http://b/second; then exit 1; fi";
    let bench = bench_for(&[
        ("exec sleep 999", with("v:/v")),
        ("exec busybox httpd -f -h /", with("v:/v")),
        (client, json!({})),
    ]);
    sweep_joined(&bench, "faults: [{ do: partition, hosts: a, at: 3s, for: 9s }]").expect(0);
}

#[test]
fn each_has_its_own_mounts_where_its_image_has_no_folder() {
    let script = |name| {
        format!(
            "for at in /z /opt/x/y; do test `ls $at` = {name}; done
            for at in /own /scratch; do touch $at/{name}; sleep 1; test `ls $at` = {name}; done"
        )
    };
    let keys = |name| {
        let volumes = [format!("./{name}:/z"), format!("./{name}{name}:/opt/x/y"), "/own".into()];
        json!({ "volumes": volumes, "tmpfs": "/scratch" })
    };
    let bench = bench_for(&[(&script("a"), keys("a")), (&script("b"), keys("b"))]);
    for path in ["a/a", "aa/a", "b/b", "bb/b"] {
        bench.write(path, "");
    }
    sweep_joined(&bench, "").expect(0);
}

#[test]
fn each_keeps_its_networks() {
    let asks = |name| format!("sleep 1; wget -qO- http://{name}/etc/hostname");
    let serves = "exec busybox httpd -f -h /";
    let datagram = "sleep 1; busybox timeout 1 busybox nslookup it c || :";
    // `a` is in `front`, and `b` in `back`.
    for (status, scripts, third) in [
        (3, [&asks("b"), serves, serves], "front"),
        (3, [serves, serves, &asks("b")], "front"),
        (3, [serves, serves, &asks("a")], "back"),
        (3, [serves, &asks("c"), serves], "front"),
        (3, [serves, datagram, serves], "front"),
        (0, [&asks("c"), serves, serves], "front"),
        (0, [serves, serves, &asks("b")], "back"),
        (0, [serves, &asks("c"), serves], "back"),
    ] {
        let services = scripts.into_iter().zip(["front", "back", third]);
        let services = services.map(|(script, name)| (script, json!({ "networks": [name] })));
        let ended = sweep_joined(&bench_for(&Vec::from_iter(services)), "").expect(status);
        assert_eq!(ended.stdout.contains("SeparateNetworks"), status == 3, "{ended:?}");
    }
}

#[test]
fn replicas_are_never_joined() {
    let replicas = json!({ "volumes": ["v:/v"], "scale": 2 });
    let bench = bench_for(&[("flock /v sleep 5", with("v:/v")), ("flock /v sleep 5", replicas)]);
    run_apart(&bench).says("Replicas keep their own machines");
    bench.tidelock("import input.yaml --join a,b --out joined.yaml").expect(2).says("has replicas");
}

#[test]
fn each_has_the_hosts_folder_and_the_files_of_the_scenario_that_it_names() {
    let bench = bench_for(&[]);
    bench.write("app.conf", "read\n");
    bench.write("secret", "");
    let script = "test ! -e /scenario/secre?; cat /scenario/app.conf > /scenario/run/hosts/a/kept; cd -P $PWD; cat kept";
    let scenario = format!(
        "general: {{ stop_time: 5s }}
hosts:
  a:
    image: tools.tar
    processes:
      - {{ path: /bin/sh, args: [-ec, '{script}'], container: {{ name: b, machine: {{ image: second.tar, address: 11.0.0.9 }} }} }}"
    );
    bench.run(&scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "a", "stdout"), "read\n");
    assert!(bench.path("run/hosts/a/kept").exists());
}
