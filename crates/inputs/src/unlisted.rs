//! Answers for a run of another build, which never asked what this build may ask.

use std::path::Path;

use tidelock_protocol::lower::Question;

use crate::source::{Found, Tree};
use crate::{Error, Fact, Listing, Name, Result};

/// A tree that has nothing but the paths of a listing. It makes up no file's contents.
pub(crate) struct Unlisted(pub Listing);

impl Tree for Unlisted {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        match question {
            Question::Stat | Question::Owner | Question::Links => Ok(Fact::Missing.into()),
            Question::List => {
                let entries = self.0.iter().filter_map(|(_, child, fact)| {
                    let child =
                        Some(child.as_path()).filter(|child| child.parent() == Some(path))?;
                    Some((Name::from(child.file_name()?), fact.kind()?))
                });
                Ok(Fact::Entries(entries.collect()).into())
            }
            Question::Content => Err(Error::Unrecorded { question, path: path.into() }),
        }
    }
}
