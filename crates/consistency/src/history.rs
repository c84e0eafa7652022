//! Reads the lines of a history, and pairs each invocation with its completion.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use tidelock_protocol::record::HISTORY_PREFIX as PREFIX;
use tidelock_protocol::{HostId, Instant};

use crate::{Anomaly, AnomalyKind};

/// A line of a guest's output, and when it was written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Printed {
    pub at: Instant,
    pub host: HostId,
    /// The process whose output it is, and the one that wrote it, which may be a descendant.
    pub pid: u32,
    pub writer: u32,
    pub line: Vec<u8>,
}

#[derive(Debug, Default)]
pub struct History {
    /// In the order of their invocations.
    pub(crate) operations: Vec<Operation>,
}

#[derive(Debug)]
pub(crate) struct Operation {
    pub host: HostId,
    /// Jepsen's process: a client that has at most one operation in progress, and is replaced by a
    /// new one when it doesn't learn an outcome.
    pub client: usize,
    pub function: Function,
    pub key: Value,
    /// What was written or added, `[old, new]`, or what a successful read returned.
    pub value: Value,
    pub invoked: Instant,
    /// Never, if no completion was printed.
    pub completed: Instant,
    pub outcome: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Function {
    Read,
    Write,
    Cas,
    Add,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Type {
    Invoke,
    Ok,
    /// It certainly had no effect.
    Fail,
    /// It may take effect at any time after its invocation, or never.
    Info,
}

#[derive(Deserialize)]
struct Line {
    #[serde(rename = "type")]
    kind: Type,
    f: Function,
    #[serde(default)]
    process: Value,
    #[serde(default)]
    key: Value,
    /// `None` if the field is missing, which is not the same as `null`.
    #[serde(default, deserialize_with = "present")]
    value: Option<Value>,
}

fn present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Value>, D::Error> {
    Value::deserialize(field).map(Some)
}

impl Line {
    fn parse(line: &[u8]) -> Result<Self, String> {
        let json = line.strip_prefix(PREFIX).ok_or("other output comes before `history:`")?;
        let mut line: Self = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        let states_value = if line.f == Function::Read { Type::Ok } else { Type::Invoke };
        if line.kind == states_value && line.value.is_none() {
            return Err("this needs a `value`, even if that is null".into());
        }
        [&mut line.key].into_iter().chain(&mut line.value).try_for_each(normalise_numbers)?;
        Ok(line)
    }
}

/// Makes 1.0 the same as 1, and refuses numbers that were rounded as they were read.
fn normalise_numbers(value: &mut Value) -> Result<(), String> {
    const MAX_EXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
    match value {
        Value::Array(items) => return items.iter_mut().try_for_each(normalise_numbers),
        Value::Object(fields) => return fields.values_mut().try_for_each(normalise_numbers),
        _ => {}
    }
    match value.as_f64().filter(|number| value.is_f64() && number.fract() == 0.0) {
        Some(number) if number.abs() > MAX_EXACT => {
            return Err("a number is too large to be compared exactly; print it as a string".into());
        }
        Some(number) => *value = (number as i64).into(),
        None => {}
    }
    Ok(())
}

impl Printed {
    /// Also true if there is other output around an operation, or in it. To pass over such a line
    /// could hide the very read that was wrong.
    pub fn is_history(line: &[u8]) -> bool {
        let places = |word: &'static [u8]| {
            line.windows(word.len()).enumerate().filter(move |(_, it)| *it == word).map(|it| it.0)
        };
        let opens_object =
            |at: &usize| line[at + PREFIX.len()..].trim_ascii_start().starts_with(b"{");
        line.starts_with(PREFIX)
            || places(PREFIX)
                .find(opens_object)
                .is_some_and(|start| places(b"\"f\"").any(|field| field > start))
    }

    /// Whether nothing is missing from the last operation on a line, whatever is around it.
    pub fn is_whole(line: &[u8]) -> bool {
        line.windows(PREFIX.len()).rposition(|window| window == PREFIX).is_some_and(|at| {
            let mut json = serde_json::Deserializer::from_slice(&line[at + PREFIX.len()..]);
            Line::deserialize(&mut json).is_ok()
        })
    }
}

impl History {
    /// `lines` are those that [`Printed::is_history`] accepts, each host's in its own order.
    pub fn new(mut lines: Vec<Printed>) -> Result<Self, Anomaly> {
        lines.sort_by_key(|line| (line.at, line.host));
        let mut pairing = Pairing::default();
        for printed in &lines {
            pairing.add(printed).map_err(|problem| Anomaly {
                kind: AnomalyKind::Undecided,
                place: Some((printed.host, printed.at)),
                text: format!("{problem}: {}", String::from_utf8_lossy(&printed.line)),
            })?;
        }
        Ok(Self { operations: pairing.operations })
    }

