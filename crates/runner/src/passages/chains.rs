//! Python's chains and groups of exceptions.
//!
//! Threads share buffers and relays copy text, so the line that links two exceptions need not belong to the one just
//! before it. Only the frames tell: the next exception was raised in a handler of the function that caught the
//! earlier one. Where they leave a choice, the link goes to the exception that matters least.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;
use tidelock_scenario::reports::{CHAIN_LINKS, SYSTEM_ERRORS, TRACEBACK};

use super::{compile, exception_at, first_match, is_indented, trimmed};

/// The default stands for one that can't be read.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Frame {
    file: String,
    function: String,
    line: u32,
}

/// The first frames of tracebacks, which say where their exceptions were caught.
pub type Catchers = BTreeSet<Frame>;

/// How well an exception suits the traceback that follows a link, the worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    /// That traceback passes the very line at which it was caught.
    SameLine,
    Unknown,
    /// Its frame at this `depth` is in the function that caught it, after this `line`.
    Handler {
        depth: usize,
        line: u32,
    },
}

/// What an exception does to the verdict if it is no link, the most first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Report,
    ReportIfItEndsThread,
    Nothing,
}

/// Tracebacks that overlap, so that nobody can tell which frame is whose. Most have only one.
#[derive(Default)]
struct Tangle {
    catchers: Vec<Frame>,
    /// With the number of each one's line.
    frames: Vec<(usize, Frame)>,
}

struct Exception {
    number: usize,
    weight: Weight,
    /// `None` if it has no traceback.
    tangle: Option<usize>,
}

#[derive(Default)]
pub struct Chains {
    /// The numbers of the lines with an exception that is an earlier link of a chain.
    pub links: BTreeSet<usize>,
    /// Those with an exception that suits a link as well as the one that has it, in a traceback that overlaps another.
    pub rivals: BTreeSet<usize>,
    /// Those of the other exceptions, whose links may yet come in a later passage.
    pub loose_ends: Catchers,
}

impl Frame {
    fn of(line: &str) -> Option<Self> {
        let (file, rest) = trimmed(line).strip_prefix("File \"")?.rsplit_once("\", line ")?;
        let (line, function) = rest.split_once(", in ")?;
        Some(Self { file: file.into(), function: function.into(), line: line.parse().ok()? })
    }

    fn fit(&self, next: &[&Self]) -> Fit {
        let fits = next.iter().enumerate().filter_map(|(depth, frame)| match frame.line {
            _ if (&frame.file, &frame.function) != (&self.file, &self.function) => None,
            line if line > self.line => Some(Fit::Handler { depth, line: self.line }),
            line => (line == self.line).then_some(Fit::SameLine),
        });
        fits.max().unwrap_or(Fit::Unknown)
    }
}

