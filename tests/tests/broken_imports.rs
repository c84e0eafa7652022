//! A working chart and a working Compose file pass in every seed. With any one field broken, they pass in none.

use serde_json::json;
use tidelock_tests::images::{Layer, save};
use tidelock_tests::imports::{ends_with, passes, with_input};

const CHART: &str = include_str!("../imports/chart.yaml");
const COMPOSE: &str = r#"
services:
  db:
    image: tools
    command: [sh, -ec, 'touch /state/x /tmp/x; sleep 2; exec busybox httpd -f -h /etc']
    volumes: ['state:/state']
    healthcheck: { test: 'wget -qO- http://127.0.0.1/hosts', interval: 1s }
  web: { image: tools, command: busybox httpd -h /etc -f }
  unused: { image: tools, command: id, scale: 0 }
  base: { image: tools, volumes: ['state:/state'], deploy: { replicas: 0 } }
---
services:
  test:
    image: tools
    environment: { MASK: 022, VERSION: 1.10 }
    command: [sh, -ec, 'wget -qO- http://db/hosts http://web/hosts; test $$MASK/$$VERSION = 18/1.1']
    depends_on: { db: { condition: service_healthy }, unused: { condition: service_started } }
"#;

/// Each break is an old text, a new one, and the status that it must give. Each has a seed of its own.
fn none_passes(input: &str, more: &str, breaks: &[(&str, &str, i32)]) {
    for (&(old, new, expected), seed) in breaks.iter().zip(1..) {
        assert!(input.contains(old), "{old}");
        let seeds = format!("{seed}..{seed}");
        let ended = with_input(input.replacen(old, new, 1)).sweep_input(more, &seeds);
        assert_eq!(ended.code, Some(expected), "{old} -> {new}\n{}{}", ended.stderr, ended.stdout);
    }
}

#[test]
fn the_chart_passes_in_calm_and_under_chaos() {
    passes(CHART, "");
    passes(CHART, "chaos: { may_fail: kv, between: 60s..120s }");
}

#[test]
fn no_broken_service_passes() {
    let breaks = [
        ("selector: { app: web }", "selector: { app: wbe }", 1),
        ("Service, metadata: { name: web }", "Service, metadata: { name: other }", 1),
        ("targetPort: http", "targetPort: web", 1),
        ("port: 80,", "port: 81,", 1),
        ("port: 80,", "port: 80, protocol: UDP,", 1),
        ("serviceName: peers", "serviceName: kv", 1),
        ("publishNotReadyAddresses: true", "publishNotReadyAddresses: false", 1),
        ("matchLabels: { app: web }", "matchLabels: { app: wbe }", 2),
    ];
    none_passes(CHART, "", &breaks);
}

#[test]
fn no_broken_network_policy_passes() {
    let breaks = [
        (r#""app": web"#, "app: wbe", 3),
        ("TCP, port: http", "TCP, port: 80", 3),
        ("UDP, port: 53", "TCP, port: 53", 3),
        ("{ to: [{ podSelector: {} }] }, ", "", 3),
    ];
    none_passes(CHART, "", &breaks);
}

#[test]
fn no_broken_probe_passes() {
    let breaks = [
        (
            "livenessProbe: { tcpSocket: { port: http }",
            "livenessProbe: { tcpSocket: { port: 1 }",
            1,
        ),
        ("path: /folder", "path: /empty", 1),
        ("failureThreshold: 30", "failureThreshold: 3", 1),
        ("-p 8080", "-p 127.0.0.1:8080", 1),
        ("sleep 1; touch /site/hooked", "exit 1", 1),
    ];
    none_passes(CHART, "", &breaks);
}

#[test]
fn no_broken_mount_or_hook_passes() {
    let breaks = [
        ("cat /settings/text", "touch /settings/text; cat /settings/text", 1),
        ("{ name: site, mountPath: /site }, { name: site", "{ name: site", 1),
        ("mountPath: /data", "mountPath: /data, readOnly: true", 1),
        ("readOnlyRootFilesystem: false", "readOnlyRootFilesystem: true", 1),
        ("memory: 64Mi", "memory: 64m", 1),
        ("name: a-pause", "name: z-pause", 1),
        ("command: [id]", "command: [cat, /absent]", 1),
        (
            "metadata: { name: settings",
            "metadata: { annotations: { helm.sh/hook: test }, name: settings",
            2,
        ),
    ];
    none_passes(CHART, "", &breaks);
}

#[test]
fn only_volumes_outlast_a_container() {
    for fault in ["do: restart", "do: crash, for: 5s"] {
        let more = format!("faults: [{{ {fault}, at: 100s, hosts: kv }}]");
        passes(CHART, &more);
        none_passes(CHART, &more, &[("mountPath: /data", "mountPath: /beside", 1)]);
    }
}

#[test]
fn a_liveness_probe_rescues_a_server_that_hangs_once() {
    let hangs = "[ -e /site/hung ] || { touch /site/hung; busybox timeout 60 busybox httpd -f -p 8080 -h /site || sleep 999; }; exec busybox httpd -f -p";
    let chart = CHART.replacen("exec busybox httpd -f -p", hangs, 1);
    // BusyBox's `timeout` is no ancestor of the server that it ends.
    ends_with(1, &chart, "").says("web/exe: killed by SIGTERM could not be decided");
    passes(&chart, "host_option_defaults: { allow: [{ program: exe, signal: SIGTERM }] }");
}

#[test]
fn no_broken_compose_file_passes() {
    passes(COMPOSE, "");
    let breaks = [
        ("sleep 2", "sleep 9", 1),
        ("/etc -f", "/etc", 1),
        ("state:/state", "state:/state:ro", 1),
        ("volumes:", "read_only: true\n    volumes:", 1),
        ("started } }", "started } }\n---\nservices: { test: { depends_on: [db] } }", 1),
    ];
    none_passes(COMPOSE, "", &breaks);
}

#[test]
fn a_byte_order_mark_is_heeded_and_an_idle_option_is_refused() {
    let utf16 =
        Vec::from_iter(format!("\u{feff}{CHART}").encode_utf16().flat_map(u16::to_le_bytes));
    let bench = with_input(utf16);
    bench.tidelock("import input.yaml --image tool=tools.tar").expect(2).says("nothing runs");
    bench.write("build/new.tar", save("tools:new", &[Layer::base().finish()], json!({})));
    bench.tidelock("import input.yaml --image build/new.tar").expect(2).says("nothing runs");
    bench.tidelock("import input.yaml").expect(0);
}
