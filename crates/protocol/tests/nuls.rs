//! The short cuts over runs of NULs give what a byte at a time would.

use proptest::prelude::*;
use tidelock_protocol::text::other_readings;
use tidelock_protocol::world::lifecycle::LinePattern;

proptest! {
    #[test]
    fn a_pattern_ends_in_the_same_state(
        transitions in prop::collection::vec(prop::collection::vec(0..3_u16, 2), 3),
        runs in prop::collection::vec((0..2_u8, 0..40_usize), 0..8),
    ) {
        let bytes = Vec::from_iter(runs.into_iter().flat_map(|(byte, length)| vec![byte; length]));
        let step = |state: u16, &byte: &u8| transitions[usize::from(state)][usize::from(byte)];
        let expected = bytes.iter().fold(0, step);
        let pattern = LinePattern { classes: vec![0, 1], transitions, accepts: Vec::new(), cues: Vec::new() };
        prop_assert_eq!(pattern.advance(0, &bytes), expected);
    }
}

#[test]
fn a_line_of_nuls_has_one_for_each_whole_unit() {
    let readings = other_readings(&[0; 41]);
    assert!(readings.iter().flatten().all(|&byte| byte == 0));
    let lengths = Vec::from_iter(readings.iter().map(Vec::len));
    assert_eq!(lengths, [0, 10, 10, 9, 9, 20, 20, 20, 20, 10, 10, 9, 9]);
}
