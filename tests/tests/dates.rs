//! `general.date`: what clocks, files and captures say, and what `init`, `import` and stored runs give it.

use std::fs;
use std::process::Command;

use tidelock_tests::imports::with_input;
use tidelock_tests::{Bench, edited, execute};

/// Prints the time, and that of a file of the machine, of the scenario and of Tidelock's own making.
const SCENARIO: &str = "general: { stop_time: 9s, faults_after: host }
hosts:
  host:
    processes:
      - path: sh
        args: [-c, 'date -u +%FT%T; stat -c %y /bin/sh /scenario/scenario.yaml /etc/hosts | cut -c-10 | uniq']
faults: [{ do: pause, at: 5s, for: 1s, must_strike: false }]";

fn dated(date: &str) -> String {
    edited(SCENARIO, &[("stop_time", &format!("date: {date}, stop_time"))])
}

fn today() -> String {
    execute(Command::new("date").args(["-u", "+%F"])).stdout.trim().into()
}

fn date_in(scenario: &str) -> &str {
    let line = scenario.lines().find_map(|line| line.trim().strip_prefix("date: "));
    line.expect(scenario).split(' ').next().unwrap().trim_matches('\'')
}

#[test]
fn clocks_start_at_the_date_and_files_are_a_day_older() {
    for (scenario, expected) in [
        (SCENARIO.into(), "2027-01-01T00:00:00\n2026-12-31\n"),
        (dated("2038-01-19 05:14:07 +02:00"), "2038-01-19T03:14:07\n2038-01-18\n"),
        (dated("1971-01-01"), "1971-01-01T00:00:00\n1970-12-31\n"),
        (SCENARIO.replace("9s", "9s, defaults: shadow"), "2000-01-01T00:00:00\n1999-12-31\n"),
    ] {
        let bench = Bench::default();
        bench.run(&scenario, "run", "").expect(0);
        assert_eq!(bench.output("run", "host", "stdout"), expected);
        let written = bench.tidelock("trace scenario run").expect(0).stdout;
        bench.run(&written, "written", "").expect(0);
        assert_eq!(bench.output("written", "host", "stdout"), expected);
    }
}

#[test]
fn the_calendar_goes_on_through_a_power_cut_and_captures_follow_it() {
    let bench = Bench::default();
    let scenario = "general: { date: 2031-05-06, stop_time: 9s }
hosts:
  host: { user: root, processes: [{ path: sh, args: [-c, 'date +%F:%S; busybox ping -c1 peer >&2; sleep 5'] }] }
  peer: {}
faults: [{ do: crash, at: 2s, for: 1s, hosts: host }]";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "2031-05-06:00\n2031-05-06:03\n");
    bench.tidelock("trace packets run --pcap capture").expect(0);
    let first_packets_seconds = &fs::read(bench.path("capture")).unwrap()[24..28];
    assert_eq!(first_packets_seconds, 1_935_792_000_u32.to_le_bytes());
}

#[test]
fn a_certificate_that_is_not_valid_yet_leads_to_the_date() {
    let bench = Bench::default();
    let make = "req -x509 -newkey ed25519 -nodes -subj /CN=test -days 30 -keyout key -out made.pem";
    execute(Command::new("openssl").args(make.split(' ')).current_dir(bench.path(""))).expect(0);
    let verifying = |date: &str| {
        format!(
            "general: {{ stop_time: 1s, date: {date} }}
hosts: {{ host: {{ processes: [{{ path: openssl, args: verify -CAfile /scenario/made.pem /scenario/made.pem }}] }} }}"
        )
    };
    bench.run(&verifying("2020-01-01"), "early", "").expect(1).says("`general.date`");
    bench.run(&verifying(&format!("{} 23:59:59", today())), "late", "").expect(0);
}

#[test]
fn init_and_import_write_today_unless_an_image_is_newer() {
    let bench = with_input("services: { app: { image: tools, command: [sleep, '1'] } }");
    let first_day = today();
    bench.tidelock("init first").expect(0);
    let of_init = fs::read_to_string(bench.path("first/scenario.yaml")).unwrap();
    for scenario in [of_init, bench.import_input()] {
        assert!([&first_day, &today()].contains(&&date_in(&scenario).into()), "{scenario}");
    }

    let imported_with = |created: &str| {
        let bench = Bench::default();
        bench.build_image("app:latest", &[&tidelock_tests::images::Layer::base().finish()], &[]);
        let arguments = ["config", "--image", "app:latest", "--created", created];
        execute(Command::new("umoci").args(arguments).current_dir(bench.path(""))).expect(0);
        bench.write("input.yaml", "services: { app: { image: app, command: [sleep, '1'] } }");
        date_in(&bench.import_input()).to_owned()
    };
    assert_eq!(imported_with("2090-03-04T05:06:07.123456789Z"), "2090-03-04T06:00:00Z");
    assert!(imported_with("1970-01-01T00:00:00Z") >= first_day);
}

#[test]
fn a_run_that_was_stored_with_no_date_keeps_the_year_2000() {
    let bench = Bench::with_sample(9);
    // Another build's digest need not hold.
    bench.tidelock("replay bundles/chaos --out again");
    assert_eq!(
        bench.json("again/manifest.json")["settings"]["date_ns"],
        946_684_800 * 10_u64.pow(9)
    );
    for run in ["runs/faults", "again"] {
        let written = bench.tidelock(&format!("trace scenario {run}")).expect(0).stdout;
        assert_eq!(date_in(&written), "2000-01-01");
    }
}
