//! Wide lines come out as UTF-8, however the writes cut them and whatever lines lie between them.

use proptest::prelude::*;
use tidelock_protocol::text::{Decoder, Wide};

fn encode(text: &str, encoding: Option<Wide>) -> Vec<u8> {
    let points = text.chars().map(u32::from);
    match encoding {
        None => text.into(),
        Some(Wide::Utf16Le) => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        Some(Wide::Utf16Be) => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        Some(Wide::Utf32Le) => points.flat_map(u32::to_le_bytes).collect(),
        Some(Wide::Utf32Be) => points.flat_map(u32::to_be_bytes).collect(),
    }
}

fn decode<'a>(writes: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let (mut decoder, mut text) = (Decoder::default(), Vec::new());
    for bytes in writes {
        if let Some(end) = decoder.append(&mut text, bytes) {
            assert_eq!(text[end - 1], b'\n');
        }
    }
    decoder.flush(&mut text);
    text
}

#[test]
fn narrow_text_survives_wide_text_in_its_line() {
    let quoting = b"AssertionError: got A\0B\0C\0\nready\n";
    assert_eq!(decode(quoting.chunks(1)), quoting);
    for (wide, report) in
        Wide::ALL.into_iter().flat_map(|wide| [(wide, "KeyError: 1\n"), (wide, "KeyError: 12\n")])
    {
        let stream = [encode("working", Some(wide)), report.into()].concat();
        assert_eq!(decode(stream.chunks(1)), format!("working{report}").as_bytes());
    }
}

#[test]
fn a_line_that_only_looks_wide_takes_nothing_from_the_next() {
    for report in ["AssertionError: two leaders\n", "AssertionError: two leader\n"] {
        let stream = format!("a\0b\0\n{report}");
        assert_eq!(decode(stream.as_bytes().chunks(1)), format!("ab\n{report}").as_bytes());
    }
}

#[test]
fn wide_text_is_heard_after_a_narrow_prefix() {
    for (wide, end) in Wide::ALL.into_iter().flat_map(|wide| [(wide, "\n"), (wide, "")]) {
        let report = encode("AssertionError: lost", Some(wide));
        let stream = [&b"Jan 01 00:00:01 "[..], &report, end.as_bytes()].concat();
        let expected = format!("Jan 01 00:00:01 AssertionError: lost{end}");
        assert_eq!(decode(stream.chunks(1)), expected.as_bytes());
    }
}

proptest! {
    #[test]
    fn programs_with_any_encodings_may_share_a_stream(
        parts in prop::collection::vec((
            "[a-z]{2}[a-c :é上я😀]{0,200}\n(\n?[éя]{0,3}[a-z ]{2}[a-c :é上я😀]{0,20}\n){0,3}",
            prop::option::of(prop::sample::select(&Wide::ALL[..])),
            any::<bool>(),
        ), 1..5),
        write_bytes in prop_oneof![1..9_usize, 1..999_usize],
    ) {
        let (mut outputs, mut expected) = (Vec::new(), String::new());
        for (lines, encoding, is_marked) in parts {
            let mark = if is_marked && encoding.is_some() { "\u{feff}" } else { "" };
            outputs.push(encode(&format!("{mark}{lines}"), encoding));
            expected += &lines;
        }
        let writes = outputs.iter().flat_map(|output| output.chunks(write_bytes));
        prop_assert_eq!(String::from_utf8(decode(writes)), Ok(expected));
    }

    #[test]
    fn a_line_of_any_bytes_ends_in_a_newline(
        stream in prop::collection::vec(prop::sample::select(&b"\0\0\0\n\naaaa\xff\xfe\xd8\x01"[..]), 0..99),
        write_bytes in 1..40_usize,
    ) {
        decode(stream.chunks(write_bytes));
    }
}
