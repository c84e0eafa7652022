use crate::support::Script;

/// Ten segments are in flight since 100 ms, and ten more wait.
fn with_a_full_window() -> Script {
    let mut script = Script::established();
    script.write(20_000);
    assert_eq!(script.sent().len(), 10);
    script.wait(100);
    script
}

#[test]
fn slow_start_sends_two_for_each_one_acknowledged() {
    let mut script = with_a_full_window();
    script.arrives(". 1 ack 1001");
    script.expect(&[". 10001:11001 ack 1", ". 11001:12001 ack 1"]);
}

#[test]
fn nagle_holds_a_second_short_segment() {
    let mut script = Script::established();
    script.write(10);
    script.expect(&["P. 1:11 ack 1"]);
    script.write(10);
    script.write(10);
    script.expect(&[]);
    script.arrives(". 1 ack 11");
    script.expect(&["P. 11:31 ack 1"]);
    script.write(10);
    script.configure(|options| options.no_delay = true);
    script.expect(&["P. 31:41 ack 1"]);
}

#[test]
fn a_cork_holds_a_short_segment_for_200_milliseconds() {
    let mut script = Script::established();
    script.configure(|options| options.cork = true);
    script.write(1500);
    script.expect(&[". 1:1001 ack 1"]);
    script.arrives(". 1 ack 1001");
    script.expect_after(200, &["P. 1001:1501 ack 1"]);
    script.write(10);
    script.expect(&[]);
    script.configure(|options| options.cork = false);
    script.expect(&["P. 1501:1511 ack 1"]);
}

#[test]
fn three_later_segments_prove_a_loss() {
    let mut script = with_a_full_window();
    script.arrives(". 1 ack 1 sack 1001:3001");
    script.expect(&[". 10001:11001 ack 1", ". 11001:12001 ack 1"]);
    script.arrives(". 1 ack 1 sack 1001:4001");
    script.expect(&[". 1:1001 ack 1"]);
    assert_eq!(script.info().ca_state, 3);
    script.wait(100);
    script.arrives(". 1 ack 12001");
    assert_eq!((script.info().ca_state, script.info().ssthresh), (0, 7));
}

#[test]
fn one_later_segment_proves_a_loss_after_a_quarter_round_trip() {
    let mut script = Script::established();
    script.write(2000);
    script.sent();
    script.wait(100);
    script.arrives(". 1 ack 1 sack 1001:2001");
    script.expect_after(25, &[". 1:1001 ack 1"]);
}

#[test]
fn a_lost_retransmission_needs_no_timeout() {
    let mut script = with_a_full_window();
    script.arrives(". 1 ack 1 sack 1001:10001");
    assert_eq!(script.sent()[0], ". 1:1001 ack 1");
    script.wait(100);
    script.arrives(". 1 ack 1 sack 1001:12001");
    assert_eq!(script.sent()[0], ". 1:1001 ack 1");
}

#[test]
fn a_silent_tail_is_probed_then_timed_out() {
    let mut script = Script::established();
    script.write(3000);
    script.sent();
    script.expect_after(202, &["P. 2001:3001 ack 1"]);
    for millis in [300, 600, 1200] {
        script.expect_after(millis, &[". 1:1001 ack 1"]);
    }
    script.wait(100);
    script.arrives(". 1 ack 1001");
    script.expect(&[". 1001:2001 ack 1", "P. 2001:3001 ack 1"]);
}

#[test]
fn a_needless_timeout_is_undone() {
    let mut script = with_a_full_window();
    script.expect_after(102, &[". 10001:11001 ack 1"]);
    script.expect_after(300, &[". 1:1001 ack 1"]);
    assert_eq!(script.info().cwnd, 1);
    script.arrives(". 1 ack 1001 echo 100");
    assert_eq!(script.sent()[0], ". 11001:12001 ack 1");
    assert!(script.info().cwnd >= 10);
}

#[test]
fn a_closed_window_is_probed_for_as_long_as_the_peer_answers() {
    let mut script = Script::connecting();
    script.wait(100);
    script.arrives("S. 0 ack 1 win 2000");
    script.write(3000);
    assert_eq!(script.sent().len(), 2);
    script.wait(100);
    script.arrives(". 1 ack 2001 win 0");
    for doublings in 0..30 {
        script.expect_after((300 << doublings).min(120_000), &[". 2000 ack 1"]);
        script.arrives(". 1 ack 2001 win 0");
    }
    script.arrives(". 1 ack 2001 win 2000");
    script.expect(&["P. 2001:3001 ack 1"]);
}

#[test]
fn an_idle_connection_starts_slowly_again() {
    let mut script = with_a_full_window();
    script.arrives(". 1 ack 10001");
    script.sent();
    script.wait(100);
    script.arrives(". 1 ack 20001");
    assert!(script.info().cwnd >= 20);
    script.wait(5000);
    script.write(20_000);
    assert_eq!(script.sent().len(), 10);
}

#[test]
fn a_sack_that_measures_the_round_trip_ends_the_backoff() {
    let mut script = Script::established();
    script.write(3000);
    for _ in 0..50 {
        script.sent();
        script.wait(100);
    }
    assert!(script.info().backoff >= 3);
    script.arrives(". 1 ack 1 sack 1001:2001");
    assert_eq!(script.info().backoff, 0);
}
