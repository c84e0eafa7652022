//! Placeholders that compute a whole number, such as `{index+9000}`, `{(index+1) % count}` and `{index:03}`.

use std::sync::LazyLock;

use regex::Regex;

const MAX_NESTING: u32 = 16;

/// Whether the text between two braces is meant as arithmetic, though it may be wrong. Other languages' uses
/// of the same two words are not: awk's `{count++}` and `{index($0, "a")}`, Go's `{{index .Tags 0}}`, and
/// whatever has a space inside a brace, as Jinja's `{{ index + 1 }}` does.
pub fn is_meant(inside: &str) -> bool {
    static SHAPE: LazyLock<Regex> = LazyLock::new(|| {
        let shape = r"(?x-u) ^ (?:
              [-0-9(] [-+*/%^&<>()0-9.\ ]* (?: index | count ) (?: [-+*/%^&<>()0-9.\ ] | index | count | \{ [-\w:]+ \} )*
            | count \ * [-+*/%^&] (?: [-+*/%^&<>()0-9.\ ] | index | count | \{ [-\w:]+ \} )*
            | index \ * (?: [-+*/%^&] | << | >> ) (?: [-+*/%^&<>()\w.\ ] | \{ [-\w:]+ \} )*
            | index : 0 \d d?
        ) (?: : 0 \d d? )? $";
        Regex::new(shape).expect("the pattern is valid")
    });
    let is_step = ["++", "--"].iter().any(|step| inside.contains(step));
    !is_step && !inside.ends_with(' ') && SHAPE.is_match(inside)
}

/// Returns the sum of a formula that [is meant](is_meant), and the least number of digits of its value.
pub fn split_width(formula: &str) -> (&str, u8) {
    let split = formula.rsplit_once(":0");
    split
        .and_then(|(sum, width)| Some((sum, width.trim_end_matches('d').parse().ok()?)))
        .unwrap_or((formula, 0))
}

/// Returns the value of `sum`, or why it has none. The operands in braces have been filled in.
pub fn value_of(sum: &str, width: u8, index: u32, count: usize) -> Result<String, &'static str> {
    let width = usize::from(width);
    let mut reader = Reader { rest: sum, index: index.into(), count: count as i64, nesting: 0 };
    let value = reader.sum()?;
    if reader.rest.is_empty() { Ok(format!("{value:0width$}")) } else { Err(Reader::MALFORMED) }
}

struct Reader<'a> {
    rest: &'a str,
    index: i64,
    count: i64,
    nesting: u32,
}

impl Reader<'_> {
    const MALFORMED: &'static str =
        "it may have only `index`, `count`, whole numbers, `+ - * / %` and parentheses";
    const TOO_LARGE: &'static str = "the number is too large";

    fn sum(&mut self) -> Result<i64, &'static str> {
        let mut value = self.product()?;
        while let Some(sign) = self.take(&["+", "-"]) {
            let operation = if sign == "+" { i64::checked_add } else { i64::checked_sub };
            value = operation(value, self.product()?).ok_or(Self::TOO_LARGE)?;
        }
        Ok(value)
    }

    /// A remainder is never negative, so that `(index-1) % count` goes round a ring.
    fn product(&mut self) -> Result<i64, &'static str> {
        let mut value = self.operand()?;
        while let Some(sign) = self.take(&["*", "/", "%"]) {
            let result = match (sign, self.operand()?) {
                ("*", factor) => value.checked_mul(factor),
                (_, 0) => return Err("it divides by zero"),
                ("/", divisor) => value.checked_div_euclid(divisor),
                (_, divisor) => value.checked_rem_euclid(divisor),
            };
            value = result.ok_or(Self::TOO_LARGE)?;
        }
        Ok(value)
    }

    fn operand(&mut self) -> Result<i64, &'static str> {
        match self.take(&["index", "count", "("]) {
            Some("index") => Ok(self.index),
            Some("count") => Ok(self.count),
            Some(_) if self.nesting == MAX_NESTING => Err("its parentheses are nested too deeply"),
            Some(_) => {
                self.nesting += 1;
                let value = self.sum()?;
                self.nesting -= 1;
                self.take(&[")"]).map(|_| value).ok_or(Self::MALFORMED)
            }
            None => {
                let length = self.rest.bytes().take_while(u8::is_ascii_digit).count();
                let digits;
                (digits, self.rest) = self.rest.split_at(length);
                digits
                    .parse()
                    .map_err(|_| if length == 0 { Self::MALFORMED } else { Self::TOO_LARGE })
            }
        }
    }

    /// Passes over spaces, and then over one of the `tokens` if it comes next.
    fn take(&mut self, tokens: &[&'static str]) -> Option<&'static str> {
        self.rest = self.rest.trim_start();
        let token = tokens.iter().find(|token| self.rest.starts_with(**token))?;
        self.rest = &self.rest[token.len()..];
        Some(token)
    }
}
