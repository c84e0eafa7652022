//! Names a frame of a backtrace in words that a rebuild keeps: its function, and what it was doing there.
//!
//! The name comes from the file's DWARF, which knows inlined functions, or else from its symbols. A function of a
//! stripped file is named by a hash of its instructions' kinds, which lasts until that function is changed.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;

use gimli::{BaseAddresses, CieOrFde, EhFrame, EndianSlice, LittleEndian, UnwindSection};
use iced_x86::{
    Decoder, DecoderOptions, FlowControl, Instruction, InstructionInfoFactory, OpAccess,
};
use object::read::elf::ElfFile64;
use object::{
    Object, ObjectSection, ObjectSymbol, ObjectSymbolTable, RelocationTarget, SymbolKind,
};
use regex::Regex;
use tidelock_inputs::{Fact, Hash, Inputs, Name, Source};
use tidelock_protocol::lower::Question;
use tidelock_protocol::world::HostPlan;
use tidelock_scenario::antithesis::View;
use tidelock_scenario::without_numbers;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;
use crate::checks::excerpt;
use crate::evidence::OWN_FRAMES;

/// A compressed section that claims to grow by more than this is not unpacked.
const MAX_COMPRESSION: u64 = 100;

type Elf<'a> = ElfFile64<'a, object::LittleEndian>;

/// The functions of the files that one run has read.
pub struct Functions<'a> {
    inputs: &'a Inputs,
    source: &'a Source,
    /// By file and address, since many hosts may crash in one place.
    known: RefCell<BTreeMap<(Hash, u64), Option<Place>>>,
}

#[derive(Clone)]
struct Place {
    function: String,
    /// The program's functions into which that was inlined, from the innermost. A stripped file has `None`.
    callers: Option<Vec<String>>,
    activity: Option<String>,
}

impl<'a> Functions<'a> {
    pub fn new(inputs: &'a Inputs, source: &'a Source) -> Self {
        Self { inputs, source, known: RefCell::default() }
    }

    /// Returns words such as `in append (db), calling abort` for `frames` such as `/scenario/db+0x12a6`, the innermost
    /// first. A standard library's function counts as if it were inlined into its caller.
    pub fn describe(&self, plan: &HostPlan, frames: &[&str]) -> Result<Option<String>> {
        let Some(&(mut frame)) = frames.first() else { return Ok(None) };
        let Some(Place { mut function, activity, .. }) = self.place_of(plan, frame)? else {
            return Ok(Some(format!("at {frame}")));
        };
        for &caller in frames {
            let Some(place) = self.place_of(plan, caller)? else { break };
            if !is_standard(&place.function) {
                (frame, function) = (caller, place.function);
                break;
            }
        }
        // The name of a library or of a test often has a version or a hash.
        let path = frame.rsplit_once("+0x").map_or(frame, |(path, _)| path);
        let file = without_numbers(path.rsplit('/').next().unwrap_or(path));
        let activity = activity.map(|activity| format!(", {}", excerpt(&activity)));
        Ok(Some(format!("in {} ({file}){}", excerpt(&function), activity.unwrap_or_default())))
    }

    /// Returns the program's next few functions above the one that [`describe`](Self::describe) names. A stripped
    /// file's are left out, since an edit of any of them would rename it, and so is `main`, which all crashes share.
    pub fn callers(&self, plan: &HostPlan, frames: &[&str]) -> Result<Vec<String>> {
        let mut own = Vec::new();
        for frame in frames {
            let names = match self.place_of(plan, frame)? {
                Some(Place { function, callers: Some(callers), .. }) => {
                    [vec![function], callers].concat()
                }
                _ => Vec::from_iter(own.is_empty().then(String::new)),
            };
            for name in names {
                if !is_standard(&name) && !own.contains(&name) {
                    own.push(name);
                }
            }
            if own.len() >= OWN_FRAMES {
                break;
            }
        }
        let is_entry = |name: &String| matches!(name.rsplit("::").next(), Some("main" | "_start"));
        Ok(own.into_iter().take(OWN_FRAMES).take_while(|name| !is_entry(name)).skip(1).collect())
    }