impl Chains {
    /// `earlier` has the loose ends of the passages that the same process wrote before these `lines`.
    pub fn of(lines: &[&str], earlier: &Catchers) -> Self {
        let (mut tangles, mut exceptions, mut links) =
            (Vec::<Tangle>::new(), Vec::new(), Vec::new());
        let (mut open, mut frameless) = (0_usize, 0_usize);
        for (number, line) in lines.iter().enumerate() {
            if CHAIN_LINKS.contains(&trimmed(line)) {
                links.push((number, tangles.len() - usize::from(open > 0)));
            } else if line.ends_with(TRACEBACK) {
                tangles.extend((open == 0).then(Tangle::default));
                (open, frameless) = (open + 1, frameless.min(open) + 1);
            } else if let Some(exception) = exception_at(lines, number) {
                let tangle = (open > 0).then(|| tangles.len() - 1);
                exceptions.push(Exception { number, weight: weight_of(exception), tangle });
                open = open.saturating_sub(1);
            } else if let (1.., Some(frame), Some(tangle)) =
                (open, Frame::of(line), tangles.last_mut())
            {
                tangle.catchers.extend((frameless > 0).then(|| frame.clone()));
                tangle.frames.push((number, frame));
                frameless = frameless.saturating_sub(1);
            }
        }
        for tangle in tangles.iter_mut().filter(|tangle| tangle.catchers.is_empty()) {
            tangle.catchers.push(Frame::default());
        }
        let catchers_of = |exception: &Exception| {
            exception.tangle.map_or(&[][..], |place| &tangles[place].catchers)
        };
        let mut chains = Self::default();
        let linked = BTreeSet::from_iter(links.iter().map(|&(_, next)| next));
        for (link, next) in links {
            // A function that the handler calls may catch the next exception too, so the rest of the chain counts.
            let rest = tangles.iter().enumerate().skip(next);
            let rest = Vec::from_iter(rest.take_while(|(place, _)| linked.contains(place)));
            let frames = rest.iter().rev().flat_map(|(_, tangle)| &tangle.frames);
            let next = Vec::from_iter(
                frames.filter_map(|(number, frame)| (*number > link).then_some(frame)),
            );
            let before = exceptions.iter().take_while(|exception| exception.number < link);
            let claims = before.enumerate().map(|(place, exception)| {
                let fits = catchers_of(exception).iter().map(|catcher| catcher.fit(&next));
                (fits.max().unwrap_or(Fit::Unknown), exception.weight, Some(place))
            });
            let old_claim = best_fit(earlier, &next).map(|fit| (fit, Weight::Nothing, None));
            if let Some((best, _, Some(place))) = claims.clone().chain(old_claim).max() {
                let equals = claims.filter_map(|(fit, _, place)| place.filter(|_| fit == best));
                let rivals = equals.map(|place| &exceptions[place]);
                chains.rivals.extend(
                    rivals.filter(|rival| catchers_of(rival).len() > 1).map(|rival| rival.number),
                );
                chains.links.insert(exceptions.remove(place).number);
            }
        }
        chains.loose_ends.extend(exceptions.iter().flat_map(catchers_of).cloned());
        // A passage may end before the exception of its last traceback.
        let unfinished = tangles.last().filter(|_| open > 0).into_iter();
        chains.loose_ends.extend(unfinished.flat_map(|tangle| tangle.catchers.clone()));
        chains
    }
}

/// Looks only at those of the `catchers` that can be the best.
fn best_fit(catchers: &Catchers, next: &[&Frame]) -> Option<Fit> {
    let nearest = next.iter().filter_map(|&frame| catchers.range(..frame).next_back());
    nearest.chain(catchers.iter().take(next.len() + 1)).map(|catcher| catcher.fit(next)).max()
}

fn weight_of(exception: &str) -> Weight {
    match first_match(exception, exception) {
        Some(_) => Weight::Report,
        None if is_system_error(exception) => Weight::Nothing,
        None => Weight::ReportIfItEndsThread,
    }
}

pub fn is_system_error(exception: &str) -> bool {
    static SYSTEM: LazyLock<Regex> = LazyLock::new(|| compile(&SYSTEM_ERRORS.join("|")));
    SYSTEM.is_match(exception)
}

/// For the line of each group of exceptions, that of the member which says most: the first that is no error
/// of the system, or else the first.
pub fn reasons_of_groups(lines: &[&str]) -> BTreeMap<usize, usize> {
    let is_group =
        |line: &str| [" sub-exception)", " sub-exceptions)"].iter().any(|end| line.ends_with(end));
    let (links, mut reasons, mut outermost) =
        (Chains::of(lines, &Catchers::new()).links, BTreeMap::new(), None);
    for (number, line) in lines.iter().enumerate() {
        let Some(exception) = exception_at(lines, number).filter(|_| is_indented(line)) else {
            continue;
        };
        let margin = line.len() - exception.len();
        match outermost.filter(|&(_, outer_margin)| outer_margin < margin) {
            None => outermost = is_group(line).then_some((number, margin)),
            Some(_) if is_group(line) || links.contains(&number) => {}
            Some((group, _)) => {
                let reason = reasons.entry(group).or_insert(number);
                if is_system_error(trimmed(lines[*reason])) && !is_system_error(exception) {
                    *reason = number;
                }
            }
        }
    }
    reasons
}
