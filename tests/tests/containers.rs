//! Where a host differs from the container that it stands for, a run is exact or stops by name.

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{compose, ends_with, passes, with_input};
use tidelock_tests::{Bench, edited};

#[test]
fn a_run_stops_if_a_host_misses_a_change_to_a_shared_volume() {
    let with = |mount| json!({ "volumes": [mount] });
    let pair = |writer: &str, reader| compose(&[(writer, with("v:/out")), (reader, with("v:/in"))]);
    // The status is for a writer that ends, and so shows what it has written.
    for (status, writer, reader) in [
        (1, "echo bad > /out/f", "sleep 1; test ! -e /in/f"),
        (0, "mkdir /out/d; busybox mv /out/d /out/e", "sleep 1; test `ls /in` = e"),
        (0, "mkdir /out/lock; busybox rmdir /out/lock", "sleep 1; mkdir /in/lock"),
        (0, "touch /out", "sleep 1; stat /in"),
        (3, "sleep 2; echo >> /out/f", "touch /in/f; exec sleep 999 < /in/f"),
    ] {
        ends_with(3, &pair(&running(writer), reader), "").says("SharedVolume: v");
        ends_with(status, &pair(writer, reader), "");
    }
    ends_with(
        3,
        &pair(&running("echo > /out/f"), "sleep 1; test ! -s /in/f; sleep 999"),
        "faults: [{ do: crash, hosts: b, at: 5s }]",
    );
    let lock = compose(&[("mkdir /v/lock", json!({ "volumes": ["v:/v"], "scale": 2 }))]);
    ends_with(3, &lock, UNHEARD).says("SharedVolume");
    ends_with(1, &lock, "").says("File exists");
    ends_with(3, &compose(&[("touch /x/f; ls /y", json!({ "volumes": ["v:/x", "v:/y"] }))]), "");
    for (status, writer) in [(0, "busybox ln -s g /v/f"), (3, "busybox mkfifo /v/f")] {
        let reader = ("sleep 1; test `ls /v` = f", json!({ "volumes_from": ["a:ro"] }));
        ends_with(status, &compose(&[(writer, with("/v")), reader]), "");
    }
    ends_with(
        3,
        &compose(&[
            (&running("echo >> /f"), with("./input.yaml:/f")),
            ("sleep 1; cat /in/input.yaml", with(".:/in")),
        ]),
        "",
    );
    passes(&pair("echo > /out/a.log; cat /out/a.log", "sleep 1; echo > /in/b.log"), "");
    passes(&pair("sleep 1; touch /out/f", "ls /in; test ! -e /in/f; sleep 5"), "");
}

/// Nobody is shown what this has written, since it doesn't end.
fn running(script: &str) -> String {
    format!("{script}; sleep 999")
}

/// No service hears of a change in time.
const UNHEARD: &str = "host_option_defaults: { latency: 3s }";

/// Both services have the volume `/v`.
fn sharing(first: &str, second: &str) -> String {
    let keys = json!({ "volumes": ["v:/v"] });
    compose(&[(first, keys.clone()), (&format!("sleep 2; {second}"), keys)])
}

#[test]
fn a_change_that_nobody_could_see_stops_no_run() {
    for script in [
        "echo up >> /v/log",
        "exec 3>> /v/log; sleep 5; echo up >&3",
        "cat <> /v/empty",
        "chown 7 /v",
        "busybox chmod u+r /v; ls /v",
    ] {
        ends_with(0, &sharing(script, script), "");
    }
    for (first, second) in [
        ("echo up >> /v/log", "echo up >> /v/log; cat /v/log"),
        ("echo up >> /v/log", "cat <> /v/log"),
        ("echo up >> /v/log; sleep 5; cat <> /v/log", ": > /v/log"),
        ("echo up >> /v/log; sleep 5; echo up >> /v/log", "busybox rm -f /v/log"),
    ] {
        ends_with(3, &sharing(&running(first), &running(second)), "").says("SharedVolume");
    }
    ends_with(
        0,
        &sharing(
            "echo a >> /v/log",
            "echo b >> /v/log; test `busybox xargs < /v/log | busybox tr -d ' '` = ab",
        ),
        "",
    );
    let of = |user| ("echo up >> /tmp/log", json!({ "volumes": ["v:/tmp"], "user": user }));
    ends_with(1, &compose(&[of("7"), of("8")]), "").says("Permission denied");
    ends_with(3, &compose(&[of("7"), of("8")]), UNHEARD).says("SharedVolume");
}

