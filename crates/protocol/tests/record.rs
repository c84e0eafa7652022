//! Any records at all come back as they went in, and any bytes at all are safe to decode.

use proptest::prelude::*;
use tidelock_protocol::record::{
    Arguments, Call, Chunk, Counts, Crossing, DataHash, Decoder, Dropped, Encoder, Event, Frame,
    Packet, Received, Record, Returned, Sent, Stream,
};
use tidelock_protocol::{HostId, Instant, Span};

/// The raw material of a record.
type Makings = (u8, [u64; 12], Vec<u8>);

/// Mostly small, so that predictions are sometimes right.
fn makings() -> impl Strategy<Value = Makings> {
    let milliseconds = (0..3_u64).prop_map(|count| count * 1_000_000);
    let number = prop_oneof![0..3_u64, 0..300_u64, milliseconds, any::<u64>(), Just(u64::MAX)];
    let byte = prop_oneof![Just(0), Just(6), Just(17), Just(0x45), Just(0x60), any::<u8>()];
    let segment = (prop::array::uniform12(0..2_u8), 0..3_usize)
        .prop_map(|(numbers, bytes)| segment(numbers, &[7; 2][..bytes]));
    let bytes = prop_oneof![prop::collection::vec(byte, 0..130), segment];
    (0..5_u8, prop::array::uniform12(number), bytes)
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
            data_hash: (c % 2 == 0).then_some(DataHash(e)),
            other_hash: e as u16 >> (c % 16),
            text: bytes,
        }),
        1 => Record::ClockReads { thread: process, count: b },
        2 => {
            let packet = Packet::new(bytes);
            Record::Sent(Sent { destination: host, sequence: b, packet, up: crossing, dropped })
        }
        3 => Record::Received(Received {
            source: host,
            ports: [numbers[8] as u16, numbers[9] as u16],
            sequence: b,
            length: numbers[6] as u16,
            arrival: Instant::from_nanos(numbers[7]),
            down: crossing,
            dropped,
        }),
        _ => {
            Record::Event(Event::Output { process, writer: process, stream: Stream::Stderr, bytes })
        }
    };
    (Instant::from_nanos(at), record)
}

fn encode(all: &[Makings]) -> Vec<u8> {
    let (mut encoder, mut out) = (Encoder::new(true), Vec::new());
    all.iter().map(record).for_each(|(at, record)| encoder.encode(at, &record, &mut out));
    encoder.finish(&mut out);
    out
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| Frame::take(&mut bytes).unwrap()))
}

/// A TCP segment over IPv4, with timestamps.
fn segment(numbers: [u8; 12], payload: &[u8]) -> Vec<u8> {
    let mut bytes = [&[0; 52], payload].concat();
    (bytes[0], bytes[9], bytes[32]) = (0x45, 6, 0x80);
    bytes[40..44].copy_from_slice(&[1, 1, 8, 10]);
    for (place, number) in [3, 19, 21, 23, 24, 27, 31, 33, 35, 44, 47, 51].into_iter().zip(numbers)
    {
        bytes[place] = number;
    }
    bytes
}

fn assert_round_trip(all: &[Makings]) {
    let encoded = encode(all);
    let (mut decoder, mut expected) = (Decoder::default(), all.iter().map(record));
    for frame in frames(&encoded) {
        decoder.load(&frame.chunk);
        let (mut events, mut counts) = (frame.events(), Counts::default());
        for (at, record) in expected.by_ref().take(frame.label.records as usize) {
            let decoded = decoder.decode().unwrap();
            assert_eq!((decoded.at, decoded.record.stored()), (at, record.stored()));
            assert!((frame.label.earliest..=frame.label.latest).contains(&at));
            counts.count(&record);
            match (record, decoded.record) {
                (Record::Sent(sent), Record::Sent(found)) => {
                    assert_eq!(found.packet.payload(), sent.packet.payload());
                }
                (Record::Event(event), _) => assert_eq!(events.next(), Some(Ok((at, event)))),
                _ => {}
            }
        }
        assert_eq!((decoder.has_more(), events.next(), frame.label.counts), (false, None, counts));
    }
    assert_eq!(expected.next(), None);
}

#[test]
fn more_peers_and_calls_than_the_tables_hold_lose_nothing() {
    let makings = |turn: u64| ((turn % 4) as u8, [turn; 12], Vec::new());
    assert_round_trip(&(0..60_000).map(makings).collect::<Vec<_>>());
}

#[test]
fn numbers_of_every_length_come_back() {
    let edges = (0..64).flat_map(|bit| [2, 1, 0].map(|it| [(1_u64 << bit).wrapping_sub(it), 0]));
    let all: Vec<_> = edges.flatten().map(|number| (1, [number; 12], Vec::new())).collect();
    assert_round_trip(&all);
}

proptest! {
    #[test]
    fn records_come_back(all in prop::collection::vec(makings(), 0..40)) {
        assert_round_trip(&all);
    }

    /// The longest series pass the point at which the model is forgotten.
    #[test]
    fn repeats_in_bulk_give_the_frames_of_one_at_a_time(
        around in prop::collection::vec(makings(), 0..8),
        numbers in prop::array::uniform12(0..13_u64),
        count in prop_oneof![9 => 0..5_000_u64, 1 => Just(140_000)],
        step_ns in 0..300_u64,
    ) {
        let makings = (0, numbers, Vec::new());
        let (_, Record::Call(call)) = record(&makings) else { unreachable!() };
        let (first, step) = (Call { blocked: false, ..call }, Span::from_nanos(step_ns));
        let [bulk, single] = [true, false].map(|is_in_bulk| {
            let (mut encoder, mut out) = (Encoder::new(true), Vec::new());
            for (place, (at, record)) in around.iter().map(record).enumerate() {
                encoder.encode(at, &record, &mut out);
                if place == 2 && is_in_bulk {
                    encoder.encode_repeats(first, step, count, |frames| out.extend(frames));
                } else if place == 2 {
                    for started in (0..count).map(|done| first.started + step * done) {
                        encoder.encode(started, &Record::Call(Call { started, ..first }), &mut out);
                    }
                }
            }
            encoder.finish(&mut out);
            out
        });
        prop_assert!(bulk == single);
    }

    #[test]
    fn damage_causes_no_panic(
        all in prop::collection::vec(makings(), 1..10),
        changes in prop::collection::vec(any::<(usize, u8)>(), 1..6),
    ) {
        let mut bytes = Vec::new();
        frames(&encode(&all)).for_each(|frame| frame.chunk.write(&mut bytes));
        let length = bytes.len();
        changes.iter().for_each(|&(place, byte)| bytes[place % length] = byte);
        let (mut decoder, mut rest) = (Decoder::default(), &bytes[..]);
        while let Ok(chunk) = Chunk::take(&mut rest) {
            decoder.load(&chunk);
            while decoder.decode().is_ok() {}
        }
    }

    #[test]
    fn a_frame_shows_any_write_into_it(
        all in prop::collection::vec(makings(), 1..10),
        (place, count, byte) in (any::<usize>(), 1..40_usize, prop_oneof![Just(0), Just(0xff), any::<u8>()]),
    ) {
        let honest = encode(&all);
        let mut bytes = honest.clone();
        bytes[place % honest.len()..].iter_mut().take(count).for_each(|it| *it = byte);
        assert_eq!(Frame::take(&mut &bytes[..]).is_ok(), bytes == honest);
    }
}
