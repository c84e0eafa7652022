//! The events of an old format, as today's. An event becomes the one of the same name if each of
//! its fields and variants still exists. Any other becomes an [`Event::Retired`], which keeps it whole.

use serde::Deserialize;
use tidelock_protocol::record::{Event, Malformed};

use super::OldFormat;
use super::value::{Parser, Value};
use crate::show::ProcessAndThread;

/// No old chunk had room for more. A forged one could make its reader take a hundred times its size.
const MAX_EVENTS: usize = 4096;

/// A stored format, and then each later one that is old too.
#[derive(Clone, Copy)]
pub(crate) struct OldEvents(pub(super) &'static [OldFormat]);

impl OldEvents {
    /// Returns a chunk's column of events as this build would have encoded it.
    pub fn upgrade(self, column: &[u8]) -> Result<Vec<u8>, Malformed> {
        let mut parser = Parser { types: &self.0[0].types, bytes: column };
        let mut upgraded = Vec::with_capacity(column.len());
        for _ in 0..MAX_EVENTS {
            let before = parser.bytes;
            if before.is_empty() {
                return Ok(upgraded);
            }
            let mut value = parser.named("Event").ok_or(Malformed)?;
            self.0.iter().for_each(|format| (format.upgrade)(&mut value));
            upgraded = encode(&value, &before[..before.len() - parser.bytes.len()], upgraded);
        }
        Err(Malformed)
    }
}

/// Appends to `column` the event that has this `value`, and that was `stored` so.
fn encode(value: &Value<'_>, stored: &[u8], column: Vec<u8>) -> Vec<u8> {
    let text;
    let event = match Event::deserialize(value) {
        Ok(event) => event,
        Err(_) => {
            let words = words_among_calls(value);
            let is_listed = words.is_some();
            text = words.unwrap_or_else(|| format!("--- {value} ---"));
            Event::Retired { process: id(value, "process"), is_listed, text: &text, stored }
        }
    };
    postcard::to_extend(&event, column).expect("an event is plain data")
}

fn id(event: &Value<'_>, field: &str) -> Option<u32> {
    u32::deserialize(event.field(field)?).ok()
}

/// The line of a retired event, if `trace syscalls` used to list it.
fn words_among_calls(event: &Value<'_>) -> Option<String> {
    Some(match event {
        Value::Variant("Supervised", _) => {
            let (process, planned) = (id(event, "process")?, id(event, "planned")?);
            let action = action_words(event.field("action")?);
            format!("[{process}] +++ supervisor of process {planned}: it {action} +++")
        }
        Value::Variant("Napping", _) => {
            let poller = ProcessAndThread(id(event, "process")?, id(event, "thread")?);
            format!("{poller} --- naps between its polls ---")
        }
        Value::Variant("TriggerMissed", _) => "--- too early to set off a fault ---".into(),
        _ => return None,
    })
}

fn action_words(action: &Value<'_>) -> String {
    let Value::Variant(name, content) = action else { return action.to_string() };
    match (*name, &**content) {
        ("HeldDown", _) => "is held down by a fault",
        ("Paused", _) => "is paused",
        ("Resumed", _) => "is resumed",
        ("Ready", _) => "is ready",
        ("ReadsOldSign", _) => "reads an old sign of readiness",
        ("SignIsRead", _) => "has its sign of readiness read from a log",
        ("MayRepeatSign", _) => "may only be repeating an old sign of readiness",
        ("GaveUp", _) => "gives up after an error of the disk",
        ("CrashAllowed", _) => "is allowed to crash",
        ("WillRestart", _) => "will be restarted",
        ("FailsUnseen", _) => "loses a daemon",
        ("SeesNoRoom", _) => "gives up before any call has failed",
        ("RefusesToStart", _) => "gives up before it is ready, and only reads have failed",
        ("LeavesDaemons", Value::Unsigned(0)) => "leaves no daemon",
        ("LeavesDaemons", Value::Unsigned(1)) => "leaves a daemon",
        ("LeavesDaemons", count) => return format!("leaves {count} daemons"),
        ("MayHaveLostDaemon", _) => "may have lost a daemon to an error of the disk",
        _ => return format!("has the record {action}"),
    }
    .into()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::OLD_FORMATS;
    use super::super::types::{Type, Types};
    use super::*;

    /// The kinds that `verify`, `trace` or `report` act on, and not just print.
    const NEEDED: &str = "ProcessStarted ProcessEnded Signal Output Fault Spinning Waiting Stopped \
                          File PowerCut NoticeSent NoticeReceived Struck Firewalled HeldBack Rejoined";

    /// Encodings of a type, among which each variant of each enum in it occurs.
    fn examples(types: &Types, of: &Type) -> Vec<Vec<u8>> {
        let after = |first: u8, rest: &Type| {
            examples(types, rest).into_iter().map(move |rest| [vec![first], rest].concat())
        };
        let row = |parts: Vec<&Type>| {
            let parts = Vec::from_iter(parts.into_iter().map(|part| examples(types, part)));
            let nth = |n: usize| {
                parts.iter().flat_map(move |part| part[n % part.len()].clone()).collect()
            };
            (0..parts.iter().map(Vec::len).max().unwrap_or(1)).map(nth).collect()
        };
        match of {
            Type::Name(name) => examples(types, &types[name]),
            Type::Wrapper(inner) => examples(types, inner),
            Type::Struct(fields) => row(fields.iter().map(|field| &field.1).collect()),
            Type::Tuple(items) => row(items.iter().collect()),
            Type::TupleArray { content, size } => row(vec![content; *size]),
            Type::Enum(all) => {
                all.iter().flat_map(|(&at, named)| after(at as u8, &named.1)).collect()
            }
            Type::Option(inner) => after(1, inner).chain([vec![0]]).collect(),
            Type::Str | Type::Bytes => vec![b"\x02a\n".into()],
            Type::Unit => vec![vec![]],
            _ => vec![vec![1]],
        }
    }

    #[test]
    fn every_old_event_is_kept_whole() {
        for (place, format) in OLD_FORMATS.iter().enumerate() {
            let all = examples(&format.types, &format.types["Event"]);
            assert!(all.len() > 40);
            for bytes in &all {
                let old = Parser { types: &format.types, bytes }.named("Event").unwrap();
                if matches!(old, Value::Variant("Retired", _)) {
                    continue;
                }
                let upgraded = OldEvents(&OLD_FORMATS[place..]).upgrade(bytes).unwrap();
                if let Event::Retired { stored, text, .. } =
                    postcard::from_bytes(&upgraded).unwrap()
                {
                    assert_eq!(stored, bytes);
                    assert!(!text.contains(char::is_control));
                    assert!(!text.contains("has the record"), "{old} needs its words");
                    assert!(
                        !NEEDED
                            .split(' ')
                            .any(|kind| matches!(old, Value::Variant(name, _) if name == kind)),
                        "readers need {old} of format {}, which needs an `upgrade` now: {:?}",
                        format.number,
                        Event::deserialize(&old),
                    );
                }
            }
        }
    }

    #[test]
    fn an_event_that_would_lose_a_field_is_retired() {
        let fields = vec![("lost_packets", Value::Unsigned(3)), ("why", Value::Text("a\n"))];
        let column =
            encode(&Value::Variant("PowerCut", Value::Fields(fields).into()), b"x", vec![]);
        let text = r#"--- PowerCut { lost_packets: 3, why: "a\n" } ---"#;
        let retired = Event::Retired { process: None, is_listed: false, text, stored: b"x" };
        assert_eq!(postcard::from_bytes(&column), Ok(retired));
    }

    #[test]
    fn a_chunk_with_more_events_than_any_had_is_malformed() {
        let (events, power_cut) = (OldEvents(&OLD_FORMATS), [10, 0]);
        assert!(events.upgrade(&power_cut.repeat(3840)).is_ok());
        assert_eq!(events.upgrade(&power_cut.repeat(5000)), Err(Malformed));
    }

    proptest! {
        #[test]
        fn any_column_gives_events_or_is_malformed(
            place in 0..OLD_FORMATS.len(),
            column in prop::collection::vec(prop_oneof![8 => 0..3u8, 3 => 0..40u8, 1 => any::<u8>()], 0..24),
        ) {
            let upgraded = OldEvents(&OLD_FORMATS[place..]).upgrade(&column).unwrap_or_default();
            let mut rest = &upgraded[..];
            while !rest.is_empty() {
                (_, rest) = postcard::take_from_bytes::<Event<'_>>(rest).unwrap();
            }
        }
    }
}
