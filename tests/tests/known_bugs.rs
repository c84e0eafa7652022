//! Each bug that is still open has a script, `known_bugs/CLASS/NAME/run.sh`, that is expected to
//! fail, and a line under the README's "Known issues". A fix deletes both, and adds an ordinary test.
//!
//! A script takes the binary. It exits with 1 while its bug is there, with 0 once it is gone, and
//! with 2 if this machine can't show it. A file named `by-chance` beside it says why it may exit with
//! 0 although the bug is there.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use libtest_mimic::{Arguments, Completion, Failed, Trial};
use tidelock_tests::{binary, execute, root};

const FOLDER: &str = "tests/known_bugs/";

fn main() {
    let mut trials = vec![Trial::test("the_readme_lists_each", the_readme_lists_each)];
    for name in names() {
        trials.push(Trial::ignorable_test(name.clone(), move || is_still_there(&name)));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn names() -> BTreeSet<String> {
    let folder = root().join(FOLDER);
    let scripts = glob::glob(&folder.join("*/*/run.sh").to_string_lossy()).unwrap().flatten();
    let name = |script: std::path::PathBuf| {
        Some(script.parent()?.strip_prefix(&folder).ok()?.to_str()?.to_owned())
    };
    scripts.filter_map(name).collect()
}

fn the_readme_lists_each() -> Result<(), Failed> {
    let readme = fs::read_to_string(root().join("README.md"))?;
    let listed = readme.split(FOLDER).skip(1).filter_map(|rest| rest.split_once("/run.sh)"));
    assert_eq!(BTreeSet::from_iter(listed.map(|it| it.0.to_owned())), names());
    Ok(())
}

fn is_still_there(name: &str) -> Result<Completion, Failed> {
    let folder = root().join(FOLDER).join(name);
    let mut script = Command::new(folder.join("run.sh"));
    let ended = execute(script.arg(binary("tidelock")).current_dir(root()));
    let said = format!("{}{}", ended.stdout, ended.stderr);
    match ended.code {
        Some(1) => Ok(Completion::Completed),
        Some(0) if folder.join("by-chance").exists() => {
            Ok(Completion::ignored_with("not this time"))
        }
        Some(0) => Err(format!("it is gone: delete its script and its line\n{said}").into()),
        Some(2) => Ok(Completion::ignored_with(said.lines().last().unwrap_or("it can't tell"))),
        code => Err(format!("the script ended with {code:?}\n{said}").into()),
    }
}