    /// The operations of each key. An error if nothing was ever read, since any store at all would
    /// then pass.
    pub(crate) fn by_key(&self) -> Result<Vec<Vec<&Operation>>, Anomaly> {
        if !self.operations.iter().any(Operation::is_successful_read) {
            let text =
                "no line such as `history: {\"type\": \"ok\", \"f\": \"read\", …}` was printed";
            return Err(Anomaly { kind: AnomalyKind::Undecided, place: None, text: text.into() });
        }
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for operation in &self.operations {
            keys.entry(operation.key.to_string()).or_default().push(operation);
        }
        Ok(keys.into_values().collect())
    }
}

#[derive(Default)]
struct Pairing {
    operations: Vec<Operation>,
    /// By host, the process whose output it is, and the client's own name.
    writers: BTreeMap<(HostId, u32, String), Writers>,
    clients: usize,
}

/// The clients that share an output and a name, and that only their writers tell apart.
#[derive(Default)]
struct Writers {
    /// The operation that each writer has in progress.
    pending: BTreeMap<u32, usize>,
    /// The numbers of those clients that have learnt the outcome of their last operation.
    idle: Vec<usize>,
}

impl Writers {
    /// A script may have each line printed by another process, so a writer with nothing in progress
    /// completes somebody else's operation, if there is no doubt which.
    fn take_pending(&mut self, writer: u32) -> Result<usize, &'static str> {
        if let Some(own) = self.pending.remove(&writer) {
            return Ok(own);
        }
        let (_, other) = self.pending.pop_first().ok_or("this completes nothing")?;
        let doubt =
            "this could complete several operations; give each concurrent client its own `process`";
        self.pending.is_empty().then_some(other).ok_or(doubt)
    }
}

impl Pairing {
    fn add(&mut self, printed: &Printed) -> Result<(), String> {
        let line = Line::parse(&printed.line)?;
        let name = (printed.host, printed.pid, line.process.to_string());
        let writers = self.writers.entry(name).or_default();
        if line.kind != Type::Invoke {
            let operation = &mut self.operations[writers.take_pending(printed.writer)?];
            writers.idle.extend((line.kind != Type::Info).then_some(operation.client));
            return operation.complete(line, printed.at);
        }
        let value = line.value.filter(|_| line.f != Function::Read).unwrap_or_default();
        if line.f == Function::Cas && value.as_array().is_none_or(|pair| pair.len() != 2) {
            return Err("the value of a cas is [old, new]".into());
        }
        let client = writers.idle.pop().unwrap_or(self.clients);
        self.clients = self.clients.max(client + 1);
        writers.pending.insert(printed.writer, self.operations.len());
        self.operations.push(Operation {
            host: printed.host,
            client,
            function: line.f,
            key: line.key,
            value,
            invoked: printed.at,
            completed: Instant::NEVER,
            outcome: Type::Info,
        });
        Ok(())
    }
}

impl Operation {
    fn complete(&mut self, line: Line, at: Instant) -> Result<(), String> {
        let agrees = |given: &Value, known: &Value| given.is_null() || given == known;
        let (is_read, value) = (line.f == Function::Read, line.value.unwrap_or_default());
        if line.f != self.function
            || !agrees(&line.key, &self.key)
            || !(is_read || agrees(&value, &self.value))
        {
            return Err(format!(
                "the operation in progress is {self}; give each concurrent client its own `process`"
            ));
        }
        // A late stamp on an invocation would make a correct store look wrong.
        if at == self.invoked {
            return Err("one write held the invocation and this; flush after each line".into());
        }
        if is_read && line.kind == Type::Ok {
            self.value = value;
        }
        (self.completed, self.outcome) = (at, line.kind);
        Ok(())
    }

    /// Whether it may have had an effect.
    pub fn is_change(&self) -> bool {
        self.function != Function::Read && self.outcome != Type::Fail
    }

    pub fn is_successful_read(&self) -> bool {
        self.function == Function::Read && self.outcome == Type::Ok
    }

    /// What a register must hold for it to succeed, if that matters.
    pub fn expected(&self) -> Option<&Value> {
        match self.function {
            Function::Read => Some(&self.value),
            Function::Cas => Some(&self.value[0]),
            Function::Write | Function::Add => None,
        }
    }

    /// What a register holds afterwards.
    pub fn result(&self) -> &Value {
        if self.function == Function::Cas { &self.value[1] } else { &self.value }
    }

    pub fn anomaly(&self, kind: AnomalyKind, text: String) -> Anomaly {
        let at = if self.outcome == Type::Ok { self.completed } else { self.invoked };
        Anomaly { kind, place: Some((self.host, at)), text }
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { key, value, invoked, .. } = self;
        match self.function {
            Function::Read if self.outcome == Type::Ok && !value.is_array() => {
                write!(formatter, "a read of {value}")
            }
            Function::Read => write!(formatter, "a read"),
            Function::Write => write!(formatter, "a write of {value}"),
            Function::Cas => write!(formatter, "a cas from {} to {}", value[0], value[1]),
            Function::Add => write!(formatter, "an add of {value}"),
        }?;
        if !key.is_null() {
            write!(formatter, " at key {key}")?;
        }
        write!(formatter, " (invoked at {invoked})")
    }
}
