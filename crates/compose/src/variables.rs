//! `${NAME:-default}` and its relatives, and the files that define variables, as the Compose
//! Specification has them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::rc::Rc;

use serde_json::Value;

use crate::{Error, Result};

/// Defaults may hold defaults, but not deeply enough to overflow the stack.
const MAX_DEPTH: usize = 32;
/// Each line of a file of variables can double the last. Linux allows an argument a fraction of this.
const MAX_TEXT_BYTES: usize = 1 << 20;

type Values = BTreeMap<String, String>;

#[derive(Clone, Default)]
pub struct Variables {
    pub values: Values,
    /// Those that were used with no value and no default.
    pub unset: BTreeSet<String>,
    /// The values that have been put in anywhere, by these variables or by a copy of them.
    pub inserted: Rc<RefCell<BTreeSet<String>>>,
}

impl Variables {
    /// Interpolates every value below `value`. Keys stay as they are.
    pub fn apply(&mut self, value: &mut Value) -> Result<()> {
        match value {
            Value::String(text) => *text = self.interpolate(text, 0)?,
            Value::Array(items) => items.iter_mut().try_for_each(|item| self.apply(item))?,
            Value::Object(keys) => {
                for (key, value) in keys {
                    self.apply(value).map_err(|error| error.within(key))?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn interpolate(&mut self, text: &str, depth: usize) -> Result<String> {
        let (mut done, mut rest) = (String::new(), text);
        while let Some((before, after)) = rest.split_once('$') {
            done += before;
            if let Some(after) = after.strip_prefix('$') {
                done.push('$');
                rest = after;
            } else if let Some(after) = after.strip_prefix('{') {
                let end = closing_brace(after).or(after.rfind('}')).filter(|_| depth < MAX_DEPTH);
                let end = end.ok_or_else(|| malformed(text))?;
                done += &self.braced(&after[..end], depth)?;
                rest = &after[end + 1..];
            } else {
                let name;
                (name, rest) = split_name(after);
                done += &if name.is_empty() { "$".into() } else { self.plain(name) };
            }
            if done.len() > MAX_TEXT_BYTES {
                return Err(Error::new("variables make a value of more than 1 MiB"));
            }
        }
        Ok(done + rest)
    }

    fn look_up(&self, name: &str) -> Option<String> {
        self.inserted.borrow_mut().extend(self.values.get(name).cloned());
        self.values.get(name).cloned()
    }

    fn plain(&mut self, name: &str) -> String {
        self.look_up(name).unwrap_or_else(|| {
            self.unset.insert(name.into());
            String::new()
        })
    }

    fn braced(&mut self, inside: &str, depth: usize) -> Result<String> {
        let (name, rest) = split_name(inside);
        // After a colon, an empty value counts as none.
        let (rest, may_be_empty) = rest.strip_prefix(':').map_or((rest, true), |it| (it, false));
        let value = self.look_up(name).filter(|value| may_be_empty || !value.is_empty());
        match (rest.split_at_checked(1), value) {
            _ if name.is_empty() => Err(malformed(inside)),
            _ if name == inside => Ok(self.plain(name)),
            (Some(("-" | "?", _)), Some(value)) => Ok(value),
            (Some(("-", text)), None) | (Some(("+", text)), Some(_)) => {
                self.interpolate(text, depth + 1)
            }
            (Some(("+", _)), None) => Ok(String::new()),
            (Some(("?", reason)), None) => {
                let problem = format!("the variable {name} is required: {reason}");
                Err(Error::new(problem).help("set it in your environment, or in `.env`"))
            }
            _ => Err(malformed(inside)),
        }
    }

    /// Adds the definitions in a file such as `.env` to `earlier`. Their values may use these variables and each other.
    pub fn read_file(&mut self, path: &Path, is_raw: bool, earlier: Values) -> Result<Values> {
        let definitions = crate::read_text(path);
        let definitions = definitions.and_then(|text| self.definitions(&text, is_raw, earlier));
        definitions.map_err(|error| error.within(path.display()))
    }

    fn definitions(&mut self, text: &str, is_raw: bool, mut defined: Values) -> Result<Values> {
        let mut scope = Self { values: defined.clone(), ..self.clone() };
        scope.values.extend(self.values.clone());
        let mut rest = text.trim_start_matches('\u{feff}').trim_start();
        while !rest.is_empty() {
            let (line, next_line) = rest.split_once('\n').unwrap_or((rest, ""));
            let line = line.strip_suffix('\r').unwrap_or(line);
            let (name, value, after) = match line.find(['=', ':']) {
                _ if line.starts_with('#') => ("", None, next_line),
                None => (line, self.values.get(line.trim()).cloned(), next_line),
                Some(at) if is_raw => (&line[..at], Some(line[at + 1..].into()), next_line),
                Some(at) => {
                    let (value, after) = scope.value(&rest[at + 1..])?;
                    (&line[..at], Some(value), after)
                }
            };
            let name = name.strip_prefix("export ").unwrap_or(name).trim();
            if let Some(value) = value {
                if !self.values.contains_key(name) {
                    scope.values.insert(name.into(), value.clone());
                }
                defined.insert(name.into(), value);
            }
            rest = after.trim_start();
        }
        self.unset = scope.unset;
        Ok(defined)
    }

    /// The value at the start of `text`, and what follows it. Quotes may span lines.
    fn value<'a>(&mut self, text: &'a str) -> Result<(String, &'a str)> {
        let quoted = text.trim_start_matches([' ', '\t']);
        let Some(quote) = quoted.chars().next().filter(|it| matches!(it, '"' | '\'')) else {
            let (line, rest) = text.split_once('\n').unwrap_or((text, ""));
            let value = line.split_once(" #").map_or(line, |(value, _comment)| value);
            return Ok((self.interpolate(value.trim(), 0)?, rest));
        };
        let (mut value, mut letters) = (String::new(), quoted[1..].chars());
        let unclosed = || Error::new("a quote is left open");
        loop {
            match letters.next().ok_or_else(unclosed)? {
                '\\' => match (quote, letters.next().ok_or_else(unclosed)?) {
                    (_, escaped) if escaped == quote => value.push(quote),
                    ('"', 'n') => value.push('\n'),
                    ('"', 'r') => value.push('\r'),
                    ('"', 't') => value.push('\t'),
                    ('"', '\\') => value.push('\\'),
                    ('"', '$') => value += "$$",
                    (_, other) => value.extend(['\\', other]),
                },
                letter if letter != quote => value.push(letter),
                '"' => return Ok((self.interpolate(&value, 0)?, letters.as_str())),
                _ => return Ok((value, letters.as_str())),
            }
        }
    }
}

fn split_name(text: &str) -> (&str, &str) {
    let end = text.find(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let is_name = !text.starts_with(|it: char| it.is_ascii_digit());
    text.split_at(if is_name { end.unwrap_or(text.len()) } else { 0 })
}

/// Of the brace that was opened just before `text`.
fn closing_brace(text: &str) -> Option<usize> {
    let mut depth = 1;
    text.bytes().position(|byte| {
        depth += i32::from(byte == b'{') - i32::from(byte == b'}');
        depth == 0
    })
}

fn malformed(text: &str) -> Error {
    Error::new(format!("`{text}` has a variable that is not well formed"))
        .help("write `${NAME}`, `${NAME:-default}`, or `$$` for a dollar sign")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variables() -> Variables {
        let values = [("SET", "x"), ("EMPTY", "")].map(|(name, it)| (name.into(), it.into()));
        Variables { values: values.into(), ..Variables::default() }
    }

    #[test]
    fn interpolation_is_the_specifications() {
        for (text, expected) in [
            ("$SET/${SET}y $$SET $ $1 $NONE.", "x/xy $SET $ $1 ."),
            ("${EMPTY:-a} ${EMPTY-b} ${NONE-c} ${SET:-d}", "a  c x"),
            ("${EMPTY:+a} ${EMPTY+b} ${NONE+c} ${SET:+d}", " b  d"),
            ("${NONE:-${EMPTY:-${SET}}} ${NONE:-{\"a\":1}} ${EMPTY?}", "x {\"a\":1} "),
        ] {
            assert_eq!(variables().interpolate(text, 0).unwrap(), expected);
        }
        for bad in ["${EMPTY:?}", "${NONE?why}", "${SET", "${}", "${SET:1}", "${SET:}"] {
            assert!(variables().interpolate(bad, 0).is_err(), "{bad}");
        }
    }

    #[test]
    fn files_have_quotes_comments_and_references() {
        let text = "# a=b\nexport A = 1 # one\r\nB='$A\n2' # two\nC=\"$A\\n\\$A\\\"\"\nSET\nNONE\n\
                    D=a#b\nE=\nF: $SET$A";
        let defined = variables().definitions(text, false, Values::new()).unwrap();
        let expected = [
            ("A", "1"),
            ("B", "$A\n2"),
            ("C", "1\n$A\""),
            ("D", "a#b"),
            ("E", ""),
            ("F", "x1"),
            ("SET", "x"),
        ];
        assert_eq!(defined, expected.map(|(name, it)| (name.into(), it.into())).into());
    }

    proptest::proptest! {
        #[test]
        fn no_text_causes_a_panic(text in "[$}{:?+='\"\\\\#é \nSET-]{0,30}") {
            let _ = variables().interpolate(&text, 0);
            let _ = variables().definitions(&text, false, Values::new());
        }
    }
}
