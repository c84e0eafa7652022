//! `{name}`, `{address:db0}`, `{each:db:,:{name}:2379}` and the like, in arguments, variables and files.
//!
//! Such texts are full of other braces: JSON, awk, the shell's `${x}`. So only a lower-case word in
//! braces, or [`arithmetic`], is taken for a placeholder. It is an error if it is none of ours, and doubled
//! braces keep it as it is.

mod arithmetic;
mod braces;

use std::net::Ipv6Addr;
use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::{CURRENT_ADDRESSES, IPV6_PREFIX};

use self::braces::{CLOSING, Candidate, OPENING, UNREAD_FILE, next_candidate, word_length};
pub use self::braces::{Syntax, escape, may_refer_to_others, split_words};
use crate::error::{Mistake, Result, suggest};
use crate::hosts::{HostInstance, Hosts};
use crate::lifecycle::versions::ORIGINAL;
use crate::population::map::region_of;

pub const KNOWN: [&str; 17] = [
    "index",
    "name",
    "address",
    "address6",
    "current_address",
    "current_address6",
    "dashed",
    "count",
    "names",
    "addresses",
    "each",
    "others",
    "pick",
    "seed",
    "region",
    "version",
    "file",
];
/// As a list's separator, this makes several arguments of one.
const WORDS: &str = "words";
/// Stands between those arguments until they are split. No scenario can hold it.
const WORD_BREAK: char = '\0';
/// Lists within lists multiply.
const MAX_BYTES: usize = 16 << 20;
const MAX_DEPTH: u32 = 4;

/// Fills in the texts of one host.
#[derive(Clone)]
pub struct Filler<'a> {
    hosts: &'a Hosts,
    host: &'a HostInstance,
    /// Where the text was written, for mistakes.
    bytes: Range<usize>,
    depth: u32,
    keeps_seed: bool,
}

impl<'a> Filler<'a> {
    pub fn new(hosts: &'a Hosts, host: &'a HostInstance, bytes: &Range<usize>) -> Self {
        Self { hosts, host, bytes: bytes.clone(), depth: 0, keeps_seed: hosts.keeps_seed }
    }

    /// For a text that is fixed before the run.
    pub fn text(&self, text: &str) -> Result<String> {
        let filled = self.variable(text)?;
        match CURRENT_ADDRESSES.iter().find(|(_, mark)| filled.contains(*mark)) {
            Some((word, _)) => Err(self.mistake(
                format!("`{{{word}}}` is only for `args`, `environment` and `ready`'s `run`"),
                "write `{name}`, which DNS resolves to the host's current address",
            )),
            None => Ok(filled),
        }
    }

    /// For a variable's value, which the host completes at each start.
    pub fn variable(&self, text: &str) -> Result<String> {
        let filled = self.fill(text)?;
        match filled.contains(WORD_BREAK) && !text.contains(WORD_BREAK) {
            true => {
                Err(self.mistake("`words` is only for arguments", "give a separator, such as `,`"))
            }
            false => Ok(filled),
        }
    }

    pub fn words(&self, words: &[String]) -> Result<Vec<String>> {
        let mut all = Vec::with_capacity(words.len());
        for word in words {
            let filled = self.fill(word)?;
            // A list of no words is no argument, and not an empty one.
            if !filled.is_empty() || !word.contains(":words:") {
                all.extend(filled.split(WORD_BREAK).map(String::from));
            }
        }
        Ok(all)
    }

    fn mistake(&self, message: impl Into<String>, help: impl Into<String>) -> Mistake {
        Mistake::new(self.bytes.clone(), message, help)
    }

    fn fill(&self, text: &str) -> Result<String> {
        let (mut done, mut rest) = (String::new(), text);
        while let Some(candidate) = next_candidate(self.hosts.syntax, rest) {
            let Range { start, end } = match candidate {
                Candidate::Closed(braces) => braces,
                Candidate::Unclosed(start) if rest[..start].ends_with('{') => {
                    done += &rest[..start];
                    rest = &rest[start + 1..];
                    continue;
                }
                Candidate::Unclosed(start) => return Err(self.unclosed(&rest[start..])),
            };
            let (before, inside, after) = (&rest[..start], &rest[start + 1..end - 1], &rest[end..]);
            if let (Some(before), Some(after)) = (before.strip_suffix('{'), after.strip_prefix('}'))
            {
                done.extend([before, &rest[start..end]]);
                rest = after;
            } else if let Some(value) = self.value_of(inside)? {
                done.extend([before, &value]);
                rest = after;
            } else {
                done += &rest[..=start];
                rest = &rest[start + 1..];
            }
            if done.len() > MAX_BYTES {
                return Err(self.mistake("this becomes more than 16 MiB", "list fewer hosts"));
            }
        }
        Ok(done + rest)
    }

