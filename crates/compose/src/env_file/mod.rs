//! Files that define variables: `.env`, and a service's `env_file`.
//!
//! The grammar is that of `parser.go` in compose-go's `dotenv`, and for `format: raw` that of Docker's `kvfile`.
//! The tests compare both with what `docker-compose config` says.

#[cfg(test)]
mod tests;

use std::path::Path;

use crate::variables::{Values, Variables};
use crate::{Error, Result};

/// The white space that may stand around a name, and before a value.
const BLANKS: [char; 7] = [' ', '\t', '\x0b', '\x0c', '\r', '\u{85}', '\u{a0}'];

/// A name, its value unless that is inherited, and the text that follows.
type Statement<'a> = (&'a str, Option<String>, &'a str);

impl Variables {
    /// Adds the definitions in a file to `earlier`. Their values may use these variables, or else each other.
    pub fn read_file(&mut self, path: &Path, is_raw: bool, earlier: Values) -> Result<Values> {
        let definitions = crate::read_text(path);
        let definitions = definitions.and_then(|text| self.definitions(&text, is_raw, earlier));
        definitions.map_err(|error| error.within(path.display()))
    }

    fn definitions(&mut self, text: &str, is_raw: bool, mut defined: Values) -> Result<Values> {
        let mut scope = Self { values: defined.clone(), ..self.clone() };
        scope.values.extend(self.values.clone());
        let mut rest = text.trim_start();
        while !rest.is_empty() {
            let statement = if rest.starts_with('#') {
                Ok(("", None, split_line(rest).1))
            } else if is_raw {
                raw_statement(rest)
            } else {
                statement(rest, &mut scope)
            };
            let (name, value, after) = statement.map_err(|error| {
                let line = text[..text.len() - rest.len()].matches('\n').count() + 1;
                error.within(format!("line {line}"))
            })?;
            let value = value.or_else(|| self.values.get(name).cloned());
            if let Some(value) = value.filter(|_| !name.is_empty()) {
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
}

fn split_line(text: &str) -> (&str, &str) {
    text.split_once('\n').unwrap_or((text, ""))
}

/// The line may hold a secret, so only the `sign` is shown.
fn bad_name(sign: char) -> Error {
    Error::new(format!("a variable's name can't have {sign:?}"))
        .help("write `NAME=value`, and begin a comment with `#`")
}

fn raw_statement(text: &str) -> Result<Statement<'_>> {
    let (line, rest) = split_line(text);
    let line = line.strip_suffix('\r').unwrap_or(line);
    let (name, value) = line.split_once('=').unzip();
    let name = name.unwrap_or(line);
    match name.chars().find(|sign| matches!(sign, ' ' | '\t')) {
        Some(blank) => Err(bad_name(blank)),
        None if name.is_empty() => Err(Error::new("a variable has no name")),
        None => Ok((name, value.map(String::from), rest)),
    }
}

fn statement<'a>(text: &'a str, scope: &mut Variables) -> Result<Statement<'a>> {
    let exported = text.strip_prefix("export");
    let exported = exported.filter(|rest| rest.starts_with([' ', '\t', '\x0c', '\r', '\n']));
    let text = exported.map_or(text, |rest| rest.trim_start_matches(BLANKS));
    let is_in_name =
        |sign: char| sign.is_alphanumeric() || "_.-[]".contains(sign) || BLANKS.contains(&sign);
    let (name, rest) = text.split_at(text.find(|sign| !is_in_name(sign)).unwrap_or(text.len()));
    let name = name.trim_end();
    match rest.chars().next() {
        None if text.is_empty() => Err(Error::new("`export` has no name after it")),
        // Compose inherits a name only if a line break follows.
        None => Ok(("", None, "")),
        Some('=' | ':' | '\n') if name.contains(' ') => Err(bad_name(' ')),
        Some('\n') => Ok((name, None, rest)),
        Some('=' | ':') => {
            let (value, rest) = value(rest[1..].trim_start_matches(BLANKS), scope)?;
            Ok((name, Some(value), rest))
        }
        Some(other) => Err(bad_name(other)),
    }
}

/// Returns the value at the start of `text`, and what follows it. Quotes may span lines.
fn value<'a>(text: &'a str, scope: &mut Variables) -> Result<(String, &'a str)> {
    let mut letters = text.chars();
    let Some(quote @ ('"' | '\'')) = letters.next() else {
        let (line, rest) = split_line(text);
        let value = line.split_once(" #").map_or(line, |(value, _comment)| value);
        return Ok((scope.interpolate(value.trim_end(), 0)?, rest));
    };
    let mut value = String::new();
    let unclosed = || Error::new("a quote is left open");
    loop {
        match letters.next().ok_or_else(unclosed)? {
            '\\' => match (quote, letters.next().ok_or_else(unclosed)?) {
                (_, escaped) if escaped == quote => value.push(quote),
                ('"', '$') => value += "$$",
                ('"', '0') => {
                    let rest = letters.as_str();
                    let count = rest.bytes().take(3).take_while(u8::is_ascii_digit).count();
                    let (digits, rest) = rest.split_at(count);
                    letters = rest.chars();
                    // Compose drops the zero even if no byte's three digits follow.
                    match u8::from_str_radix(digits, 8) {
                        Ok(code) if count == 3 => value.push(code.into()),
                        _ => value += &format!("\\{digits}"),
                    }
                }
                ('"', letter) if let Some(sign) = unescaped(letter) => value.push(sign),
                (_, other) => value.extend(['\\', other]),
            },
            letter if letter != quote => value.push(letter),
            '"' => return Ok((scope.interpolate(&value, 0)?, letters.as_str())),
            _ => return Ok((value, letters.as_str())),
        }
    }
}

fn unescaped(letter: char) -> Option<char> {
    "\x07\x08\x0c\n\r\t\x0b\\".chars().nth("abfnrtv\\".find(letter)?)
}