#[test]
fn no_lock_on_a_shared_volume_has_two_holders() {
    let image =
        save("tools:latest", &[Layer::base().programs(&["/usr/bin/flock"]).finish()], json!({}));
    for (status, first, second) in [
        (3, "flock /v sleep 5", "flock /v id"),
        (3, "flock -s /v/lock sleep 999", "flock /v/lock id"),
        (3, "flock /v/lock sleep 5", "flock -s /v/lock id"),
        (0, "flock -s /v/lock sleep 5", "flock -s /v/lock id"),
        (0, "flock /v/lock sleep 1", "flock /v/lock id"),
        (0, "exec 3< /v; flock 3; flock -u 3; sleep 5", "flock /v id"),
    ] {
        let bench = with_input(sharing(first, second));
        bench.write("tools.tar", &image);
        bench.sweep_input("", "1..1").expect(status);
    }
}

#[test]
fn a_run_stops_if_a_container_may_have_broken_its_limit_on_memory() {
    let hog = "busybox dd if=/dev/zero bs=40M count=1 | { sleep 1; cat > /dev/null; }";
    for keys in [
        json!({ "mem_limit": "64m" }),
        json!({ "deploy": { "resources": { "limits": { "memory": "0.06GB" } } } }),
    ] {
        passes(&compose(&[(&format!("{hog}; {hog}"), keys.clone())]), "");
        ends_with(3, &compose(&[(&format!("{hog} & {hog}"), keys)]), "").says("MemoryLimit");
    }
}

#[test]
fn a_run_stops_if_containers_talk_across_networks() {
    let file = |networks: &[&str]| {
        compose(&[
            ("exec busybox httpd -f", json!({ "networks": ["back"] })),
            ("sleep 1; wget -qO- http://a/etc/hosts", json!({ "networks": networks })),
            ("true", json!({ "networks": ["front"] })),
        ])
    };
    passes(&file(&["front", "back"]), "");
    ends_with(3, &file(&["front"]), "").says("SeparateNetworks");
}

#[test]
fn the_command_is_process_1_to_signals() {
    // The shell passes no signal on, so its server is killed with its lock in place.
    let server = "mkdir /lock; trap \"busybox rmdir /lock; exit\" TERM; sleep 999 & wait";
    let restart = "faults: [{ do: restart, signal: SIGTERM, grace: 10s, at: 20s }]";
    passes(&compose(&[(server, json!({}))]), restart);
    ends_with(1, &compose(&[(&format!("sh -ec '{server}'; true"), json!({}))]), restart)
        .says("File exists");
    passes(
        &compose(&[(
            "trap 'exit 0' HUP; kill -KILL 1; kill -TERM $$; kill -HUP 1; exit 1",
            json!({}),
        )]),
        "",
    );
    ends_with(1, &compose(&[("kill -TERM $$", json!({ "init": true }))]), "").says("SIGTERM");
}

#[test]
fn hooks_run_in_order_and_a_restart_policy_runs_out() {
    let hook = |text| json!({ "command": format!("sh -c 'echo -n {text} >> /log'"), "user": "0" });
    let hooks = json!({ "post_start": [hook(1), hook(2)], "pre_stop": [hook(3), hook(4)] });
    let restart = "faults: [{ do: restart, signal: SIGTERM, grace: 1s, at: 5s }]";
    passes(&compose(&[("sleep 9; grep -x 123412 /log", hooks)]), restart);
    ends_with(
        1,
        &compose(&[("sleep 999", json!({ "post_start": [{ "command": "cat /absent" }] }))]),
        "",
    );
    ends_with(2, &compose(&[("id", json!({ "user": "7", "post_start": [hook(1)] }))]), "")
        .says("service's user");

    let file =
        |policy| compose(&[("echo -n x >> /tries; grep xxx /tries", json!({ "restart": policy }))]);
    let allowed = "host_option_defaults: { allow: [{ exit: 1 }] }";
    passes(&file("on-failure:2"), &format!("{allowed}\nchecks: [{{ must_print: xxx }}]"));
    passes(&file("on-failure:1"), &format!("{allowed}\nchecks: [{{ must_not_print: xxx }}]"));
}

