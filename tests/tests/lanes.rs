//! The report's lanes and its merged log, of real runs, as headless Chromium shows them.

use std::process::Command;

use serde_json::{Value, json};
use tidelock_tests::{Bench, execute};

/// What a reader can do with the timeline. Times are in seconds.
const READER: &str = r##"
    function spot(host, time, y = 11) {
        const lane = document.querySelector(`.lane[data-host="${host}"] > g`);
        lane.scrollIntoView({ block: "center" });
        const { x: clientX, y: clientY } = new DOMPoint(timeX(time * 1e9), y).matrixTransform(lane.getScreenCTM());
        return [document.elementFromPoint(clientX, clientY), { clientX, clientY, bubbles: true, buttons: 1 }];
    }
    const look = (...place) => spot(...place)[0].classList[2] ?? "none";
    function point(kind, ...place) {
        const [element, where] = spot(...place);
        element.dispatchEvent(new PointerEvent(`pointer${kind}`, where));
        return document.querySelector(".readout").textContent.replace(/^.* s +/, "");
    }
    function type(selector, value) {
        Object.assign(document.querySelector(selector), { value }).dispatchEvent(new Event("input"));
    }
    const texts = (selector) => [...document.querySelectorAll(selector)].map((node) => node.textContent);
"##;

/// Returns what the `script` returns in the report of the run of `scenario`.
fn in_report(bench: &Bench, scenario: &str, status: i32, script: &str) -> Value {
    bench.run(scenario, "run", "--workers 2").expect(status);
    let page = bench.tidelock("report run --out -").expect(0).stdout;
    let script = format!(
        "<script>{READER} document.body.textContent = JSON.stringify((() => {{ {script} }})())</script>"
    );
    bench.write("page.html", page.replace("</body>", &(script + "</body>")));
    let mut browser = Command::new("chromium");
    browser.args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--enable-logging=stderr",
        "--dump-dom",
    ]);
    browser.args([
        "--disable-background-networking",
        "--host-resolver-rules=MAP * ~NOTFOUND",
        "--window-size=1240,1200",
    ]);
    browser.arg(format!("--user-data-dir={}", bench.path("profile").display()));
    let shown = execute(browser.arg(bench.path("page.html"))).expect(0);
    assert_eq!(shown.page_complaint(), None);
    let body = shown.stdout.split_once("<body>").and_then(|(_, rest)| rest.split_once("</body>"));
    serde_json::from_str(body.unwrap().0).unwrap()
}

#[test]
fn lanes_show_who_is_down_or_cut_off_and_the_log_merges_all_hosts() {
    let bench = Bench::default();
    bench.write(
        "client",
        r#"say() { echo "history: {\"type\": \"$1\", \"f\": \"write\", \"value\": 7}"; }
        sleep 1; say invoke; sleep 2; say ok; sleep 3; say invoke; sleep 2; say info; sleep 1"#,
    );
    let scenario = "general: { stop_time: 20s }
hosts:
  db: { count: 3, processes: [{ path: sh, args: [-c, 'printf sta; echo rted; exec sleep 99'], expected_final_state: running }] }
  client: { processes: [{ path: sh, args: /scenario/client }] }
faults:
  - { do: crash, at: 2s, for: 2s, hosts: db0 }
  - { do: partition, at: 5s, for: 3s, hosts: db1 }
  - { do: pause, at: 10s, for: 2s, hosts: db2 }
  - { do: kill, at: 13s, for: 2s, hosts: db1 }
  - { do: firewall, at: 16s, for: 2s, hosts: db0 }";
    let script = r##"
        const lanes = ["db0", "db1", "db2", "client"].map((host) => [1, 3, 6.5, 11, 14, 17, 19].map((time) => look(host, time)).join(" "));
        const operations = [2, 4.5, 7].map((time) => look("client", time, 19.5));
        const pointed = point("move", "db1", 6.5);
        point("down", "db0", 1), point("up", "db0", 1);
        type("#timeline input", "db0 client");
        const log = texts("#log pre").filter((text) => /started|write|^crash/.test(text));
        point("down", "db0", 3.9), point("up", "db0", 4.1);
        return { lanes, operations, pointed, log, zoomed: [look("db0", 3.998), look("db0", 4.002), texts(".lane text")] }"##;
    let expected = json!({
        "lanes": [
            "up down parted up up cut_off up",
            "up up cut_off up down up up",
            "up up parted paused up up up",
            "up up parted none none none none",
        ],
        "operations": ["ok", "none", "info"],
        "pointed": "db1: partition, with 1 on its side and 3 on the other; sh runs",
        "log": ["started", "process 0: a write of 7, ok after 2.0 s", "crash", "started", "process 0: a write of 7, info after 2.0 s"],
        "zoomed": ["down", "up", ["db0", "client"]],
    });
    let mut found = in_report(&bench, scenario, 0, script);
    found["zoomed"][2].as_array_mut().unwrap().sort_by_key(|name| name != "db0");
    assert_eq!(found, expected);
}

