//! The composer. It has three uses:
//!
//! - `composer list` prints the templates of the container that it runs in;
//! - `composer signal` exits at once. The scenario starts it at the first `setup_complete`;
//! - `composer run KEY=VALUE…` conducts a run, by the [`Settings`].

#![no_std]
#![no_main]

extern crate alloc;

mod conductor;
mod discovery;
mod draws;
mod linux;
mod order;

use alloc::format;
use alloc::vec::Vec;

use tidelock_composer::{Kind, Line, READY};

use self::conductor::Conductor;
use self::order::Order;

/// How long a package that need not send `setup_complete` has for that.
const OPTIONAL_SETUP: &str = "timeout=1min";
/// So many containers are asked at once. Each takes a descriptor.
const BATCH: usize = 256;

/// `scenario/src/composer.rs` writes them. A container is `HOST/PLACE`.
#[derive(Default)]
struct Settings<'a> {
    /// The container of `composer signal`.
    signal: &'a str,
    /// Where to look for commands.
    containers: Vec<&'a str>,
    /// Those that are given time to get ready, before the first command and before the last.
    awaited: Vec<&'a str>,
    /// With none, any template may be chosen.
    templates: Vec<&'a str>,
    /// The starts to make, in place of drawn ones. A container may be just a host, or empty.
    sequence: Vec<Line<'a>>,
    duration_ms: u64,
    is_optional: bool,
}

fn main(words: &[&str]) {
    match words {
        ["list"] => discovery::list(),
        ["signal"] => {}
        ["run", settings @ ..] => run(&Settings::read(settings)),
        _ => fail("a host with `role: composer` runs this program"),
    }
}

fn say(text: &str) {
    linux::write_line(1, text);
}

fn fail(problem: &str) -> ! {
    linux::write_line(2, &format!("error: {problem}"));
    linux::exit(1)
}

impl<'a> Settings<'a> {
    fn read(words: &[&'a str]) -> Self {
        let mut settings = Self::default();
        for (key, value) in words.iter().filter_map(|word| word.split_once('=')) {
            match key {
                "signal" => settings.signal = value,
                "in" => settings.containers.push(value),
                "await" => settings.awaited.push(value),
                "template" => settings.templates.push(value),
                "step" => settings.sequence.extend(Line::parse(value)),
                "duration_ms" => settings.duration_ms = value.parse().unwrap_or_default(),
                "optional" => settings.is_optional = value == "true",
                _ => fail(&format!("`{key}` is no setting")),
            }
        }
        settings
    }
}

fn run(settings: &Settings<'_>) {
    let mut conductor = Conductor::new(&settings.awaited, settings.duration_ms);
    let timeout = settings.is_optional.then_some(OPTIONAL_SETUP);
    if Order::give_to("ready", settings.signal, timeout.as_slice()).reply().status != 0 {
        say("no `setup_complete` has come");
    }
    conductor.await_readiness();
    conductor.take_commands(discovery::find(settings));
    // Chaos begins as soon as the composer is ready.
    if conductor.commands.iter().any(|command| command.kind == Kind::First) {
        conductor.keep_quiet();
    }
    say(READY);
    if conductor.commands.is_empty() {
        conductor.sleep_until(conductor::NEVER);
    }
    // `--fork-at ready` must leave every draw to the seeds.
    conductor.sleep_until(conductor.now_ms() + 2);
    if settings.sequence.is_empty() {
        draws::conduct(&mut conductor, settings.duration_ms);
    } else {
        follow(&mut conductor, &settings.sequence);
    }
    conductor.finish();
}

fn follow(conductor: &mut Conductor<'_>, sequence: &[Line<'_>]) {
    for step in sequence {
        let place = conductor.commands.iter().position(|command| {
            let host = command.container.split('/').next().unwrap_or_default();
            command.name == step.command && ["", host, command.container].contains(&step.container)
        });
        let Some(place) = place else {
            fail(&format!("the sequence has {}, which was not found", step.command));
        };
        conductor.perform(place, step.at_ms);
    }
}
