//! Finds the assertions in Python's source text, by the rules of `StatementVisitor` in the SDK's `catalog/_scanner.py`:
//! calls of its functions, under any name that an import has given them, whose message is a literal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::FUNCTIONS;
use crate::checks::assertions::Declaration;

/// The last part of the name of the SDK's module, which projects may have copied to anywhere.
const MODULE: &str = "assertions";

pub fn scan(text: &str) -> Vec<Declaration> {
    if !text.contains(MODULE) {
        return Vec::new();
    }
    let text = text.replace("\r\n", "\n");
    let (tokens, mut names, mut found) = (tokens(&text), Names::default(), Vec::new());
    for statement in tokens.split(|token| matches!(*token, "\n" | ";")) {
        if let Some(place) = statement.iter().position(|token| *token == "import") {
            names.import(&statement[..place], &statement[place + 1..]);
            continue;
        }
        for place in 1..statement.len() {
            if let ([before @ .., name], ["(", after @ ..]) = statement.split_at(place)
                && let Some(function) = names.function(before, name)
                && let Some(&(_, index, kind, must_hit)) =
                    FUNCTIONS.iter().find(|known| known.0 == function)
                && let Some(message) = arguments(after).get(index).copied().and_then(literal)
            {
                found.push(Declaration { kind, must_hit, message });
            }
        }
    }
    found
}

/// Returns the strings, the names and the single signs, and a line break at the end of each logical line.
fn tokens(text: &str) -> Vec<&str> {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        let long = r#""""(?:\\.|[^\\])*?"""|'''(?:\\.|[^\\])*?'''"#;
        let short = r#""(?:\\.|[^\\"\n])*"|'(?:\\.|[^\\'\n])*'"#;
        let all = format!(r"(?s)#[^\n]*|\\\n|(?i:[bfrtu]{{0,2}})(?:{long}|{short})|\w+|\n|\S");
        Regex::new(&all).expect("it is valid")
    });
    let (mut all, mut depth) = (Vec::new(), 0);
    for token in TOKEN.find_iter(text).map(|token| token.as_str()) {
        depth += nesting(token);
        if !token.starts_with(['#', '\\']) && (token != "\n" || depth <= 0) {
            all.push(token);
        }
    }
    all
}

fn nesting(token: &str) -> i32 {
    i32::from(matches!(token, "(" | "[" | "{")) - i32::from(matches!(token, ")" | "]" | "}"))
}

/// What the imports so far have called the SDK's module and its functions.
#[derive(Default)]
struct Names<'a> {
    modules: BTreeSet<&'a str>,
    functions: BTreeMap<&'a str, &'a str>,
}

impl<'a> Names<'a> {
    /// Takes the tokens of a statement that come `before` and `after` its `import`.
    fn import(&mut self, before: &[&'a str], after: &[&'a str]) {
        let after =
            after.strip_prefix(&["("]).and_then(|all| all.strip_suffix(&[")"])).unwrap_or(after);
        for item in after.split(|token| *token == ",") {
            let (name, alias) = match *item {
                [.., name, "as", alias] => (name, alias),
                [.., name] => (name, name),
                [] => continue,
            };
            match (before.contains(&"from"), before.last() == Some(&MODULE), name) {
                (true, true, "*") => {
                    self.functions.extend(FUNCTIONS.map(|(name, ..)| (name, name)))
                }
                (true, true, _) => _ = self.functions.insert(alias, name),
                (true, false, MODULE) => _ = self.modules.insert(MODULE),
                (false, _, MODULE) => _ = self.modules.insert(alias),
                _ => {}
            }
        }
    }

    /// Returns the SDK's own name for the `name` that is called after the tokens `before`.
    fn function(&self, before: &[&str], name: &'a str) -> Option<&'a str> {
        let imported = self.functions.get(name).copied();
        match before {
            [.., owner, "."] => self.modules.contains(owner).then(|| imported.unwrap_or(name)),
            [.., "def" | "class"] => None,
            _ => imported,
        }
    }
}

/// Returns the arguments of the call whose parenthesis was opened just before `tokens`.
fn arguments<'t, 'a>(tokens: &'t [&'a str]) -> Vec<&'t [&'a str]> {
    let (mut all, mut start, mut depth) = (Vec::new(), 0, 0);
    for (place, token) in tokens.iter().enumerate() {
        depth += nesting(token);
        if depth < 0 || depth == 0 && *token == "," {
            all.push(&tokens[start..place]);
            start = place + 1;
        }
        if depth < 0 {
            break;
        }
    }
    all
}

/// Returns the value of an expression that has only plain strings, one after another.
fn literal(mut tokens: &[&str]) -> Option<String> {
    while let ["(", inner @ .., ")"] = tokens {
        tokens = inner;
    }
    let value_of = |token: &&str| {
        let (prefix, quoted) = token.split_at(token.find(['"', '\''])?);
        let is_long = quoted.starts_with("\"\"\"") || quoted.starts_with("'''");
        let width = if is_long { 3 } else { 1 };
        let text = quoted.get(width..quoted.len() - width)?;
        match prefix {
            "r" | "R" => Some(text.into()),
            "" | "u" | "U" => unescaped(text),
            _ => None,
        }
    };
    tokens.first().and(tokens.iter().map(value_of).collect())
}

/// Returns `None` for a text that has a character by its name in Unicode.
fn unescaped(text: &str) -> Option<String> {
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?s)\\([0-7]{1,3}|x\w{2}|u\w{4}|U\w{8}|.)").expect("it is valid")
    });
    let mut is_known = true;
    let value = ESCAPE.replace_all(text, |escape: &Captures| {
        let by_code = |digits: &str, radix| {
            let sign = u32::from_str_radix(digits, radix).ok().and_then(char::from_u32);
            sign.unwrap_or(char::REPLACEMENT_CHARACTER).to_string()
        };
        let body = &escape[1];
        is_known &= body != "N";
        match body.as_bytes()[0] {
            b'\n' => String::new(),
            b'0'..=b'7' => by_code(body, 8),
            b'x' | b'u' | b'U' => by_code(&body[1..], 16),
            _ => match "abfnrtv\\'\"".find(body) {
                Some(place) => "\x07\x08\x0c\n\r\t\x0b\\'\""[place..=place].into(),
                None => escape[0].into(),
            },
        }
    });
    is_known.then(|| value.into())
}

/// `tests/catalog.jsonl` is what the SDK 0.4.0 finds in the same file. To renew it, put that in a folder of its own
/// under a name that ends with `.py`, and run `python -m antithesis.catalog FOLDER -o FILE`.
#[test]
fn it_finds_what_the_sdks_own_scanner_does() {
    let theirs = include_str!("../../../tests/catalog.jsonl").lines().filter_map(|line| {
        let entry: serde_json::Value = serde_json::from_str(line).unwrap();
        let assertion = entry.get("antithesis_assert")?;
        let kind = serde_json::from_value(assertion["assert_type"].clone()).unwrap();
        let message = assertion["message"].as_str().unwrap().into();
        Some(Declaration { kind, must_hit: assertion["must_hit"] == true, message })
    });
    let source = include_str!("../../../tests/catalog.txt");
    let theirs = Vec::from_iter(theirs);
    assert!(theirs.len() > 20);
    assert_eq!(scan(source), theirs);
    assert_eq!(scan(&source.replace('\n', "\r\n")), theirs);
    for (end, _) in source.char_indices() {
        assert!(scan(&source[..end]).len() <= theirs.len() + 1);
    }
}
