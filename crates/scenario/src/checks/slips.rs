//! Spellings that are valid YAML, but mean something else than their writer did, so that a check can't fail.
//!
//! They are refused only in a user's own file. A stored run that has one must still open.

use std::ops::Range;

use serde_saphyr::granit_parser::Parser;

use crate::document::{Document, Located, Words};
use crate::error::{Mistake, Result};

/// `!exited 0` is another way to write `{exited: 0}`.
const MEANINGFUL_TAGS: [&str; 2] = ["exited", "signaled"];
/// These hand what follows their `-c` to a shell.
const SHELL_STARTERS: [&str; 5] = ["flock", "runuser", "script", "sg", "su"];

pub fn refuse_slips(document: &Document, text: &str) -> Result<()> {
    let processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
    let signs = processes.filter_map(|process| process.ready.as_ref());
    let patterns =
        (document.checks.iter().flat_map(|check| [&check.must_print, &check.must_not_print]))
            .chain(document.faults.iter().map(|fault| &fault.on_output))
            .chain(document.measures.0.iter().flat_map(|(_, one)| [&one.from, &one.to, &one.value]))
            .chain(signs.clone().map(|sign| &sign.prints));
    patterns.flatten().try_for_each(refuse_backspace)?;
    let commands =
        document.checks.iter().map(|check| &check.run).chain(signs.map(|sign| &sign.run));
    let commands = Vec::from_iter(commands.flatten());
    for (event, span) in Parser::new_from_str(text).map_while(|parsed| parsed.ok()) {
        let bytes = span.byte_range().unwrap_or_default();
        if let Some(tag) = event.tag()
            && !tag.is_yaml_core_schema()
            && tag.original_handle() != "!!"
            && !MEANINGFUL_TAGS.contains(&tag.suffix())
        {
            return Err(dropped_tag(bytes, &tag.original()));
        }
        if event.scalar().is_some_and(|(line, _)| has_substitution(line))
            && let Some(command) =
                commands.iter().find(|command| command.bytes.start == bytes.start)
        {
            refuse_substitution(command)?;
        }
    }
    Ok(())
}

fn refuse_backspace(pattern: &Located<String>) -> Result<()> {
    let help = r"between double quotes YAML makes one of `\b`; use single quotes, and `\x08` if you mean a backspace";
    match pattern.contains('\x08') {
        true => Err(pattern.mistake("this pattern has a backspace", help)),
        false => Ok(()),
    }
}

fn dropped_tag(bytes: Range<usize>, tag: &str) -> Mistake {
    let message = format!("to YAML the `{tag}` before this is a tag, and no part of the value");
    Mistake::new(bytes, message, "quote the value; to negate a command, write `[sh, -c, '! ...']`")
}

/// A shell that the command starts with `-c` does the substitution itself.
fn refuse_substitution(command: &Located<Words>) -> Result<()> {
    let before = command.0.iter().take_while(|word| !word.contains("$(") && !word.contains('`'));
    let mut from_shell = before.skip_while(|word| !starts_shell(word));
    if from_shell.any(|word| word.starts_with('-') && word.contains('c')) {
        return Ok(());
    }
    let help = "write `[sh, -ec, '...']`, or put it in single quotes if it is plain text";
    Err(command.mistake("no shell runs this, so no command's output would be put in", help))
}

fn starts_shell(program: &str) -> bool {
    let name = program.rsplit('/').next().unwrap_or(program);
    name.ends_with("sh") || SHELL_STARTERS.contains(&name)
}

/// Whether `line` has `$(` or a backquote where a shell would act on it.
fn has_substitution(line: &str) -> bool {
    let (mut signs, mut quote) = (line.char_indices(), None);
    while let Some((at, sign)) = signs.next() {
        match (quote, sign) {
            (None, '\'' | '"') => quote = Some(sign),
            (None | Some('"'), '\\') => _ = signs.next(),
            (None | Some('"'), _) if sign == '`' || line[at..].starts_with("$(") => return true,
            _ => quote = quote.filter(|&open| open != sign),
        }
    }
    false
}