    /// Returns `None` if the file of the `frame` is none of the run's inputs, or has no function there.
    fn place_of(&self, plan: &HostPlan, frame: &str) -> Result<Option<Place>> {
        let Some((path, address)) = frame.rsplit_once("+0x") else { return Ok(None) };
        let (Ok(address), Some((input, hash))) =
            (u64::from_str_radix(address, 16), self.input_at(plan, path))
        else {
            return Ok(None);
        };
        Ok(match self.known.borrow_mut().entry((hash, address)) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                entry.insert(place_in(&self.source.read(&input, hash)?, address)).clone()
            }
        })
    }

    /// Only a file whose content the run lists will do, since a replay has no other.
    fn input_at(&self, plan: &HostPlan, path: &str) -> Option<(Name, Hash)> {
        let (lower, mut listing) =
            (View::planned(plan.clone()).lower_path(path)?, self.inputs.listing());
        let (input, _) = listing.follow(self.source, Path::new(&lower)).ok()?;
        match listing.get(Question::Content, &input)? {
            &Fact::Blake3(hash) => Some((input, hash)),
            _ => None,
        }
    }
}

/// A function of Rust's or C++'s standard library says nothing of which bug it is.
pub fn is_standard(function: &str) -> bool {
    static STANDARD: LazyLock<Regex> = LazyLock::new(|| {
        // Before the namespace may come what a template returns, or the type that has a trait.
        Regex::new(r"^(\w+[*&]* |<+(\w as )?)?(core|std|alloc)::|^__|^_mm").expect("valid")
    });
    STANDARD.is_match(function)
}

fn place_in(file: &[u8], address: u64) -> Option<Place> {
    let elf = &Elf::parse(file).ok()?;
    let (code, function, callers) = if let Some((code, name)) = symbol_at(elf, address) {
        let mut inlined = inlined_at(elf, address).unwrap_or_default().into_iter();
        (code, inlined.next().unwrap_or(name), Some(inlined.collect()))
    } else {
        let (code, name) = shape_at(elf, address)?;
        (code, name, None)
    };
    let instruction = instructions(elf, code).find(|instruction| address < instruction.next_ip());
    let activity = instruction.and_then(|instruction| activity_of(elf, &instruction));
    Some(Place { function, callers, activity })
}

/// Returns the code and the name of the function that has `address`.
fn symbol_at(elf: &Elf<'_>, address: u64) -> Option<(Range<u64>, String)> {
    let mut symbols = elf.symbols().chain(elf.dynamic_symbols());
    symbols.find_map(|symbol| {
        let code = symbol.address()..symbol.address().checked_add(symbol.size())?;
        let is_it = symbol.kind() == SymbolKind::Text && code.contains(&address);
        Some((code, plain_name(is_it.then(|| symbol.name())?.ok()?)))
    })
}

/// Returns the name as in the source, without what a compiler adds to a copy or a part of the function.
fn plain_name(symbol: &str) -> String {
    static SUFFIX: LazyLock<Regex> = LazyLock::new(|| {
        let kinds = "cold|part|isra|constprop|lto_priv|localalias|llvm|__uniq|specialized";
        Regex::new(&format!(r"(\.({kinds}|[0-9]+))+$")).expect("valid")
    });
    addr2line::demangle_auto(SUFFIX.replace(symbol, ""), None).into()
}

/// Returns the program's own functions at `address`, from the innermost that was inlined there.
fn inlined_at(elf: &Elf<'_>, address: u64) -> Option<Vec<String>> {
    let load = |id: gimli::SectionId| {
        let packed = elf.section_by_name(id.name())?.compressed_data().ok()?;
        let is_modest = packed.uncompressed_size / MAX_COMPRESSION <= packed.data.len() as u64;
        is_modest.then(|| packed.decompress().ok())?
    };
    let sections =
        gimli::DwarfSections::<Cow<'_, [u8]>>::load(|id| Ok::<_, ()>(load(id).unwrap_or_default()));
    let sections = sections.ok()?;
    let dwarf = sections.borrow(|section| EndianSlice::new(section, LittleEndian));
    let context = addr2line::Context::from_dwarf(dwarf).ok()?;
    let mut frames = context.find_frames(address).skip_all_loads().ok()?;
    let mut names = Vec::new();
    while let Some(frame) = frames.next().ok()? {
        names.push(plain_name(&frame.function?.raw_name().ok()?));
    }
    names.retain(|name| !is_standard(name));
    Some(names)
}

