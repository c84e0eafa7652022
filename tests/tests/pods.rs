//! What the kubelet and the Job controller do for the containers of imported manifests.

use serde_json::{Value, json};
use tidelock_tests::imports::{ends_with, passes};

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
