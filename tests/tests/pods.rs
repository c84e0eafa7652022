//! What the kubelet and the Job controller do for the containers of imported manifests.

use std::fs;

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{ends_with, passes, with_input};

fn container(name: &str, script: &str, mounts: &[(&str, &str)]) -> Value {
    let mount = |&(source, path): &(&str, &str)| {
        let (volume, part) = source.split_once('/').unwrap_or((source, ""));
        json!({ "name": volume, "subPath": part, "mountPath": path })
    };
    let mounts = Vec::from_iter(mounts.iter().map(mount));
    json!({ "name": name, "image": "tools", "command": ["sh", "-exc", script], "volumeMounts": mounts })
}

fn with(mut object: Value, key: &str, value: Value) -> Value {
    object[key] = value;
    object
}

/// Returns manifests with a pod that has two empty volumes and a ConfigMap, behind the Service `web`.
fn pod(policy: &str, first: &[Value], main: Value) -> String {
    let volumes = json!([{ "name": "one" }, { "name": "two" }, { "name": "map", "configMap": { "name": "map" } }]);
    let spec = json!({ "restartPolicy": policy, "volumes": volumes, "initContainers": first, "containers": [main] });
    let object = |kind, name, key, value| {
        let metadata = json!({ "name": name, "labels": { "app": "web" } });
        format!(
            "{}\n---\n",
            with(json!({ "apiVersion": "v1", "kind": kind, "metadata": metadata }), key, value)
        )
    };
    object("ConfigMap", "map", "data", json!({ "conf": "set" }))
        + &object(
            "Service",
            "web",
            "spec",
            json!({ "selector": { "app": "web" }, "ports": [{ "port": 80 }] }),
        )
        + &object("Pod", "web", "spec", spec)
}

#[test]
fn a_volume_at_dev_shm_is_only_for_those_that_mount_it() {
    let first = [
        container("with", "touch /dev/shm/volume", &[("one", "/dev/shm")]),
        container("without", "test ! -e /dev/shm/volume; touch /dev/shm/usual", &[]),
    ];
    let script = "test -e /dev/shm/volume; test ! -e /dev/shm/usual";
    ends_with(0, &pod("Never", &first, container("main", script, &[("one", "/dev/shm")])), "");
}

#[test]
fn an_init_container_seeds_a_volume_from_the_folder_that_it_will_cover() {
    let seed = "test -z \"`ls -A /seed`\"; busybox cp /usr/bin/dash /seed; ls /var/run/ /var/run/..; cd /seed
        test `/bin/busybox pwd -P` = /seed; test `busybox readlink /proc/self/cwd` = /seed
        grep ' /seed ' /proc/mounts; test -z \"`grep ' /var ' /proc/mounts`\"";
    let main =
        container("main", "ls ../dash; test ! -e /var/run -a ! -e /seed", &[("one", "/var")]);
    let main = with(main, "workingDir", json!("/var/new"));
    passes(&pod("Never", &[container("seed", seed, &[("one", "/seed")])], main), "");
}

