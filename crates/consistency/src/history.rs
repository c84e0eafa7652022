//! Reads the lines of a history, and pairs each invocation with its completion.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use tidelock_protocol::record::HISTORY_PREFIX as PREFIX;
use tidelock_protocol::{HostId, Instant};

use crate::step::Step;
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
pub struct Operation {
    pub host: HostId,
    /// Jepsen's process: a client that has at most one operation in progress, and is replaced by a
    /// new one when it doesn't learn an outcome.
    pub client: usize,
    pub(crate) function: Function,
    pub(crate) key: Value,
    /// What was written, added or enqueued, `[old, new]`, or what a successful read, dequeue or drain returned.
    pub(crate) value: Value,
    /// Those of a transaction.
    pub(crate) steps: Vec<Step>,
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
    Txn,
    Enqueue,
    Dequeue,
    Drain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Type {
    Invoke,
    Ok,
    /// It certainly had no effect.
    Fail,
    /// It may take effect at any time after its invocation, or never.
    Info,
}

impl Function {
    /// Whether its `value` is a result, which only a successful completion has.
    pub fn returns_value(self) -> bool {
        matches!(self, Self::Read | Self::Dequeue | Self::Drain)
    }

    pub fn is_for_queue(self) -> bool {
        matches!(self, Self::Enqueue | Self::Dequeue | Self::Drain)
    }
}

#[derive(Deserialize)]
struct Line<'a> {
    #[serde(rename = "type")]
    kind: Type,
    f: Function,
    #[serde(default)]
    process: Value,
    #[serde(default)]
    key: Value,
    /// `None` if the field is missing, which is not the same as `null`.
    #[serde(default, borrow, rename = "value", deserialize_with = "present")]
    written_value: Option<&'a RawValue>,
    #[serde(skip)]
    value: Value,
    /// A transaction has these in place of a value.
    #[serde(skip)]
    steps: Option<Vec<Step>>,
}

fn present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<&'de RawValue>, D::Error> {
    <&RawValue>::deserialize(field).map(Some)
}

impl<'a> Line<'a> {
    fn parse(line: &'a [u8]) -> Result<Self, String> {
        let json = line.strip_prefix(PREFIX).ok_or("other output comes before `history:`")?;
        let mut line: Self = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        let states_value = if line.f.returns_value() { Type::Ok } else { Type::Invoke };
        match line.written_value.map(RawValue::get) {
            None if line.kind == states_value => {
                return Err("this needs a `value`, even if that is null".into());
            }
            None | Some("null") => {}
            Some(json) if line.f == Function::Txn => line.steps = Some(Step::parse_all(json)?),
            Some(json) => {
                line.value = serde_json::from_str(json).map_err(|error| error.to_string())?
            }
        }
        [&mut line.key, &mut line.value].into_iter().try_for_each(normalise_numbers)?;
        line.mistake().map_or(Ok(line), |mistake| Err(mistake.into()))
    }

    fn mistake(&self) -> Option<&'static str> {
        let Self { value, .. } = self;
        Some(match (self.f, self.kind) {
            (Function::Cas, Type::Invoke)
                if value.as_array().is_none_or(|pair| pair.len() != 2) =>
            {
                "the value of a cas is [old, new]"
            }
            (Function::Txn, _) if !self.key.is_null() => "a txn has its keys in its `value`",
            (Function::Txn, Type::Invoke | Type::Ok) if self.steps.is_none() => {
                "a txn needs its steps as a `value`, both when it is invoked and when it is ok"
            }
            (Function::Enqueue, Type::Invoke) if value.is_null() => {
                "null stands for an empty queue, and can't be enqueued"
            }
            (Function::Drain, Type::Ok) if !value.is_array() => "the value of a drain is a list",
            _ => return None,
        })
    }
}

