//! Turns off `stop_at_first_failure`, for a search in which a known failure must not end a run before a new one.

use crate::document::{Document, General, parameters};
use crate::{Error, Scenario, reader_of};

impl General {
    pub fn stops_at_first_failure(&self) -> bool {
        self.stop_at_first_failure.as_deref() == Some(&true)
    }
}

/// Whether the runs of the scenario with this `text` end at their first failure.
pub fn stops_at_first_failure(text: &str) -> bool {
    Document::parse(text).is_ok_and(|document| document.general.stops_at_first_failure())
}

impl Scenario {
    /// Returns the scenario whose runs go on after a failure. Its text says so, since a run is replayed from its text.
    pub fn outlasting_failures(self) -> Result<Self, Error> {
        let key = self.document.general.stop_at_first_failure.as_ref();
        let Some(value) = key.filter(|key| key.value) else { return Ok(self) };
        let mut text = parameters::filled(&self.text).into_owned();
        text.replace_range(value.bytes.clone(), "false");
        let built =
            Self::build(self.edition, text, &self.path, self.course, reader_of(&self.side_files))?;
        Ok(Self { are_checkers_allowed: self.are_checkers_allowed, ..built })
    }
}
