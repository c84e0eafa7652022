//! The list of open bugs, and the README's counts of them. Both follow from the `issue.yaml` beside each test that is expected to fail.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use tidelock_tests::root;

const FOLDERS: [&str; 2] = ["tests/known_bugs", "tests/limits"];
const HEADLINE: &str = "**Known issues.**";
/// The worst first.
const KINDS: [&str; 10] = [
    "lost data",
    "second digest",
    "false pass",
    "hole",
    "wrong answer",
    "false failure",
    "crash",
    "hang",
    "wrong advice",
    "waste",
];
/// What the first of the [`KINDS`] do, for the headline.
const HARMS: [&str; 4] = [
    "lose stored data",
    "give one seed two digests",
    "pass a wrong program",
    "are holes in security",
];
const GRAVITIES: [&str; 3] = ["In plain use", "In unusual circumstances", "Obscure"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    gravity: usize,
    kind: String,
    summary: String,
    /// The proof that no fix exists, if there is one.
    no_fix: Option<String>,
    /// What has been tried or weighed, and what stood in its way.
    tried: Option<String>,
}

/// The gravest is the least.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Issue {
    /// These two are places in [`GRAVITIES`] and [`KINDS`].
    gravity: usize,
    kind: usize,
    folder: PathBuf,
    summary: String,
    no_fix: Option<String>,
    tried: Option<String>,
}

/// Returns the README, with the paragraph of its headline written anew. It lists the bugs that plain use can meet.
pub fn readme() -> Result<String> {
    let (written, issues) = (fs::read_to_string(root().join("README.md"))?, issues()?);
    let (start, rest) = written.split_once(HEADLINE).context("the README has no headline")?;
    let (_, rest) = rest.split_once("\n\n").context("the README ends with its headline")?;
    let mut text = format!("{start}{}", headline(&issues));
    let plain = Vec::from_iter(issues.iter().filter(|issue| issue.gravity == 0));
    text += if plain.is_empty() {
        " None is known to show in plain use.\n"
    } else {
        " Plain use can meet these:\n"
    };
    for issue in plain {
        text += &issue.line("")?;
    }
    Ok(format!("{text}\n{rest}"))
}

pub fn page() -> Result<String> {
    let mut text = String::from(
        "# Known issues

<!-- Written by `cargo xtask docs` from the tests that are expected to fail. -->

These are all the open bugs, the gravest first, with the [limits](limits.md) that break a promise. Each link leads to a script that shows one,
and that CI expects to fail. Those marked *by hand* depend on real time or take much of a machine, and run with `cargo test --test known_bugs -- --ignored`.
The grades are model-labelled. [The journal](../journal/bugs/README.md) has the bugs that are fixed.
",
    );
    for group in issues()?.chunk_by(|one, next| one.gravity == next.gravity) {
        write!(text, "\n## {}\n\n", GRAVITIES[group[0].gravity])?;
        for issue in group {
            text += &issue.line("../")?;
        }
    }
    Ok(text)
}

fn issues() -> Result<Vec<Issue>> {
    let mut issues = Vec::new();
    for entry in FOLDERS.iter().flat_map(|folder| walkdir::WalkDir::new(root().join(folder))) {
        let folder = entry?.into_path();
        if ["run.sh", "issue.yaml"].iter().any(|name| folder.join(name).exists()) {
            issues.push(read(&folder).with_context(|| format!("{}/issue.yaml", folder.display()))?);
        }
    }
    issues.sort();
    Ok(issues)
}

fn read(folder: &Path) -> Result<Issue> {
    let Description { gravity, kind, summary, no_fix, tried } =
        serde_saphyr::from_str(&fs::read_to_string(folder.join("issue.yaml"))?)?;
    Ok(Issue {
        gravity: (1..=GRAVITIES.len())
            .position(|known| known == gravity)
            .context("no such gravity")?,
        kind: KINDS.iter().position(|&known| known == kind).context("no such kind")?,
        folder: folder.strip_prefix(root())?.into(),
        summary,
        no_fix,
        tried,
    })
}

fn headline(issues: &[Issue]) -> String {
    let harms = HARMS.iter().enumerate().filter_map(|(kind, harm)| {
        let count = issues.iter().filter(|issue| issue.kind == kind).count();
        (count > 0).then(|| format!("{harm} ({count})"))
    });
    let (all, harms) = (issues.len(), Vec::from_iter(harms).join(", "));
    format!(
        "{HEADLINE} [{all} bugs](docs/known-issues.md) are open. Among them are some that {harms}."
    )
}

impl Issue {
    /// Returns an item of a list, for a page from which `to_root` leads to the root of the repository.
    fn line(&self, to_root: &str) -> Result<String> {
        let name = self.folder.file_name().context("no name")?.display();
        let script = self.folder.join("run.sh");
        let name = if root().join(&script).exists() {
            format!("[{name}]({to_root}{})", script.display())
        } else {
            format!("{name}, no script")
        };
        let is_by_hand = root().join(&self.folder).join("by-hand").exists();
        let name = if is_by_hand { name + ", by hand" } else { name };
        let escape = |text: &str| text.replace('*', "\\*").replace('<', "\\<");
        let mut line = format!("- **{}:** {} ({name})\n", KINDS[self.kind], escape(&self.summary));
        for (heading, text) in
            [("Why there is no fix", &self.no_fix), ("What was tried", &self.tried)]
        {
            if let Some(text) = text {
                writeln!(line, "  *{heading}:* {}", escape(text))?;
            }
        }
        Ok(line)
    }
}
