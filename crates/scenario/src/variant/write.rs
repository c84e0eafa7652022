//! YAML in the style that people write scenarios in: sections and hosts as blocks, each process,
//! fault and check on a line, and no key that says nothing.

use serde_json::{Map, Value};

/// These come first and in this order. The others follow by the alphabet.
#[rustfmt::skip]
const KEY_ORDER: &[&str] = &[
    "general", "prepare", "network", "dns", "host_option_defaults", "do", "at", "before_call", "woken_in",
    "after_call", "on_output", "nth", "delay", "for", "name", "hosts", "faults", "chaos", "measures", "measure",
    "stop_time", "date", "seed", "count", "image", "user", "ip_addr", "type", "path", "args", "must_print",
];

/// Under these keys, an empty list or mapping is the same as none. Under any other it may replace a
/// default, as `aliases: []` does.
#[rustfmt::skip]
const EMPTY_BY_DEFAULT: &[&str] = &[
    "accounts", "after", "args", "behind", "branches", "checks", "environment", "experimental",
    "faults", "faults_after", "files", "host_option_defaults", "host_options", "include", "keep",
    "keep_times", "logs", "records", "stop_after", "without", "forwards", "headers", "probes",
    "measures", "prepare", "read_only", "writable",
];

pub fn yaml(document: &Value) -> String {
    pruned(document, &[]).as_object().map(|sections| block(sections, "")).unwrap_or_default()
}

fn block(map: &Map<String, Value>, indent: &str) -> String {
    let deeper = &format!("{indent}  ");
    let line = |(key, value): (&String, &Value)| {
        let value = match value {
            Value::Object(map) if !map.is_empty() => format!("\n{}", block(map, deeper)),
            Value::Array(items) if items.iter().any(Value::is_object) => {
                let lines = items.iter().map(|item| format!("\n{deeper}- {}", flow(item)));
                lines.collect::<String>() + "\n"
            }
            Value::String(text) if fits_literal_block(text) => {
                let lines = text.lines().map(|line| format!("{deeper}{line}\n"));
                format!(" |\n{}", lines.collect::<String>())
            }
            value => format!(" {}\n", flow(value)),
        };
        format!("{indent}{}:{value}", scalar(key))
    };
    entries(map).into_iter().map(line).collect()
}

pub fn flow(value: &Value) -> String {
    match value {
        Value::Object(map) => {
            let pair = |(key, value): (&String, _)| format!("{}: {}", scalar(key), flow(value));
            format!("{{ {} }}", Vec::from_iter(entries(map).into_iter().map(pair)).join(", "))
        }
        Value::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(flow)).join(", ")),
        Value::String(text) => scalar(text),
        other => other.to_string(),
    }
}

fn entries(map: &Map<String, Value>) -> Vec<(&String, &Value)> {
    let mut entries: Vec<_> = map.iter().filter(|(_, value)| !value.is_null()).collect();
    entries.sort_by_key(|(key, _)| KEY_ORDER.iter().position(|it| it == key).unwrap_or(usize::MAX));
    entries
}

/// Returns `value` without the keys that say nothing. The keys in `above` lead to it.
pub fn pruned(value: &Value, above: &[&str]) -> Value {
    let entry = |(key, value): (&String, &Value)| {
        let value = pruned(value, &[above, &[key]].concat());
        says_something(above, key, &value).then(|| (key.clone(), value))
    };
    match value {
        Value::Array(items) => items.iter().map(|item| pruned(item, above)).collect(),
        Value::Object(map) => Value::Object(map.iter().filter_map(entry).collect()),
        other => other.clone(),
    }
}

fn says_something(above: &[&str], key: &str, value: &Value) -> bool {
    let is_empty = match value {
        Value::Null => return false,
        Value::Array(items) => items.is_empty(),
        Value::Object(map) => map.is_empty(),
        _ => false,
    };
    // A host may have any name, and a version's arguments replace the process's.
    let has_no_default =
        matches!((above, key), (["hosts"], _) | (["hosts", _, "versions", _], "args"));
    !is_empty || has_no_default || !EMPTY_BY_DEFAULT.contains(&key)
}

fn fits_literal_block(text: &str) -> bool {
    let is_plain = |letter: char| matches!(letter, ' '..='~' | '\n');
    let ends_once = text.ends_with('\n') && !text.ends_with("\n\n");
    ends_once && !text.starts_with([' ', '\n']) && text.chars().all(is_plain)
}

/// Bare if YAML can take it for nothing but that text.
fn scalar(text: &str) -> String {
    let is_safe = |letter: char| letter.is_ascii_alphanumeric() || "_./-%".contains(letter);
    let is_keyword = ["", "-", "null", "true", "false"].contains(&&*text.to_ascii_lowercase());
    if text.chars().all(is_safe) && !text.starts_with('%') && !is_keyword {
        return text.to_owned();
    }
    if text.chars().all(|letter| matches!(letter, ' '..='~')) {
        return format!("'{}'", text.replace('\'', "''"));
    }
    let escaped = text.chars().map(|letter| match letter {
        '"' | '\\' => format!("\\{letter}"),
        '\n' => "\\n".to_owned(),
        ' '..='~' => letter.to_string(),
        _ if letter.is_alphanumeric() => letter.to_string(),
        _ => format!("\\U{:08x}", u32::from(letter)),
    });
    format!("\"{}\"", escaped.collect::<String>())
}
