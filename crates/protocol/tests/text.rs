//! Wide lines come out as UTF-8, however the writes cut them and whatever lines lie between them.

use proptest::prelude::*;
use tidelock_protocol::text::{Wide, WideLines, other_readings};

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

/// The lines that are quoted, and all readings.
fn read<'a>(writes: impl Iterator<Item = &'a [u8]>) -> [Vec<String>; 2] {
    let mut finder = WideLines::default();
    let mut lines = Vec::from_iter(writes.flat_map(|bytes| finder.add(bytes)));
    lines.extend(finder.unfinished());
    let text = |bytes: &Vec<u8>| String::from_utf8(bytes.clone()).expect("it is decoded");
    let all = lines.iter().flat_map(|line| line.text.iter().chain(&line.rivals));
    [lines.iter().flat_map(|line| &line.text).map(text).collect(), all.map(text).collect()]
}

#[test]
fn wide_text_is_heard_after_a_narrow_prefix() {
    for (wide, end) in Wide::ALL.into_iter().flat_map(|wide| [(wide, "\n"), (wide, "")]) {
        let report = encode("AssertionError: lost", Some(wide));
        let stream = [&b"Jan 01 00:00:01 "[..], &report, end.as_bytes()].concat();
        assert_eq!(read(stream.chunks(1))[0], ["Jan 01 00:00:01 AssertionError: lost"], "{wide:?}");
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
        let (mut outputs, mut expected) = (Vec::new(), Vec::new());
        for (lines, encoding, is_marked) in &parts {
            let mark = if *is_marked && encoding.is_some() { "\u{feff}" } else { "" };
            outputs.push(encode(&format!("{mark}{lines}"), *encoding));
            expected.extend(lines.lines().filter(|line| encoding.is_some() && !line.is_empty()));
        }
        let [_, readings] = read(outputs.iter().flat_map(|output| output.chunks(write_bytes)));
        let mut readings = readings.iter();
        for line in expected {
            prop_assert!(readings.any(|reading| reading == line), "{line}");
        }
    }

    #[test]
    fn each_line_of_one_encoding_is_quoted_once(
        text in "(\u{feff}[a-z][a-c :é上я😀]{0,20}|[a-z]{2,9})\n(([éя]{0,3}[a-z ][a-c :é上я😀]{0,20})?\n){0,5}",
        wide in prop::sample::select(&Wide::ALL[..]),
        write_bytes in 1..99_usize,
    ) {
        let [quoted, _] = read(encode(&text, Some(wide)).chunks(write_bytes));
        prop_assert_eq!(quoted, Vec::from_iter(text.trim_start_matches('\u{feff}').lines()));
    }

    #[test]
    fn a_word_is_in_some_reading_whatever_comes_before_it(
        before in prop::collection::vec(prop::sample::select(&b"\0\nab \xff\xfe\x04"[..]), 0..20),
        word in "ошибка|失敗|上|エラー|lost",
        wide in prop::sample::select(&Wide::ALL[..]),
    ) {
        let stream = [before, encode(&format!("{word}\n"), Some(wide))].concat();
        prop_assert!(read(stream.chunks(1))[1].iter().any(|reading| reading.ends_with(&word)));
    }

    #[test]
    fn any_bytes_give_the_same_lines_however_they_are_cut(
        stream in prop::collection::vec(prop::sample::select(&b"\0\0\0\n\naaaa\xff\xfe\xd8\x01"[..]), 0..99),
        write_bytes in 1..40_usize,
    ) {
        prop_assert_eq!(read(stream.chunks(write_bytes)), read([&stream[..]].into_iter()));
    }

    #[test]
    fn narrow_text_has_no_other_reading(text in "[a-c \t\r\né上я]{0,99}") {
        prop_assert!(read(text.as_bytes().chunks(7))[1].is_empty());
        prop_assert!(text.lines().all(|line| other_readings(line.as_bytes()).is_empty()));
    }
}
