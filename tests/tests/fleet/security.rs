//! Credentials, TLS, and what a worker tells the outside.

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use tidelock_cluster::store::GATEWAY_PORT;
use tidelock_cluster::{Process, Server};
use tidelock_tests::sweeps::{TINY, tiny_bench};
use tidelock_tests::{binary, eventually, execute, root};

use crate::rig::{Rig, STORE};

const PASSWORD: &str = "correct-horse-battery";

#[test]
fn an_unauthenticated_queue_off_loopback_is_refused() {
    let bench = tiny_bench();
    for command in ["worker", "sweep tiny/scenario.yaml --seeds 1"] {
        let arguments = format!("{command} --store store --queue nats://192.0.2.1:4222");
        bench.tidelock(&arguments).expect(2).says("--allow-unauthenticated");
    }
}

/// A NATS server of its own, and the store's first node with a certificate.
fn start_with_tls(rig: &mut Rig, host: &str) -> [Process; 2] {
    rig.kill(Server::Store(0));
    let (rig, bench) = (&*rig, &rig.bench);
    let mut script = Command::new(root().join("docs/deploy/certificates.sh"));
    execute(rig.prepare(script.arg(format!("server={host}")))).expect(0);
    let nats = format!(
        "listen: \"{host}:14443\"\njetstream {{ store_dir: jetstream }}\n\
         authorization {{ user: hunter, password: {PASSWORD} }}\n\
         tls {{ cert_file: server.pem, key_file: server.key }}\n"
    );
    bench.write("nats.conf", nats);
    let store = format!(
        "store serve cluster/store0.json cluster/store0 --address {host} --size-gib 1 --frugal \
         --certificate server.pem --key server.key"
    );
    let servers = [
        ("queue", "/usr/sbin/nats-server".into(), "--config nats.conf", 14443),
        ("store", binary("tidelock"), &store, GATEWAY_PORT),
    ];
    servers.map(|(name, program, arguments, port)| {
        let log = bench.path(format!("{name}.log"));
        let mut server =
            Process::start(program, &log, |it| rig.prepare(it).args(arguments.split(' '))).unwrap();
        eventually(name, || {
            server.check().map(|()| TcpStream::connect((host, port)).is_ok()).unwrap()
        });
        server
    })
}

#[test]
fn credentials_and_tls_work_and_no_secret_is_logged_or_stored() {
    let mut rig = Rig::start();
    let host = rig.cluster.address(Server::Store(0)).ip().to_string();
    let _servers = start_with_tls(&mut rig, &host);
    rig.variables = vec![
        ("AWS_ENDPOINT", format!("https://{host}:{GATEWAY_PORT}").into()),
        ("SSL_CERT_FILE", "ca.pem".into()),
        ("NATS_CA", "ca.pem".into()),
    ];
    rig.bench.write("tiny/scenario.yaml", TINY.replace("./gate", "\"sh -c 'env; false'\""));
    let places = format!("--store {STORE} --queue tls://hunter:{PASSWORD}@{host}:14443");
    let worker = format!("worker --allow-checkers --jobs 1 --metrics {host}:19464 {places}");
    let log = rig.bench.path("worker.log");
    let _worker =
        Process::start(binary("tidelock"), &log, |it| rig.prepare(it).args(worker.split(' ')));

    let sweep = format!("sweep tiny/scenario.yaml --seeds 1..4 {places}");
    let refused = rig.tidelock(&sweep.replace("hunter", "poacher")).expect(2).says("credentials");
    let swept = rig.tidelock(&sweep).expect(1).says("4 failed");
    rig.read(&format!("fetch {STORE} --seed 4 --out run")).expect(0);
    let manifest = fs::read_to_string(rig.bench.path("run/manifest.json")).unwrap();
    let log = fs::read_to_string(log).unwrap();
    for line in log.lines() {
        assert!(serde_json::from_str::<serde_json::Value>(line).unwrap()["message"].is_string());
    }
    let said = format!("{refused:?}{swept:?}{manifest}{log}");
    assert!(!manifest.contains("AWS_") && !said.contains(PASSWORD));
    for (name, secret) in rig.cluster.variables() {
        assert!(!said.contains(&secret) || name == "AWS_REGION", "{name}");
    }

    let mut scrape = Command::new("curl");
    scrape.args(["--noproxy", "*", &format!("http://{host}:19464/metrics")]);
    let finished = "tidelock_seeds_total{event=\"finished\"} 3";
    eventually(finished, || execute(&mut scrape).stdout.contains(finished));

    rig.variables.clear();
    rig.tidelock(&sweep).expect(4).says("certificate");
}
