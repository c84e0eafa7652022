//! Turns the files that `shim/src/counters.rs` leaves into LLVM's text profile. Any version of
//! `llvm-profdata` reads that, whereas only the compiler's own reads a raw profile.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use md5::{Digest, Md5};
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSection};
use zerocopy::FromBytes;

/// `ROWS` in the shim.
const CALL_TARGETS: usize = 1 << 12;
const COUNTS_PER_SHARE: u64 = 4_000_000_000;
const OTHER_LAYOUT: &str = "this compiler describes its counters in another way; update `Record`";

/// An entry of `__llvm_prf_data`, as LLVM's `InstrProfData.inc` lays it out from version 19.
#[derive(FromBytes)]
#[repr(C)]
struct Record {
    /// The start of the name's MD5.
    name_hash: [u8; 8],
    control_flow_hash: u64,
    /// From this record.
    counters_offset: i64,
    _bitmap_offset: i64,
    function_address: u64,
    _values_address: u64,
    counters: u32,
    indirect_calls: u16,
    copies: u16,
    _rest: [u8; 8],
}

struct Function {
    name: String,
    /// Among the words of a file of counters.
    first_counter: usize,
    record: Record,
}

pub struct CountingShim {
    /// By the address of their records.
    functions: BTreeMap<u64, Function>,
}

/// For a function's record and a site in it: how often each function was called from there.
type Targets<'a> = BTreeMap<(u64, u64), BTreeMap<&'a str, u64>>;

/// A run's file of counters, and what to multiply them by.
pub struct Counted {
    words: Vec<u64>,
    weight: u64,
}

impl Counted {
    pub fn new(file: &[u8], share: u64) -> Self {
        let words = Vec::from_iter(file.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let total: u64 = words.iter().skip(4 * CALL_TARGETS).sum();
        Self { words, weight: (share * COUNTS_PER_SHARE).div_ceil(total.max(1)) }
    }
}

impl CountingShim {
    pub fn parse(file: &[u8]) -> Result<Self> {
        let elf = ElfFile64::<Endianness>::parse(file)?;
        let section = |name| elf.section_by_name(name).with_context(|| format!("no {name}"));
        let (data, counters) = (section("__llvm_prf_data")?, section(".counters")?);
        let names = names(section("__llvm_prf_names")?.data()?).context(OTHER_LAYOUT)?;
        let addresses = (data.address()..).step_by(size_of::<Record>());
        let function = |(address, bytes): (u64, &[u8])| {
            let record = Record::read_from_bytes(bytes).ok()?;
            let name = names.get(&record.name_hash)?.to_string();
            let first = address.checked_add_signed(record.counters_offset)?;
            let first_counter = first.checked_sub(counters.address())? as usize / size_of::<u64>();
            Some((address, Function { name, first_counter, record }))
        };
        let functions = addresses.zip(data.data()?.chunks(size_of::<Record>())).map(function);
        Ok(Self { functions: functions.collect::<Option<_>>().context(OTHER_LAYOUT)? })
    }

    pub fn function_count(&self) -> usize {
        self.functions.len()
    }

    /// The sum of these runs, each according to its share.
    pub fn text_profile(&self, runs: &[Counted]) -> Result<String> {
        let targets = self.targets(runs);
        ensure!(!targets.is_empty(), "nothing was counted");
        let mut text = String::from(":ir\n");
        for (&address, Function { name, first_counter, record }) in &self.functions {
            writeln!(text, "{name}\n{}\n{}", record.control_flow_hash, record.counters)?;
            for index in (*first_counter..).take(record.counters as usize) {
                writeln!(
                    text,
                    "{}",
                    runs.iter().map(|run| run.words[index] * run.weight).sum::<u64>()
                )?;
            }
            write_values(&mut text, address, record, &targets)?;
            text.push('\n');
        }
        Ok(text)
    }

    fn targets(&self, runs: &[Counted]) -> Targets<'_> {
        let by_address = self.functions.values().map(|it| (it.record.function_address, &*it.name));
        let (names, mut targets) = (BTreeMap::from_iter(by_address), Targets::new());
        for Counted { words, weight } in runs {
            for &[function, site, target, count] in &words.as_chunks().0[..CALL_TARGETS] {
                if let Some(name) = names.get(&target).filter(|_| function != 0) {
                    let calls = targets.entry((function, site)).or_default().entry(name);
                    *calls.or_default() += count * weight;
                }
            }
        }
        targets
    }
}

/// For each kind of site that the function has: the kind, the number of sites, and each one's values.
fn write_values(text: &mut String, address: u64, record: &Record, targets: &Targets) -> Result<()> {
    let kinds = [(0, record.indirect_calls), (1, record.copies)];
    let kinds = Vec::from_iter(kinds.into_iter().filter(|&(_, sites)| sites > 0));
    if !kinds.is_empty() {
        writeln!(text, "{}", kinds.len())?;
    }
    for (kind, sites) in kinds {
        writeln!(text, "{kind}\n{sites}")?;
        for site in 0..u64::from(sites) {
            let values = targets.get(&(address, site)).filter(|_| kind == 0);
            writeln!(text, "{}", values.map_or(0, BTreeMap::len))?;
            for (name, count) in values.into_iter().flatten() {
                writeln!(text, "{name}:{count}")?;
            }
        }
    }
    Ok(())
}

/// Each crate has a part in the section: a length in LEB128, a zero, and names separated by ones.
fn names(mut section: &[u8]) -> Option<BTreeMap<[u8; 8], &str>> {
    let mut names = BTreeMap::new();
    while let Some(start) = section.iter().position(|&byte| byte != 0) {
        let zero = start + section[start..].iter().position(|&byte| byte == 0)?;
        let digits = section[start..zero].iter().rev();
        let length = digits.fold(0, |length, &byte| length << 7 | usize::from(byte & 0x7f));
        let (part, rest) = section[zero + 1..].split_at_checked(length)?;
        for name in str::from_utf8(part).ok()?.split('\x01') {
            names.insert(*Md5::digest(name).first_chunk()?, name);
        }
        section = rest;
    }
    Some(names)
}
