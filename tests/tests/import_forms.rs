//! Forms that Compose and Kubernetes allow, each with the meaning that it has there.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tidelock_tests::execute;
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{ends_with, with_input};

/// Returns a Compose file whose one service runs `script`, and has these other `keys`.
fn service(script: &str, keys: &str) -> String {
    let command = json!(["sh", "-exc", script.replace('$', "$$")]);
    format!("services: {{ a: {{ image: tools, command: {command}, {keys} }} }}\n")
}

/// Returns the manifest of a pod that runs `script` once, and has these other keys in its `spec`.
fn pod(name: &str, script: &str, mut spec: Value) -> String {
    let mounts = spec.get("volumes").map(|_| json!([{ "name": "v", "mountPath": "/v" }]));
    spec["restartPolicy"] = json!("Never");
    spec["containers"] = json!([{ "name": "c", "image": "tools", "command": ["sh", "-exc", script], "volumeMounts": mounts }]);
    object("Pod", name, spec)
}

fn object(kind: &str, name: &str, spec: Value) -> String {
    let metadata = json!({ "name": name, "labels": { "app": name } });
    format!(
        "{}\n---\n",
        json!({ "apiVersion": "v1", "kind": kind, "metadata": metadata, "spec": spec })
    )
}

#[test]
fn numbers_and_modes_are_read_as_compose_reads_them() {
    let script = r#"test $BIG/$SMALL/$BRACE = '1.2345678901234568e+22/1e-05/{'
        test "$(stat -c %a /run/secrets/* /t)" = "$(printf '440\n440\n440\n1777')""#;
    let keys = r#"hostname: '', environment: { BIG: 12345678901234567890123, SMALL: 0.00001, BRACE: '${NONE:-{}' },
        volumes: [{ type: tmpfs, target: /t, tmpfs: { mode: 1023 } }], healthcheck: { test: id, timeout: 1d }, restart: always,
        secrets: [{ source: s, mode: '440' }, { source: s, target: t, mode: 0440 }, { source: s, target: u, mode: 288 }]"#;
    ends_with(
        0,
        &(service(&format!("{script}; sleep 999"), keys) + "secrets: { s: { environment: PATH } }"),
        "",
    );
    ends_with(2, &service("id", "volumes: ['./data:app']"), "").says("must begin with `/`");
}

#[test]
fn a_raw_file_of_variables_loses_its_carriage_returns() {
    let bench = with_input(service("test $A = 1", "env_file: [{ path: e, format: raw }]"));
    bench.write("e", "A=1\r\n");
    bench.sweep_input("", "1..1").expect(0);
}

#[test]
fn an_override_names_the_project_and_a_chosen_profile_outranks_the_variable() {
    let bench = with_input(
        "name: first\nservices: { a: { image: tools, command: id, profiles: [x], volumes: ['~:/h'] }, b: { image: tools, command: id, profiles: [y] } }",
    );
    bench.write("override.yaml", "name: second");
    bench.write("home/file", "");
    let mut import = bench.command("import input.yaml override.yaml --profile x".split(' '));
    let ended = execute(import.env("COMPOSE_PROFILES", "y").env("HOME", bench.path("home")));
    ended.expect(0).says("without `--profile y`");
    let scenario = fs::read_to_string(bench.path("scenario.yaml")).unwrap();
    assert!(scenario.contains("second-a-") && scenario.contains("bind: home"), "{scenario}");
}

#[test]
fn a_service_may_have_the_name_of_anothers_replica() {
    let input = "services:
  web: { image: tools, command: busybox httpd -f -h /etc, scale: 2, hostname: many }
  web1: { image: tools, command: busybox httpd -f -h /etc, hostname: one }
  client: { image: tools, depends_on: [web, web1],
    command: [sh, -c, 'sleep 1; echo $$(wget -qO- http://web/hostname http://web1/hostname)'] }";
    ends_with(0, input, "checks: [{ must_print: many one, hosts: client }]");
}

