//! The pages of the documentation that follow from the code, or from other pages.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use tidelock_kernel::syscall::{is_implemented, signature};
use tidelock_scenario::reports::{self, Reading};
use tidelock_tests::root;
use xshell::Shell;

const SYSCALLS: &str = "docs/syscalls.md";
const SIGNATURES: &str = "crates/protocol/src/signatures.rs";
const REPORTS: &str = "docs/reports.md";
const BUGS: &str = "journal/bugs/README.md";
/// x86-64 keeps the numbers from here on for x32.
const END_OF_NUMBERS: u16 = 512;

pub fn write(shell: &Shell) -> Result<()> {
    pages()?.into_iter().try_for_each(|(path, page)| Ok(shell.write_file(path, page)?))
}

/// Each page's path, and what it should hold.
fn pages() -> Result<[(&'static str, String); 6]> {
    let readme = ("README.md", crate::known_issues::readme()?);
    let issues = ("docs/known-issues.md", crate::known_issues::page()?);
    let signatures = (SIGNATURES, signatures()?);
    Ok([
        (SYSCALLS, syscalls()?),
        signatures,
        (REPORTS, reports()?),
        (BUGS, bugs()?),
        readme,
        issues,
    ])
}

fn syscalls() -> Result<String> {
    let all = (0..END_OF_NUMBERS).filter_map(|number| Some((number, signature(number)?.name)));
    let (total, answered) =
        (all.clone().count(), all.clone().filter(|it| is_implemented(it.0)).count());
    let mut page = format!(
        "# Syscalls

<!-- Written by `cargo xtask docs` from the kernel's declarations. -->

Tidelock answers {answered} of the {total} syscalls of x86-64 Linux, all from its own kernel. Each of the others stops the run
with `UnsupportedSyscall`, and so does a flag or an option that an answered call lacks: [limits.md](limits.md) has those. If
the program can do without, list it under [`absent`](scenario.md#hosts), and it fails as on a Linux that never had it.
[CONTRIBUTING.md](../CONTRIBUTING.md) shows how to add one.

| number | name | status |
|---|---|---|
"
    );
    for (number, name) in all {
        let status = if is_implemented(number) { "answered" } else { "**stops the run**" };
        writeln!(page, "| {number} | `{name}` | {status} |")?;
    }
    Ok(page)
}

/// The kernel's declarations as plain data, so that readers of traces need not link the kernel.
fn signatures() -> Result<String> {
    let mut code = String::from(
        "//! Each call's number, name and arguments. Written by `cargo xtask docs` from the kernel's declarations.

use crate::call::Kind::{self, *};
use crate::call::Names::*;
use crate::call::Pointee::*;

#[rustfmt::skip]
pub static SIGNATURES: &[(u16, &str, &[Kind])] = &[
",
    );
    for number in 0..=u16::MAX {
        if let Some(call) = signature(number) {
            writeln!(code, "    ({number}, {:?}, &{:?}),", call.name, call.arguments)?;
        }
    }
    Ok(code + "];\n")
}

/// The page as it is up to its comment, and then the table.
fn reports() -> Result<String> {
    let mut page = String::from(
        "# The table of reports

<!-- Written by `cargo xtask docs` from crates/scenario/src/reports.rs. -->

A line is a [report](verdicts.md#reports) if a match of one of these patterns begins in it. Colours are ignored, and a
carriage return, `\\n` and `#012` count as line breaks.

| report | of | pattern | unless |
|---|---|---|---|
",
    );
    for kind in reports::REPORTS {
        let unless = match kind.reading {
            Reading::UnlessChained => "it is an earlier link of a chain of exceptions",
            Reading::Ending | Reading::Exit => "its exception is an error of the system",
            Reading::Outermost => {
                "its exception is an error of the system, or [the thread goes on](verdicts.md#reports)"
            }
            Reading::Doubtful => "(it is always in doubt)",
            Reading::Alone | Reading::WithMessage | Reading::Heading => "",
        };
        let pattern = kind.pattern.replace('|', "\\|");
        writeln!(page, "| {} | {} | `` {pattern} `` | {unless} |", kind.name, kind.origin)?;
    }
    let [system, exempt] =
        [reports::SYSTEM_ERRORS, reports::EXEMPT_LINES].map(|list| list.join("\n"));
    let errors = "An exception is an error of the system if it matches one of these. In Python that is the last of \
                  a chain, and in Java any of its causes will do.";
    let lines = "A line that matches one of these is no report. They are a server that Node.js can't reach, \
                 and source code that a traceback quotes.";
    write!(page, "\n{errors}\n\n```text\n{system}\n```\n\n{lines}\n\n```text\n{exempt}\n```\n")?;
    Ok(page)
}

fn bugs() -> Result<String> {
    let mut page = String::from(
        "# Bugs

<!-- Written by `cargo xtask docs` from the entries' titles. -->

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
Those that are still open are under [Known issues](../../docs/known-issues.md).

",
    );
    let index = root().join(BUGS);
    let entries = fs::read_dir(index.with_file_name(""))?.map(|entry| Ok(entry?.path()));
    let mut entries = entries.collect::<Result<Vec<_>>>()?;
    entries.sort();
    for entry in entries.iter().filter(|entry| **entry != index) {
        writeln!(page, "- {}", link(entry).with_context(|| entry.display().to_string())?)?;
    }
    Ok(page)
}

fn link(entry: &Path) -> Result<String> {
    let text = fs::read_to_string(entry)?;
    let title = text.lines().next().and_then(|it| it.strip_prefix("# ")).context("no title")?;
    let name = entry.file_stem().context("no name")?.display();
    Ok(format!("[{name}]({name}.md): {title}"))
}

#[test]
fn the_written_pages_are_current() -> Result<()> {
    for (path, page) in pages()? {
        let written = fs::read_to_string(root().join(path))?;
        anyhow::ensure!(written == page, "{path} is out of date: run `cargo xtask docs`");
    }
    Ok(())
}
