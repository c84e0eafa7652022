//! What an operator sees of orders and workers: as text, as JSON, as metrics, and as a page in headless Chromium.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tidelock_tests::fleet::{Node, READER};
use tidelock_tests::{binary, eventually, execute};

use crate::rig::{Client, HOLD, Rig, end, hear, log};

const HOSTILE: &str = "<img/src=x/onerror=alert(1)>";

/// Of five seeds, one is done and one is held. A second worker may not run checkers.
fn busy_fleet(lease: &str) -> (Rig, [Client; 2]) {
    let rig = Rig::start();
    rig.fleet.bench.write("gate", "");
    let workers = [rig.worker("one", HOLD), rig.worker_with("unfit", "", "")];
    hear(&workers[0], "waiting for a sweep");
    eventually("both have called", || rig.fleet.status().stdout.contains("2 workers"));
    let sweep =
        format!("sweep s.yaml --lease {lease} --rerun-percent 0 --store store --seeds 1..5");
    end(rig.submit("sweep", &format!("{sweep} --detach --priority 2 --user '{HOSTILE}'")))
        .expect(0);
    eventually("a run is held", || rig.fleet.bench.path("held").exists());
    (rig, workers)
}

fn serve(rig: &Rig, option: &str) -> Client {
    let words = format!("{} fleet status {READER} {option}", binary("tidelock").display());
    rig.spawn_as("status", &words, "")
}

fn curl(arguments: &[&str]) -> String {
    execute(Command::new("curl").args(["-si", "--noproxy", "*"]).args(arguments)).stdout
}

#[test]
fn a_run_counts_once_when_its_worker_comes_back_after_a_lease() {
    let (rig, [mut worker, _unfit]) = busy_fleet("1s");
    worker.process.pause().unwrap();
    rig.outlast_leases();
    worker.process.resume().unwrap();
    let mut status = String::new();
    eventually("the worker has its job again", || {
        status = rig.fleet.status().stdout;
        status.contains(" 1 running")
    });
    assert!(status.contains("1 of 5 runs done"), "{status}");
}

#[test]
fn the_status_shows_orders_and_why_a_worker_refuses_one() {
    let (rig, _workers) = busy_fleet("1h");
    let status = rig.fleet.status().expect(0);
    let status = status.says("priority 2; 1 of 5 runs done, 1 running").says(" left");
    status.says("refuses store: it must be started with --allow-checkers").says("group worker");
    let status = rig.fleet.bench.tidelock(&format!("fleet status {READER} --json")).stdout;
    let status: Value = serde_json::from_str(&status).unwrap();
    let order = ["store", "kind", "queued_runs"].map(|key| &status["work"]["orders"][0][key]);
    assert_eq!(json!(order), json!(["store", "sweep", 3]));
    let workers = status["work"]["worker_list"].as_array().unwrap();
    assert!(workers.iter().all(|worker| worker["version"] == status["keepers"][0]["version"]));

    let address = rig.fleet.local.shelves[0].address.with_port(9464).to_string();
    let _server = serve(&rig, &format!("--metrics {address}"));
    eventually("it serves", || !curl(&[&address]).is_empty());
    let metrics = curl(&[&address]);
    for series in [
        r#"tidelock_keeper_elections_total{keeper="a"} "#,
        r#"tidelock_keeper_elected{keeper="a"} 1"#,
        r#"tidelock_fleet_workers_by_state{state="idle"} 1"#,
        r#"tidelock_order_seconds_left{store="store","#,
    ] {
        assert!(metrics.contains(series), "no {series} in {metrics}");
    }
}

/// The page's body once its script has asked for the status a few times.
fn shown(rig: &Rig, url: &str) -> String {
    let mut browser = Command::new("chromium");
    browser.args(["--headless", "--no-sandbox", "--disable-gpu", "--enable-logging=stderr"]);
    browser.args(["--disable-background-networking", "--no-proxy-server", "--dump-dom"]);
    browser.args([
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--virtual-time-budget=2500",
    ]);
    let profile = rig.fleet.bench.path(".tidelock-browser");
    let ended = execute(browser.arg(format!("--user-data-dir={}", profile.display())).arg(url));
    assert_eq!(ended.page_complaint(), None);
    let dom = ended.expect(0).stdout;
    dom.split_once("<body>").unwrap().1.split_once("<script>").unwrap().0.into()
}

#[test]
fn the_page_follows_the_fleet_and_changes_nothing() {
    let (mut rig, _workers) = busy_fleet("1h");
    let server = serve(&rig, "--page 0");
    hear(&server, "/\n");
    let url = log(&server).trim().to_string();
    let body = shown(&rig, &url);
    for part in
        ["The fleet is whole", "1 of 5", "&lt;img/src=x", "--allow-checkers", "1 of 2 have jobs"]
    {
        assert!(body.contains(part), "no {part} in {body}");
    }
    assert!(!body.contains("<img"));
    assert!(curl(&[&url, "-H", "Host: elsewhere.invalid"]).starts_with("HTTP/1.1 403"));
    assert!(curl(&[&url, "-X", "POST"]).starts_with("HTTP/1.1 405"));

    let data = format!("{url}status.json");
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    eventually("the order is done", || curl(&[&data]).contains(r#""orders":[]"#));
    rig.fleet.kill(Node::Keeper(0));
    eventually("the keeper is missed", || curl(&[&data]).contains(r#""work":null"#));
    let body = shown(&rig, &url);
    assert!(body.contains("The fleet is not whole") && body.contains("silent"), "{body}");
}
