//! A container has the limits and the settings that its runtime would give it, or the run stops by name.

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{compose, ends_with, with_input};
use tidelock_tests::{Bench, edited};

fn container(name: &str, script: &str) -> Value {
    let mounts = json!([{ "name": "v", "mountPath": "/v" }]);
    json!({ "name": name, "image": "tools", "command": ["sh", "-ec", script], "volumeMounts": mounts })
}

/// Returns a Job whose pod has this `spec` and the volume `v`.
fn job(mut spec: Value) -> String {
    spec["volumes"] = json!([{ "name": "v", "emptyDir": {} }]);
    let spec = json!({ "backoffLimit": 2, "template": { "spec": spec } });
    json!({ "apiVersion": "batch/v1", "kind": "Job", "metadata": { "name": "a" }, "spec": spec })
        .to_string()
}

#[test]
fn a_limit_on_processors_shows_in_the_control_group() {
    let shows = |text| format!("grep -x '{text}' /sys/fs/cgroup/cpu.max");
    for (keys, text) in [
        (json!({}), "max 100000"),
        (json!({ "cpus": 0 }), "max 100000"),
        (json!({ "cpus": 0.5 }), "50000 100000"),
        (json!({ "deploy": { "resources": { "limits": { "cpus": "2.25" } } } }), "225000 100000"),
        (json!({ "cpu_quota": 20000, "cpu_period": 50000 }), "20000 50000"),
    ] {
        ends_with(0, &compose(&[(&shows(text), keys)]), "");
    }
    for (limit, text) in [("250m", "25000 100000"), ("1m", "1000 100000")] {
        let mut main = container("c", &shows(text));
        main["resources"]["limits"]["cpu"] = json!(limit);
        ends_with(0, &job(json!({ "restartPolicy": "Never", "containers": [main] })), "");
    }
}

#[test]
fn a_services_sysctls_are_obeyed_or_stop_the_run() {
    let with = |sysctls| {
        let keys = json!({ "sysctls": sysctls, "user": "7" });
        compose(&[("grep -x 9 /proc/sys/net/core/somaxconn", keys)])
    };
    ends_with(0, &with(json!({ "net.core.somaxconn": 9 })), "");
    ends_with(0, &with(json!(["net.core.somaxconn=9", "net.ipv4.ip_forward=0"])), "");
    ends_with(3, &with(json!({ "net.ipv4.tcp_retries2": 3 })), "").says("UnsupportedSysctl");
    ends_with(3, &with(json!({ "net.misspelt": 3 })), "").says("UnsupportedSysctl");
    ends_with(2, &with(json!({ "vm.max_map_count": 3 })), "").says("Docker would refuse");
}

#[test]
fn the_default_profile_forbids_calls_and_any_other_is_refused() {
    // The profile lets no program turn the randomness of its addresses off.
    let script = "setarch -R id";
    let layer = Layer::base().programs(&["/usr/bin/setarch"]).finish();
    let image = save("tools:latest", &[layer], json!({}));
    let ends_with = |status, input: &str| {
        let bench = with_input(input);
        bench.write("tools.tar", &image);
        bench
            .sweep_input("", "1..1")
            .expect(status)
            .says(["", "not permitted", "`own"][status as usize]);
    };
    for (status, keys) in [
        (1, json!({})),
        (0, json!({ "security_opt": ["seccomp:unconfined", "apparmor=unconfined"] })),
        (0, json!({ "privileged": true })),
        (2, json!({ "security_opt": ["seccomp=own.json"] })),
        (2, json!({ "security_opt": ["apparmor:own"] })),
    ] {
        ends_with(status, &compose(&[(script, keys)]));
    }
    for (status, of_pod, own) in [
        (0, None, None),
        (1, Some("RuntimeDefault"), None),
        (0, Some("RuntimeDefault"), Some("Unconfined")),
        (1, None, Some("RuntimeDefault")),
    ] {
        let context = |kind: Option<&str>| json!({ "seccompProfile": kind.map(|kind| json!({ "type": kind })) });
        let mut main = container("c", script);
        main["securityContext"] = context(own);
        let spec = json!({ "restartPolicy": "Never", "securityContext": context(of_pod), "containers": [main] });
        ends_with(status, &job(spec));
    }
    let script = "import ctypes, threading
c = ctypes.CDLL(None, use_errno=True)
for number in 425, 239, 435: print(ctypes.get_errno() if c.syscall(number, 0, 0, 0, 0, 0) else 0)
threading.Thread(target=print, args=['thread']).start()";
    for (capabilities, expected) in
        [("a80425fb", "1\n1\n38\nthread\n"), ("a00000", "1\n0\n22\nthread\n")]
    {
        let container = json!({ "default_seccomp": true, "capabilities": capabilities });
        let process =
            json!({ "path": "/usr/bin/python3", "args": ["-ISc", script], "container": container });
        let scenario = json!({ "general": { "stop_time": "9s" }, "hosts": { "a": { "processes": [process] } } });
        let bench = Bench::default();
        bench.run(&scenario.to_string(), "run", "").expect(0);
        assert_eq!(bench.output("run", "a", "stdout"), expected);
    }
}

#[test]
fn a_jobs_next_pod_has_nothing_of_the_last_ones_volumes() {
    let second_try = "test -e /v/d/tried -a -e /dev/shm/tried || { mkdir -p /v/d; touch /v/d/tried /dev/shm/tried; false; }";
    let needs_clean =
        "test `ls /v` = seed; touch /v/mess; test `busybox cut -d. -f1 /proc/uptime` -gt 5";
    let seed = container("seed", "echo a > /v/seed");
    let mut sidecar = container("side", "sleep 999");
    sidecar["restartPolicy"] = json!("Always");
    // The server isn't ready before the tries are over.
    let server = json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "s" }, "spec": { "containers": [{
        "name": "s", "image": "tools", "command": ["sleep", "999"],
        "readinessProbe": { "exec": { "command": ["id"] }, "initialDelaySeconds": 60 },
    }] } });
    for (status, policy, first, script) in [
        (0, "OnFailure", None, second_try),
        (1, "Never", None, second_try),
        (0, "Never", Some(&seed), needs_clean),
        (3, "Never", Some(&seed), "echo b >> /v/seed; false"),
        (3, "Never", Some(&sidecar), second_try),
    ] {
        let spec = json!({ "restartPolicy": policy, "initContainers": Vec::from_iter(first), "containers": [container("c", script)] });
        let input = format!("{}\n---\n{server}", job(spec));
        ends_with(status, &input, "").says(if status == 3 { "JobVolume" } else { "" });
    }
}

#[test]
fn a_pod_that_keeps_ending_backs_off_as_under_the_kubelet() {
    let script = "echo $(busybox cut -d. -f1 /proc/uptime); echo >> /v/n; test `busybox wc -l < /v/n` != 9 || sleep 601";
    let spec = json!({ "containers": [container("c", script)], "volumes": [{ "name": "v", "emptyDir": {} }] });
    let pod =
        json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": spec });
    let bench = with_input(pod.to_string());
    let scenario = edited(&bench.import_input(), &[("5 min", "1540s")]);
    bench.run(&scenario, "run", "");
    let output = bench.output("run", "a", "stdout");
    let mut starts = Vec::from_iter(output.lines().map(|line| line.parse::<u32>().unwrap()));
    starts.sort_unstable();
    let gaps = Vec::from_iter(starts.windows(2).map(|pair| pair[1] - pair[0]));
    assert_eq!(gaps, [1, 10, 20, 40, 80, 160, 300, 300, 602, 10]);
}
