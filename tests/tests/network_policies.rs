//! A run stops at just those connections that a NetworkPolicy forbids.

use tidelock_tests::Bench;
use tidelock_tests::imports::ends_with;

/// A client in the namespace `far` fetches from one of two servers in `shop`, which has a policy with this `spec`.
#[track_caller]
fn fetch(status: i32, server: &str, spec: &str) {
    let manifests = "
{ apiVersion: v1, kind: Namespace, metadata: { name: far, labels: { team: blue } } }
---
# Source: shop/templates/service.yaml
{ apiVersion: v1, kind: Service, metadata: { name: kv, namespace: shop }, spec: { clusterIP: None, selector: { app: kv } } }
---
{ apiVersion: apps/v1, kind: StatefulSet, metadata: { name: kv, namespace: shop }, spec: { replicas: 2, serviceName: kv,
  template: { metadata: { labels: { app: kv } }, spec: { containers: [{ name: kv, image: tools, command: [busybox, httpd, -f] }] } } } }
---
{ apiVersion: v1, kind: Pod, metadata: { name: client, namespace: far }, spec: { restartPolicy: Never,
  containers: [{ name: c, image: tools, command: [sh, -c, 'sleep 9; wget -qO- http://SERVER.kv.shop/etc/hosts'] }] } }
---
{ apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: { name: p, namespace: shop }, SPEC }";
    let ended = ends_with(status, &manifests.replace("SERVER", server).replace("SPEC", spec), "");
    assert_eq!(ended.stdout.contains("NetworkPolicy"), status == 3);
}

fn from(peer: &str) -> String {
    format!("spec: {{ podSelector: {{}}, ingress: [{{ from: [{{ {peer} }}] }}] }}")
}

#[test]
fn a_namespace_has_the_labels_of_its_manifest() {
    for (status, label) in [
        (0, "team: blue"),
        (0, "kubernetes.io/metadata.name: far"),
        (3, "team: red"),
        (3, "name: far"),
    ] {
        fetch(
            status,
            "kv-0",
            &from(&format!("namespaceSelector: {{ matchLabels: {{ {label} }} }}")),
        );
    }
}

#[test]
fn an_ip_block_admits_only_its_addresses() {
    for (status, block) in [
        (0, "0.0.0.0/0"),
        (0, "10.244.0.0/24, except: [10.244.0.128/25]"),
        (3, "192.0.2.0/24"),
        (3, "0.0.0.0/0, except: [10.0.0.0/8]"),
    ] {
        fetch(status, "kv-0", &from(&format!("ipBlock: {{ cidr: {block} }}")));
    }
}

#[test]
fn a_policy_for_one_pod_leaves_the_others_open() {
    let spec =
        "spec: { podSelector: { matchLabels: { statefulset.kubernetes.io/pod-name: kv-0 } } }";
    fetch(3, "kv-0", spec);
    fetch(0, "kv-1", spec);
}

#[test]
fn a_policy_for_one_pod_lets_the_others_out() {
    let manifests = "
{ apiVersion: apps/v1, kind: StatefulSet, metadata: { name: kv }, spec: { replicas: 2, template: { spec: { containers: [
  { name: kv, image: tools, command: [sh, -c, '[ $HOSTNAME = kv-1 ] && wget http://peer/; sleep 999'] }] } } } }
---
{ apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: { name: p },
  spec: { policyTypes: [Egress], podSelector: { matchLabels: { apps.kubernetes.io/pod-index: 'INDEX' } } } }";
    ends_with(0, &manifests.replace("INDEX", "0"), "");
    ends_with(3, &manifests.replace("INDEX", "1"), "").says("the name server");
}

#[test]
fn what_names_no_namespace_is_in_that_of_its_helm_release() {
    fetch(3, "kv-0", "metadata: { name: p }, spec: { podSelector: {} }");
}

#[test]
fn a_chart_that_seeks_itself_in_default_stays_there() {
    let manifests = "
# Source: web/templates/service.yaml
{ apiVersion: v1, kind: Service, metadata: { name: web }, spec: { selector: { app: web }, ports: [{ port: 80 }] } }
---
{ apiVersion: v1, kind: Pod, metadata: { name: server, labels: { app: web } }, spec: { containers: [{ name: c, image: tools, command: [busybox, httpd, -f] }] } }
---
{ apiVersion: v1, kind: Pod, metadata: { name: exporter, namespace: monitoring }, spec: { restartPolicy: Never,
  containers: [{ name: c, image: tools, command: [sh, -c, 'sleep 9; wget -qO- http://web.default/etc/hosts'] }] } }";
    ends_with(0, manifests, "");
}

#[test]
fn an_ip_block_may_name_the_name_server() {
    let manifests = "
{ apiVersion: v1, kind: Pod, metadata: { name: a }, spec: { containers: [{ name: c, image: tools, command: [sh, -c, 'wget http://peer/; sleep 999'] }] } }
---
{ apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: { name: p }, spec: { podSelector: {}, egress: [{ to: [{ ipBlock: { cidr: BLOCK } }] }] } }";
    ends_with(0, &manifests.replace("BLOCK", "10.96.0.10/32"), "");
    ends_with(3, &manifests.replace("BLOCK", "10.96.0.11/32"), "").says("the name server");
}

#[test]
fn a_policy_guards_datagrams_but_not_their_answers() {
    let scenario = r#"
general: { stop_time: 9s }
hosts:
  server:
    role: pod
    processes:
      - path: /usr/bin/python3
        args: [-Sc, "from _socket import *; s = socket(type=SOCK_DGRAM); s.bind(('', 7)); s.sendto(*s.recvfrom(9))"]
        container: { network_policy: [{ group: client, tcp: [], udp: [] }] }
  client:
    role: pod
    processes:
      - path: /usr/bin/python3
        args: [-Sc, "from _socket import *; s = socket(type=SOCK_DGRAM); s.sendto(b'x', ('{address:server}', 7)); s.recv(9)"]
        start_time: 3s
        container: { network_policy: [{ group: server, tcp: [[7, 7]], udp: [[PORT, PORT]] }] }"#;
    let bench = Bench::default();
    bench.run(&scenario.replace("PORT", "7"), "open", "").expect(0);
    let closed = bench.run(&scenario.replace("PORT", "8"), "closed", "");
    closed.expect(3).says("reach port 7 of server");
}
