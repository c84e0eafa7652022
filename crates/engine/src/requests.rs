//! What a host may ask for in the middle of its turn, packets apart.

use tidelock_inputs::Inputs;
use tidelock_protocol::lower::Question;
use tidelock_protocol::mailbox::{Mailbox, Report};

use crate::Error;
use crate::shared::Shared;

/// False if the host, which is called `name`, asks for nothing.
pub fn serve(
    shared: &Shared,
    inputs: &Inputs,
    name: &str,
    mailbox: &mut Mailbox,
) -> Result<bool, Error> {
    match mailbox.report.status {
        Report::NEEDS_ANSWER => {
            let question = Question::from_word(mailbox.report.question);
            let question = question.ok_or_else(|| damaged(name))?;
            let answer = inputs.answer(question, mailbox.path.contents())?;
            shared.add_to_catalog(question, mailbox.path.contents(), answer);
            mailbox.answer = answer.to_words();
        }
        Report::HAS_WARNING => {
            let text = String::from_utf8_lossy(mailbox.path.contents());
            eprintln!("warning: host {name}: {}", text.escape_debug());
        }
        _ => return Ok(false),
    }
    Ok(true)
}

pub fn damaged(name: &str) -> Error {
    Error::Guest(format!("host {name}: a wild write has damaged its mailbox"))
}