#[test]
fn a_service_searches_its_own_domains() {
    let script = "grep -x 'search shop.test' /etc/resolv.conf; grep -x 'options timeout:1 ndots:0' /etc/resolv.conf";
    ends_with(0, &service(script, "dns_search: shop.test, dns_opt: ['timeout:1']"), "");
}

#[test]
fn a_claim_must_exist_and_holds_only_what_it_asks_for() {
    let room = json!({ "resources": { "requests": { "storage": "1Mi" } } });
    let with = |source: Value, kibibytes: u32| {
        let (mut volume, script) =
            (source, format!("busybox dd if=/dev/zero of=/v/f bs=1k count={kibibytes}"));
        volume["name"] = json!("v");
        object("PersistentVolumeClaim", "data", room.clone())
            + &pod("a", &script, json!({ "volumes": [volume] }))
    };
    let claim = |name| json!({ "persistentVolumeClaim": { "claimName": name } });
    ends_with(0, &with(claim("data"), 900), "");
    ends_with(2, &with(claim("dtaa"), 900), "").says("no claim `dtaa`");
    ends_with(3, &with(claim("data"), 1100), "").says("MountFull");
    let bound = |name: &str, capacity| {
        let volume =
            object("PersistentVolume", "p", json!({ "capacity": { "storage": capacity } }));
        let key = format!(r#""volumeName":"{name}","resources""#);
        volume + &with(claim("data"), 2100).replace(r#""resources""#, &key)
    };
    ends_with(0, &bound("p", "3Mi"), "");
    ends_with(3, &bound("p", "2Mi"), "").says("MountFull");
    ends_with(0, &bound("of-the-cluster", "2Mi"), "");
    let ephemeral = json!({ "ephemeral": { "volumeClaimTemplate": { "spec": room } } });
    ends_with(3, &with(ephemeral, 1100), "").says("MountFull");
}

#[test]
fn the_descriptors_of_process_1_belong_to_the_commands_user() {
    let user = json!({ "securityContext": { "runAsUser": 1000 } });
    let script = "(echo logged > /proc/1/fd/1) > /dev/null; test $(stat -c %u /proc/1/fd) = 1000";
    ends_with(0, &pod("a", script, user), "checks: [{ must_print: '^logged' }]");
}

#[test]
fn a_pod_is_known_by_its_address() {
    let headless =
        object("Service", "all", json!({ "clusterIP": "None", "selector": { "app": "a" } }));
    let script = "sleep 1; for end in default.pod all.default.svc; do busybox nslookup -type=a 10-244-0-2.$end.cluster.local; done";
    ends_with(0, &(headless + &pod("a", script, json!({}))), "");
}

#[test]
fn a_pod_finds_services_only_if_its_dns_policy_says_so() {
    let service = object("Service", "web", json!({ "ports": [{ "port": 80 }] }));
    let own = |server| json!({ "dnsPolicy": "None", "dnsConfig": { "nameservers": [server] } });
    for (status, spec) in [
        (0, json!({})),
        (1, json!({ "dnsPolicy": "Default" })),
        (1, json!({ "hostNetwork": true })),
        (0, json!({ "hostNetwork": true, "dnsPolicy": "ClusterFirstWithHostNet" })),
        (0, own("10.96.0.10")),
        (2, own("192.0.2.1")),
        (
            0,
            json!({ "dnsPolicy": "None", "dnsConfig": { "nameservers": ["10.96.0.10", "192.0.2.1"] } }),
        ),
    ] {
        let client = pod("a", "busybox nslookup -type=a web.default.svc.cluster.local", spec);
        ends_with(status, &(client + &service), "");
    }
    let on_node = json!({ "dnsPolicy": "Default" });
    ends_with(0, &pod("a", "grep nameserver /etc/resolv.conf", on_node), "");
}

#[test]
fn sysctls_and_own_profiles_are_refused() {
    let with = |context| pod("a", "id", json!({ "securityContext": context }));
    let sysctl = |name, value| with(json!({ "sysctls": [{ "name": name, "value": value }] }));
    ends_with(0, &sysctl("net.ipv4.ip_unprivileged_port_start", "0"), "");
    ends_with(2, &sysctl("net.ipv4.tcp_keepalive_time", "9"), "").says("--without a/sysctls");
    ends_with(0, &with(json!({ "seccompProfile": { "type": "RuntimeDefault" } })), "");
    ends_with(2, &with(json!({ "seccompProfile": { "type": "Localhost" } })), "")
        .says("a/seccompProfile");
}

#[test]
fn a_run_lasts_until_a_deadline() {
    let sleeper = |script| pod("a", script, json!({ "activeDeadlineSeconds": 600 }));
    ends_with(0, &sleeper("sleep 590"), "");
    ends_with(1, &sleeper("sleep 610"), "").says("must end by");
}

#[test]
fn a_chart_is_moved_to_no_namespace_without_a_sign() {
    let chart = |server: &str, client: &str| {
        let exporter =
            pod("exporter", client, json!({})) + &object("Service", "metrics", json!({}));
        let exporter = exporter.replace(r#""metadata":{"#, r#""metadata":{"namespace":"other","#);
        let main = pod("main", server, json!({})) + &object("Service", "web", json!({}));
        format!("# Source: a/templates/all.yaml\n{main}{exporter}")
    };
    let lookup = "busybox nslookup -type=a web";
    ends_with(2, &chart("id", lookup), "").says("add --namespace other");
    let bench = with_input(chart("id", "busybox nslookup -type=a web.other.svc.cluster.local"));
    for (namespace, status) in [("default", 1), ("other", 0)] {
        let out = format!("--out {namespace}.yaml");
        bench.tidelock(&format!("import input.yaml --namespace {namespace} {out}")).expect(0);
        bench.tidelock(&format!("run {namespace}.yaml --out {namespace}")).expect(status);
    }
    let bench = with_input(chart("echo metrics:80", "id"));
    bench.tidelock("import input.yaml").expect(0).says("taken to be in `other`");
}

#[test]
fn a_file_of_variables_is_read_or_refused_as_by_compose() {
    let bench = with_input(service(r#"test "$A/$C" = '# note/2'"#, "env_file: e"));
    bench.write("e", "export\tA= # note\nC=$B\n");
    bench.write("first", "N=1\n");
    bench.write("second", "N=2\nB=$N\n");
    bench.tidelock("import input.yaml --env-file first --env-file second --out s.yaml").expect(0);
    bench.tidelock("run s.yaml --out run").expect(0);
    bench.write("e", "A=1\nSettings for production\n");
    bench.tidelock("import input.yaml").expect(2).says("line 2");
}

#[test]
fn each_import_takes_the_engines_present_image_and_keeps_the_old_one() {
    let image = |status: i32| {
        let layer = Layer::base().file("test", 0o644, 0, format!("exit {status}")).finish();
        save("shop-a:latest", &[layer], json!({}))
    };
    for (source, is_beside) in [("build: .", false), ("image: shop-a", false), ("build: .", true)] {
        let bench =
            with_input(format!("name: shop\nservices: {{ a: {{ {source}, command: sh /test }} }}"));
        if is_beside {
            bench.write("mine.tar", image(0));
        }
        bench.write("bin/docker", "#!/bin/sh\nexec /bin/cat built");
        execute(Command::new("chmod").arg("+x").arg(bench.path("bin/docker"))).expect(0);
        let import = |out: &str| {
            let mut command = bench.command(["import", "input.yaml", "--out", out]);
            execute(command.env("PATH", bench.path("bin"))).expect(0)
        };
        for (number, status) in [0, 0, 1].into_iter().enumerate() {
            bench.write("built", image(status));
            import(&format!("{number}.yaml"));
            bench.tidelock(&format!("run {number}.yaml --out {number}.run")).expect(status);
        }
        let old =
            if is_beside { vec![bench.path("mine.tar")] } else { bench.files("images/replaced") };
        assert!(Vec::from_iter(old.iter().map(|path| std::fs::read(path).unwrap())) == [image(0)]);
        if !is_beside {
            fs::remove_file(bench.path("built")).unwrap();
            import("last.yaml").says("may be an old build");
        }
    }
}
