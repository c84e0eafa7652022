//! A service that reads what others have finished gets a view of it. Whatever a view can't show still stops the run.

use serde_json::{Value, json};
use tidelock_tests::imports::{compose, ends_with, with_input};

/// Prints all that a reader could tell of the tree in its directory, but for folders' times.
const DESCRIBE: &str = "for f in $(busybox find . | busybox sort); do stat -c '%N %F %a %u' $f; \
    if test -f $f; then stat -c '%s %Y' $f; busybox md5sum < $f; fi; done";

fn volume(mount: &str) -> Value {
    json!({ "volumes": [mount] })
}

fn after(service: &str, condition: &str, mount: &str) -> Value {
    json!({ "volumes": [mount], "depends_on": { service: { "condition": condition } } })
}

fn after_end(service: &str, mount: &str) -> Value {
    after(service, "service_completed_successfully", mount)
}

#[test]
fn a_reader_finds_the_tree_that_a_chain_of_steps_has_left() {
    let steps = [
        "mkdir -p ca/deep t gone; echo key > ca/deep/key; busybox chmod 600 ca/deep/key; chown 7 ca; echo 1 >> log; \
         busybox head -c 70000 /dev/urandom > t/big; busybox truncate -s 9000000 t/big; busybox ln -s t/big link; \
         echo x > gone/x; echo old > state; busybox rm old; echo more >> kept",
        "echo 2 >> log; echo new > tmp; busybox mv tmp state; busybox mv t final; echo late > final/late; busybox rm -r gone; \
         printf 'patch' | busybox dd of=ca/deep/key bs=1 seek=9000 conv=notrunc; busybox ln -sf final/big link",
        ": > log; echo 3 >> log; busybox truncate -s 5000 final/big; touch -d '2020-01-02 03:04' state",
    ];
    for more in [
        "",
        "host_option_defaults: { latency: 2s }",
        "faults: [{ do: crash, hosts: [a, b, c, d], at: 20s, for: 1s }]",
    ] {
        let [first, second, third] = steps.map(|step| format!("cd /v; {step}; {DESCRIBE}"));
        let bench = with_input(compose(&[
            (&first, volume("./data:/v")),
            (&second, after_end("a", "./data:/v")),
            (&third, after_end("b", "./data:/v")),
            (&format!("cd /in; sleep 30; {DESCRIBE}"), after_end("c", "./data:/in:ro")),
        ]));
        bench.write("data/old", "old");
        bench.write("data/kept", "kept");
        bench.sweep_input(more, "1..2").expect(0);
        bench.tidelock("fetch store --seed 1 --out run").expect(0);
        let [written, read] = ["c", "d"].map(|host| bench.output("run", host, "stdout"));
        assert!(written.contains("./final/late") && written == read, "{written}\n{read}");
        bench.tidelock("replay run --workers 3 --disturb").expect(0);
    }
}

#[test]
fn replicas_wait_for_a_key_with_no_order_between_them_and_its_writer() {
    let writer =
        ("sleep 2.5; echo k1 > /keys/t; busybox mv /keys/t /keys/key", volume("keys:/keys"));
    for (status, wanted) in [(0, "k1"), (1, "k2")] {
        let script = format!("until test -e /keys/key; do sleep 1; done; grep {wanted} /keys/key");
        let readers = (&*script, json!({ "volumes": ["keys:/keys:ro"], "scale": 3 }));
        ends_with(status, &compose(&[writer.clone(), readers]), "");
    }
}

#[test]
fn a_last_check_reads_the_log_of_a_server_that_goes_on() {
    let server = "n=0; while :; do n=$((n + 1)); echo line $n >> /logs/log; echo $n > /logs/t; busybox mv /logs/t /logs/count; sleep 0.01; done";
    let check = "grep -x 'line 1200' /logs/log; until grep -x 'line 1600' /logs/log; do sleep 0.1; done; test $(grep -c . /logs/log) -lt 1620";
    for (status, more) in [(0, ""), (1, "; ! grep -x 'line 7' /logs/log")] {
        let file = compose(&[
            (server, volume("logs:/logs")),
            ("sleep 14", json!({})),
            (&format!("{check}{more}"), after_end("b", "logs:/logs:ro")),
        ]);
        let bench = with_input(file);
        let scenario = bench.import_input().replace("stop_time: '5 min'", "stop_time: 20s");
        bench.run(&scenario, "run", "").expect(status);
    }
}

#[test]
fn a_quiet_period_shows_what_servers_have_written() {
    let server = ("echo up > /v/state; sleep 8; echo down > /v/state; sleep 999", volume("v:/v"));
    let check = "sleep 5; $ANTITHESIS_STOP_FAULTS 9; sleep 0.1; grep up /v/state; sleep 5; grep down /v/state; \
        echo '{}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT";
    ends_with(0, &compose(&[server.clone(), (check, volume("v:/v"))]), "");
    ends_with(3, &compose(&[server, ("sleep 5; cat /v/state", volume("v:/v"))]), "")
        .says("SharedVolume");
}

#[test]
fn a_run_stops_for_what_no_view_can_show() {
    for (first, second, reader) in [
        // Two have written one file.
        ("echo a > /v/f; sleep 2", "sleep 1; echo b > /v/f", "cat /v/f"),
        ("echo a >> /v/f; sleep 2", "sleep 1; echo b >> /v/f", "cat /v/f"),
        // One has moved what another had written.
        (
            "mkdir /v/d; sleep 2; busybox mv /v/d /v/e",
            "sleep 1; busybox ln -s x /v/d/l; sleep 999",
            "ls /v/e",
        ),
        ("sleep 2; busybox mv /v/old /v/new", "echo b > /v/old; sleep 999", "cat /v/new"),
        ("busybox mkfifo /v/pipe", ":", "test -p /v/pipe"),
        ("echo a > /v/f; busybox ln /v/f /v/g", ":", "cat /v/g"),
        ("busybox head -c 70000000 /dev/urandom > /v/f", ":", "cat /v/f"),
    ] {
        let reader = format!("sleep 9; {reader}");
        let bench = with_input(compose(
            &[first, second, &reader].map(|script| (script, volume("./data:/v"))),
        ));
        bench.write("data/old", "old");
        bench.sweep_input("", "1..1").expect(3).says("SharedVolume");
    }
    // A slow view comes too late.
    let pair = ["sleep 2; echo a > /v/f", "sleep 3; ls /v"].map(|script| (script, volume("v:/v")));
    ends_with(3, &compose(&pair), "host_option_defaults: { latency: 1s }").says("SharedVolume");
}

#[test]
fn folders_have_the_times_that_their_writer_gave_them() {
    let writer =
        "sleep 1; mkdir /v/d; echo > /v/d/f; busybox ln -s f /v/d/l; touch -d @978307200 /v/d /v";
    let reader = "sleep 3; for it in /v /v/d; do test `stat -c %Y $it` = 978307200; done";
    ends_with(0, &compose(&[writer, reader].map(|script| (script, volume("v:/v")))), "");
}

#[test]
fn a_single_look_misses_no_change_of_a_folders_time() {
    let reader = ("touch /mark; sleep 4; test /v -nt /mark", volume("./data:/v"));
    for change in ["busybox rm /v/old", "touch /v/new"] {
        for (status, more) in [(0, ""), (3, "host_option_defaults: { latency: 3s }")] {
            let writer = format!("sleep 2; {change}; sleep 999");
            let bench = with_input(compose(&[(&writer, volume("./data:/v")), reader.clone()]));
            bench.write("data/old", "old");
            bench.sweep_input(more, "1..1").expect(status);
        }
    }
}
