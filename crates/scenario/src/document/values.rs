//! Values that are one word, such as a signal or an address. One that is wrong fails with a
//! message of the form "what is wrong; what to do".

use std::borrow::Cow;
use std::fmt;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use syscalls::Sysno;
use tidelock_protocol::features;
use tidelock_protocol::record::Status;

use super::Date;
use super::units::{Fraction, Size, Time};
use crate::error::suggest;

/// Parses the text of a scalar, whatever type YAML would give it.
pub(super) fn from_scalar<'de, D: Deserializer<'de>, T: FromStr<Err = String>>(
    deserializer: D,
) -> Result<T, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
}

macro_rules! schema {
    ($name:ident, $schema:tt) => {
        impl JsonSchema for $name {
            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!($schema)
            }
        }
    };
}

macro_rules! scalars {
    ($($name:ident: $example:literal),*) => {$(
        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                from_scalar(deserializer)
            }
        }

        schema!($name, { "type": ["string", "number"], "examples": [$example] });
    )*};
}

scalars!(Time: "10 min", Signal: "SIGTERM", User: "root", Address: "12.0.0.1");
scalars!(Date: "2027-03-31", Size: "4 GiB", Mode: "600", Owner: "70:70");
scalars!(Feature: "io_uring_setup", Account: "sshd", Paths: "/usr/lib/*.py");
scalars!(Fraction: "20%", LinePart: "KeyError: 'colour'", ProgramName: "worker");

/// One of Shadow's tuning options, which may be anything.
pub type Ignored = Option<Anything>;

#[derive(Deserialize)]
pub struct Anything(IgnoredAny);

impl Serialize for Anything {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_none()
    }
}

schema!(Anything, { "description": "Tunes Shadow. Accepted, and ignored." });

/// A signal's number on x86-64 Linux.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signal(pub u8);

#[rustfmt::skip]
const SIGNAL_NAMES: [&str; 31] = [
    "SIGHUP", "SIGINT", "SIGQUIT", "SIGILL", "SIGTRAP", "SIGABRT", "SIGBUS", "SIGFPE", "SIGKILL",
    "SIGUSR1", "SIGSEGV", "SIGUSR2", "SIGPIPE", "SIGALRM", "SIGTERM", "SIGSTKFLT", "SIGCHLD",
    "SIGCONT", "SIGSTOP", "SIGTSTP", "SIGTTIN", "SIGTTOU", "SIGURG", "SIGXCPU", "SIGXFSZ",
    "SIGVTALRM", "SIGPROF", "SIGWINCH", "SIGIO", "SIGPWR", "SIGSYS",
];

impl Signal {
    pub const ABORT: Self = Self(6);
    pub const KILL: Self = Self(9);
    pub const TERM: Self = Self(15);
    pub const TERMINATE: Self = Self(15);
    pub const CONTINUE: Self = Self(18);

    /// Whether it is `SIGSTOP`, or one of the terminal's signals that stop a process.
    pub fn stops(self) -> bool {
        matches!(self.0, 19..=22)
    }

    /// Whether it is `SIGINT`, `SIGQUIT` or `SIGTERM`, which ask a program to shut down.
    pub fn asks_to_end(self) -> bool {
        matches!(self.0, 2 | 3 | 15)
    }
}

impl FromStr for Signal {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let named = SIGNAL_NAMES.iter().position(|name| *name == text).map(|place| place as u8 + 1);
        let number = named.or(text.parse().ok()).filter(|number| (1..=64).contains(number));
        number.map(Self).ok_or_else(|| {
            let name = format!("SIG{}", text.to_uppercase().trim_start_matches("SIG"));
            format!("`{text}` is not a signal; {}", suggest(&name, SIGNAL_NAMES))
        })
    }
}

impl fmt::Display for Signal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match SIGNAL_NAMES.get(usize::from(self.0).wrapping_sub(1)) {
            Some(name) => f.write_str(name),
            None => self.0.fmt(f),
        }
    }
}

impl Serialize for Signal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The state of a process at the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum FinalState {
    Exited(u8),
    Signaled(Signal),
    Running,
}

impl From<Status> for FinalState {
    fn from(status: Status) -> Self {
        match status {
            Status::Exited(code) => Self::Exited(code),
            Status::Signalled(signal) => Self::Signaled(Signal(signal)),
            Status::Running => Self::Running,
        }
    }
}

impl From<FinalState> for Status {
    fn from(state: FinalState) -> Self {
        match state {
            FinalState::Exited(code) => Self::Exited(code),
            FinalState::Signaled(signal) => Self::Signalled(signal.0),
            FinalState::Running => Self::Running,
        }
    }
}

impl fmt::Display for FinalState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exited(code) => write!(f, "exited with {code}"),
            Self::Signaled(signal) => write!(f, "killed by {signal}"),
            Self::Running => f.write_str("running"),
        }
    }
}

#[derive(Clone, Copy)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
}

impl FromStr for User {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = |word: &str| match word {
            "root" => Some(0),
            "nobody" => Some(65534),
            _ => word.parse().ok().filter(|&id| id != u32::MAX),
        };
        let (user, group) = text.split_once(':').unwrap_or((text, text));
        let help = "write `root`, `nobody` or a number, and perhaps `:` and a group's number";
        let user = id(user).zip(id(group)).map(|(uid, gid)| Self { uid, gid });
        user.ok_or_else(|| format!("`{text}` is not a user; {help}"))
    }
}

impl Serialize for User {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self { uid, gid } if uid == gid => uid.serialize(serializer),
            Self { uid, gid } => serializer.collect_str(&format_args!("{uid}:{gid}")),
        }
    }
}