/// Two containers get every pair of these layouts. Each writes a file into each of its volumes, and the second
/// must find exactly those of the first where it has the same volume.
#[test]
fn each_container_sees_its_own_mounts_and_no_others() {
    const PATHS: [&str; 3] = ["/a", "/a/in", "/b"];
    let layouts: [&[(&str, &str)]; 6] = [
        &[("one", "/a")],
        &[("two", "/a"), ("one", "/a/in")],
        &[("one", "/a"), ("two", "/a/in"), ("map/conf", "/a/conf")],
        &[("one", "/b"), ("map/conf", "/a/conf")],
        &[("map", "/a"), ("two", "/b")],
        &[("two", "/a/in")],
    ];
    let volume_at = |layout: &[(&'static str, &str)], path| {
        layout
            .iter()
            .find(|mount| mount.1 == path && !mount.0.starts_with("map"))
            .map(|mount| mount.0)
    };
    let script = |own: &[(&'static str, &str)], earlier: &[(&str, &str)]| {
        let of_path = |path| {
            let volume = volume_at(own, path);
            let found = volume.filter(|volume| earlier.iter().any(|mount| mount.0 == *volume));
            let has_map = path == "/a" && own.iter().any(|mount| mount.0.starts_with("map"));
            let expected = [if has_map { "set" } else { "" }, found.unwrap_or("")].concat();
            let write = volume.map(|volume| {
                format!(
                    "echo {volume} > {path}/mark; cd {path}; test `/bin/busybox pwd -P` = {path}\n"
                )
            });
            format!(
                "test \"`cat {path}/conf {path}/mark`\" = '{expected}'\n{}",
                write.unwrap_or_default()
            )
        };
        PATHS.map(of_path).concat() + "test ! -e /b/in/mark"
    };
    let pairs = layouts.iter().flat_map(|first| layouts.iter().map(move |second| (first, second)));
    let pods = pairs.enumerate().map(|(number, (first, second))| {
        let init = container("first", &script(first, &[]), first);
        let manifests = pod("Never", &[init], container("second", &script(second, first), second));
        manifests.replace("\"name\":\"web\"", &format!("\"name\":\"pair{number}\""))
    });
    ends_with(0, &String::from_iter(pods), "");
}

#[test]
fn a_start_that_never_passes_its_liveness_probe_is_no_pass() {
    let server = |lock: &str, probe: &Value| {
        let script =
            format!("[ -e /d/lock ] && exec sleep 9999; touch /d/{lock}; exec busybox httpd -f");
        let probe = with(probe.clone(), "tcpSocket", json!({ "port": 80 }));
        pod(
            "Always",
            &[],
            with(container("main", &script, &[("one", "/d")]), "livenessProbe", probe),
        )
    };
    let kill = |at| format!("faults: [{{ do: kill, at: {at}s }}]");
    for probe in [json!({ "initialDelaySeconds": 60 }), json!({ "failureThreshold": 99 })] {
        ends_with(1, &server("lock", &probe), &kill(200)).says("has not since passed its liveness");
        passes(&server("harmless", &probe), &kill(200));
        passes(&server("harmless", &probe), &kill(298));
    }
}

#[test]
fn a_job_is_tried_again_until_the_cluster_is_ready_and_within_its_limit() {
    let server = container("main", "sleep 15; exec busybox httpd -f", &[]);
    let server = with(server, "readinessProbe", json!({ "tcpSocket": { "port": 80 } }));
    let job = |limit: Option<u32>, script| {
        let spec =
            json!({ "restartPolicy": "Never", "containers": [container("job", script, &[])] });
        let spec = json!({ "backoffLimit": limit, "template": { "spec": spec } });
        let job = json!({ "apiVersion": "batch/v1", "kind": "Job", "metadata": { "name": "job" }, "spec": spec });
        pod("Always", &[], server.clone()) + &job.to_string()
    };
    // Its tries come at 0, 10, 30 and 70 s.
    let call = "wget -qO- http://web/etc/hosts";
    passes(&job(None, call), "");
    passes(&job(Some(2), call), "");
    ends_with(1, &job(Some(1), call), "").says("Connection refused");
    ends_with(1, &job(None, "test `busybox date +%M` = 01"), "").says("exited with 1");
    ends_with(1, &job(None, "test `busybox date +%S` != 00 || kill -SEGV $$$$"), "")
        .says("SIGSEGV");
}

#[test]
fn orders_shells_and_kept_files_are_the_main_containers() {
    let init = container("init", "echo old > /etc/state", &[]);
    let main = container(
        "main",
        "echo new > /etc/state; echo kept > /d/log; exec sleep 9999",
        &[("one", "/d")],
    );
    let bench = with_input(pod("Always", &[init], with(main, "workingDir", json!("/d"))));
    let tester = "hosts:\n  tester: { processes: [{ path: /dev/tidelock/order, args: run web -- cat log /etc/state,
        may_order: true, start_time: 5s }] }\n";
    let scenario = bench.import_input().replacen("\nhosts:\n", &format!("\n{tester}"), 1);
    bench.run(&(scenario + "host_option_defaults: { keep: [/etc/state] }"), "run", "").expect(0);
    assert_eq!(bench.output("run", "tester", "stdout"), "kept\nnew\n");
    assert_eq!(fs::read_to_string(bench.path("run/hosts/web/rootfs/etc/state")).unwrap(), "new\n");
    bench
        .tidelock("shell run --host web --at 9s -- cat log /etc/state")
        .expect(0)
        .says("kept\nnew");
}

#[test]
fn a_log_counts_behind_a_containers_link_or_mount() {
    let main = container(
        "main",
        "busybox ln -s /d /tmp/link; cd /d; echo heard > x.log",
        &[("one/part", "/d")],
    );
    let manifests = pod("Never", &[container("init", "true", &[("one", "/whole")])], main);
    for pattern in ["/tmp/*.log", "/d/*.log"] {
        let more = format!(
            "host_option_defaults: {{ logs: ['{pattern}'] }}\nchecks: [{{ must_print: ^heard }}]"
        );
        ends_with(0, &manifests, &more);
    }
}