/// Makes 1.0 the same as 1, and refuses numbers that were rounded as they were read.
pub(crate) fn normalise_numbers(value: &mut Value) -> Result<(), String> {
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
        // A logger that quotes its message escapes the quotes in that, once for each level.
        let ends_name =
            |at: usize| line[at + 2..].iter().find(|&&byte| byte != b'\\') == Some(&b'"');
        line.starts_with(PREFIX)
            || places(PREFIX)
                .find(opens_object)
                .is_some_and(|start| places(b"\"f").any(|field| field > start && ends_name(field)))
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
        for printed in lines {
            pairing.add(&printed).map_err(|problem| Anomaly {
                name: None,
                kind: AnomalyKind::Undecided,
                place: Some((printed.host, printed.at)),
                text: format!("{problem}: {}", String::from_utf8_lossy(&printed.line)),
            })?;
        }
        Ok(Self { operations: pairing.operations })
    }

    /// In the order of their invocations.
    pub fn operations(&self) -> &[Operation] {
        &self.operations
    }

    /// The operations of each register and set. An error if nothing was ever read, since any store at all would
    /// then pass.
    pub(crate) fn by_key(&self) -> Result<Vec<Vec<&Operation>>, Anomaly> {
        if !self.operations.iter().any(Operation::is_successful_read) {
            return Err(Anomaly::nothing_like(r#""read", …"#));
        }
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for operation in &self.operations {
            if operation.function != Function::Txn && !operation.function.is_for_queue() {
                keys.entry(operation.key.to_string()).or_default().push(operation);
            }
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
        let value = if line.f.returns_value() { Value::Null } else { line.value };
        let client = writers.idle.pop().unwrap_or(self.clients);
        self.clients = self.clients.max(client + 1);
        writers.pending.insert(printed.writer, self.operations.len());
        self.operations.push(Operation {
            host: printed.host,
            client,
            function: line.f,
            key: line.key,
            value,
            steps: line.steps.unwrap_or_default(),
            invoked: printed.at,
            completed: Instant::NEVER,
            outcome: Type::Info,
        });
        Ok(())
    }
}

impl Operation {
    fn complete(&mut self, line: Line<'_>, at: Instant) -> Result<(), String> {
        let agrees = |given: &Value, known: &Value| given.is_null() || given == known;
        let (is_read, value) = (line.f.returns_value(), line.value);
        let differs = |steps: &Vec<Step>| {
            steps.len() != self.steps.len()
                || steps.iter().zip(&self.steps).any(|(step, asked)| !step.asks_the_same(asked))
        };
        if line.f != self.function
            || !agrees(&line.key, &self.key)
            || !(is_read || agrees(&value, &self.value))
            || line.steps.as_ref().is_some_and(differs)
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
        if let Some(steps) = line.steps.filter(|_| line.kind == Type::Ok) {
            self.steps = steps;
        }
        (self.completed, self.outcome) = (at, line.kind);
        Ok(())
    }

    /// Whether it may have had an effect.
    pub(crate) fn is_change(&self) -> bool {
        self.function != Function::Read && self.outcome != Type::Fail
    }

    pub(crate) fn is_successful_read(&self) -> bool {
        self.function == Function::Read && self.outcome == Type::Ok
    }

    /// What a register must hold for it to succeed, if that matters.
    pub(crate) fn expected(&self) -> Option<&Value> {
        match self.function {
            Function::Read => Some(&self.value),
            Function::Cas => Some(&self.value[0]),
            _ => None,
        }
    }

    /// What a register holds afterwards.
    pub(crate) fn result(&self) -> &Value {
        if self.function == Function::Cas { &self.value[1] } else { &self.value }
    }

    /// Returns the host and the time of the line that says the most about it.
    pub(crate) fn place(&self) -> (HostId, Instant) {
        (self.host, if self.outcome == Type::Ok { self.completed } else { self.invoked })
    }

    pub(crate) fn anomaly(&self, kind: AnomalyKind, text: String) -> Anomaly {
        Anomaly { kind, name: None, place: Some(self.place()), text }
    }

    pub(crate) fn violation(&self, name: &str, text: String) -> Anomaly {
        self.anomaly(AnomalyKind::Violation, text).named(name)
    }
}

/// The alternate form leaves out the time.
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
            Function::Txn => {
                let steps = self.steps.iter().map(|step| step.describe(self.outcome == Type::Ok));
                write!(formatter, "a txn [{}]", Vec::from_iter(steps).join(", "))
            }
            Function::Enqueue => write!(formatter, "an enqueue of {value}"),
            Function::Dequeue if self.outcome == Type::Ok => {
                write!(formatter, "a dequeue of {value}")
            }
            Function::Dequeue => write!(formatter, "a dequeue"),
            Function::Drain => write!(formatter, "a drain"),
        }?;
        if !key.is_null() {
            write!(formatter, " at key {key}")?;
        }
        if formatter.alternate() { Ok(()) } else { write!(formatter, " (invoked at {invoked})") }
    }
}
