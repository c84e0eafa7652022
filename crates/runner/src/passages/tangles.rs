//! Tracebacks that several of Python's threads have printed into each other, so that no line says whose it is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidelock_scenario::reports::TRACEBACK;

use super::frames::{self, Frame, Row};
use super::{exception_at, trimmed};

pub struct Tangle {
    /// From the first heading until as many exceptions have come.
    pub rows: Range<usize>,
    /// The innermost first, if the tracebacks are all alike, and else in the order of their names.
    pub frames: Vec<Frame>,
    pub is_one_stack: bool,
}

/// Returns the tangles among the `lines`, which have these `rows`.
pub fn tangles(lines: &[&str], rows: &[Row]) -> Vec<Tangle> {
    let (mut tangles, mut start, mut open, mut count) = (Vec::new(), 0, 0_usize, 0);
    for (number, line) in lines.iter().enumerate() {
        // A logger's quote may follow an exception that has no message.
        let name = line.split(['"', '<']).next().unwrap_or_default();
        if line.ends_with(TRACEBACK) {
            start = if open == 0 { number } else { start };
            (open, count) = (open + 1, count + 1);
        } else if exception_at(lines, number).is_some() || exception_at(&[name], 0).is_some() {
            open = open.saturating_sub(1);
        }
        if (open == 0 || number + 1 == lines.len()) && count > 0 {
            let own = start..number + 1;
            tangles.extend((count > 1).then(|| Tangle::of(lines, rows, own, count)));
            count = 0;
        }
    }
    tangles
}

impl Tangle {
    /// Threads that fail alike print the same lines in the same order, so the first of each gives their one stack.
    fn of(lines: &[&str], rows: &[Row], own: Range<usize>, tracebacks: usize) -> Self {
        let (mut counts, mut headings, mut statements) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (&line, row) in lines[own.clone()].iter().zip(&rows[own.clone()]) {
            let is_source =
                line.starts_with("    ") && !trimmed(line).chars().all(|mark| "^~".contains(mark));
            let firsts = match row {
                Row::Frame(frame) if frame.is_of_python => &mut headings,
                _ if is_source => &mut statements,
                _ => continue,
            };
            let count = counts.entry(line).or_insert(0);
            *count += 1;
            firsts.extend((*count == 1).then_some(line));
        }
        let is_one_stack =
            headings.len() == statements.len() && counts.values().all(|&count| count == tracebacks);
        let text = if is_one_stack {
            Vec::from_iter(headings.into_iter().zip(statements).rev().flat_map(<[_; 2]>::from))
        } else {
            Vec::from_iter(BTreeSet::from_iter(headings))
        };
        let mut frames = Vec::new();
        for row in frames::rows(&text) {
            if let Row::Frame(frame) = row {
                frames.push(frame);
            }
        }
        if !is_one_stack {
            frames.sort_by(|first, second| first.place.lasting.cmp(&second.place.lasting));
        }
        Self { rows: own, frames, is_one_stack }
    }
}
