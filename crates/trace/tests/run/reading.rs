//! The views of a run, and their filters.

use std::fs;
use std::io::Write;
use std::process::Command;

use serde_json::{Value, json};
use tidelock_protocol::record::Event;
use tidelock_protocol::record::{Call, DataHash, Record, Returned};
use tidelock_trace::show::{self, Style};
use tidelock_trace::{Connection, Difference, Filter, Result, diff};

use crate::fixture::*;

fn printed(print: impl FnOnce(&mut dyn Write) -> Result<()>) -> String {
    let mut out = Vec::new();
    print(&mut out).unwrap();
    String::from_utf8(out).unwrap()
}

fn objects(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn syscalls_read_like_strace() {
    let stored = Script::chat(false).store();
    let run = &stored.open();
    let list = |filter, style| printed(|out| show::syscalls(run, &filter, signatures, style, out));
    assert_eq!(
        list(Filter { from: millis(1), ..Filter::default() }, Style::Text),
        r#"0.001000000s alice [1000] openat(AT_FDCWD, "/etc/\"x\"", 0x80000) = -1 ENOENT
0.031000000s bob [1000] read(3, 0x7fff00001000, 512) = 5 #feed <0.026000000s>
0.060000000s alice [1000] +++ exited with 3 +++
"#
    );
    let names = |filter| -> Vec<Value> {
        objects(&list(filter, Style::Json)).iter().map(|row| row["name"].clone()).collect()
    };
    assert_eq!(names(Filter::default()), ["openat", "read"]);
    assert_eq!(names(Filter { hosts: vec![BOB], ..Filter::default() }), ["read"]);
    assert_eq!(names(Filter { calls: vec![257], ..Filter::default() }), ["openat"]);
    assert_eq!(names(Filter { descriptor: Some(3), ..Filter::default() }), ["read"]);
    assert!(names(Filter { process: Some(7), ..Filter::default() }).is_empty());
}

#[test]
fn packets_join_both_ends() {
    let stored = Script::chat(false).store();
    let run = &stored.open();
    let rows = |filter| objects(&printed(|out| show::packets(run, &filter, Style::Json, out)));
    let fields = "src dst bytes up_start_ns up_end_ns down_start_ns down_end_ns dropped";
    let pick = |row: &Value| fields.split(' ').map(|name| row[name].clone()).collect::<Value>();
    assert_eq!(
        rows(Filter::default()).iter().map(pick).collect::<Value>(),
        json!([
            ["alice", "bob", 44, 10_000_000, 10_044_000, 30_044_000, 30_088_000, null],
            ["carol", "bob", 44, 11_000_000, 11_044_000, null, null, "loss"],
            ["bob", "alice", 44, 32_000_000, 32_044_000, 52_044_000, 52_088_000, null],
        ])
    );
    let all = rows(Filter::default());
    assert_eq!(rows(Filter { hosts: vec![BOB], ..Filter::default() }), all);
    assert_eq!(rows(Filter { hosts: vec![CAROL], ..Filter::default() }), all[1..2]);
    assert_eq!(rows(Filter { to: millis(10), ..Filter::default() }), all[..1]);
    for text in ["alice,bob:41001", "11.0.0.1:41000", ":41000"] {
        let connection = Some(Connection::parse(run, text).unwrap());
        assert_eq!(
            rows(Filter { connection, ..Filter::default() }),
            [&all[0], &all[2]].map(Value::clone)
        );
    }
}

#[test]
fn a_time_range_is_read_without_the_blocks_before_it() {
    let stored = crate::writing::busy(false).store();
    let late = Filter { hosts: vec![ALICE], from: millis(79_000), ..Filter::default() };
    let list = |run| printed(|out| show::syscalls(&run, &late, signatures, Style::Json, out));
    let rows = objects(&list(stored.open()));
    assert_eq!(
        (rows.len(), &rows[0]["result"], &rows[0]["record"]),
        (500, &json!(39_500), &json!(79_001))
    );

    let path = stored.path.join("trace/blocks");
    let mut blocks = fs::read(&path).unwrap();
    let third = blocks.len() / 3;
    blocks[..third].fill(0);
    fs::write(&path, blocks).unwrap();
    assert_eq!(objects(&list(stored.open())), rows);
    assert!(stored.open().records(ALICE).read().is_err());
}

#[test]
fn output_is_merged_in_whole_lines() {
    let stored = Script::chat(false).store();
    assert_eq!(
        printed(|out| show::output(&stored.open(), &Filter::default(), Style::Text, out)),
        "0.003000000s bob [1000] stdout: listening\n0.004000000s alice [1000] stdout: hello\n"
    );
}

#[test]
fn faults_of_hosts_and_of_links_are_listed_together() {
    let mut script = Script::chat(false);
    script.event(BOB, millis(70), Event::Fault { text: "crash" });
    let (stored, filter) = (script.store(), Filter { hosts: vec![BOB], ..Filter::default() });
    assert_eq!(
        printed(|out| show::faults(&stored.open(), &filter, Style::Text, out)),
        "0.070000000s bob crash\n1000.000000000s bob uplink 4000000 bit/s, downlink 4000000 bit/s\n"
    );
}

#[test]
fn diff_finds_the_earliest_difference_on_any_host() {
    let with = |carol: &[u8], alice: &[u8], payloads| {
        let mut script = Script::chat(payloads);
        script.print(CAROL, millis(70), carol);
        script.print(ALICE, millis(80), alice);
        script.store()
    };
    let first = with(b"a", b"b", false);
    let against = |other: Stored| diff(&first.open(), &other.open(), signatures).unwrap();
    assert_eq!(against(with(b"a", b"b", true)), None);
    let Some(Difference::Record(parting)) = against(with(b"A", b"B", true)) else { panic!() };
    assert_eq!((&*parting.host, parting.number, parting.hosts_differing), ("carol", 2, 2));
    assert!(parting.next[1].as_ref().unwrap().contains("stdout: \"A\""));
    let Some(Difference::Record(parting)) = against(Script::chat(false).store()) else { panic!() };
    assert_eq!((parting.at, &parting.next[1]), (millis(70), &None));
}

#[test]
fn diff_names_the_call_whose_data_differs_or_else_says_how_near_it_gets() {
    let with = |hash| {
        let mut script = Script::new(false);
        for turn in 1..5000 {
            let data_hash = Some(DataHash(if turn == 3000 { hash } else { turn }));
            let call = Call { data_hash, ..read_call(millis(turn), 3, Returned::Value(5)) };
            script.record(BOB, millis(turn), Record::Call(call));
        }
        script.store()
    };
    let against = |hash| diff(&with(1).open(), &with(hash).open(), signatures).unwrap().unwrap();
    assert!(matches!(against(2), Difference::Record(it) if it.number == 3000));
    let Difference::Data { host, records, times } = against(1 | 1 << 40) else { panic!() };
    assert!(host == "bob" && records.contains(&3000) && times.contains(&millis(3000)));
    assert!(records.count() < 1500);
}

#[test]
fn diff_shows_a_field_that_lines_leave_out_if_only_that_differs() {
    let [first, second] = [7, 8].map(|work| {
        let (mut script, event) =
            (Script::new(false), Event::Counted { process: 1, thread: 1, work, backtrace: "" });
        script.record(BOB, millis(1), Record::Event(event));
        script.store()
    });
    let found = diff(&first.open(), &second.open(), signatures).unwrap();
    let Some(Difference::Record(parting)) = found else { panic!("{found:?}") };
    let [first, second] = parting.next.map(Option::unwrap);
    assert!(first.contains("work: 7") && second.contains("work: 8"), "{first}\n{second}");
}

#[test]
fn perfetto_gets_a_slice_for_each_call_and_crossing() {
    let stored = Script::chat(false).store();
    let text = printed(|out| show::perfetto(&stored.open(), &Filter::default(), signatures, out));
    let trace: Value = serde_json::from_str(&text).unwrap();
    let events = trace["traceEvents"].as_array().unwrap();
    assert_eq!(events.iter().filter(|event| event["ph"] == "X").count(), 2 + 5);
    let read = events.iter().find(|event| event["name"] == "read").unwrap();
    assert_eq!((read["ts"].as_f64(), read["dur"].as_f64()), (Some(5000.0), Some(26_000.0)));
}

#[test]
fn tshark_reads_the_capture_without_complaint() {
    // A checksum's status is 1 if it is good, and 2 if the capture is too short to tell.
    for (payloads, status) in [(true, 1), (false, 2)] {
        let stored = Script::chat(payloads).store();
        let path = stored.scratch.path().join("bob.pcap");
        let filter = Filter { hosts: vec![BOB], ..Filter::default() };
        show::pcap(&stored.open(), &filter, &mut fs::File::create(&path).unwrap()).unwrap();
        let fields = "frame.time_epoch ip.checksum.status tcp.checksum.status tcp.len _ws.expert";
        let output = Command::new("tshark")
            .args(["-o", "ip.check_checksum:TRUE", "-o", "tcp.check_checksum:TRUE", "-Tfields"])
            .args(fields.split(' ').flat_map(|field| ["-e", field]))
            .arg("-r")
            .arg(&path)
            .output()
            .expect("this test needs tshark");
        assert!(output.status.success());
        assert_eq!(
            String::from_utf8(output.stdout).unwrap(),
            format!(
                "946684800.030088000\t1\t{status}\t4\t\n946684800.032000000\t1\t{status}\t4\t\n"
            )
        );
    }
}
