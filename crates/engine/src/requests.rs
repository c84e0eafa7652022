//! What a host may ask for in the middle of its turn, packets apart.

use std::mem;

use tidelock_inputs::Inputs;
use tidelock_protocol::Instant;
use tidelock_protocol::lower::{Catalog, Question};
use tidelock_protocol::mailbox::{Mailbox, PART_BYTES, TurnReport};
use tidelock_protocol::order::Request;
use xxhash_rust::xxh3::xxh3_128;

use crate::attempted::Abort;
use crate::shared_memory::SharedMemory;
use crate::{Change, Error, cores};

/// False if the host, which is called `name`, asks for nothing. `program` gathers the parts of a
/// program or an order that it sends.
pub fn serve(
    shared: &SharedMemory,
    inputs: &Inputs,
    name: &str,
    mailbox: &mut Mailbox,
    program: &mut Vec<u8>,
) -> Result<bool, Abort> {
    match mailbox.report.status {
        TurnReport::NEEDS_ANSWER => {
            let question = Question::from_word(mailbox.report.question);
            let question = question.ok_or_else(|| damaged(name))?;
            let answer = inputs.answer(question, mailbox.path.contents())?;
            shared.add_to_catalog(question, mailbox.path.contents(), answer);
            mailbox.answer = answer.to_words();
        }
        TurnReport::SENDS_PROGRAM if !mailbox.part.contents().is_empty() => {
            program.extend_from_slice(mailbox.part.contents());
        }
        TurnReport::SENDS_PROGRAM => {
            let name = Catalog::name_of_program(xxh3_128(program));
            let answer = inputs.patch_written(mem::take(program))?;
            shared.add_to_catalog(Question::Content, &name, answer);
            mailbox.answer = answer.to_words();
        }
        status @ (TurnReport::NEEDS_ORDER_READ | TurnReport::NEEDS_NEXT_PART) => {
            if status == TurnReport::NEEDS_ORDER_READ {
                let answer = Request::serve(program, tidelock_scenario::read_order);
                *program = answer.ok_or_else(|| damaged(name))?;
            }
            let part = program.drain(..program.len().min(PART_BYTES));
            assert!(mailbox.part.set(part.as_slice()), "a part fits");
        }
        TurnReport::SENDS_COVERAGE => inputs.add_coverage(mailbox.part.contents()),
        // The user has had it from the packed run.
        TurnReport::HAS_WARNING if shared.control_block().setup.forks_for_each_host => {}
        TurnReport::HAS_WARNING => {
            let text = String::from_utf8_lossy(mailbox.warning.contents());
            eprintln!("warning: host {name}: {}", text.escape_debug());
        }
        TurnReport::NEEDS_METERING => {
            let from = Instant::from_nanos(mailbox.report.question);
            return Err(Change::Meter { host: name.into(), from }.into());
        }
        TurnReport::NEEDS_WORK_MEASURED => crate::measuring::answer(mailbox, None),
        TurnReport::NEEDS_FIRST_STORES => {
            return Err(Change::WatchFirstStores { host: name.into() }.into());
        }
        TurnReport::NEEDS_OWN_PAGES => crate::snapshot::count_own_pages(mailbox),
        TurnReport::NEEDS_DISK => {
            shared.spill_file.serve(name, mailbox, &shared.control_block().setup)?
        }
        TurnReport::NEEDS_MOVE => {
            cores::pin_guest(mailbox.report.question as u32, mailbox.command.cpu as usize);
        }
        _ => return Ok(false),
    }
    Ok(true)
}

pub fn damaged(name: &str) -> Error {
    Error::Guest(format!("host {name}: a wild write has damaged its mailbox"))
}
