//! A history as Jepsen writes one, for Knossos, Elle and `elle-cli`.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::{Value, json};
use tidelock_protocol::Instant;

use crate::history::{Function, History, Operation, Type};

#[derive(Serialize)]
struct Row {
    index: usize,
    /// In nanoseconds.
    time: Instant,
    process: usize,
    #[serde(rename = "type")]
    kind: Type,
    f: Function,
    /// `[key, value]` where there is a key, as `jepsen.independent` has it.
    value: Value,
}

fn rows(history: &History) -> Vec<Row> {
    let row = |operation: &Operation, time, kind| {
        let is_unread = operation.function == Function::Read && kind != Type::Ok;
        let (key, value) =
            (&operation.key, if is_unread { &Value::Null } else { &operation.value });
        let value = if key.is_null() { value.clone() } else { json!([key, value]) };
        Row { index: 0, time, process: operation.client, kind, f: operation.function, value }
    };
    let mut rows = Vec::new();
    for operation in &history.operations {
        rows.push(row(operation, operation.invoked, Type::Invoke));
        if operation.completed != Instant::NEVER {
            rows.push(row(operation, operation.completed, operation.outcome));
        }
    }
    // The sort is stable, so a completion stays before its client's next invocation.
    rows.sort_by_key(|row| row.time);
    rows.into_iter().enumerate().map(|(index, row)| Row { index, ..row }).collect()
}

/// An object on each line.
pub fn write_json(history: &History, out: &mut dyn Write) -> io::Result<()> {
    rows(history).iter().try_for_each(|row| writeln!(out, "{}", json!(row)))
}

/// A map on each line, as in Jepsen's `history.edn`.
pub fn write_edn(history: &History, out: &mut dyn Write) -> io::Result<()> {
    for Row { index, time, process, kind, f, value } in rows(history) {
        let [kind, f] = [json!(kind), json!(f)].map(|word| word.to_string().replace('"', ""));
        let (time, value) = (json!(time), edn(&value));
        writeln!(
            out,
            "{{:index {index}, :time {time}, :process {process}, :type :{kind}, :f :{f}, :value {value}}}"
        )?;
    }
    Ok(())
}

fn edn(value: &Value) -> String {
    match value {
        Value::Null => "nil".into(),
        Value::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(edn)).join(" ")),
        Value::Object(fields) => {
            let pairs =
                fields.iter().map(|(name, value)| format!("{} {}", json!(name), edn(value)));
            format!("{{{}}}", Vec::from_iter(pairs).join(", "))
        }
        scalar => scalar.to_string(),
    }
}