    /// `None` for what only looks a little like a placeholder, such as `{color:red}`.
    fn value_of(&self, inside: &str) -> Result<Option<String>> {
        let computes = self.hosts.syntax == Syntax::Arithmetic;
        if computes && arithmetic::is_meant(inside) {
            return self.computed(inside).map(Some);
        }
        if let Some((_, mark)) = CURRENT_ADDRESSES.iter().find(|(word, _)| *word == inside) {
            let help = "a host knows only its own; write `{name}`, which DNS resolves to it";
            let in_list =
                || self.mistake(format!("`{{{inside}}}` can't be in another placeholder"), help);
            return (self.depth == 0).then(|| Some(mark.to_string())).ok_or_else(in_list);
        }
        let (word, rest) = inside.split_at(word_length(inside));
        let offset = rest.strip_prefix('+').and_then(|number| number.parse::<u32>().ok());
        Ok(Some(match (word, rest.strip_prefix(':')) {
            ("index", None) if rest.is_empty() || (!computes && offset.is_some()) => {
                let index = u64::from(self.host.index.unwrap_or(0));
                (index + u64::from(offset.unwrap_or(0))).to_string()
            }
            ("name", None) if rest.is_empty() => self.host.name.clone(),
            ("address" | "address6", None) if rest.is_empty() => address(word, self.host),
            ("dashed", None) if rest.is_empty() => address("address", self.host).replace('.', "-"),
            ("address" | "address6", Some(name)) => match self.members(name)? {
                [host] => address(word, host),
                _ => {
                    let help = format!("name one of its hosts, or write `{{addresses:{name}}}`");
                    return Err(self.mistake(format!("`{name}` is a group"), help));
                }
            },
            ("file", Some(path)) if self.hosts.prepares => self.prepared(path)?,
            ("seed", None) if rest.is_empty() && self.keeps_seed => {
                format!("{OPENING}seed{CLOSING}")
            }
            ("seed", None) if rest.is_empty() => self.hosts.shown_seed.to_string(),
            ("version", None) if rest.is_empty() => {
                self.host.draws.version.as_deref().unwrap_or(ORIGINAL).into()
            }
            ("region", None) if rest.is_empty() => match &self.host.draws.place {
                Some(place) => region_of(place).into(),
                None => {
                    return Err(self.mistake(
                        "there is no map with regions",
                        "add `network: { graph: { type: world } }`",
                    ));
                }
            },
            ("pick", Some(arguments))
                if let [group, count, separator, item] =
                    Vec::from_iter(arguments.splitn(4, ':'))[..] =>
            {
                self.list(self.picks(group, count)?, separator, item)?
            }
            ("count", None) if rest.is_empty() => {
                self.members(self.host.group())?.len().to_string()
            }
            ("count", Some(group)) => self.members(group)?.len().to_string(),
            ("names", Some(group)) => self.list(self.members(group)?, ",", "{name}")?,
            ("addresses", Some(group)) => self.list(self.members(group)?, ",", "{address}")?,
            ("each" | "others", Some(arguments)) => {
                match Vec::from_iter(arguments.splitn(3, ':'))[..] {
                    [group, separator, item] => {
                        let is_listed = |member: &&HostInstance| {
                            word == "each" || member.name != self.host.name
                        };
                        self.list(self.members(group)?.iter().filter(is_listed), separator, item)?
                    }
                    _ => return Err(self.unknown(inside, word)),
                }
            }
            _ if rest.is_empty()
                || (computes && KNOWN.contains(&word) && offset.is_some())
                || inside.split([':', '.']).any(|it| self.hosts.find(it).is_some()) =>
            {
                return Err(self.unknown(inside, word));
            }
            _ => return Ok(None),
        }))
    }

    /// Returns the text of a file that `prepare` has made, without its last line breaks.
    fn prepared(&self, path: &str) -> Result<String> {
        let path = self.deeper(self.host)?.fill(path)?;
        let Some(files) = &self.hosts.prepared else {
            return Ok(format!("{}{path}{}", UNREAD_FILE[0].0, UNREAD_FILE[1].0));
        };
        let name = path.trim_start_matches("/prepared/").trim_start_matches("./");
        let Some(bytes) = files.get(name) else {
            let help = suggest(name, files.keys().map(String::as_str));
            return Err(self.mistake(format!("`prepare` has made no file `{name}`"), help));
        };
        let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
        let no_text = || {
            self.mistake(
                format!("the prepared file `{name}` is no text"),
                format!("give the program its path, /prepared/{name}"),
            )
        };
        Ok(text.ok_or_else(no_text)?.trim_end_matches(['\n', '\r']).into())
    }