#[test]
fn a_container_has_only_its_capabilities_and_limits() {
    let has = |line: &str| format!("grep -x '{line}' /proc/self/status");
    let limits = json!({ "ulimits": { "nofile": { "soft": 20, "hard": 30 }, "memlock": -1 } });
    passes(
        &compose(&[
            (&has("CapEff:.00000000a80425fb"), json!({})),
            (
                &has("CapEff:.0000000000001000"),
                json!({ "cap_drop": ["ALL"], "cap_add": ["NET_ADMIN"] }),
            ),
            (&has("CapEff:.0*1f*"), json!({ "privileged": true })),
            (&has("CapEff:.0*1f*"), json!({ "cap_drop": ["ALL"], "cap_add": ["ALL"] })),
            (&has("NoNewPrivs:.1"), json!({ "security_opt": ["no-new-privileges:true"] })),
            ("test `ulimit -n`/`ulimit -Hn`/`ulimit -l` = 20/30/unlimited", limits),
            (
                "chown 7 /tmp; ulimit -n 1048576; ulimit -c unlimited; ulimit -p unlimited; ulimit -s unlimited",
                json!({}),
            ),
        ]),
        "",
    );
    ends_with(1, &compose(&[("chown 7 /tmp", json!({ "cap_drop": ["all"] }))]), "")
        .says("not permitted");
    let pod = "{ apiVersion: v1, kind: Pod, metadata: { name: a }, spec: { restartPolicy: Never, containers: [
        { name: a, image: tools, command: [chown, 7, /tmp], securityContext: { capabilities: { drop: [CHOWN] } } }] } }";
    ends_with(1, pod, "").says("not permitted");
    ends_with(1, &edited(pod, &[("drop:", "add: [CHOWN], drop:")]), "").says("not permitted");
}

#[test]
fn a_shutdown_ends_a_process_1_with_no_handler_and_kills_the_rest() {
    let scenario = "
general: { stop_time: 9s }
hosts:
  a:
    processes:
      - path: /bin/sh
        args: [-c, 'sh -c \"trap \\\"echo flushed; exit\\\" TERM; sleep 99 & wait\"; true']
        container: { pid_1: true }
        shutdown_time: 5s
        expected_final_state: { signaled: SIGTERM }
checks: [{ must_not_print: flushed }]";
    let bench = Bench::default();
    bench.run(scenario, "ends", "").expect(0);
    bench.run(&edited(scenario, &[("'sh -c", "'trap \"\" TERM; sh -c")]), "deaf", "").expect(1);
}

#[test]
fn a_process_1_dies_of_a_signal_that_it_raises_again() {
    let like_go = "trap 'trap - TERM; kill $$; exit 2' TERM; sleep 999 & wait";
    passes(&compose(&[(like_go, json!({}))]), "faults: [{ do: restart, signal: SIGTERM, at: 5s }]");
}

#[test]
fn a_restarts_delay_grows_only_while_starts_are_short() {
    let more =
        "host_option_defaults: { allow: [{ exit: 1 }] }\nchecks: [{ must_print: fifth at TIME }]";
    for (life, time) in [(10, "44"), (1, "19")] {
        let script = format!(
            "echo -n x >> /n; grep -q xxxxx /n && exec busybox date '+fifth at %S'; sleep {life}; exit 1"
        );
        passes(
            &compose(&[(&script, json!({ "restart": "on-failure:9" }))]),
            &more.replace("TIME", time),
        );
    }
}

#[test]
fn a_stop_hook_that_cant_be_simulated_stops_only_a_run_in_which_it_is_due() {
    let pod = |get| {
        let main = json!({ "name": "a", "image": "tools", "command": ["sleep", "999"], "lifecycle": { "preStop": { "httpGet": get } } });
        json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": { "containers": [main] } }).to_string()
    };
    for input in [
        compose(&[("sleep 999", json!({ "pre_stop": [{ "command": "id", "user": "7" }] }))]),
        pod(json!({ "port": 80, "host": "localhost" })),
        pod(json!({ "port": 443, "scheme": "HTTPS" })),
        pod(json!({ "port": "unnamed" })),
    ] {
        ends_with(0, &input, "");
        ends_with(3, &input, "faults: [{ do: restart, signal: SIGTERM, at: 5s }]")
            .says("UnsupportedHook");
    }
}

