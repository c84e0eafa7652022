//! Histories of clients' operations, and whether a correct store could have given them.
//!
//! Guests print a line when they invoke an operation and another when it completes, in Jepsen's
//! terms (`docs/checks.md` has the format). The caller stamps each line with its virtual time,
//! which all hosts share exactly, whatever their own clocks say.

mod budget;
mod export;
mod history;
mod linearizable;
mod lost_writes;
mod queues;
mod step;
mod transactions;

pub use export::{write_edn, write_json};
pub use history::{History, Operation, Printed, Type};
pub use linearizable::{check_linearizable, check_linearizable_while};
pub use lost_writes::check_no_lost_writes;
pub use queues::{check_no_lost_messages, check_no_repeated_messages};
pub use transactions::{Isolation, check_transactions};

use tidelock_protocol::{HostId, Instant};

/// The name of an anomaly that several checks find. A write that failed has written nothing.
const UNWRITTEN: &str = "read of an unwritten value";

/// What is wrong with a history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Anomaly {
    pub kind: AnomalyKind,
    /// For a violation, such as `stale read`. It is the same in all histories that show that anomaly.
    pub name: Option<String>,
    /// The line that shows it, if one does.
    pub place: Option<(HostId, Instant)>,
    pub text: String,
}

impl Anomaly {
    /// Any store at all would pass a history that has no successful operation with these last `fields`.
    fn nothing_like(fields: &str) -> Self {
        let text =
            format!(r#"no line such as `history: {{"type": "ok", "f": {fields}}}` was printed"#);
        Self { kind: AnomalyKind::Undecided, name: None, place: None, text }
    }

    fn named(self, name: &str) -> Self {
        Self { name: Some(name.into()), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnomalyKind {
    /// The store is at fault.
    Violation,
    /// The history is malformed or empty, or too hard to search. That is never a pass.
    Undecided,
}
