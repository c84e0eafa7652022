//! What one volume would show to all its containers, each copy shows too, or the run stops by name.

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{compose, ends_with, with_input};

fn with(volumes: &[&str]) -> Value {
    json!({ "volumes": volumes })
}

#[test]
fn no_image_fills_a_volume_that_it_mounts_with_nocopy() {
    let mut layer = Layer::base();
    layer.directory("html", 0o700, 7).file("html/index", 0o644, 0, "");
    layer.directory("www", 0o750, 8).file("www/app", 0o644, 0, "");
    let image = save("tools:latest", &[layer.finish()], json!({}));
    let long = json!([{ "type": "volume", "source": "v", "target": "/html", "volume": { "nocopy": true } }]);
    let (empty, filled) = ("0:755", "app8:750");
    for (first, second, expected) in [
        (json!(["v:/html:nocopy"]), "v:/www", filled),
        (long, "v:/www", filled),
        (json!(["v:/html:ro,nocopy"]), "v:/www:nocopy", empty),
        (json!(["v:/html:nocopy"]), "other:/www:nocopy", empty),
        (json!(["v:/html"]), "v:/www:nocopy", "index7:700"),
    ] {
        let check = |path| format!("test `ls {path}``stat -c %u:%a {path}` = {expected}");
        let services =
            [(&*check("/html"), json!({ "volumes": first })), (&check("/www"), with(&[second]))];
        let bench = with_input(compose(&services));
        bench.write("tools.tar", &image);
        bench.sweep_input("", "1..1").expect(0);
    }
}

#[test]
fn a_run_stops_if_a_secret_is_read_after_a_write_to_its_file() {
    for (status, script, mount, scale) in [
        (3, "echo new >> /app/key; test -s /run/secrets/key", "./src:/app", 1),
        (3, "exec 3< /run/secrets/key; echo new > /key; cat <&3", "./src/key:/key", 1),
        (
            3,
            "busybox mv /app/key /app/k; echo new >> /app/k; cat /run/secrets/key",
            "./src:/app",
            1,
        ),
        (
            3,
            "if mkdir /app/one; then echo new >> /app/key; sleep 999; else cat /run/secrets/key; fi",
            "./src:/app",
            2,
        ),
        (
            0,
            "if mkdir /app/one; then echo new >> /app/key; else test `cat /run/secrets/key` = new; fi",
            "./src:/app",
            2,
        ),
        (0, "cat /run/secrets/key; echo new >> /app/key", "./src:/app", 1),
        (0, "chown -R 7 /app; echo >> /app/log; cat /run/secrets/key", "./src:/app", 1),
        // A mount keeps the file that it was given.
        (
            0,
            "echo new > /app/t; busybox mv /app/t /app/key; test ! -s /run/secrets/key",
            "./src:/app",
            1,
        ),
    ] {
        let keys = json!({ "volumes": [mount], "secrets": ["key"], "scale": scale });
        let mut file: Value = serde_json::from_str(&compose(&[(script, keys)])).unwrap();
        file["secrets"]["key"]["file"] = json!("./src/key");
        let bench = with_input(file.to_string());
        bench.write("src/key", "");
        bench.sweep_input("", "1..1").expect(status).says(if status == 3 {
            "SharedVolume"
        } else {
            ""
        });
    }
}

#[test]
fn a_run_stops_if_a_folders_time_stands_still_through_anothers_change() {
    let rotate = "cd /v/d; for it in 1 2 3 4; do : >> log; sleep 2; busybox mv log old; done";
    let replace = "cd /v/d; for it in 1 2 3 4; do busybox ln -sf x link; sleep 2; done";
    let removal = "touch /v/f; sleep 6; busybox rm /v/f";
    let relink = "for it in 1 2 3 4; do busybox ln -sf x /v/link; sleep 2; done";
    let late = "host_option_defaults: { latency: 2s }";
    let many = "sleep 1; for it in `busybox seq 520`; do busybox ln -s x /v/l; busybox rm /v/l; done; sleep 2; busybox ln -s x /v/l; sleep 999";
    for (first, second, more) in [
        (removal, "sleep 5; stat /v; sleep 2; stat /v", late),
        (relink, "sleep 0.5; stat /v; sleep 1.8; stat /v", "host_option_defaults: { latency: 9s }"),
    ] {
        let file = compose(&[(first, with(&["v:/v"])), (second, with(&["v:/v"]))]);
        ends_with(3, &file, more).says("SharedVolume");
    }
    for (first, second) in [
        (many, "sleep 1.5; old=`stat -c %Y /v`; sleep 4; test $old != `stat -c %Y /v`"),
        (replace, "sleep 2; stat /v/d; stat /v/d"),
        ("sleep 2; touch /v/d/f", "old=`stat -c %Y /v/d`; sleep 4; test $old != `stat -c %Y /v/d`"),
        (rotate, "for it in 1 2 3 4; do mkdir -p /v/d; sleep 2; done"),
        (replace, "for it in 1 2 3; do test -d /v/d; : > /v/d/own$it; sleep 2; done"),
    ] {
        let (first, second) = (format!("mkdir /v/d; {first}"), format!("sleep 1; {second}"));
        let file = compose(&[(&first, with(&["v:/v"])), (&second, with(&["v:/v"]))]);
        ends_with(0, &file, "");
    }
}