#[test]
fn a_mount_holds_no_more_than_its_size() {
    let fits = "w() { busybox dd if=/dev/zero of=/dev/shm/$1 bs=600k count=1; }; w a; busybox rm /dev/shm/a; w b; w b";
    for (status, script) in [(0, fits), (3, &format!("{fits}; w c"))] {
        let main = json!({ "name": "a", "image": "tools", "command": ["sh", "-ec", script], "volumeMounts": [{ "name": "v", "mountPath": "/dev/shm" }] });
        let spec = json!({ "restartPolicy": "Never", "containers": [main], "volumes": [{ "name": "v", "emptyDir": { "sizeLimit": "1Mi" } }] });
        for input in [
            compose(&[(script, json!({ "tmpfs": "/dev/shm:size=1m" }))]),
            compose(&[(script, json!({ "shm_size": "1mb" }))]),
            json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": spec })
                .to_string(),
        ] {
            ends_with(status, &input, "");
        }
    }
}

#[test]
fn a_container_has_no_more_processes_than_its_limit() {
    let file = |most| compose(&[("sleep 1 & sleep 1 & wait", json!({ "pids_limit": most }))]);
    ends_with(0, &file(3), "");
    ends_with(0, &file(-1), "");
    ends_with(1, &file(2), "").says("fork");
}

#[test]
fn a_size_or_a_mode_that_is_out_of_date_stops_the_run() {
    let image =
        save("tools:latest", &[Layer::base().programs(&["/usr/bin/perl"]).finish()], json!({}));
    // The call 5 is `fstat`, and 8 is `lseek`.
    let appending =
        |call| format!("exec 3>> /v/log; perl -e '$s = 0 x 200; syscall {call}'; echo up >&3");
    for (status, script) in [
        (3, appending("5, 3, $s")),
        (3, appending("8, 3, 0, 2")),
        (3, appending("8, 3, 0, 1")),
        (0, appending("8, 3, 0, 0")),
        (3, "test -k /v || busybox chmod +t /v".into()),
        (0, "perl -e 'chown 7, 7, q(/v)'; ls /v".into()),
    ] {
        let bench = with_input(sharing(&script, &script));
        bench.write("tools.tar", &image);
        bench.sweep_input(UNHEARD, "1..1").expect(status);
    }
    // With the usual latency, a run may go on only if its service sees the truth.
    for second in [
        "perl -e '$s = 0 x 200; syscall 5, 3, $s; exit(unpack(q(x48 q), $s) != 3)'",
        "perl -e 'exit(syscall(8, 3, 0, 2) != 3)'",
        "echo up >&3; perl -e 'exit(syscall(8, 3, 0, 1) != 6)'",
        "test -k /v",
    ] {
        let first = "echo up >> /v/log; busybox chmod +t /v";
        let bench = with_input(sharing(first, &format!("exec 3>> /v/log; {second}")));
        bench.write("tools.tar", &image);
        let ended = bench.sweep_input("", "1..1");
        if ended.code != Some(0) {
            ended.expect(3).says("SharedVolume");
        }
    }
}

#[test]
fn shared_memory_with_a_size_is_still_roots_and_open_to_all() {
    let script = "test `busybox stat -c %u:%g:%a /dev/shm` = 0:0:1777";
    ends_with(0, &compose(&[(script, json!({ "shm_size": "1mb", "user": "7:7" }))]), "");
}

#[test]
fn a_service_sees_the_folders_owners_and_sizes_that_it_has_heard_of() {
    for (status, first, second) in [
        (0, "mkdir /v/d", "test `ls /v` = d"),
        (0, "chown 7 /v", "test `stat -c %u /v` = 7"),
        (0, "chown 7 /v; sleep 4; test `stat -c %u /v` = 8", "chown 8 /v"),
        (0, "echo up >> /v/log", "echo up >> /v/log; test `stat -c %s /v/log` = 6"),
        (1, "touch /v/f", "test ! -e /v/f"),
        (1, "mkdir /v/lock", "mkdir /v/lock"),
        (1, "mkdir /v/log", "echo up >> /v/log"),
    ] {
        ends_with(status, &sharing(first, second), "");
        ends_with(3, &sharing(first, second), UNHEARD).says("SharedVolume");
    }
}

