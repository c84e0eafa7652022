//! Reads the lines of a history, and pairs each invocation with its completion.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidelock_protocol::{HostId, Instant};

use crate::{Anomaly, AnomalyKind};

const PREFIX: &[u8] = b"history:";

/// A line of a guest's output, and when it was written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Printed {
    pub at: Instant,
    pub host: HostId,
    pub pid: u32,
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
    #[serde(default)]
    value: Value,
}

impl Printed {
    pub fn is_history(line: &[u8]) -> bool {
        line.starts_with(PREFIX)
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

    /// The operations that may have had an effect, or have seen one, for each key. An error if
    /// nothing was ever read, since any store at all would then pass.
    pub(crate) fn by_key(&self) -> Result<Vec<Vec<&Operation>>, Anomaly> {
        if !self.operations.iter().any(Operation::is_successful_read) {
            let text =
                "no line such as `history: {\"type\": \"ok\", \"f\": \"read\", …}` was printed";
            return Err(Anomaly { kind: AnomalyKind::Undecided, place: None, text: text.into() });
        }
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for operation in &self.operations {
            let is_change = operation.function != Function::Read && operation.outcome != Type::Fail;
            if is_change || operation.is_successful_read() {
                keys.entry(operation.key.to_string()).or_default().push(operation);
            }
        }
        Ok(keys.into_values().collect())
    }
}

#[derive(Default)]
struct Pairing {
    operations: Vec<Operation>,
    /// The latest operation of each client, by its host, process id and own name.
    latest: BTreeMap<(HostId, u32, String), usize>,
    clients: usize,
}

impl Pairing {
    fn add(&mut self, printed: &Printed) -> Result<(), String> {
        let json = printed.line.strip_prefix(PREFIX).unwrap_or_default();
        let line: Line = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        let name = (printed.host, printed.pid, line.process.to_string());
        let latest = self.latest.get(&name).map(|&index| &mut self.operations[index]);
        if line.kind != Type::Invoke {
            let pending = latest.filter(|operation| operation.completed == Instant::NEVER);
            return pending.ok_or("this completes nothing")?.complete(line, printed.at);
        }
        if line.f == Function::Cas && line.value.as_array().is_none_or(|pair| pair.len() != 2) {
            return Err("the value of a cas is [old, new]".into());
        }
        let client = match latest {
            Some(last) if last.outcome != Type::Info => last.client,
            _ => {
                self.clients += 1;
                self.clients - 1
            }
        };
        self.latest.insert(name, self.operations.len());
        self.operations.push(Operation {
            host: printed.host,
            client,
            function: line.f,
            key: line.key,
            value: if line.f == Function::Read { Value::Null } else { line.value },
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
        let is_read = line.f == Function::Read;
        if line.f != self.function
            || !agrees(&line.key, &self.key)
            || !(is_read || agrees(&line.value, &self.value))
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
            self.value = line.value;
        }
        (self.completed, self.outcome) = (at, line.kind);
        Ok(())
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
