//! `TCP_USER_TIMEOUT` counts only once Linux has had to try again. The times for `connect` were measured on 6.18.

use tidelock_net::{Error, State};
use tidelock_protocol::Span;

use crate::support::Script;

fn with_timeout(mut script: Script, millis: u64) -> Script {
    script.configure(|options| options.user_timeout = Some(Span::from_millis(millis)));
    script
}

#[track_caller]
fn assert_times_out_after(script: &mut Script, millis: u64) {
    script.wait(millis - 1);
    assert_eq!(script.stack.take_error(script.socket), None);
    script.wait(1);
    assert_eq!(script.stack.take_error(script.socket), Some(Error::TimedOut));
}

#[test]
fn a_connect_lasts_at_least_until_its_first_retransmission() {
    for (timeout, lasts) in [(300, 1000), (1500, 1500), (2500, 2500)] {
        assert_times_out_after(&mut with_timeout(Script::connecting(), timeout), lasts);
    }
}

#[test]
fn data_that_is_acknowledged_within_its_rto_never_times_out() {
    let mut script = with_timeout(Script::established(), 50);
    script.write(10);
    script.expect(&["P. 1:11 ack 1"]);
    script.wait(140);
    script.arrives(". 1 ack 11");
    script.wait(5000);
    assert_eq!(script.states(), [State::Established]);
}

#[test]
fn a_closed_window_counts_from_its_first_probe() {
    let mut script = with_timeout(Script::connecting(), 1000);
    script.wait(100);
    script.arrives("S. 0 ack 1 win 0");
    script.write(10);
    assert_times_out_after(&mut script, 300 + 1000);
}

#[test]
fn a_listeners_handshake_ignores_it() {
    let mut script = with_timeout(Script::listening(1), 500);
    script.arrives("S 0");
    script.expect(&["S. 0 ack 1"]);
    script.wait(5000);
    script.arrives(". 1 ack 1");
    assert!(script.stack.accept(script.socket).is_ok());
}
