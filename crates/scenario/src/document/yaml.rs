//! From text to a [`Document`], and from the YAML parser's errors to ours.

use std::fmt;
use std::ops::Range;

use serde::de::{Error as _, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_saphyr::{Error, MessageFormatter, UserMessageFormatter};

use super::parameters::Parameters;
use super::retired::{self, Retired};
use super::{ChaosSection, Document, Located, Process, Words, shadow};
use crate::error::{Mistake, Result};

/// Room for hundreds of thousands of hosts, but not for aliases that expand without end.
const MAX_EVENTS: usize = 20_000_000;

const SECTIONS: &[&str] = &[
    "parameters",
    "general",
    "prepare",
    "network",
    "dns",
    "host_option_defaults",
    "hosts",
    "faults",
    "chaos",
    "measures",
    "checks",
    "experimental",
];

/// The commonest mistakes that the parser describes in its own terms, and in the user's.
const REWORDINGS: &[(&str, &str)] = &[
    ("expected sequence start", "a list belongs here; write `[a, b]`, or a `- ` before each item"),
    ("expected mapping start", "a mapping belongs here; write `key: value`, indented below this"),
    ("expected newtype variant", "this needs a value; write `{exited: 0}` or `{signaled: SIGINT}`"),
    ("invalid u8", "this is not an exit code; write a number from 0 to 255"),
    ("invalid u", "a whole number belongs here; write one that is not negative"),
    ("null is not allowed", "a value is missing; write one, or `''` for empty text"),
    ("expected a string or a list", "words belong here; put them in quotes"),
];

impl Document {
    pub fn parse(text: &str) -> Result<Self> {
        let mut parameters = Parameters::read(text)?;
        let text = &parameters.fill(text);
        let options = serde_saphyr::options! {
            with_snippet: false,
            strict_booleans: true,
            null_as_string: true,
            non_finite_float_policy: serde_saphyr::NonFiniteFloatPolicy::AsString,
            budget: serde_saphyr::budget! {
                max_events: MAX_EVENTS,
                max_nodes: MAX_EVENTS,
                max_aliases: MAX_EVENTS,
                max_anchors: MAX_EVENTS,
                max_merge_keys: MAX_EVENTS,
                max_recorded_anchor_events: MAX_EVENTS,
                max_total_scalar_bytes: 1 << 30,
                enforce_alias_anchor_ratio: false,
            },
            alias_limits: serde_saphyr::alias_limits! { max_total_replayed_events: MAX_EVENTS },
        };
        let mut document: Self = serde_saphyr::from_str_with_options(text, options)
            .map_err(|error| parameters.explain(explain(&error, text), text))?;
        document.parameters = parameters;
        document.migrate();
        document.check_experimental()?;
        let stop = &document.general.stop_time;
        if stop.0 == 0 {
            return Err(stop.mistake("the run would be empty", "give it a length, such as `10 s`"));
        }
        document.all_words().for_each(|words| words.keep_spelling(text));
        document.arguments_of_versions().for_each(|words| words.keep_spelling(text));
        document.churn =
            document.faults.extract_if(.., |fault| fault.kind == super::FaultKind::Churn).collect();
        Ok(document)
    }

    pub fn split_within_placeholders(&mut self) {
        self.all_words().for_each(|words| words.value.split_within_placeholders());
        self.arguments_of_versions().for_each(|words| words.value.split_within_placeholders());
    }

    fn arguments_of_versions(&mut self) -> impl Iterator<Item = &mut Located<Words>> {
        let versions = self.hosts.0.iter_mut().flat_map(|(_, host)| &mut host.versions);
        versions.flat_map(|versions| &mut versions.0).flat_map(|(_, version)| &mut version.args)
    }

    fn all_words(&mut self) -> impl Iterator<Item = &mut Located<Words>> {
        let processes = self.hosts.0.iter_mut().flat_map(|(_, host)| &mut host.processes);
        let of_checks = self.checks.iter_mut().map(|it| [&mut it.value.run, &mut it.value.hosts]);
        let of_faults = self.faults.iter_mut().map(|it| [&mut it.value.hosts, &mut it.value.peers]);
        let of_general = [&mut self.general.faults_after, &mut self.general.stop_after];
        let optional = of_checks.chain(of_faults).chain([of_general]).flatten().flatten();
        let of_processes = processes.flat_map(|Process { args, after, ready, .. }| {
            let probe = ready.as_mut().and_then(|ready| ready.value.run.as_mut());
            [Some(args), after.as_mut(), probe]
        });
        let may_fail = self.chaos.iter_mut().filter_map(|it| it.may_fail.as_mut());
        let measured = self.measures.0.iter_mut().filter_map(|(_, measure)| measure.hosts.as_mut());
        of_processes.flatten().chain(optional).chain(may_fail).chain(measured)
    }
}

/// Parses a small part of a scenario by itself.
pub fn parse_value<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    let options =
        serde_saphyr::options! { with_snippet: false, strict_booleans: true, null_as_string: true };
    serde_saphyr::from_str_with_options(text, options).map_err(|error| explain(&error, text))
}