/// Returns the code that the unwinding table has for `address`, and a name for it, unless another function has its shape.
fn shape_at(elf: &Elf<'_>, address: u64) -> Option<(Range<u64>, String)> {
    let section = elf.section_by_name(".eh_frame")?;
    let (table, bases) = (
        EhFrame::new(section.data().ok()?, LittleEndian),
        BaseAddresses::default().set_eh_frame(section.address()),
    );
    let (mut entries, mut functions) = (table.entries(&bases), Vec::new());
    while let Some(entry) = entries.next().ok()? {
        if let CieOrFde::Fde(partial) = entry {
            let function = partial.parse(EhFrame::cie_from_offset).ok()?;
            functions.push(function.initial_address()..function.end_address());
        }
    }
    let shape = |code: &Range<u64>| {
        let kinds = instructions(elf, code.clone()).map(|one| format!("{:?}", one.code()));
        kinds.fold(0, |hash, kind| xxh3_64_with_seed(kind.as_bytes(), hash)) as u32
    };
    let length = |code: &Range<u64>| code.end.wrapping_sub(code.start);
    let own = functions.iter().find(|code| code.contains(&address))?;
    let own_shape = shape(own);
    let mut others = functions.iter().filter(|&other| other != own && length(other) == length(own));
    let is_unique = others.all(|other| shape(other) != own_shape);
    is_unique.then(|| (own.clone(), format!("the unnamed function {own_shape:08x}")))
}

/// Returns the instructions that begin within `code`, as far as its section goes.
fn instructions<'a>(
    elf: &Elf<'a>,
    code: Range<u64>,
) -> impl Iterator<Item = Instruction> + use<'a> {
    let bytes = elf.sections().filter(|section| section.address() > 0).find_map(|section| {
        let start = usize::try_from(code.start.checked_sub(section.address())?).ok()?;
        section.data().ok()?.get(start..).filter(|rest| !rest.is_empty())
    });
    let decoder = Decoder::with_ip(64, bytes.unwrap_or_default(), code.start, DecoderOptions::NONE);
    decoder.into_iter().take_while(move |instruction| instruction.ip() < code.end)
}

/// Tells apart the crashes of one function, by nothing that moves when the function is edited.
fn activity_of(elf: &Elf<'_>, instruction: &Instruction) -> Option<String> {
    match instruction.flow_control() {
        FlowControl::Call if instruction.is_call_near() => {
            let target = instruction.near_branch_target();
            // A stub of the linker's may begin with `endbr64`, and then jumps through a slot.
            let through_stub = || {
                let mut stub = instructions(elf, target..target.saturating_add(5));
                import_of(elf, &stub.find(Instruction::is_jmp_near_indirect)?)
            };
            let callee = symbol_at(elf, target).map(|(_, name)| name).or_else(through_stub);
            Some(format!("calling {}", callee.as_deref().unwrap_or("a function")))
        }
        FlowControl::IndirectCall => Some(format!(
            "calling {}",
            import_of(elf, instruction).as_deref().unwrap_or("a pointer")
        )),
        _ => {
            let mut factory = InstructionInfoFactory::new();
            let accesses = factory.info(instruction).used_memory();
            let only_reads = accesses
                .iter()
                .all(|memory| matches!(memory.access(), OpAccess::Read | OpAccess::CondRead));
            (!accesses.is_empty()).then(|| if only_reads { "reading" } else { "writing" }.into())
        }
    }
}

/// Returns the name that the dynamic linker puts into the slot through which `instruction` goes.
fn import_of(elf: &Elf<'_>, instruction: &Instruction) -> Option<String> {
    let slot =
        instruction.is_ip_rel_memory_operand().then(|| instruction.ip_rel_memory_address())?;
    let (_, relocation) = elf.dynamic_relocations()?.find(|&(place, _)| place == slot)?;
    match relocation.target() {
        RelocationTarget::Symbol(index) => {
            Some(plain_name(elf.dynamic_symbol_table()?.symbol_by_index(index).ok()?.name().ok()?))
        }
        _ => symbol_at(elf, relocation.addend() as u64).map(|(_, name)| name),
    }
}

#[test]
fn a_name_loses_what_the_compiler_has_added() {
    for (symbol, name) in [
        ("append.constprop.0.isra.0.cold", "append"),
        ("main.(*Log).Append", "main.(*Log).Append"),
        ("_ZN3Log6appendEi.part.0", "Log::append(int)"),
        ("_ZN2db3log6append17h0123456789abcdefE.llvm.42", "db::log::append"),
    ] {
        assert_eq!(plain_name(symbol), name);
    }
}
