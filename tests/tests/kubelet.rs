//! A pod starts, and becomes ready, only if it would under the kubelet.

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{ends_with, with_input};

/// Returns a pod with one container, which has these `keys` and sleeps unless they have a command.
fn pod(mut keys: Value) -> String {
    (keys["name"], keys["image"]) = (json!("c"), json!("tools"));
    if keys["command"].is_null() {
        keys["command"] = json!(["sleep", "999"]);
    }
    let spec = json!({ "containers": [keys] });
    json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": spec })
        .to_string()
}

#[test]
fn only_a_number_shows_that_a_user_is_not_root() {
    let mut layer = Layer::base();
    layer.file("etc/passwd", 0o644, 0, "root:x:0:0::/:\napp:x:7:7::/:\n");
    layer.file("etc/group", 0o644, 0, "root:x:0:\napp:x:7:\n");
    let layers = [layer.finish()];
    for (user, own, refusal) in [
        ("7", None, None),
        ("7:app", None, None),
        ("app", Some(7), None),
        ("app", None, Some("`app` is no number")),
        ("app:7", None, Some("`app` is no number")),
        ("0:7", None, Some("would run as root")),
        ("", None, Some("would run as root")),
        ("7", Some(0), Some("would run as root")),
    ] {
        let context = json!({ "runAsNonRoot": true, "runAsUser": own });
        let bench = with_input(pod(json!({ "securityContext": context })));
        bench.write("tools.tar", save("tools:latest", &layers, json!({ "User": user })));
        let ended = bench.sweep_input("", "1..1").expect(if refusal.is_some() { 2 } else { 0 });
        ended.says(refusal.unwrap_or("passed"));
    }
}

#[test]
fn a_probe_knows_only_the_values_that_are_written_in_env() {
    let secret = json!({ "apiVersion": "v1", "kind": "Secret", "metadata": { "name": "s" }, "stringData": { "A": "sesame" } });
    let reference = json!({ "secretKeyRef": { "name": "s", "key": "A" } });
    let chained = json!([{ "name": "B", "value": "sesame" }, { "name": "A", "value": "$(B)" }]);
    for (mut keys, seen) in [
        (json!({ "env": [{ "name": "A", "value": "sesame" }] }), "sesame"),
        (json!({ "env": [{ "name": "A", "valueFrom": reference }] }), ""),
        (json!({ "envFrom": [{ "secretRef": { "name": "s" } }] }), "$$(A)"),
        (json!({ "env": chained }), "$$(B)"),
    ] {
        let script = r#"test "$1" = "$2" && test "$A" = sesame"#;
        keys["readinessProbe"]["exec"]["command"] = json!(["sh", "-c", script, "sh", "$(A)", seen]);
        ends_with(0, &format!("{secret}\n---\n{}", pod(keys)), "");
    }
}

/// Returns a pod whose probe of `/cgi-bin/go` is redirected. That port has `/a/here`, and port 81 has `/here`.
fn redirected_to(location: &str) -> String {
    let script = format!(
        r#"mkdir -p /tmp/w/a /tmp/w/cgi-bin /tmp/x; touch /tmp/w/a/here /tmp/x/here
        printf '#!/bin/sh\nprintf "HTTP/1.1 302 Found\\r\\nLocation: %s\\r\\n\\r\\n" "%s"' %s '{location}' > /tmp/w/cgi-bin/go
        busybox chmod +x /tmp/w/cgi-bin/go; busybox httpd -p 81 -h /tmp/x; exec busybox httpd -f -p 8080 -h /tmp/w"#
    );
    pod(json!({
        "command": ["sh", "-ec", script],
        "env": [{ "name": "IP", "valueFrom": { "fieldRef": { "fieldPath": "status.podIP" } } }],
        "readinessProbe": { "httpGet": { "port": 8080, "path": "/cgi-bin/go" } },
    }))
}

#[test]
fn a_redirect_is_followed_to_any_port_of_the_same_host() {
    for (status, location) in [
        (0, "http://$(IP):81/here#top"),
        (1, "http://$(IP):81/missing"),
        (1, "HTTP://me@$(IP):82/here"),
        (1, "//$(IP)?a"),
        (1, "https://$(IP):8443/here"),
        (1, "https://$(IP)"),
        (1, "ftp://$(IP):81/here"),
        (0, "https://elsewhere:8443/"),
        (0, "http://localhost:82/"),
        (0, "../a/./here"),
        (1, "/a//missing"),
        (1, "?again"),
    ] {
        ends_with(status, &redirected_to(location), "");
    }
}

#[test]
fn a_redirect_to_https_takes_the_images_curl() {
    let input = redirected_to("https://$(IP):81/here");
    ends_with(3, &input, "").says("UnsupportedProbe");
    for status in [0, 1] {
        let curl = format!("#!/bin/sh\ncase $4 in https://*:81/here) exit {status};; esac; exit 9");
        let layer = Layer::base().file("bin/curl", 0o755, 0, &curl).finish();
        let bench = with_input(&input);
        bench.write("tools.tar", save("tools:latest", &[layer], json!({})));
        bench.sweep_input("", "1..1").expect(status);
    }
}

#[test]
fn a_volume_that_is_reserved_gives_its_room_only_to_its_claim() {
    let object = |kind, name, spec| json!({ "apiVersion": "v1", "kind": kind, "metadata": { "name": name }, "spec": spec });
    for (status, owner) in [(0, "mine"), (3, "other")] {
        let reference = json!({ "namespace": "default", "name": owner });
        let room = json!({ "capacity": { "storage": "1Gi" }, "claimRef": reference });
        let request = json!({ "resources": { "requests": { "storage": "1Mi" } } });
        let script = "busybox head -c 2000000 /dev/zero > /v/f; sleep 999";
        let keys = json!({ "command": ["sh", "-ec", script], "volumeMounts": [{ "name": "v", "mountPath": "/v" }] });
        let mut pod: Value = serde_json::from_str(&pod(keys)).unwrap();
        pod["spec"]["volumes"] =
            json!([{ "name": "v", "persistentVolumeClaim": { "claimName": "mine" } }]);
        let (volume, claim) = (
            object("PersistentVolume", "big", room),
            object("PersistentVolumeClaim", "mine", request),
        );
        ends_with(status, &format!("{volume}\n---\n{claim}\n---\n{pod}"), "");
    }
}

#[test]
fn a_container_that_keeps_exiting_with_0_is_not_running() {
    let runs = |script: &str| pod(json!({ "command": ["sh", "-c", script] }));
    ends_with(1, &runs("sleep 999 &"), "").says("backing off");
    ends_with(1, &runs("sleep 1"), "faults: [{ do: crash, at: 200s, for: 5s }]")
        .says("backing off");
    // Each start has a new root, so the clock says which it is.
    let settles = "read seconds rest < /proc/uptime; [ ${seconds%.*} -lt 20 ] || exec sleep 999";
    ends_with(0, &runs(settles), "");
}