#[test]
fn thousands_of_faults_and_hosts_make_a_small_picture_that_still_has_the_rare_one() {
    let scenario = "general: { stop_time: 600s }
hosts:
  idle: { count: 1200, processes: [] }
  worn: { processes: &sleeper [{ path: sleep, args: '999', expected_final_state: running }] }
  spared: { processes: *sleeper }
faults:
  - { do: crash, every: 100ms, between: 1s..400s, for: 20ms, hosts: worn }
  - { do: crash, at: 500300ms, for: 1ms, hosts: spared }";
    let script = r##"
        const isLight = spot("worn", 200)[0].getAttribute("opacity") <= 0.5;
        return [texts(".lane text").slice(0, 2), look("worn", 200), isLight, look("worn", 450), look("spared", 500.3), look("spared", 490),
            document.querySelectorAll("#timeline svg *").length < 3000]"##;
    let expected = json!([["worn", "spared"], "down", true, "up", "down", "up", true]);
    assert_eq!(in_report(&Bench::default(), scenario, 0, script), expected);
}

#[test]
fn the_log_opens_at_an_early_failure_however_much_is_printed_later() {
    let bench = Bench::default();
    bench.write(
        "client",
        r#"say() { echo "history: {\"type\": \"$1\", \"f\": \"read\", \"value\": 7}"; }
        seq 200000; echo the cause; say invoke; say ok; sleep 1; seq 200000"#,
    );
    let scenario =
        tidelock_tests::alone("sh", "/scenario/client") + "checks: [{ history: linearizable }]";
    let log = in_report(&bench, &scenario, 1, r##"return texts("#log")[0]"##);
    for part in
        ["the cause", "a read of 7, ok", "check `linearizable`", "the page lacks output of 1 host"]
    {
        assert!(log.as_str().unwrap().contains(part), "no {part:?} in {log}");
    }
}

#[test]
fn a_healing_ends_a_fault_in_its_lane() {
    let scenario = tidelock_tests::alone("sleep", "500")
        + "faults: [{ do: firewall, at: 100s }, { do: heal, at: 200s }]";
    let looks = in_report(
        &Bench::default(),
        &scenario,
        0,
        "return [50, 150, 250].map((time) => look('host', time))",
    );
    assert_eq!(looks, json!(["up", "cut_off", "up"]));
}

#[test]
fn a_large_run_begins_with_the_hosts_that_its_failure_names_and_calls_no_idle_connection_stuck() {
    let scenario = "general: { stop_time: 30s }
hosts:
  client: { processes: [{ path: bash, args: [-c, 'sleep 1; exec 7<>/dev/tcp/relay3/80; sleep 19; echo stalled: through {address:relay17}, relay5 >&2; exit 1'] }] }
  idler: { behind: nat, processes: [{ path: bash, args: [-c, 'sleep 1; exec sleep infinity 7<>/dev/tcp/relay4/80'], expected_final_state: running }] }
  nat: { nat: symmetric }
  relay: { count: 20, processes: [{ path: busybox, args: httpd -f, expected_final_state: running }] }
  other: { count: 25, processes: [{ path: sleep, args: infinity, expected_final_state: running }] }
faults: [{ do: pause, at: 5s, for: 1s..5s, hosts: other }]
measures: { up: { link: up, hosts: client } }";
    let script = r##"
        const lanes = () => [...document.querySelectorAll(".lane")].map((lane) => lane.dataset.host);
        const first = lanes();
        [...document.querySelectorAll("#timeline button")].find((button) => button.textContent === "All hosts").click();
        return [texts("#verdict #named button"), first, lanes().slice(0, 3), lanes().length, texts("#connections h3").slice(1, 4),
            texts("#peers path title").map((text) => text.split(":")[0]), document.querySelectorAll("#measures path").length];"##;
    let bench = Bench::default();
    let near = ["client", "relay17", "relay5"];
    let lists =
        ["Stopped making progress: 0 of 2", "Busiest", "Open and idle, with nothing to deliver: 1"];
    let expected =
        json!([near[1..], near, near, 24, lists, ["client and relay3", "idler and relay4"], 1]);
    assert_eq!(in_report(&bench, scenario, 1, script), expected);

    let page = bench.tidelock("report run --around idler --out -").expect(0);
    let names = bench.json("run/manifest.json")["hosts"].as_array().unwrap().clone();
    let [idler, relay] =
        ["idler", "relay4"].map(|name| names.iter().position(|host| host["name"] == name).unwrap());
    page.says(&format!(r#""near":[{idler},{relay}]"#));
    bench.tidelock("report run --around nobody --out -").expect(2).says("no host named nobody");
}