/// Whose a file is.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Owner {
    User(User),
    Account(Account),
}

impl FromStr for Owner {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let owner = text.parse().map(Self::User).or_else(|_| text.parse().map(Self::Account));
        let help = "write `UID`, `UID:GID`, or one of the host's `accounts`";
        owner.map_err(|_| format!("`{text}` is not an owner; {help}"))
    }
}

/// A file's permissions, which are written in octal.
#[derive(Clone, Copy)]
pub struct Mode(pub u16);

impl FromStr for Mode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mode = u16::from_str_radix(text.trim_start_matches("0o"), 8).ok();
        let mode = mode.filter(|&mode| mode <= 0o7777).map(Self);
        mode.ok_or_else(|| format!("`{text}` is not a mode; write one in octal, such as `600`"))
    }
}

impl Serialize for Mode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:o}", self.0))
    }
}

/// A pattern for guests' absolute paths, in which `*` matches slashes too.
pub struct Paths(pub glob::Pattern);

impl FromStr for Paths {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let pattern = text.parse().ok().filter(|_| text.starts_with(['/', '*']));
        let help = "write one like `/usr/lib/*.py`";
        pattern.map(Self).ok_or_else(|| format!("`{text}` is no pattern for whole paths; {help}"))
    }
}

impl Serialize for Paths {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.as_str())
    }
}

/// The name of a user, and of its group.
#[derive(Serialize)]
pub struct Account(pub String);

impl FromStr for Account {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let may_begin = |letter: char| letter.is_ascii_alphabetic() || letter == '_';
        let may_follow = |letter: char| letter.is_ascii_alphanumeric() || "_-.".contains(letter);
        match text.starts_with(may_begin) && text.chars().all(may_follow) {
            true => Ok(Self(text.to_owned())),
            false => Err(format!("`{text}` is not an account's name; write one such as `sshd`")),
        }
    }
}

/// A part of a line that a guest writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LinePart(pub String);

impl FromStr for LinePart {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.contains(|letter: char| letter.is_alphanumeric() && letter != 'N') {
            true => Ok(Self(text.to_owned())),
            false => Err(format!("`{text}` could be in any line; give some of its words")),
        }
    }
}

/// The file name of a program, or `*` for all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProgramName(pub String);

impl FromStr for ProgramName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.rsplit_once('/') {
            Some((_, name)) => Err(format!("a program goes by its file name; write `{name}`")),
            None if text.is_empty() => Err("the name is empty; leave it out to mean any".into()),
            None => Ok(Self(text.to_owned())),
        }
    }
}

/// What an `UnsupportedSyscall` names: a syscall, or after a colon one of its flags or options.
/// A final `*` stands for any ending.
#[derive(Serialize)]
pub struct Feature(pub String);

impl FromStr for Feature {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let call = text.split(':').next().unwrap_or(text);
        let known = || Sysno::iter().map(|call| call.name()).chain(["ia32"]);
        let is_number = call.strip_prefix("syscall_").is_some_and(|it| it.parse::<u64>().is_ok());
        let is_pattern =
            call.strip_suffix('*').is_some_and(|start| known().any(|it| it.starts_with(start)));
        if is_number || is_pattern || known().any(|known| known == call) {
            return match text.split_once(':') {
                Some((_, name)) if !features::is_known(call, name) => Err(format!(
                    "`{text}` can't be made absent; {}",
                    match features::names_for(call).next() {
                        Some(_) => suggest(name, features::names_for(call)),
                        None => format!("only the whole of `{call}` can"),
                    }
                )),
                _ => Ok(Self(text.to_owned())),
            };
        }
        let help = match call.contains(|letter: char| letter.is_ascii_uppercase()) {
            true => "put the syscall before a flag or an option: `setsockopt:TCP_FASTOPEN`".into(),
            false => suggest(call, known()),
        };
        Err(format!("`{call}` is not a syscall; {help}"))
    }
}

/// A node's id, or a range of them.
pub struct Nodes(pub RangeInclusive<u32>);

impl Nodes {
    /// The hosts of a group take turns.
    pub fn of(&self, index: Option<u32>) -> u32 {
        let (first, last) = (*self.0.start(), *self.0.end());
        first + index.unwrap_or(0) % (last - first).saturating_add(1)
    }
}

impl fmt::Display for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0.start(), self.0.end()) {
            (first, last) if first == last => first.fmt(f),
            (first, last) => write!(f, "{first}..{last}"),
        }
    }
}

impl super::distributions::Alternative for Nodes {}

impl FromStr for Nodes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (low, high) = text.split_once("..").unwrap_or((text, text));
        match (low.trim().parse(), high.trim().parse()) {
            (Ok(low), Ok(high)) if low <= high => Ok(Self(low..=high)),
            _ => Err(format!("`{text}` is not a node's id; write a number, or a range: `0..11`")),
        }
    }
}

/// An address that a host can have.
#[derive(Clone, Serialize)]
pub struct Address(pub Ipv4Addr);

impl Address {
    pub fn is_unicast(address: Ipv4Addr) -> bool {
        matches!(address.octets()[0], 1..=126 | 128..=223)
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse::<Ipv4Addr>() {
            Ok(address) if Self::is_unicast(address) => Ok(Self(address)),
            Ok(_) => Err(format!("a host can't have {text}; choose a unicast address: `11.0.0.1`")),
            Err(_) => {
                Err(format!("`{text}` is not an IPv4 address; write four numbers: `11.0.0.1`"))
            }
        }
    }
}