#[test]
fn replicas_may_prepare_one_volume_whoever_loses_power() {
    let script = "mkdir -p /v/a/b; chown 7 /v/a; echo up >> /v/a/log; test -s /v/a/log; sleep 999";
    let file = compose(&[(script, json!({ "volumes": ["v:/v"], "scale": 3 }))]);
    passes(&file, "");
    passes(
        &file,
        "faults: [{ do: crash, hosts: a0, at: 1s, for: 1s }, { do: crash, hosts: a1, at: 1500ms, for: 2s }]",
    );
}

/// Sweeps a power cut of `a`, which runs `before` in its first boot and `after` in its second.
fn cut_beside(status: i32, (before, after): (&str, &str), other: &str) {
    let script = format!(
        "if test -e /own/began; then {after}; else touch /own/began; busybox sync; {before}; fi; sleep 999"
    );
    let (first, second) = (json!({ "volumes": ["v:/v", "/own"] }), json!({ "volumes": ["v:/v"] }));
    let file = compose(&[(&script, first), (&format!("sleep 1; {other}; sleep 999"), second)]);
    let cut = "faults: [{ do: crash, hosts: a, at: 3s, for: 1s }]";
    with_input(file).sweep_input(cut, "1..48").expect(status);
}

#[test]
fn news_of_a_shared_volume_syncs_nothing_else() {
    let other = "mkdir /v/d; echo up >> /v/d/log; chown 7 /v/d/log";
    cut_beside(1, ("mkdir /own/d", "test -d /own/d"), other);
    cut_beside(1, ("touch /v/mine", "test -e /v/mine"), other);
    cut_beside(1, ("echo data >> /v/f", "test -s /v/f"), "chown 7 /v/f");
}

#[test]
fn no_power_cut_undoes_what_another_service_has_done() {
    let before = "mkdir -p /v/a/b; chown 8 /v/a; echo one >> /v/a/b/log";
    let after = "test -d /v/a/c; test `stat -c %u /v/a` = 7; test `stat -c %s /v/a/b/log` = 8";
    cut_beside(0, (before, after), "mkdir /v/a/c; chown 7 /v/a; echo two >> /v/a/b/log");
}

#[test]
fn what_one_copy_loses_stops_a_run_in_which_another_looks_at_it() {
    let sweep = |first: &str, second: &str, volume: Value, fault: &str| {
        let first = format!(
            "test -e /own/began || {{ touch /own/began; busybox sync; {first}; }}; sleep 999"
        );
        let keys = json!({ "volumes": ["v:/v", "/own"] });
        let file =
            compose(&[(&first, keys.clone()), (&format!("sleep 1; {second}; sleep 999"), keys)]);
        let mut file: Value = serde_json::from_str(&file).unwrap();
        file["volumes"]["v"] = volume;
        let fault = format!("faults: [{{ do: {fault}, hosts: a, at: 3s }}]");
        with_input(file.to_string()).sweep_input(&fault, "1..48")
    };
    let tmpfs = json!({ "driver_opts": { "type": "tmpfs", "device": "tmpfs" } });
    for (status, first, second, volume, fault) in [
        (3, "echo up >> /v/f", "sleep 5; test -s /v/f", json!({}), "crash, for: 1s"),
        (3, "touch /own/x; : >> /v/f", "sleep 5; test -e /v/f", json!({}), "crash, for: 1s"),
        (0, "chown 7 /v", "sleep 5; stat /v", json!({}), "crash, for: 1s"),
        (3, ":", "mkdir /v/d; sleep 5; test -d /v/d", json!({}), "wipe, for: 1s"),
        (3, ":", "mkdir /v/d; sleep 5; test -d /v/d", tmpfs, "crash, for: 1s"),
        (0, "echo up >> /v/f", "test -s /v/f; echo up >> /v/g", json!({}), "crash, for: 1s"),
        (3, ":", "echo up >> /v/f; sleep 5; test -s /v/f", json!({}), "lose_file, files: /v/f"),
        (0, "mkdir /v/d", "sleep 5; test -d /v/d", json!({}), "crash, for: 1s"),
        (
            0,
            "sleep 2; echo up >> /v/f",
            "echo up >> /v/f; sleep 5; stat /v/f",
            json!({}),
            "crash, for: 1s",
        ),
    ] {
        sweep(first, second, volume, fault).expect(status);
    }
    cut_beside(0, ("mkdir /v/lock", "test -d /v/lock"), ":");
}