fn explain(error: &Error, text: &str) -> Mistake {
    let bytes = written_at(error, text);
    if let Some(mistake) = false_space_near(&bytes, text) {
        return mistake;
    }
    match error.original_error() {
        Error::SerdeUnknownField { field, expected, .. } => {
            match shadow::successor(field).filter(|key| expected.contains(key)) {
                Some(key) => Mistake::new(
                    bytes,
                    format!("unknown key `{field}`"),
                    format!("that was Shadow 2's name: use `{key}`"),
                ),
                None => {
                    let current =
                        expected.iter().copied().filter(|key| !retired::KEYS.contains(key));
                    Mistake::unknown(bytes, "key", field, current)
                }
            }
        }
        Error::SerdeUnknownVariant { variant, expected, .. } => {
            Mistake::unknown(bytes, "value", variant, expected.iter().copied())
        }
        Error::SerdeMissingField { field, .. } => {
            Mistake::new(bytes, format!("`{field}` is missing"), format!("add `{field}: …` here"))
        }
        Error::UnknownAnchor { .. } => {
            Mistake::new(bytes, "unknown anchor", "define it further up, with `&` and its name")
        }
        other => {
            let message = UserMessageFormatter.format_message(other);
            let reworded = REWORDINGS.iter().find(|(theirs, _)| message.contains(theirs));
            let message = reworded.map_or(&*message, |(_, ours)| ours);
            let general_help = "check the indentation, and quote text that holds `: `, `#` or `{`";
            let (message, help) = message.split_once("; ").unwrap_or((message, general_help));
            Mistake::new(bytes, message, help)
        }
    }
}

/// A text that was copied from a web page or a document may have characters that look like a space, or like
/// nothing, and that YAML takes for letters. This finds one that indents a line at `bytes`, or follows a key or a dash there.
/// The parser may place its error a line before or after the cause.
fn false_space_near(bytes: &Range<usize>, text: &str) -> Option<Mistake> {
    let line_breaks_before = text.get(..bytes.start)?.rmatch_indices('\n');
    let start = line_breaks_before.map(|(at, _)| at + 1).nth(1).unwrap_or(0);
    let line_breaks_after = text.get(bytes.end..)?.match_indices('\n');
    let end = line_breaks_after.map(|(at, _)| bytes.end + at).nth(1).unwrap_or(text.len());
    text[start..end].char_indices().find_map(|(offset, letter)| {
        let name = match letter {
            '\u{a0}' | '\u{2007}' | '\u{202f}' => "a no-break space",
            '\u{200b}' | '\u{2060}' => "a zero-width space",
            _ if letter.is_whitespace() && !letter.is_ascii() => "a typographic space",
            _ => return None,
        };
        let (at, line) = (start + offset, text[..start + offset].rsplit('\n').next()?);
        let before = line.trim_end_matches(' ');
        let is_syntax = before.is_empty()
            || before.ends_with([':', '-', ',', '{', '['])
            || text[at + letter.len_utf8()..].starts_with(':');
        let is_in_text = line.contains('#') || line.matches(['"', '\'']).count() % 2 == 1;
        let message = format!(
            "this is {name} (U+{:04X}), which YAML doesn't take for a space",
            letter as u32
        );
        (is_syntax && !is_in_text).then(|| {
            Mistake::new(at..at + letter.len_utf8(), message, "type an ordinary space in its place")
        })
    })
}

/// For a value that came through an alias, the place of the value itself.
fn written_at(error: &Error, text: &str) -> Range<usize> {
    let location = error.locations().map(|both| both.defined_location).or(error.location());
    // A syntax error knows its place only in characters.
    let Some(span) = location.map(|location| location.span()) else { return 0..0 };
    let byte = |place| text.char_indices().nth(place as usize).map_or(text.len(), |found| found.0);
    byte(span.offset())..byte(span.offset() + span.len())
}

/// By hand, because keys that begin with `x-` are the user's own, to hold anchors.
impl<'de> Deserialize<'de> for Document {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Sections)
    }
}

struct Sections;

impl<'de> Visitor<'de> for Sections {
    type Value = Document;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a mapping with `general` and `hosts`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Document, A::Error> {
        let (mut general, mut network, mut host_option_defaults) = (None, None, None);
        let (mut hosts, mut faults, mut checks, mut experimental) = (None, None, None, None);
        let mut dns = None;
        let mut retired = Vec::new();
        let mut measures = None;
        let mut prepare: Option<Vec<_>> = None;
        let mut chaos: Option<ChaosSection> = None;
        while let Some(key) = map.next_key::<String>()? {
            match key.as_str() {
                "general" => general = map.next_value()?,
                "network" => network = map.next_value()?,
                "host_option_defaults" => host_option_defaults = map.next_value()?,
                "prepare" => prepare = map.next_value()?,
                "dns" => dns = map.next_value()?,
                "hosts" => hosts = map.next_value()?,
                "faults" => faults = map.next_value()?,
                "chaos" => chaos = map.next_value()?,
                "written_from" => {
                    let section: Located<IgnoredAny> = map.next_value()?;
                    retired.push(Retired::without_effect("written_from", section));
                }
                "parameters" => _ = map.next_value::<IgnoredAny>()?,
                "measures" => measures = map.next_value()?,
                "checks" => checks = map.next_value()?,
                "experimental" => experimental = map.next_value()?,
                own if own.starts_with("x-") => _ = map.next_value::<IgnoredAny>()?,
                unknown => return Err(A::Error::unknown_field(unknown, SECTIONS)),
            }
        }
        Ok(Document {
            parameters: Parameters::default(),
            general: general.ok_or_else(|| A::Error::missing_field("general"))?,
            prepare: prepare.unwrap_or_default(),
            network,
            dns,
            host_option_defaults,
            hosts: hosts.ok_or_else(|| A::Error::missing_field("hosts"))?,
            faults: faults.unwrap_or_default(),
            churn: Vec::new(),
            chaos: chaos.and_then(|section| section.0),
            measures: measures.unwrap_or_default(),
            checks: checks.unwrap_or_default(),
            experimental: experimental.unwrap_or_default(),
            retired,
        })
    }
}
