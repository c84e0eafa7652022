use tidelock_net::{Error, Events};

use crate::support::Script;

/// Having answered data with data, it delays its acknowledgments.
fn interactive() -> Script {
    let mut script = Script::established();
    script.arrives("P. 1:1001 ack 1");
    script.expect(&[". 1 ack 1001"]);
    script.write(10);
    script.sent();
    script.arrives(". 1001 ack 11");
    script
}

#[test]
fn a_lone_segment_is_acknowledged_after_40_milliseconds() {
    let mut script = interactive();
    script.arrives("P. 1001:2001 ack 11");
    script.expect_after(40, &[". 11 ack 2001"]);
}

#[test]
fn a_second_full_segment_is_acknowledged_at_once() {
    let mut script = interactive();
    script.arrives(". 1001:2001 ack 11");
    script.expect(&[]);
    script.arrives(". 2001:3001 ack 11");
    script.expect(&[". 11 ack 3001"]);
}

#[test]
fn reading_acknowledges_a_message_that_no_reply_will_follow() {
    let mut script = Script::established();
    for start in (1..400).step_by(10) {
        script.arrives(&format!("P. {start}:{} ack 1", start + 10));
        assert_eq!(script.read(), Ok(10));
        script.expect(&[&format!(". 1 ack {}", start + 10)]);
    }
}

#[test]
fn in_an_exchange_reading_acknowledges_only_a_second_short_message() {
    let mut script = interactive();
    script.arrives("P. 1001:1011 ack 11");
    assert_eq!(script.read(), Ok(1010));
    script.expect(&[]);
    script.arrives("P. 1011:1021 ack 11");
    script.expect(&[]);
    assert_eq!(script.read(), Ok(10));
    script.expect(&[". 11 ack 1021"]);
}

#[test]
fn a_reply_carries_the_acknowledgment() {
    let mut script = interactive();
    script.arrives("P. 1001:1011 ack 11");
    script.write(10);
    script.expect(&["P. 11:21 ack 1011"]);
    script.expect_after(100, &[]);
}

#[test]
fn early_segments_are_reported_latest_first() {
    let mut script = Script::established();
    script.arrives(". 1001:2001 ack 1");
    script.arrives(". 3001:4001 ack 1");
    script.arrives(". 2001:2501 ack 1");
    script.expect(&[
        ". 1 ack 1 sack 1001:2001",
        ". 1 ack 1 sack 3001:4001 sack 1001:2001",
        ". 1 ack 1 sack 1001:2501 sack 3001:4001",
    ]);
    assert_eq!(script.read(), Err(Error::WouldBlock));
    script.arrives(". 1:1001 ack 1");
    script.expect(&[". 1 ack 2501 sack 3001:4001"]);
    assert_eq!(script.read(), Ok(2500));
}

#[test]
fn a_duplicate_is_reported_once() {
    let mut script = Script::established();
    script.arrives(". 1:1001 ack 1");
    script.sent();
    script.arrives(". 1:1001 ack 1");
    script.expect(&[". 1 ack 1001 sack 1:1001"]);
    script.arrives(". 1001:2001 ack 1");
    script.expect(&[". 1 ack 2001"]);
}

#[test]
fn an_early_fin_waits_for_the_data() {
    let mut script = Script::established();
    script.arrives("F. 11 ack 1");
    script.expect(&[". 1 ack 1 sack 11:12"]);
    assert_eq!(script.read(), Err(Error::WouldBlock));
    script.arrives(". 1:11 ack 1");
    script.expect(&[". 1 ack 12"]);
    assert_eq!([script.read(), script.read()], [Ok(10), Ok(0)]);
}

#[test]
fn reading_reopens_a_closed_window() {
    let mut script = Script::bound();
    script.configure(|options| options.receive_buffer_bytes = Some(4000));
    _ = script.connect();
    script.sent();
    script.arrives("S. 0 ack 1");
    script.arrives(". 1:3501 ack 1");
    script.expect(&[". 1 ack 3001 win 0"]);
    script.arrives(". 3000 ack 1");
    script.expect(&[". 1 ack 3001 win 0"]);
    assert_eq!(script.read(), Ok(3000));
    script.expect(&[". 1 ack 3001"]);
}

#[test]
fn every_arrival_is_an_event() {
    let mut script = Script::established();
    script.stack.next_event();
    for line in ["P. 1:11 ack 1", "P. 11:21 ack 1"] {
        script.arrives(line);
        assert_eq!(script.stack.next_event(), Some((script.socket, Events::READABLE)));
        assert_eq!(script.stack.next_event(), None);
    }
}

#[test]
fn a_read_stops_at_the_urgent_byte_and_then_skips_it() {
    let mut script = Script::established();
    script.arrives("U. 1:11 ack 1 urg 4");
    assert!(script.stack.readiness(script.socket).contains(Events::URGENT));
    assert_eq!(script.read(), Ok(3));
    assert!(script.stack.at_urgent_mark(script.socket));
    assert_eq!(script.stack.receive_urgent(script.socket, false), Ok(Some(0)));
    assert_eq!(script.stack.receive_urgent(script.socket, false), Err(Error::Invalid));
    assert_eq!(script.read(), Ok(6));
}

#[test]
fn a_segment_from_before_the_sequence_wrapped_is_refused() {
    let mut script = Script::established();
    script.wait(5000);
    script.arrives("P. 1:11 ack 1");
    script.write(10);
    script.sent();
    script.arrives("P. 11:21 ack 11 ts 200");
    script.expect(&[". 11 ack 11"]);
    assert_eq!((script.read(), script.info().unacknowledged), (Ok(10), 1));
    script.arrives("P. 1:11 ack 1 ts 200");
    script.expect(&[". 11 ack 11 sack 1:11"]);
}

#[test]
fn a_connection_outlasts_the_wrapping_of_timestamps() {
    let mut script = Script::established();
    script.wait(30 * 24 * 3600 * 1000);
    script.arrives("P. 1:11 ack 1");
    assert_eq!(script.read(), Ok(10));
}
