use tidelock_net::{Error, Events, Family, Protocol, Shutdown, State};
use tidelock_protocol::Span;

use crate::support::{Bytes, Script, address};

#[test]
fn the_first_to_close_holds_its_port_for_a_minute() {
    let mut script = Script::established();
    script.close();
    script.expect(&["F. 1 ack 1"]);
    script.arrives("F. 1 ack 2");
    script.expect(&[". 2 ack 2"]);
    script.wait(10_000);
    script.arrives("F. 1 ack 2");
    script.expect(&[". 2 ack 2"]);
    script.wait(59_999);
    assert_eq!((script.states(), script.can_bind()), (vec![State::TimeWait], false));
    script.wait(1);
    assert_eq!((script.states(), script.can_bind()), (vec![], true));
}

#[test]
fn the_second_to_close_may_go_on_sending() {
    let mut script = Script::established();
    script.arrives("F. 1 ack 1");
    script.expect(&[". 1 ack 2"]);
    assert_eq!(script.read(), Ok(0));
    let half_closed = Events::READABLE | Events::WRITABLE | Events::READ_HANG_UP;
    assert_eq!(script.stack.readiness(script.socket), half_closed);
    script.write(10);
    script.close();
    script.expect(&["FP. 1:11 ack 2"]);
    script.arrives(". 2 ack 12");
    assert_eq!(script.states(), []);
}

#[test]
fn fins_may_cross() {
    let mut script = Script::established();
    script.close();
    script.expect(&["F. 1 ack 1"]);
    script.arrives("F. 1 ack 1");
    assert_eq!(script.states(), [State::Closing]);
    script.arrives(". 2 ack 2");
    assert_eq!(script.states(), [State::TimeWait]);
}

#[test]
fn an_orphans_hundred_seconds_count_from_its_first_retransmission() {
    let mut script = Script::established();
    script.write(10);
    script.sent();
    // One long round trip takes the RTO to 40 s.
    script.wait(35_000);
    script.sent();
    script.arrives(". 1 ack 11 echo 100");
    let rto = script.info().rto;
    assert!(rto * 2 < Span::from_secs(102) && Span::from_secs(103) < rto * 3, "{rto}");
    script.close();
    script.expect(&["F. 11 ack 1"]);
    let sends = |_: &u32| {
        script.wait(1000);
        !script.sent().is_empty()
    };
    let seconds: Vec<u32> = (1..600).filter(sends).collect();
    assert!(seconds.last().is_some_and(|&last| last > 103), "{seconds:?}");
    assert_eq!(script.states(), []);
}

#[test]
fn only_an_orphan_gives_up_waiting_for_a_fin() {
    let mut script = Script::established();
    script.stack.shutdown(script.now, script.socket, Shutdown::Write).unwrap();
    script.expect(&["F. 1 ack 1"]);
    script.arrives(". 1 ack 2");
    script.wait(600_000);
    assert_eq!(script.states(), [State::FinWait2]);
    script.close();
    script.wait(60_000);
    assert_eq!(script.states(), []);
}

#[test]
fn closing_with_unread_data_resets() {
    let mut script = Script::established();
    script.arrives("P. 1:11 ack 1");
    script.close();
    script.expect(&["R. 1 ack 11"]);
}

#[test]
fn closing_without_lingering_resets() {
    let mut script = Script::established();
    script.configure(|options| options.linger = Some(Span::ZERO));
    script.close();
    script.expect(&["R. 1 ack 1"]);
}

#[test]
fn data_for_an_orphan_is_reset() {
    let mut script = Script::established();
    script.close();
    script.expect(&["F. 1 ack 1"]);
    script.arrives("P. 1:11 ack 2");
    script.expect(&["R 2"]);
    assert_eq!(script.states(), []);
}

#[test]
fn a_reset_must_be_exact_and_comes_after_the_data() {
    let mut script = Script::established();
    script.arrives("P. 1:11 ack 1");
    script.sent();
    script.arrives("R 500");
    script.expect(&[". 1 ack 11"]);
    script.arrives("R 11");
    assert_eq!(
        [script.read(), script.read(), script.read()],
        [Ok(10), Err(Error::ConnectionReset), Ok(0)]
    );
    assert_eq!(script.stack.write(script.now, script.socket, b"x"), Err(Error::BrokenPipe));
}

