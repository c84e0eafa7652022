//! The help's list of commands, and what a user is told whose command line can't be parsed.

use anstyle::Style;
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{Command, CommandFactory};

use crate::error::{Error, Exit};
use crate::output::note;
use crate::{Arguments, json};

const GROUPS: [(&str, &[&str]); 7] = [
    ("Start", &["init", "import", "doctor"]),
    ("Run and search", &["run", "sweep", "hunt", "compare"]),
    ("Read a run or a store", &["results", "report", "trace", "measures", "coverage"]),
    ("Find a failure's cause", &["replay", "shrink", "explain", "debug", "shell", "diff"]),
    ("Keep and share", &["fetch", "bundle", "verify", "known", "collect"]),
    ("Use many machines", &["cluster", "fleet", "worker"]),
    ("For editors and shells", &["schema", "completions"]),
];

/// Options of earlier releases: the command, the option, and what to do.
const RETIRED: [(&str, &str, &str); 2] = [
    ("hunt", "--chaos", "leave it out: a hunt always has chaos"),
    ("import", "--images", "write `--image` in its place"),
];

/// The parser, with its commands in groups.
pub fn parser() -> Command {
    const HEADING: Style = Style::new().bold().underline();
    const NAME: Style = Style::new().bold();
    let parser = Arguments::command();
    let mut template = String::from("{about}\n\n{usage-heading} {usage}\n");
    for (heading, names) in GROUPS {
        // A build without the fleet lacks a whole group.
        let commands = Vec::from_iter(names.iter().filter_map(|name| parser.find_subcommand(name)));
        if !commands.is_empty() {
            template += &format!("\n{HEADING}{heading}:{HEADING:#}\n");
        }
        for command in commands {
            let (name, about) =
                (command.get_name(), command.get_about().cloned().unwrap_or_default());
            template += &format!("  {NAME}{name:<11}{NAME:#}  {about}\n");
        }
    }
    template += &format!("\n{HEADING}Options:{HEADING:#}\n{{options}}{{after-help}}");
    parser.help_template(template)
}

/// The parser without its hidden commands, which a shell's completions would offer.
pub fn public_parser() -> Command {
    let whole = Arguments::command();
    let commands = whole.get_subcommands().filter(|command| !command.is_hide_set());
    Command::new("tidelock")
        .version(crate::VERSION.as_str())
        .args(whole.get_arguments().cloned())
        .subcommands(commands.cloned())
}

/// Whether the command must print a JSON object. That is known even of a line that can't be parsed.
pub fn asks_for_answer() -> bool {
    let words = words();
    command_in(&words).is_some_and(|command| json::COMMANDS.contains(&command))
        && words.iter().take_while(|&word| word != "--").any(|word| word == "--json")
}

fn words() -> Vec<String> {
    std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned()).collect()
}

/// No option before the command takes a value.
fn command_in(words: &[String]) -> Option<&str> {
    words.iter().map(String::as_str).find(|word| !word.starts_with('-'))
}

/// Prints `error`, which may be the help that was asked for, and exits.
pub fn refuse(mut error: clap::Error) -> ! {
    let words = words();
    if let Some(retired) = retired_option(&error, &words) {
        std::process::exit(retired.conclude() as i32);
    }
    drop_hidden_suggestions(&mut error);
    // The parser quotes what it can't place, which may be an address with a password in it.
    let mut message = error.to_string();
    let secrets = words.iter().filter_map(|word| Some(word.rsplit_once('@')?.0.to_owned() + "@"));
    for secret in secrets {
        let value = secret.split_once('=').filter(|_| secret.starts_with('-'));
        message = message.replace(value.map_or(&*secret, |(_, value)| value), "…@");
    }
    if error.use_stderr() {
        let first_part = message.split("\n\n").next().unwrap_or_default();
        json::conclude_with_error(Exit::BadInput, first_part.trim_start_matches("error: "), None);
    }
    if !error.use_stderr() || message == error.to_string() {
        error.exit();
    }
    note(message.trim_end());
    std::process::exit(Exit::BadInput as i32)
}

fn retired_option(error: &clap::Error, words: &[String]) -> Option<Error> {
    let command = command_in(words)?;
    let unknown = error.get(ContextKind::InvalidArg)?.to_string();
    let is_meant = |(owner, option, _): &(&str, &str, &str)| {
        error.kind() == ErrorKind::UnknownArgument && command == *owner && unknown == *option
    };
    let (command, option, help) = RETIRED.into_iter().find(is_meant)?;
    let problem = format_args!("`{command} {option}` is gone since 0.11.0");
    Some(Error::new(Exit::BadInput, problem).help(help))
}

/// The parser suggests any name that is like a mistyped one, even if the help doesn't have it.
fn drop_hidden_suggestions(error: &mut clap::Error) {
    let hidden = hidden_names(&Arguments::command());
    for kind in [ContextKind::SuggestedSubcommand, ContextKind::SuggestedArg] {
        let mut names = match error.remove(kind) {
            Some(ContextValue::String(name)) => vec![name],
            Some(ContextValue::Strings(names)) => names,
            _ => continue,
        };
        let count = names.len();
        names.retain(|name| !hidden.contains(name));
        if names.len() < count {
            // It is written as if the suggestion had been typed.
            error.remove(ContextKind::Usage);
        }
        if !names.is_empty() {
            error.insert(kind, ContextValue::Strings(names));
        }
    }
}

fn hidden_names(parser: &Command) -> Vec<String> {
    let options = parser.get_arguments().filter(|option| option.is_hide_set());
    let mut names =
        Vec::from_iter(options.filter_map(|option| Some(format!("--{}", option.get_long()?))));
    for command in parser.get_subcommands() {
        if command.is_hide_set() {
            names.push(command.get_name().into());
        } else {
            names.extend(hidden_names(command));
        }
    }
    names
}

#[test]
fn the_commands_are_declared_consistently() {
    parser().debug_assert();
    public_parser().debug_assert();
}

#[test]
fn each_public_command_is_in_one_group() {
    for command in Arguments::command().get_subcommands() {
        let names = GROUPS.iter().flat_map(|(_, names)| *names);
        let places = names.filter(|&&name| name == command.get_name()).count();
        assert_eq!(places, usize::from(!command.is_hide_set()), "{}", command.get_name());
    }
}

#[test]
fn every_out_and_every_jobs_has_its_letter() {
    let mut commands = vec![public_parser()];
    while let Some(command) = commands.pop() {
        for option in command.get_arguments() {
            let letter = match option.get_long() {
                Some("out") => 'o',
                Some("jobs") => 'j',
                _ => continue,
            };
            assert_eq!(option.get_short(), Some(letter), "{}", command.get_name());
        }
        commands.extend(command.get_subcommands().cloned());
    }
}
