//! A status that a parent has collected may be a test's answer, or a try's that is repeated, as in `until client ping`. But
//! `server; cleanup` makes the same calls. So a program of the user's that fails aloud must show, at some time in the run, that it can succeed.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::record::{Event, Record, Status};
use tidelock_trace::Cursor;
use tidelock_trace::summary::Descendant;

use super::tools::is_systems_tool;
use crate::Result;

#[derive(Default)]
pub struct Tries {
    /// By each process that has written to its service's output since its latest `exec`, the path of its program.
    aloud: BTreeMap<u32, String>,
    /// The paths of the programs that have exited with 0 below a listed process.
    succeeded: BTreeSet<String>,
}

impl Tries {
    pub fn read(mut records: Cursor<'_>) -> Result<Self> {
        let (mut tries, mut programs) = (Self::default(), BTreeMap::new());
        let mut forked = BTreeSet::new();
        while let Some(entry) = records.read()? {
            let Record::Event(event) = entry.record else { continue };
            match event {
                // The first is for the fork, and any further one for an `exec`.
                Event::ProcessStarted { process, planned: None, program, .. } => {
                    if !forked.insert(process) {
                        programs.insert(process, program.to_owned());
                    }
                    tries.aloud.remove(&process);
                }
                Event::Output { writer, .. } if let Some(program) = programs.get(&writer) => {
                    tries.aloud.entry(writer).or_insert_with(|| program.clone());
                }
                Event::ProcessEnded { process, status, .. } => {
                    forked.remove(&process);
                    if let Some(program) = programs.remove(&process)
                        && status == Status::Exited(0)
                    {
                        tries.aloud.remove(&process);
                        tries.succeeded.insert(program);
                    }
                }
                _ => {}
            }
        }
        Ok(tries)
    }

    pub fn has_failed_in_vain(&self, process: &Descendant) -> bool {
        let program = self.aloud.get(&process.id);
        program.is_some_and(|path| !self.succeeded.contains(path) && !is_systems_tool(path))
    }
}