#[test]
fn anothers_rename_or_removal_moves_a_folders_time_and_stops_no_look_at_its_kind() {
    let save = "for it in 1 2 3 4; do echo $it > /v/t; busybox mv /v/t /v/state; sleep 2; done";
    let remove = "touch /v/f; sleep 2; busybox rm /v/f";
    let going_on = &*format!("{remove}; sleep 999");
    for (status, first, second) in [
        (0, save, "for it in 1 2 3 4; do test -d /v; sleep 2; done"),
        (0, save, "for it in 1 2 3 4; do busybox cp /bin/sh /v; sleep 2; done"),
        (0, remove, "old=`stat -c %Y /v`; sleep 4; test $old != `stat -c %Y /v`"),
        (0, remove, "touch /mark; sleep 4; test /v -nt /mark"),
        // The names themselves are missed until the other has ended.
        (3, going_on, "sleep 4; ls /v"),
        (3, going_on, "sleep 4; test -e /v/f"),
        (0, remove, "sleep 4; test -z `ls /v`"),
        (1, remove, "sleep 4; test -e /v/f"),
    ] {
        let second = format!("sleep 1; {second}");
        ends_with(status, &compose(&[(first, with(&["v:/v"])), (&second, with(&["v:/v"]))]), "");
    }
}

#[test]
fn a_mount_point_shows_in_all_copies_once_its_container_has_started() {
    let late = json!({ "volumes": ["v:/v", "/v/own"], "depends_on": { "a": { "condition": "service_completed_successfully" } } });
    for (first, keys, second) in [
        (
            "sleep 1; test -d /v/deep/own; test -z \"`ls /v/deep/own`\"",
            with(&["v:/w", "/w/deep/own"]),
            "touch /w/deep/own/f",
        ),
        (
            "sleep 1; test -f /v/f; test ! -s /v/f",
            with(&["v:/v", "./input.yaml:/v/f"]),
            "test -s /v/f",
        ),
        ("sleep 1; test -d /v/work", json!({ "volumes": ["v:/v"], "working_dir": "/v/work" }), ":"),
        ("test -z \"`ls /v`\"", late, ":"),
    ] {
        ends_with(0, &compose(&[(first, with(&["v:/v"])), (second, keys)]), "");
    }
    let both = ("for it in `busybox seq 200`; do ls /v; done", with(&["v:/v", "/v/modules"]));
    ends_with(0, &compose(&[both.clone(), both]), "");
    let unheard = [("sleep 1; ls /v", with(&["v:/v"])), (":", with(&["v:/v", "/v/own"]))];
    ends_with(3, &compose(&unheard), "host_option_defaults: { latency: 3s }").says("SharedVolume");
}

#[test]
fn no_power_cut_keeps_a_told_change_without_the_names_before_it() {
    for (status, told, after, other) in [
        (0, "mkdir done", "test -e final -o ! -d done", ":"),
        (0, "mkdir -p done/deep; chown 7 began", "test -e final -o `stat -c %u began` = 0", ":"),
        // The rename was never synced.
        (1, "mkdir done", "test -e final", ":"),
        (3, "mkdir done", "test -e final -o ! -d done", "touch /v/done/seen"),
    ] {
        let script = format!(
            "cd /v; if test -e began; then {after}; else touch began t; busybox sync; busybox mv t final; {told}; fi; sleep 999"
        );
        let other = format!("sleep 1; {other}");
        let file = compose(&[(&script, with(&["v:/v"])), (&other, with(&["v:/v"]))]);
        let cut = "faults: [{ do: crash, hosts: a, at: 3s, for: 1s }]";
        with_input(file).sweep_input(cut, "1..24").expect(status);
    }
}
