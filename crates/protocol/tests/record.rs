//! Any records at all come back as they went in, and any bytes at all are safe to decode.

use proptest::prelude::*;
use tidelock_protocol::record::{
    Arguments, Call, Crossing, Decoder, Dropped, Encoder, Event, Packet, Received, Record,
    Returned, Sent, Stream,
};
use tidelock_protocol::{HostId, Instant};

/// The raw material of a record.
type Makings = (u8, [u64; 12], Vec<u8>);

/// Mostly small, so that predictions are sometimes right.
fn makings() -> impl Strategy<Value = Makings> {
    let number = prop_oneof![0..3_u64, 0..300_u64, any::<u64>(), Just(u64::MAX)];
    let byte = prop_oneof![Just(0), Just(6), Just(17), Just(0x45), Just(0x60), any::<u8>()];
    (0..5_u8, prop::array::uniform12(number), prop::collection::vec(byte, 0..130))
}

fn record((kind, numbers, bytes): &Makings) -> (Instant, Record<'_>) {
    let [at, a, b, c, d, e, ..] = *numbers;
    let (start, end) = (Instant::from_nanos(c), Instant::from_nanos(d));
    let crossing = (e % 3 != 0).then_some(Crossing { start, end });
    let dropped = Dropped::ALL.get(e as usize % 7).copied();
    let (host, process) = (HostId(a as u32), a as u32);
    let record = match kind {
        0 => Record::Call(Call {
            process,
            thread: b as u32,
            number: c as u16,
            arguments: Arguments::new(&numbers[6..][..e as usize % 7]),
            started: end,
            blocked: a % 2 == 0,
            result: [Returned::Value(d), Returned::Errno(d as u16), Returned::Never]
                [b as usize % 3],
            data_hash: (c % 2 == 0).then_some(e as u32),
            text: bytes,
        }),
        1 => Record::ClockReads { thread: process, count: b },
        2 => {
            let packet = Packet::new(bytes);
            Record::Sent(Sent { destination: host, sequence: b, packet, up: crossing, dropped })
        }
        3 => Record::Received(Received {
            source: host,
            sequence: b,
            length: numbers[6] as u16,
            arrival: Instant::from_nanos(numbers[7]),
            down: crossing,
            dropped,
        }),
        _ => Record::Event(Event::Output { process, stream: Stream::Stderr, bytes }),
    };
    (Instant::from_nanos(at), record)
}

fn encode(all: &[Makings]) -> Vec<u8> {
    let (mut encoder, mut out) = (Encoder::new(true), Vec::new());
    all.iter().map(record).for_each(|(at, record)| encoder.encode(at, &record, &mut out));
    out
}

fn assert_round_trip(all: &[Makings]) {
    let encoded = encode(all);
    let (mut decoder, mut rest) = (Decoder::default(), &encoded[..]);
    for expected in all.iter().map(record) {
        let decoded = decoder.decode(&mut rest).unwrap();
        assert_eq!((decoded.at, decoded.record), expected);
    }
    assert!(rest.is_empty());
}

#[test]
fn more_peers_and_calls_than_the_tables_hold_lose_nothing() {
    let makings = |turn: u64| ((turn % 4) as u8, [turn; 12], Vec::new());
    assert_round_trip(&(0..60_000).map(makings).collect::<Vec<_>>());
}

proptest! {
    #[test]
    fn records_come_back(all in prop::collection::vec(makings(), 0..40)) {
        assert_round_trip(&all);
    }

    #[test]
    fn damage_causes_no_panic(
        all in prop::collection::vec(makings(), 1..10),
        changes in prop::collection::vec(any::<(usize, u8)>(), 1..6),
    ) {
        let mut bytes = encode(&all);
        let length = bytes.len();
        changes.iter().for_each(|&(place, byte)| bytes[place % length] = byte);
        let (mut decoder, mut rest) = (Decoder::default(), &bytes[..]);
        while decoder.decode(&mut rest).is_ok() {}
    }
}