#[test]
fn a_run_may_end_before_helm_has_made_its_test() {
    let test = "{ apiVersion: v1, kind: Pod, metadata: { name: test, annotations: { helm.sh/hook: test } },
        spec: { restartPolicy: Never, containers: [{ name: test, image: tools, command: [id] }] } }";
    let bench = with_input(pod("Always", &[], container("main", "exec sleep 9999", &[])) + test);
    let client = "\nhosts:\n  client: { processes: [{ path: sleep, args: '1' }] }\n";
    let scenario = bench.import_input().replacen("\nhosts:\n", client, 1);
    bench
        .run(&scenario.replacen("\ngeneral:\n", "\ngeneral:\n  stop_after: client\n", 1), "run", "")
        .expect(0);
    assert!(bench.json("run/stats.json")["simulated_s"].as_f64().unwrap() < 2.0);
}

#[test]
fn a_pre_stop_hook_comes_before_the_signal_and_within_the_grace() {
    let server = |check: &str, hook: Value| {
        let script = format!(
            "[ ! -e /d/began ] || {check}; touch /d/began
            trap 'busybox date +%M%S >> /d/log; exit' TERM; sleep 9999 & wait"
        );
        let main = container("main", &script, &[("one", "/d")]);
        with(main, "lifecycle", json!({ "preStop": hook }))
    };
    let restart = "faults: [{ do: restart, signal: SIGTERM, grace: 10s, at: 20s }]";
    let (notes, sleeps) = (
        json!({ "exec": { "command": ["sh", "-c", "echo -n hook >> /d/log"] } }),
        |seconds| json!({ "sleep": { "seconds": seconds } }),
    );
    for (check, hook) in [
        ("grep -x hook0020 /d/log", notes.clone()),
        ("grep -x 0025 /d/log", sleeps(5)),
        ("test ! -e /d/log", sleeps(15)),
    ] {
        passes(&pod("Always", &[], server(check, hook)), restart);
    }
    let probe = json!({ "exec": { "command": ["sh", "-c", "[ `busybox date +%M` = 00 ] || grep hook0 /d/log"] } });
    passes(&pod("Always", &[], with(server("true", notes), "livenessProbe", probe)), "");
}

#[test]
fn a_services_address_has_its_name() {
    let script = "busybox nslookup $WEB_SERVICE_HOST | grep web.default.svc.cluster.local";
    passes(&pod("Never", &[], container("main", script, &[])), "");
}

/// Sweeps a pod of the image with this `layer`, for each readiness probe and the status that it must give.
fn probe_real_server(layer: &mut Layer, script: &str, probes: &[(Value, i32)]) {
    let image = save("tools:latest", &[layer.finish()], json!({}));
    for (probe, status) in probes {
        let main = with(container("main", script, &[]), "readinessProbe", probe.clone());
        let main = with(main, "resources", json!({ "limits": { "memory": "128Mi" } }));
        let bench = with_input(pod("Always", &[], main));
        bench.write("tools.tar", &image);
        let ended =
            bench.run(&bench.import_input().replace("5 min", "30s"), "run", "").expect(*status);
        assert_eq!(ended.stderr.contains("was never ready"), *status == 1, "{}", ended.stderr);
    }
}

#[test]
fn etcd_answers_a_grpc_probe() {
    let url = "http://0.0.0.0:2379";
    let script = format!("exec etcd --listen-client-urls {url} --advertise-client-urls {url}");
    let probe = |port, service| json!({ "grpc": { "port": port, "service": service } });
    let probes = [(probe(2379, ""), 0), (probe(2379, "absent"), 1), (probe(2378, ""), 1)];
    probe_real_server(Layer::base().programs(&["/usr/bin/etcd"]), &script, &probes);
}

#[test]
fn nginx_answers_an_https_probe() {
    let mut layer = Layer::base();
    layer.programs(&["/usr/sbin/nginx", "/usr/bin/curl", "/usr/bin/openssl"]).directory(
        "var/lib/nginx",
        0o755,
        0,
    );
    layer.file("etc/passwd", 0o644, 0, "root:x:0:0::/:/bin/sh\n").file(
        "etc/group",
        0o644,
        0,
        "root:x:0:\n",
    );
    let config =
        "user root; daemon off; error_log stderr; events {} http { access_log off; server {
        listen 80; listen 443 ssl; ssl_certificate /cert; ssl_certificate_key /key;
        location /up { return 200; } location /down { return 503; }
        location /moved { return 302 /down; } } }";
    let script = "openssl req -config /dev/null -x509 -newkey ed25519 -nodes -subj /CN=a -keyout /key -out /cert
        exec nginx -c /config";
    let probe =
        |port, path| json!({ "httpGet": { "scheme": "HTTPS", "port": port, "path": path } });
    let probes = [(probe(443, "/up"), 0), (probe(443, "/moved"), 1), (probe(80, "/up"), 1)];
    probe_real_server(layer.file("config", 0o644, 0, config), script, &probes);
}
