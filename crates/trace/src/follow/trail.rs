//! The way of a message, as text and as JSON.

use std::fmt;
use std::io::{self, Write};
use std::ops::RangeInclusive;

use serde::Serialize;
use tidelock_protocol::Instant;

use super::passage::Passage;
use crate::show::Style;

const QUOTED_BYTES: usize = 48;
/// Branches that lie deeper are indented no further.
const MAX_INDENT: usize = 16;

pub struct Trail {
    pub(super) message: Vec<u8>,
    /// Only what was sent in this time was searched.
    pub(super) times: RangeInclusive<Instant>,
    pub(super) chosen_hop: usize,
    /// Each comes after its parent.
    pub(super) hops: Vec<Hop>,
}

#[derive(Serialize)]
pub(super) struct Hop {
    /// The hop that brought the message to this one's sender.
    pub parent: Option<usize>,
    pub from: String,
    pub to: String,
    pub protocol: &'static str,
    pub ports: [u16; 2],
    pub bytes: usize,
    #[serde(flatten)]
    pub passage: Passage,
    /// Why it may not follow from its parent.
    pub unsure: Option<Doubt>,
    pub end: Option<End>,
}

#[derive(Clone, Copy)]
pub(super) enum Doubt {
    LittleInCommon,
    MayBeBoilerplate,
    SeveralSources(usize),
}

/// Why the trail goes no further.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum End {
    Lost,
    InFlight,
    Unread,
    NotPassedOn,
    /// It shares all its bytes with other messages, so only a whole copy could have been known.
    Indistinct,
    KnownAlready,
    NotFollowed,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LittleInCommon => {
                f.write_str("it has only a few telling bytes in common with what came")
            }
            Self::MayBeBoilerplate => f.write_str(
                "it has only bytes that may be boilerplate in common with what came, and differs in some that no other message has",
            ),
            Self::SeveralSources(count) => write!(f, "the same bytes had come {count} times"),
        }
    }
}

impl Serialize for Doubt {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl fmt::Display for Hop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { from, to, protocol, ports: [source, destination], bytes, passage, .. } = self;
        write!(f, "{from}:{source} > {to}:{destination} {protocol}, {bytes} bytes")?;
        let left = passage.left();
        for (what, at) in [("arrives", passage.delivered_ns), ("read", passage.read_ns)] {
            if let Some(at) = at {
                write!(f, ", {what} +{}", at - left)?;
            }
        }
        if passage.lost_packets > 0 && passage.delivered_ns.is_some() {
            write!(f, ", after {} lost packets", passage.lost_packets)?;
        }
        if let Some(doubt) = self.unsure {
            write!(f, " (unsure: {doubt})")?;
        }
        match self.end {
            None => Ok(()),
            Some(End::Lost) => {
                write!(f, "; it stops here: dropped ({})", passage.dropped.unwrap_or_default())
            }
            Some(End::InFlight) => f.write_str("; it stops here: it was still on its way"),
            Some(End::Unread) => write!(f, "; it stops here: {to} never read it from this socket"),
            Some(End::NotPassedOn) => write!(f, "; it stops here: {to} sent nothing like it"),
            Some(End::Indistinct) => write!(
                f,
                "; {to} sent no copy (unsure: it has no bytes that tell it from other messages)"
            ),
            Some(End::KnownAlready) => write!(f, "; {to} had it already"),
            Some(End::NotFollowed) => f.write_str("; not followed further"),
        }
    }
}

impl Trail {
    pub fn write(&self, style: Style, out: &mut dyn Write) -> io::Result<()> {
        #[derive(Serialize)]
        struct Row<'a> {
            hop: usize,
            is_chosen: bool,
            #[serde(flatten)]
            details: &'a Hop,
        }
        if style == Style::Text {
            return self.write_tree(out);
        }
        for (hop, details) in self.hops.iter().enumerate() {
            serde_json::to_writer(
                &mut *out,
                &Row { hop, is_chosen: hop == self.chosen_hop, details },
            )?;
            writeln!(out)?;
        }
        Ok(())
    }

    /// A hop's only sequel is right below it. Several are indented.
    fn write_tree(&self, out: &mut dyn Write) -> io::Result<()> {
        let quoted = self.message[..self.message.len().min(QUOTED_BYTES)].escape_ascii();
        writeln!(out, "the message at * has {} bytes: \"{quoted}\"", self.message.len())?;
        writeln!(
            out,
            "the trail begins at {}, where no earlier source was found",
            self.hops[0].from
        )?;
        let mut children = vec![Vec::new(); self.hops.len() + 1];
        for (place, hop) in self.hops.iter().enumerate() {
            children[hop.parent.map_or(0, |parent| parent + 1)].push(place);
        }
        let below = |node: usize, depth: usize| {
            let is_branch = children[node].len() > 1;
            children[node]
                .iter()
                .rev()
                .map(move |&place| (place, depth + usize::from(is_branch), is_branch))
        };
        let mut pending = Vec::from_iter(below(0, 0));
        while let Some((place, depth, is_branch)) = pending.pop() {
            let (hop, mark) = (&self.hops[place], if place == self.chosen_hop { '*' } else { ' ' });
            let indent = "  ".repeat(depth.min(MAX_INDENT) - usize::from(is_branch));
            writeln!(
                out,
                "{} {mark} {indent}{}{hop}",
                hop.passage.left(),
                if is_branch { "- " } else { "" }
            )?;
            pending.extend(below(place + 1, depth));
        }
        let (from, to) = (self.times.start(), self.times.end());
        writeln!(
            out,
            "Only what was sent from {from} to {to} was searched. A program that encrypts the message anew ends the trail too."
        )
    }
}
