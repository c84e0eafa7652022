//! Turns what threads and loggers have made of a report back into its lines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;
use tidelock_protocol::Instant;
use tidelock_protocol::text::without_colours;

use super::{Piece, compile, first_match};

/// A passage has the tracebacks of a few loggers at most.
const MAX_MARGINS: usize = 16;

/// `text` with no colours and no carriage returns.
pub fn plain(text: &[u8]) -> String {
    let uncoloured = without_colours(text);
    String::from_utf8_lossy(uncoloured.as_deref().unwrap_or(text)).replace('\r', "")
}

/// JSON, however deeply nested, and syslog each keep a whole stack on one line, and so does a list of its
/// parts. After a carriage return a line begins anew.
fn unescaped(text: &[u8]) -> String {
    static LIST: LazyLock<[Regex; 2]> =
        LazyLock::new(|| [r#"["'], ?["']  File "#, r#"(\\+n)?["'], ?["']"#].map(compile));
    static ESCAPES: LazyLock<[(Regex, &str); 3]> = LazyLock::new(|| {
        [(r"\r+\n?|(\\+r)?\\+n|#012", "\n"), (r"\\+t|#011", "\t"), (r#"\\+""#, "\"")]
            .map(|(escape, meaning)| (compile(escape), meaning))
    });
    let ([listed_frame, comma], mut text) = (&*LIST, String::from_utf8_lossy(text).into_owned());
    if listed_frame.is_match(&text) {
        text = comma.replace_all(&text, "\n").into_owned();
    }
    for (escape, meaning) in &*ESCAPES {
        text = escape.replace_all(&text, *meaning).into_owned();
    }
    plain(text.as_bytes())
}

/// The lines that the `written` ones stand for, and the time of each.
pub fn unwrapped(written: &[&Piece]) -> (Vec<String>, Vec<Instant>) {
    let (mut lines, mut times, mut follows_frame) = (Vec::new(), Vec::new(), false);
    for line in written {
        // An escape in source code that a traceback quotes is no line break.
        let is_source = follows_frame && line.text.starts_with(b"    ");
        follows_frame = line.text.starts_with(b"  File \"");
        let text = if is_source { plain(&line.text) } else { unescaped(&line.text) };
        lines.extend(text.split_terminator('\n').map(String::from));
        times.resize(lines.len(), line.at);
    }
    (without_margins(&lines), times)
}

/// What a logger has put before and after a frame is a margin, and is cut from all lines that have it.
fn without_margins(lines: &[String]) -> Vec<String> {
    static FRAMED: LazyLock<Regex> = LazyLock::new(|| {
        compile(concat!(
            r#"^(.*?[^ |].*?)(?:(?:  )+\| )?  File "[^"]*", line \d+, in [\w<>]+(.*)$"#,
            r"|^(\S.*?)(?:(?:\t|    )at \S.*:\d+\)?|\t\S+\.go:\d+ \+0x[0-9a-f]+)()$"
        ))
    });
    let mut margins: Vec<[&str; 2]> = Vec::new();
    for (_, [left, right]) in lines.iter().filter_map(|line| Some(FRAMED.captures(line)?.extract()))
    {
        // Another thread's unfinished line may stand before a frame too, but not before other lines.
        if margins.len() < MAX_MARGINS
            && !margins.iter().any(|[known, _]| after(known, left) == Some(""))
            && lines.iter().filter_map(|line| after(left, line)).nth(1).is_some()
            && first_match(left, left).is_none()
        {
            margins.push([left, right]);
        }
    }
    let inside = |line: &String| {
        let cut = margins.iter().find_map(|[left, right]| {
            let rest = after(left, line)?;
            let mut ends = rest.char_indices().map(|(end, _)| end);
            Some(
                &rest[..ends
                    .rfind(|&end| after(right, &rest[end..]) == Some(""))
                    .unwrap_or(rest.len())],
            )
        });
        cut.unwrap_or(line).to_owned()
    };
    lines.iter().map(inside).collect()
}

/// The rest of a `line` that begins with this `margin`, in which any number stands for any other.
fn after<'a>(mut margin: &str, mut line: &'a str) -> Option<&'a str> {
    let is_digit = |letter: char| letter.is_ascii_digit();
    while let Some(letter) = margin.chars().next() {
        (margin, line) = match is_digit(letter) {
            true => (
                margin.trim_start_matches(is_digit),
                line.strip_prefix(is_digit)?.trim_start_matches(is_digit),
            ),
            false => (margin.strip_prefix(letter)?, line.strip_prefix(letter)?),
        };
    }
    Some(line)
}

/// Joins the `pieces` that have one `owner` into lines, in the order in which those were finished.
pub fn lines_of(pieces: &[Piece], owner: impl Fn(&Piece) -> u32) -> Vec<Piece> {
    let (mut lines, mut begun) = (Vec::new(), BTreeMap::new());
    for piece in pieces {
        for part in piece.text.split_inclusive(|&byte| byte == b'\n') {
            let line = begun.entry(owner(piece)).or_insert(Piece { text: Vec::new(), ..*piece });
            line.text.extend(part);
            if part.ends_with(b"\n") {
                lines.extend(begun.remove(&owner(piece)));
            }
        }
    }
    begun.values_mut().for_each(|line| line.text.push(b'\n'));
    lines.extend(begun.into_values());
    lines
}

/// Returns the `lines` that are `wanted`. A word in lower case is taken for an exception after a frame, so it is
/// left out there if another of all the lines is the same, and follows no frame.
pub fn without_chatter(lines: &[Piece], wanted: impl Fn(&Piece) -> bool) -> Vec<&Piece> {
    let chatter = lines.windows(2).filter(|pair| {
        let word = pair[1].text.trim_ascii_end();
        !pair[0].text.starts_with(b" ")
            && !word.is_empty()
            && word.iter().all(u8::is_ascii_lowercase)
    });
    let chatter = BTreeSet::from_iter(chatter.map(|pair| &pair[1].text));
    let mut lines = Vec::from_iter(lines.iter().filter(|line| wanted(line)));
    lines.dedup_by(|line, earlier| earlier.text.starts_with(b" ") && chatter.contains(&line.text));
    lines
}
