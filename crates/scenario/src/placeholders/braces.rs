//! Finds what may be a placeholder among the other braces of a text: JSON, awk, the shell's `${x}`.

use std::ops::Range;

use tidelock_protocol::world::CURRENT_ADDRESSES;

use super::arithmetic;

const MAX_PLACEHOLDER_BYTES: usize = 4096;

/// Until the files are made, these characters stand for the two ends of a `{file:PATH}`, so that it can be written out again.
pub const UNREAD_FILE: [(char, &str); 2] = [('\u{fdec}', "{file:"), (CLOSING, "}")];
/// These stand for the braces of a placeholder that is to be written out again.
pub const OPENING: char = '\u{fdeb}';
pub const CLOSING: char = '\u{fded}';

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Syntax {
    /// Only a word in braces is a candidate.
    Plain,
    /// So are a formula, and a list that isn't closed.
    Arithmetic,
}

impl Syntax {
    /// Returns the function that says what to write so that a guest gets a text.
    pub fn escaper(self) -> fn(&str) -> String {
        match self {
            Self::Plain => |text| escape_in(Self::Plain, text),
            Self::Arithmetic => escape,
        }
    }
}

pub enum Candidate {
    /// From an opening brace to its closing one, within a line.
    Closed(Range<usize>),
    /// The place of a brace that begins a list, and that nothing closes.
    Unclosed(usize),
}

pub fn word_length(text: &str) -> usize {
    let is_in_word = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || b"_-".contains(&it);
    text.bytes().take_while(|&byte| is_in_word(byte)).count()
}

/// Whether `text` begins as `each:GROUP:`, `others:GROUP:` or `pick:GROUP:` does.
fn begins_list(text: &str) -> bool {
    let rest = ["each:", "others:", "pick:"].iter().find_map(|word| text.strip_prefix(word));
    let rest = rest.unwrap_or_default();
    let is_in_name = |byte: &u8| byte.is_ascii_alphanumeric() || b"_-.{}".contains(byte);
    let length = rest.bytes().take_while(is_in_name).count();
    length > 0 && rest[length..].starts_with(':')
}

/// Those within others are among them.
fn candidates(syntax: Syntax, text: &str) -> impl Iterator<Item = Candidate> {
    let computes = syntax == Syntax::Arithmetic;
    text.match_indices('{').filter_map(move |(start, _)| {
        let rest = &text[start + 1..];
        let may_begin = |first: char| matches!(first, 'a'..='z' | '0'..='9' | '(' | '-');
        if !rest.starts_with(may_begin) || text[..start].ends_with(['$', '%']) {
            return None;
        }
        let mut depth = 1;
        let line = rest.bytes().take_while(|&byte| byte != b'\n');
        let length = line.take(MAX_PLACEHOLDER_BYTES).position(|byte| {
            depth += i32::from(byte == b'{') - i32::from(byte == b'}');
            depth == 0
        });
        let Some(length) = length else {
            return (computes && begins_list(rest)).then_some(Candidate::Unclosed(start));
        };
        let is_word = rest.starts_with(|first: char| first.is_ascii_lowercase())
            && rest[word_length(rest)..].starts_with(['}', ':', '+', '.']);
        let is_candidate = is_word || (computes && arithmetic::is_meant(&rest[..length]));
        is_candidate.then_some(Candidate::Closed(start..start + length + 2))
    })
}

pub fn next_candidate(syntax: Syntax, text: &str) -> Option<Candidate> {
    candidates(syntax, text).next()
}

/// Returns where `text` has the placeholders that may hold spaces, each with what is between its braces.
fn with_spaces(text: &str) -> impl Iterator<Item = (Range<usize>, &str)> {
    candidates(Syntax::Arithmetic, text).filter_map(|candidate| {
        let Candidate::Closed(braces) = candidate else { return None };
        let inside = &text[braces.start + 1..braces.end - 1];
        (begins_list(inside) || arithmetic::is_meant(inside)).then_some((braces, inside))
    })
}

/// Splits `text`, which has no NUL, as a shell would, but not within a placeholder. Returns `None` if a quote is left open.
pub fn split_words(text: &str) -> Option<Vec<String>> {
    let mut protected = text.to_owned();
    for (braces, _) in with_spaces(text) {
        protected.replace_range(braces.clone(), &text[braces].replace(' ', "\0"));
    }
    let words = shlex::split(&protected)?;
    Some(words.iter().map(|word| word.replace('\0', " ")).collect())
}

/// What to write in a scenario so that a guest gets `text`.
pub fn escape(text: &str) -> String {
    escape_in(Syntax::Arithmetic, text)
}

fn escape_in(syntax: Syntax, text: &str) -> String {
    let (mut done, mut rest) = (String::new(), text);
    while let Some(candidate) = next_candidate(syntax, rest) {
        let (braces, closer) = match candidate {
            Candidate::Closed(braces) => (braces, "}"),
            Candidate::Unclosed(start) => (start..start + 1, ""),
        };
        done.extend([&rest[..braces.start], "{", &rest[braces.clone()], closer]);
        rest = &rest[braces.end..];
    }
    let unmark =
        |text: String, (word, mark): (&str, char)| text.replace(mark, &format!("{{{word}}}"));
    let text = CURRENT_ADDRESSES.into_iter().fold(done + rest, unmark);
    UNREAD_FILE
        .into_iter()
        .fold(text, |text, (mark, end)| text.replace(mark, end))
        .replace(OPENING, "{")
}

/// Whether `text` may have a placeholder whose value depends on other hosts.
pub fn may_refer_to_others(text: &str) -> bool {
    let starts = [
        "{count",
        "{address:",
        "{address6:",
        "{addresses:",
        "{names:",
        "{each:",
        "{others:",
        "{pick:",
    ];
    starts.iter().any(|start| text.contains(start))
        || with_spaces(text).any(|(_, inside)| inside.contains("count"))
}