#[test]
fn a_rename_hides_no_change() {
    let server = "exec 3>> /v/log; for it in 1 2 3 4 5; do sleep 1; echo line >&3; done";
    let producer = "mkdir -p /v/job /v/box; echo payload > /v/job/data; busybox ln -s x /v/box/y";
    for (status, first, second) in [
        (3, server, "busybox mv /v/log /v/old; : >> /v/log; sleep 5; test -s /v/log"),
        (3, server, "busybox rm /v/log; : >> /v/log; sleep 5; test -s /v/log"),
        (3, server, "busybox mv /v/log /v/old; sleep 5; cat /v/old"),
        (0, server, "busybox mv /v/log /v/old; sleep 5"),
        (3, producer, "busybox mv /v/job /v/mine; cat /v/mine/data"),
        (0, producer, "busybox mv /v/job /v/mine; test /v/mine/* = /v/mine/data"),
        (3, producer, "busybox rmdir /v/box"),
        (0, "mkdir /v/box", "busybox rmdir /v/box"),
        (0, "echo a > /v/a.new; busybox mv /v/a.new /v/a; cat /v/a", "echo b > /v/b; cat /v/b"),
    ] {
        ends_with(status, &sharing(&running(first), second), "");
    }
    ends_with(
        0,
        &sharing(producer, "busybox mv /v/job /v/mine; test `cat /v/mine/data` = payload"),
        "",
    );
    ends_with(1, &sharing(producer, "busybox rmdir /v/box"), "").says("not empty");
    ends_with(3, &sharing(server, "busybox rm /v/log; : >> /v/log; sleep 5; test -s /v/log"), "");
    ends_with(3, &sharing(server, "busybox mv /v/log /v/old; sleep 5; cat /v/old"), "");
}

#[test]
fn a_change_stays_out_of_a_mount_that_covers_it() {
    let first = "sleep 1; test -d /v/own; chown 7 /v/own; echo up >> /v/own/f";
    let second = "sleep 3; test `ls /v` = own; test ! -e /v/own/f; test `stat -c %u /v/own` = 0";
    let keys = [json!({ "volumes": ["v:/v"] }), json!({ "volumes": ["v:/v", "/v/own"] })];
    ends_with(0, &compose(&[(first, keys[0].clone()), (second, keys[1].clone())]), "");
}

#[test]
fn a_watch_on_a_folder_looks_at_its_files() {
    const WRITE: &str = "import time; time.sleep(1); open('/v/s.yaml', 'a').write('x')";
    for (status, events) in [(3, "2"), (0, "0x100")] {
        let watch = format!(
            "import ctypes, time; c = ctypes.CDLL(None); c.inotify_add_watch(c.inotify_init(), b'/v', {events}); time.sleep(3)"
        );
        let host = |script: &str| json!({ "files": { "/v": { "bind": "v", "shared": "v" } }, "processes": [{ "path": "/usr/bin/python3", "args": ["-ISc", script] }] });
        let scenario = json!({ "general": { "stop_time": "9s" }, "hosts": { "a": host(WRITE), "b": host(&watch) } });
        let bench = Bench::default();
        bench.write("v/s.yaml", "");
        bench.run(&scenario.to_string(), "run", "").expect(status);
    }
}

