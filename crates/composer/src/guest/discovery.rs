//! Finds the test commands, as each container's own user sees them once the system is set up.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use tidelock_composer::{Entry, Kind, PATH, TEST_COMMANDS};

use crate::conductor::Command;
use crate::linux::{self, ENOENT, ENOTDIR, File, O_DIRECTORY};
use crate::order::{FAILED, Order};
use crate::{BATCH, Settings, fail, say};

const RETRY_NS: u64 = 1_000_000_000;
const EXECUTABLE: &str = "executable ";
const PLAIN: &str = "plain ";

/// Prints a line for each file in a template, or beside the templates.
pub fn list() {
    let tell = |path: &str| {
        let is_executable = linux::is_executable(&format!("{TEST_COMMANDS}/{path}"));
        say(&format!("{}{path}", if is_executable { EXECUTABLE } else { PLAIN }));
    };
    for template in names_in("").unwrap_or_default() {
        if Entry::of(&template) == Entry::Helper {
            continue;
        }
        let Some(names) = names_in(&template) else {
            tell(&template);
            continue;
        };
        for path in names.iter().map(|name| format!("{template}/{name}")) {
            if File::open(&format!("{TEST_COMMANDS}/{path}"), O_DIRECTORY).is_err() {
                tell(&path);
            }
        }
    }
}

/// Returns `None` if there is no such folder.
fn names_in(folder: &str) -> Option<Vec<String>> {
    let path = format!("{TEST_COMMANDS}/{folder}");
    match File::open(&path, O_DIRECTORY).and_then(|folder| folder.names()) {
        Ok(names) => Some(names),
        Err(ENOENT | ENOTDIR) => None,
        Err(errno) => fail(&format!("the container's user can't read {path} (errno {errno})")),
    }
}

/// Returns the commands of the templates that may be chosen. A mistake that would leave one out fails the run.
pub fn find<'a>(settings: &Settings<'a>) -> Vec<Command<'a>> {
    let ask = |container| Order::give_to("run", container, &["--", PATH, "list"]);
    let mut commands = Vec::new();
    for batch in settings.containers.chunks(BATCH) {
        for (order, container) in Vec::from_iter(batch.iter().map(|&one| (ask(one), one))) {
            let mut reply = order.reply();
            // Its host has no power.
            while reply.status == FAILED {
                linux::poll([].into_iter(), RETRY_NS);
                reply = ask(container).reply();
            }
            if reply.status != 0 {
                let problem = reply.stderr.trim().trim_start_matches("error: ");
                fail(&format!("in {container}, {problem}"));
            }
            let files = reply.stdout.lines();
            commands.extend(files.filter_map(|line| command_of(line, container, settings)));
        }
    }
    if commands.is_empty() && !settings.is_optional {
        fail(&format!("no container has a test command in {TEST_COMMANDS}"));
    }
    for template in settings.templates.iter().copied().chain(commands.iter().map(Command::template))
    {
        let mut own = commands.iter().filter(|command| command.template() == template);
        if !own.any(|command| command.kind.is_driver() || command.kind == Kind::Anytime) {
            fail(&format!("the template {template} has no driver and no `anytime_` command"));
        }
    }
    commands
}

/// `line` is one that [`list`] has printed.
fn command_of<'a>(line: &str, container: &'a str, settings: &Settings<'_>) -> Option<Command<'a>> {
    let (is_executable, path) = (line.starts_with(EXECUTABLE), line.split_once(' ')?.1);
    let template = path.split('/').next()?;
    if !settings.templates.is_empty() && !settings.templates.contains(&template) {
        return None;
    }
    match (Entry::of(path), is_executable) {
        (Entry::Command(kind), true) => {
            return Some(Command { name: path.into(), kind, container, is_gone: false });
        }
        (Entry::Command(_), false) => fail(&format!("the test command {path} is not executable")),
        (Entry::Stray, true) => fail(&format!("the test command {path} is in no template")),
        (Entry::Misspelt(prefix), true) => {
            fail(&format!("{path} would never run: begin its name with `{prefix}`, or `helper_`"))
        }
        (Entry::Helper, _) => {}
        _ => say(&format!("{path} in {container} is no test command")),
    }
    None
}