    fn computed(&self, formula: &str) -> Result<String> {
        let (sum, width) = arithmetic::split_width(formula);
        // `%{` begins no placeholder elsewhere, but here it is a remainder.
        let operands_filled = self.deeper(self.host)?.fill(&sum.replace("%{", "% {"))?;
        let count = self.hosts.named(self.host.group()).len();
        if operands_filled.contains(OPENING) {
            let index = self.host.index.unwrap_or(0).to_string();
            let known =
                operands_filled.replace("index", &index).replace("count", &count.to_string());
            // Only a formula with `index` or `count` is taken for arithmetic.
            return Ok(format!("{OPENING}index*0+({known}){}{CLOSING}", &formula[sum.len()..]));
        }
        arithmetic::value_of(&operands_filled, width, self.host.index.unwrap_or(0), count).map_err(
            |reason| {
                let help = format!("to keep it as it is, double the braces: `{{{{{formula}}}}}`");
                self.mistake(format!("can't compute `{{{formula}}}`: {reason}"), help)
            },
        )
    }

    fn unclosed(&self, text: &str) -> Mistake {
        let beginning = text.lines().next().unwrap_or_default();
        let help =
            "keep it whole, in quotes and on one line; or, to pass it on, double its first brace";
        self.mistake(format!("the placeholder `{beginning:.60}` is not closed"), help)
    }

    fn unknown(&self, inside: &str, word: &str) -> Mistake {
        let nearest = match word {
            "names" | "addresses" => format!("write `{{{word}:GROUP}}`"),
            "each" | "others" => format!("write `{{{word}:GROUP:SEPARATOR:TEXT}}`"),
            "file" => "write `{file:PATH}` for a file that a step of `prepare` makes".into(),
            "pick" => "write `{pick:GROUP:COUNT:SEPARATOR:TEXT}`".into(),
            _ => suggest(word, KNOWN),
        };
        let help = format!("{nearest}\nto keep it as it is, double the braces: `{{{{{inside}}}}}`");
        self.mistake(format!("unknown placeholder `{{{inside}}}`"), help)
    }

    fn deeper(&self, host: &'a HostInstance) -> Result<Self> {
        if self.depth == MAX_DEPTH {
            return Err(self.mistake("placeholders are nested too deeply", "spell some out"));
        }
        Ok(Self { host, depth: self.depth + 1, ..self.clone() })
    }

    /// Fills in a part of a placeholder that must be known now, such as a host's name.
    fn value_within(&self, text: &str) -> Result<String> {
        Self { keeps_seed: false, ..self.deeper(self.host)? }.fill(text)
    }

    /// The name may have placeholders of its own, as `db{index}` does.
    fn members(&self, name: &str) -> Result<&'a [HostInstance]> {
        let ids = self.hosts.require(&self.value_within(name)?, &self.bytes)?;
        Ok(&self.hosts.all[ids.start as usize..ids.end as usize])
    }

    /// Returns `count` other members of `group`, or all if there are fewer. They are the same wherever the host
    /// asks, and a higher count only adds to them.
    fn picks(&self, group: &str, count: &str) -> Result<Vec<&'a HostInstance>> {
        let (members, count) = (self.members(group)?, self.value_within(count)?);
        let help = "write `{pick:GROUP:COUNT:SEPARATOR:TEXT}`";
        let count: usize =
            count.parse().map_err(|_| self.mistake(format!("`{count}` is no count"), help))?;
        let mut others =
            Vec::from_iter(members.iter().filter(|member| member.name != self.host.name));
        let purpose = format!("picks from {}", members.first().map_or("", HostInstance::group));
        let random = &mut Random::new(self.hosts.seed_of_picks, &self.host.name, &purpose);
        let count = count.min(others.len());
        Ok((0..count)
            .map(|_| others.swap_remove(random.below(others.len() as u64) as usize))
            .collect())
    }

    fn list(
        &self,
        members: impl IntoIterator<Item = &'a HostInstance>,
        separator: &str,
        item: &str,
    ) -> Result<String> {
        let (separator, item) = match separator {
            WORDS => (WORD_BREAK.to_string(), item.replace(' ', &WORD_BREAK.to_string())),
            _ => (separator.replace("\\n", "\n"), item.to_owned()),
        };
        let mut list = String::new();
        for (place, member) in members.into_iter().enumerate() {
            list.extend([
                if place > 0 { &separator } else { "" },
                &self.deeper(member)?.fill(&item)?,
            ]);
            if list.len() > MAX_BYTES {
                break;
            }
        }
        Ok(list)
    }
}

fn address(kind: &str, host: &HostInstance) -> String {
    let ipv6 = Ipv6Addr::from_bits(IPV6_PREFIX.to_bits() | u128::from(host.address.to_bits()));
    if kind == "address6" { ipv6.to_string() } else { host.address.to_string() }
}