#[test]
fn a_host_is_not_credited_with_anothers_lines_of_a_common_log() {
    let host = |script: &str| json!({ "files": { "/v": { "type": "volume", "shared": "v" } }, "logs": ["/v/log"], "processes": [{ "path": "sh", "args": ["-c", script] }] });
    let hosts =
        json!({ "a": host("echo first >> /v/log"), "b": host("sleep 1; echo second >> /v/log") });
    for (status, text) in [(1, "first"), (0, "second")] {
        let checks = json!([{ "must_print": text, "hosts": "b" }]);
        let scenario =
            json!({ "general": { "stop_time": "9s" }, "hosts": hosts, "checks": checks });
        Bench::default().run(&scenario.to_string(), "run", "").expect(status);
    }
}

#[test]
fn a_volume_is_shared_under_any_of_its_names() {
    for (first, second, look) in [
        ("v:/v", json!({ "volumes": ["w:/v"] }), "cat /v/f"),
        ("./real:/v", json!({ "volumes": ["./link:/v"] }), "cat /v/f"),
        ("./real:/v", json!({ "secrets": ["key"] }), "cat /run/secrets/key"),
    ] {
        let (write, look) = (json!({ "volumes": [first] }), format!("sleep 2; {look}"));
        let file = compose(&[(&running("echo new > /v/f"), write), (&look, second)]);
        let mut file: Value = serde_json::from_str(&file).unwrap();
        file["volumes"] = json!({ "v": { "name": "same" }, "w": { "name": "same" } });
        file["secrets"] = json!({ "key": { "file": "./real/f" } });
        let bench = with_input(file.to_string());
        bench.write("real/f", "old");
        std::os::unix::fs::symlink("real", bench.path("link")).unwrap();
        bench.sweep_input("", "1..1").expect(3).says("SharedVolume");
    }
}

#[test]
fn every_copy_of_a_volume_starts_with_the_files_of_the_first_image_that_has_any() {
    let mut layer = Layer::base();
    layer
        .directory("www", 0o750, 7)
        .file("www/app.js", 0o644, 7, "built")
        .directory("empty", 0o700, 8);
    layer.directory("html", 0o755, 0).file("html/index", 0o644, 0, "default");
    let image = save("tools:latest", &[layer.finish()], json!({}));
    let built = "test `ls .` = app.js; test `cat app.js` = built; test `stat -c %u:%a .` = 7:750";
    for (first, second, check) in [
        ("/www", "/srv", built),
        ("/www", "/html", built),
        ("/srv", "/www", built),
        ("/empty", "/www", built),
        ("/empty", "/srv", "test `stat -c %u:%a .` = 8:700"),
    ] {
        let service = |place: &str, after: &[&str]| {
            (
                format!("cd {place}; {check}"),
                json!({ "volumes": [format!("v:{place}:ro")], "depends_on": after }),
            )
        };
        let ((late, late_keys), (early, early_keys)) =
            (service(second, &["b"]), service(first, &[]));
        let bench = with_input(compose(&[(&late, late_keys), (&early, early_keys)]));
        bench.write("tools.tar", &image);
        bench.sweep_input("", "1..2").expect(0);
    }
}

#[test]
fn the_owner_of_inherited_volumes_fills_them_and_nobody_fills_a_bind() {
    let mut layer = Layer::base();
    layer.directory("html", 0o755, 0).file("html/index", 0o644, 0, "default");
    let tools = save("tools:latest", &[layer.finish()], json!({}));
    let mut layer = Layer::base();
    layer.directory("html", 0o755, 0).file("html/app.js", 0o644, 0, "built");
    let app = save("app:latest", &[layer.finish()], json!({}));
    for (first, (check, second)) in [
        (json!({ "volumes_from": ["b"] }), ("test `ls /html` = app.js", "/html")),
        (json!({ "volumes": ["./new:/html:ro"] }), ("test -z \"`ls /data`\"", "./new:/data")),
    ] {
        let file = compose(&[("true", first), (check, json!({ "volumes": [second] }))]);
        let mut file: Value = serde_json::from_str(&file).unwrap();
        file["services"]["b"]["image"] = json!("app");
        let bench = with_input(file.to_string());
        bench.write("tools.tar", &tools);
        bench.write("app.tar", &app);
        let images = "--pull never --image tools.tar --image app.tar";
        bench.tidelock(&format!("import input.yaml {images} --out scenario.yaml")).expect(0);
        bench.tidelock("run scenario.yaml --out run").expect(0);
    }
}

