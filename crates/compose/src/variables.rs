//! `${NAME:-default}` and its relatives, as `Substitute` in compose-go's `template` has them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde_json::Value;

use crate::{Error, Result};

/// Defaults may hold defaults, but not deeply enough to overflow the stack.
const MAX_DEPTH: usize = 32;
/// Each line of a file of variables can double the last. Linux allows an argument a fraction of this.
const MAX_TEXT_BYTES: usize = 1 << 20;

pub type Values = BTreeMap<String, String>;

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

    pub fn interpolate(&mut self, text: &str, depth: usize) -> Result<String> {
        let (mut done, mut rest) = (String::new(), text);
        while let Some((before, after)) = rest.split_once('$') {
            done += before;
            if let Some(after) = after.strip_prefix('$') {
                done.push('$');
                rest = after;
            } else if let Some(after) = after.strip_prefix('{') {
                let end = closing_brace(after).filter(|_| depth < MAX_DEPTH);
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
}

fn split_name(text: &str) -> (&str, &str) {
    let end = text.find(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let is_name = !text.starts_with(|it: char| it.is_ascii_digit());
    text.split_at(if is_name { end.unwrap_or(text.len()) } else { 0 })
}

/// Returns the end of the brace that was opened just before `text`. If the braces of that line don't pair up, it is
/// the line's last. Compose never counts the byte after an opening brace, so the first two of `{}}` are no pair.
fn closing_brace(text: &str) -> Option<usize> {
    let line = text.split('\n').next()?;
    let (mut depth, mut bytes) = (1, line.bytes().enumerate().skip(1));
    while let Some((place, byte)) = bytes.next() {
        match byte {
            b'}' if depth == 1 => return Some(place),
            b'}' => depth -= 1,
            b'{' => {
                depth += 1;
                bytes.next();
            }
            _ => {}
        }
    }
    line.rfind('}')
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

    proptest::proptest! {
        #[test]
        fn no_text_causes_a_panic(text in "[$}{:?+='\"\\\\#é \nSET-]{0,30}") {
            let _ = variables().interpolate(&text, 0);
        }
    }
}