#[test]
fn a_new_syn_ends_time_wait() {
    let mut script = Script::listening(1);
    script.arrives("S 0");
    script.sent();
    script.arrives(". 1 ack 1");
    let (accepted, _) = script.stack.accept(script.socket).unwrap();
    script.stack.close(script.now, accepted);
    script.sent();
    script.arrives("F. 1 ack 2");
    script.sent();
    script.arrives("S 5000");
    script.expect(&["S. 0 ack 5001"]);
}

#[test]
fn keepalive_finds_a_dead_peer() {
    let mut script = Script::established();
    script.configure(|options| (options.keepalive, options.keepalive_probes) = (true, 2));
    script.expect_after(7_200_000, &[". 0 ack 1"]);
    script.arrives(". 1 ack 1");
    script.expect_after(7_200_000, &[". 0 ack 1"]);
    script.expect_after(75_000, &[". 0 ack 1"]);
    script.expect_after(75_000, &["R. 1 ack 1"]);
    assert_eq!(script.read(), Err(Error::TimedOut));
}

/// Its echo of our clock is as old as the peer's silence, and would pass for a round trip.
#[test]
fn a_keepalive_is_answered_but_acknowledges_nothing() {
    let mut script = Script::established();
    script.write(10);
    script.expect(&["P. 1:11 ack 1"]);
    script.arrives(". 0 ack 11");
    script.expect(&[". 11 ack 1"]);
    script.wait(5000);
    assert!(!script.sent().is_empty(), "the data is sent again");
}

#[test]
fn unacknowledged_data_times_out() {
    // The user's timeout counts from the first RTO, which follows a loss probe.
    for (user_timeout, millis) in [(None, 924_600), (Some(Span::from_secs(5)), 600 + 5000)] {
        let mut script = Script::established();
        script.configure(|options| options.user_timeout = user_timeout);
        script.write(10);
        script.sent();
        script.wait(millis - 1);
        assert_eq!(script.read(), Err(Error::WouldBlock));
        script.wait(1);
        assert_eq!(script.read(), Err(Error::TimedOut));
    }
}

#[test]
fn an_orphan_stops_retransmitting_after_a_hundred_seconds() {
    let mut script = Script::established();
    script.write(10);
    script.close();
    script.expect(&["FP. 1:11 ack 1"]);
    let sends = |_: &u32| {
        script.wait(100);
        !script.sent().is_empty()
    };
    let tenths: Vec<u32> = (1..1600).filter(sends).collect();
    assert_eq!((tenths.last(), script.states()), (Some(&768), vec![]));
}

#[test]
fn only_an_orphan_gives_up_on_a_window_that_stays_closed() {
    for (closes, states) in [(false, vec![State::Established]), (true, vec![])] {
        let mut script = Script::established();
        script.configure(|options| options.send_buffer_bytes = Some(100_000));
        script.write(60_010);
        for acknowledged in (1..=60).map(|segments| segments * 1000 + 1) {
            script.sent();
            script.arrives(&format!(". 1 ack {acknowledged} win 0"));
        }
        if closes {
            script.close();
        }
        for _ in 0..600 {
            script.wait(1000);
            if !script.sent().is_empty() {
                script.arrives(". 1 ack 60001 win 0");
            }
        }
        assert_eq!(script.states(), states);
    }
}

#[test]
fn an_orphan_that_may_not_wait_for_a_fin_resets() {
    let mut script = Script::established();
    script.configure(|options| options.fin_timeout = Span::ZERO);
    script.close();
    script.expect(&["F. 1 ack 1"]);
    script.arrives(". 1 ack 2");
    script.wait(0);
    script.expect(&["R. 2 ack 1"]);
}

#[test]
fn a_socket_with_a_fixed_port_dials_again_through_time_wait() {
    let mut script = Script::established();
    script.configure(|options| options.reuse_address = true);
    script.close();
    script.sent();
    script.arrives("F. 1 ack 2");
    script.expect(&[". 2 ack 2"]);
    script.socket = script.stack.open(Family::V4, Protocol::Tcp);
    script.configure(|options| options.reuse_address = true);
    script.stack.bind(script.socket, address("11.0.0.1:80")).unwrap();
    assert_eq!(script.connect(), Err(Error::InProgress));
    script.expect(&["S 0"]);
    assert_eq!(script.states(), [State::SynSent]);
}