#[test]
fn a_service_shares_nothing_with_its_own_secret() {
    let keys = json!({ "volumes": [".:/app"], "secrets": ["key"] });
    let file = compose(&[("chown 7 /app/input.yaml; cat /run/secrets/key", keys)]);
    let mut file: Value = serde_json::from_str(&file).unwrap();
    file["secrets"]["key"]["file"] = json!("./input.yaml");
    assert!(!with_input(file.to_string()).import_input().contains("shared"));
    passes(&file.to_string(), "");
}

#[test]
fn a_hard_link_hides_no_change() {
    let keys = json!({ "volumes": [".:/v"] });
    for (first, second) in [
        ("echo new > /v/g", "sleep 2; cat /v/input.yaml"),
        ("sleep 4; cat /v/g", "echo new > /v/input.yaml"),
    ] {
        let first = format!("busybox ln /v/input.yaml /v/g; {first}");
        ends_with(3, &compose(&[(&first, keys.clone()), (second, keys.clone())]), UNHEARD)
            .says("SharedVolume");
    }
}

/// Returns a pod that runs `script` once, with these mounts and other keys of its `spec`.
fn pod(script: &str, mounts: Value, mut spec: Value) -> String {
    spec["restartPolicy"] = json!("Never");
    spec["containers"] = json!([{ "name": "a", "image": "tools", "command": ["sh", "-ec", script], "volumeMounts": mounts }]);
    json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": spec })
        .to_string()
}

#[test]
fn unlinked_files_and_all_parts_count_toward_a_size() {
    let fill = "busybox head -c 900000 /dev/zero";
    for (status, close) in [(3, ":"), (0, "exec 3>&-")] {
        let script = format!("exec 3> /t/a; busybox rm /t/a; {fill} >&3; {close}; {fill} > /t/b");
        ends_with(status, &compose(&[(&script, json!({ "tmpfs": "/t:size=1m" }))]), "");
    }
    let parts =
        ["a", "b"].map(|it| json!({ "name": "v", "mountPath": format!("/{it}"), "subPath": it }));
    for (status, size) in [(3, "1Mi"), (0, "2Mi")] {
        let spec = json!({ "volumes": [{ "name": "v", "emptyDir": { "sizeLimit": size } }] });
        ends_with(status, &pod(&format!("{fill} > /a/f; {fill} > /b/f"), json!(parts), spec), "");
    }
}

#[test]
fn shared_memory_has_64_mebibytes_by_default() {
    for (status, count) in [(0, 63), (3, 65)] {
        let script = format!("busybox dd if=/dev/zero of=/dev/shm/f bs=1M count={count}");
        ends_with(status, &compose(&[(&script, json!({}))]), "");
        ends_with(status, &pod(&script, json!([]), json!({})), "");
        ends_with(0, &compose(&[(&script, json!({ "ipc": "host" }))]), "");
    }
}

#[test]
fn stores_into_a_mapping_count_toward_a_size() {
    for (status, pages) in [(0, 200), (3, 300)] {
        let script = format!(
            "import mmap; f = open('/t/f', 'w+'); f.truncate(9 << 20); mmap.mmap(f.fileno(), 0)[:{pages} << 12:4096] = b'x' * {pages}"
        );
        let host = json!({ "files": { "/t": { "type": "tmpfs", "size": "1 MiB" } }, "processes": [{ "path": "/usr/bin/python3", "args": ["-ISc", script] }] });
        let scenario = json!({ "general": { "stop_time": "9s" }, "hosts": { "a": host } });
        Bench::default().run(&scenario.to_string(), "run", "").expect(status);
    }
}

#[test]
fn a_container_sees_its_limits_and_its_resolvers_options() {
    let script = "cd /sys/fs/cgroup; grep -x 9 pids.max; grep -x 2 pids.current; echo > /t/f; test `stat -fc %b:%f /t` = 256:255";
    ends_with(0, &compose(&[(script, json!({ "pids_limit": 9, "tmpfs": "/t:size=1m" }))]), "");
    let spec = json!({ "dnsConfig": { "options": [{ "name": "ndots", "value": "1" }, { "name": "edns0" }] } });
    ends_with(0, &pod("grep -x 'options edns0 ndots:1' /etc/resolv.conf", json!([]), spec), "");
}
