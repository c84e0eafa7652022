//! However the writes cut a stream, the reader finds the same in it.

use proptest::prelude::*;
use tidelock_protocol::record::Stream;
use tidelock_protocol::world::Cue;
use tidelock_protocol::world::lifecycle::{LinePattern, LineWatch, Meaning};

use super::reader::{Finding, Reader, Source, Writer};
use crate::hooks::Destination;
use crate::prelude::*;

const CUES: [Cue<'_>; 3] = [
    Cue { text: "Mistake", begins: true, takes: 0, is_shared: false },
    Cue { text: "thread ends", begins: true, takes: 2, is_shared: true },
    Cue { text: "Caused by", begins: false, takes: 1, is_shared: false },
];
const OUTPUT: Source = Source::Traced(WRITER.process, Stream::Stdout);
const FILE: Source = Source::Untraced(
    WRITER.process,
    Destination::File { number: 1, is_log: false, is_stderr: false },
);
const WRITER: Writer = Writer {
    process: Pid(7),
    thread: Tid(7),
    has_siblings: false,
    service: 0,
    at: Instant::ZERO,
    second_began: Instant::ZERO,
    latest_input: (0, 0),
};

/// Matches the lines that have a `!`, which only ever follows `cue`, if there is one.
fn watch(cue: Option<&str>) -> LineWatch {
    let pattern = LinePattern {
        classes: (0..=u8::MAX).map(|byte| (byte == b'!').into()).collect(),
        transitions: vec![vec![0, 1], vec![1, 1]],
        accepts: vec![false, true],
        cues: cue.map(Vec::from).into_iter().collect(),
    };
    LineWatch { reads_assertions: false, patterns: vec![pattern], meaning: Meaning::Ready(0) }
}

/// What the reader finds, and the last words.
fn read<'a>(
    source: Source,
    watch: &LineWatch,
    writes: impl Iterator<Item = &'a [u8]>,
) -> (Vec<String>, Vec<u8>) {
    let watches = core::slice::from_ref(watch);
    let mut reader = Reader::new(&CUES, watches, true, Box::new(|_, _| {}));
    writes.for_each(|bytes| reader.add(watches, source, &Vec::new, WRITER, bytes));
    reader.end_processes(watches, WRITER.at, |_| true);
    let findings = reader.take_findings().into_iter().map(|finding| match finding {
        Finding::Watched(_) | Finding::Sign { .. } | Finding::RelayedSign { .. } => "ready".into(),
        Finding::StrayHistory(..) => "history".into(),
        Finding::Passage(passage, _) => String::from_utf8_lossy(&passage.text).into_owned(),
    });
    (
        findings.collect(),
        reader.take_last_words(0, WRITER.at, None).into_iter().flat_map(|run| run.text).collect(),
    )
}

fn words() -> impl Strategy<Value = Vec<u8>> {
    let word = prop_oneof![
        400 => "\n|\n|\n  |x{1,9}|\0|Mistak|Mistake|thread ends|\nCaused by|ready now!|\nhistory:",
        40 => "(x\0){2,4}(\n\0)?",
        20 => (0..9000_usize).prop_map(|length| "y".repeat(length)),
        4 => (0..4000_usize).prop_map(|count| "\n frame".repeat(count)),
        3 => (0..20_usize).prop_map(|less| String::from("\n") + &"z".repeat(FILE.max_line_bytes() - less)),
        1 => (0..20_usize).prop_map(|less| String::from("\n") + &"z".repeat(OUTPUT.max_line_bytes() - less)),
    ];
    proptest::collection::vec(word, 0..40).prop_map(|words| words.concat().into_bytes())
}

proptest! {
    #[test]
    fn any_cutting_of_the_writes_gives_the_same_reports(
        text in words(),
        lengths in proptest::collection::vec(prop_oneof![1..9_usize, 1..5000_usize], 1..9),
        is_file: bool,
        cue in prop::sample::select(&[None, Some("w!"), Some("ready now!")][..]),
    ) {
        let source = if is_file { FILE } else { OUTPUT };
        let mut rest = &text[..];
        let writes = lengths.iter().cycle().map_while(|&length| {
            rest.split_off(..length.min(rest.len())).filter(|bytes| !bytes.is_empty())
        });
        let whole = read(source, &watch(None), [&text[..]].into_iter());
        prop_assert!(read(source, &watch(cue), writes) == whole);

        let has_mistake = |line: &[u8]| line.windows(7).any(|part| part == b"Mistake");
        let counts = |line: &&[u8]| has_mistake(line) && !(is_file && line.contains(&0));
        let written = text.split(|&byte| byte == b'\n').filter(counts).count();
        let found = whole.0.iter().flat_map(|text| text.lines()).filter(|line| has_mistake(line.as_bytes()));
        prop_assert!(found.count() >= written);
    }
}
