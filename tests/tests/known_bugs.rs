//! Each bug that is still open has a script, `known_bugs/AREA/NAME/run.sh`, and each stated limit one
//! in `limits/NAME`. It is expected to fail, and docs/known-issues.md links to it. A fix deletes its folder, and
//! adds an ordinary test.
//!
//! A script takes the binary. It exits with 1 while its bug is there, with 0 once it is gone, and
//! with 2 if it can't tell, which fails the test. A file named `by-chance` beside it says why it may exit with
//! 0 although the bug is there. One named `by-hand` says why it runs only with `--ignored`: no test of CI may depend
//! on real time, or take much of the machine.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use libtest_mimic::{Arguments, Completion, Failed, Trial};
use tidelock_tests::{binary, execute, root};

/// Each folder of scripts, and the page that lists them.
const LISTS: [(&str, &str); 2] =
    [("tests/known_bugs/", "docs/known-issues.md"), ("tests/limits/", "docs/limits.md")];
/// Many scripts start a fleet or a sweep, so it takes this many processors to run another at once.
const PROCESSORS_PER_SCRIPT: usize = 8;

fn main() {
    let mut trials = Vec::new();
    for (folder, page) in LISTS {
        trials.push(Trial::test(format!("{page} lists each"), move || lists_each(page, folder)));
        for name in names(folder) {
            let path = root().join(folder).join(&name);
            let is_by_hand = path.join("by-hand").exists();
            let trial = Trial::ignorable_test(name, move || is_still_there(path));
            trials.push(trial.with_ignored_flag(is_by_hand));
        }
    }
    let (mut arguments, processors) =
        (Arguments::from_args(), std::thread::available_parallelism());
    arguments
        .test_threads
        .get_or_insert(processors.map_or(1, usize::from).div_ceil(PROCESSORS_PER_SCRIPT));
    libtest_mimic::run(&arguments, trials).exit();
}

fn names(folder: &str) -> BTreeSet<String> {
    let folder = root().join(folder);
    let scripts = glob::glob(&folder.join("**/run.sh").to_string_lossy()).unwrap().flatten();
    let name =
        |script: PathBuf| Some(script.parent()?.strip_prefix(&folder).ok()?.to_str()?.to_owned());
    scripts.filter_map(name).collect()
}

fn lists_each(page: &str, folder: &str) -> Result<(), Failed> {
    let text = fs::read_to_string(root().join(page))?;
    let listed = text.split(folder).skip(1).filter_map(|rest| rest.split_once("/run.sh)"));
    assert_eq!(BTreeSet::from_iter(listed.map(|(name, _)| name.to_owned())), names(folder));
    Ok(())
}

fn is_still_there(folder: PathBuf) -> Result<Completion, Failed> {
    let mut script = Command::new(folder.join("run.sh"));
    // The stand-ins keep `import` away from container engines and outside registries.
    let stand_ins = root().join("tests/known_bugs/offline");
    script
        .env("PATH", format!("{}:{}:/usr/sbin:/sbin", stand_ins.display(), std::env::var("PATH")?));
    script.env("TIDELOCK_SOURCE", root()).env("PYTHONDONTWRITEBYTECODE", "1").env("GOPROXY", "off");
    let ended = execute(script.arg(binary("tidelock")).current_dir(root()));
    let said = format!("{}{}", ended.stdout, ended.stderr);
    match ended.code {
        Some(1) => Ok(Completion::Completed),
        Some(0) if folder.join("by-chance").exists() => {
            Ok(Completion::ignored_with("not this time"))
        }
        Some(0) => {
            Err(format!("it is gone: delete its folder, and run `cargo xtask docs`\n{said}").into())
        }
        Some(2) => Err(format!("the script can't tell whether the bug is there\n{said}").into()),
        code => Err(format!("the script ended with {code:?}\n{said}").into()),
    }
}
