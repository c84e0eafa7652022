//! A run's test commands, written down as a sequence from which some can be left out.

use std::ops::Range;

use serde_json::{Value, json};
use tidelock_composer::{Deed, Kind, Line};

use super::Variant;
use crate::composer;
use crate::document::test_commands::Step;
use crate::document::units::Time;

impl Variant<'_> {
    /// Has the composer make the starts of this `log` in place of drawn ones. Returns `None` if it has none.
    pub fn with_test_commands<'l>(&self, log: impl Iterator<Item = Line<'l>>) -> Option<Self> {
        let step = |Line { at_ms, command, container, .. }: Line<'_>| Step {
            run: command.into(),
            host: Some(container.into()),
            at: Some(Time(at_ms.saturating_mul(1_000_000))),
        };
        let steps = Vec::from_iter(log.filter(|line| line.deed == Deed::Started).map(step));
        (!steps.is_empty()).then(|| Self { sequence: steps, ..self.clone() })
    }

    /// How many test commands are written down.
    pub fn test_commands(&self) -> usize {
        self.sequence.len()
    }

    /// A correct system may need its `first_` command, and one driver before a last command. So those stay.
    pub fn without_test_commands(&self, places: Range<usize>) -> Self {
        let kind = |place: usize| Kind::of(&self.sequence[place].run);
        let all = 0..self.sequence.len();
        let drivers = all.clone().filter(|&place| kind(place).is_some_and(Kind::is_driver));
        let sole_driver =
            drivers.clone().all(|place| places.contains(&place)).then(|| drivers.min());
        let kept = all.filter(|place| {
            !places.contains(place)
                || kind(*place) == Some(Kind::First)
                || sole_driver.flatten() == Some(*place)
        });
        let sequence = Vec::from_iter(kept.map(|place| self.sequence[place].clone()));
        // With no sequence, commands would be drawn.
        if sequence.is_empty() { self.clone() } else { Self { sequence, ..self.clone() } }
    }

    /// Each test command starts as soon as it may. Returns `None` if they do already, or if a fault might then
    /// strike the last of them.
    pub fn with_untimed_test_commands(&self) -> Option<Self> {
        let is_timed = self.sequence.iter().any(|step| step.at.is_some());
        let untimed = self.sequence.iter().map(|step| Step { at: None, ..step.clone() });
        (is_timed && self.faults.is_empty())
            .then(|| Self { sequence: untimed.collect(), ..self.clone() })
    }

    /// Leaves out of the composer's `entry` what its role implies, and adds the sequence.
    pub(super) fn write_composer(&self, entry: &mut Value) {
        entry["processes"] = Value::Null;
        entry["test_commands"]["sequence"] =
            json!(Some(&self.sequence).filter(|all| !all.is_empty()));
    }
}

pub(super) fn written_in(scenario: &crate::Scenario) -> Vec<Step> {
    let composer = composer::of(&scenario.document, &scenario.hosts);
    composer.and_then(|(_, settings)| settings.sequence.clone()).unwrap_or_default()
}
