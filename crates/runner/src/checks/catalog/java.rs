//! Finds the assertions in Java's class files, and in archives of those: the calls of the SDK's `Assert` whose
//! message is a constant. Any other use of a method that must be reached leaves a gap.

use std::collections::BTreeMap;
use std::io::{Cursor, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};

use cafebabe::attributes::{AttributeData, CodeData};
use cafebabe::bytecode::Opcode;
use cafebabe::constant_pool::{ConstantPoolItem, LiteralConstant, Loadable};
use zip::ZipArchive;

use super::{FUNCTIONS, Language, Scan};
use crate::checks::assertions::{Declaration, Kind};

/// A build may have moved these to another package, by a prefix.
const PACKAGE: &str = "antithesis/sdk/";
const ASSERT: &str = "antithesis/sdk/Assert";
const CLASS_MAGIC: &[u8] = b"\xca\xfe\xba\xbe";
/// An EAR holds a WAR, which holds a JAR.
const MAX_DEPTH: u32 = 3;
const MAX_MEMBER_BYTES: u64 = 512 << 20;
/// An archive may unfold to so many times its size, and to a member's more.
const MAX_EXPANSION: u64 = 16;

/// For each opcode, how many slots of the stack it takes and leaves (JVMS, chapter 6). Fields, calls and
/// `multianewarray` take and leave more, by their operands.
const EFFECTS: &str = "\
    00 01 01 01 01 01 01 01 01 02 02 01 01 01 02 02 01 01 01 01 02 01 02 01 02 01 01 01 01 01 02 02 \
    02 02 01 01 01 01 02 02 02 02 01 01 01 01 21 22 21 22 21 21 21 21 10 20 10 20 10 10 10 10 10 20 \
    20 20 20 10 10 10 10 20 20 20 20 10 10 10 10 30 40 30 40 30 30 30 30 10 20 12 23 34 24 35 46 22 \
    21 42 21 42 21 42 21 42 21 42 21 42 21 42 21 42 21 42 21 42 11 22 11 22 21 32 21 32 21 32 21 42 \
    21 42 21 42 00 12 11 12 21 21 22 11 12 12 21 22 21 11 11 11 41 21 21 41 41 10 10 10 10 10 10 20 \
    20 20 20 20 20 20 20 00 00 00 10 10 10 20 10 20 10 00 00 00 10 10 10 10 00 10 00 01 11 11 11 10 \
    11 11 10 10 00 01 10 10 00 00";
const WIDE: u8 = 0xc4;

/// The top of the operand stack, with the string constant in each slot that has one. All beneath is unknown.
type Stack<'a> = Vec<Option<&'a str>>;

pub fn scan(bytes: &[u8]) -> Scan {
    let room_bytes = MAX_MEMBER_BYTES + MAX_EXPANSION * bytes.len() as u64;
    let mut scanner = Scanner { scan: Scan::default(), room_bytes };
    scanner.scan.has_gap |= scanner.read(bytes, MAX_DEPTH).is_none();
    scanner.scan
}

struct Scanner {
    scan: Scan,
    room_bytes: u64,
}

/// Each method returns `None` if it can't read its input.
impl Scanner {
    fn read(&mut self, bytes: &[u8], depth: u32) -> Option<()> {
        if bytes.starts_with(CLASS_MAGIC) {
            // The parser panics at some names that are not UTF-8.
            return catch_unwind(AssertUnwindSafe(|| self.read_class(bytes))).ok()?;
        }
        let depth = depth.checked_sub(1)?;
        let mut archive = ZipArchive::new(Cursor::new(bytes)).ok()?;
        for index in 0..archive.len() {
            let member = archive.by_index(index).ok()?;
            let name = String::from_utf8_lossy(member.name_raw()).into_owned();
            if member.is_dir() || Language::of(name.as_ref()) != Some(Language::Java) {
                continue;
            }
            let (mut bytes, limit) = (Vec::new(), self.room_bytes.min(MAX_MEMBER_BYTES));
            let length = member.take(limit).read_to_end(&mut bytes).ok()? as u64;
            self.room_bytes -= Some(length).filter(|&length| length < limit)?;
            self.scan.has_gap |= self.read(&bytes, depth).is_none();
        }
        Some(())
    }

    fn read_class(&mut self, bytes: &[u8]) -> Option<()> {
        if memchr::memmem::find(bytes, ASSERT.as_bytes()).is_none() {
            return Some(());
        }
        let class = cafebabe::parse_class(bytes).ok()?;
        if class.this_class.contains(PACKAGE) {
            return Some(());
        }
        for item in class.constantpool_iter() {
            if let ConstantPoolItem::MethodHandle(handle) = item {
                self.declare(&handle.class_name, &handle.member_ref.name, None);
            }
        }
        for attribute in class.methods.iter().flat_map(|method| &method.attributes) {
            if let AttributeData::Code(code) = &attribute.data {
                self.read_code(code)?;
            }
        }
        Some(())
    }

    /// One pass will do, since no compiler lets a loop change an operand that was pushed before it.
    fn read_code(&mut self, code: &CodeData<'_>) -> Option<()> {
        let (mut carried, mut at_targets) = (None, BTreeMap::<usize, Stack<'_>>::new());
        for (offset, opcode) in &code.bytecode.as_ref()?.opcodes {
            let ways_in = carried.take().into_iter().chain(at_targets.remove(offset));
            let mut stack = ways_in.reduce(merge).unwrap_or_default();
            if let Opcode::Invokestatic(method) = opcode {
                // Each method takes its message last but for the details.
                let message = stack.iter().nth_back(1).copied().flatten();
                self.declare(&method.class_name, &method.name_and_type.name, message);
            }
            let number = code.code.get(*offset..)?.iter().find(|&&byte| byte != WIDE)?;
            let (taken, left) = effect(*number, opcode)?;
            stack.truncate(stack.len().saturating_sub(taken));
            stack.resize(stack.len() + left, constant(opcode));
            // No call reaches further down, and a jump copies the rest.
            stack.drain(..stack.len().saturating_sub(u8::MAX.into()));
            let (jumps, goes_on) = ways_out(opcode);
            for target in jumps.iter().filter_map(|&jump| offset.checked_add_signed(jump as isize))
            {
                let known = at_targets.remove(&target).unwrap_or_else(|| stack.clone());
                at_targets.insert(target, merge(known, stack.clone()));
            }
            carried = goes_on.then_some(stack);
        }
        Some(())
    }

    /// Notes a use of this `method`, if it is an assertion.
    fn declare(&mut self, class: &str, method: &str, message: Option<&str>) {
        match (assertion(class, method), message) {
            (Some((kind, must_hit)), Some(message)) => {
                self.scan.declarations.push(Declaration {
                    kind,
                    must_hit,
                    message: message.into(),
                });
            }
            (Some((_, must_hit)), None) => self.scan.has_gap |= must_hit,
            (None, _) => {}
        }
    }
}

/// Returns the kind of the assertion that this `method` makes, and whether it must be reached.
fn assertion(class: &str, method: &str) -> Option<(Kind, bool)> {
    let is_named = |name: &str| name.replace('_', "").eq_ignore_ascii_case(method);
    let mut functions = FUNCTIONS.iter().filter(|_| class.ends_with(ASSERT));
    functions.find(|function| is_named(function.0)).map(|&(_, _, kind, must_hit)| (kind, must_hit))
}

/// Keeps the constants that both ways to an instruction agree on.
fn merge<'a>(one: Stack<'a>, other: Stack<'a>) -> Stack<'a> {
    let pairs = one.into_iter().rev().zip(other.into_iter().rev());
    pairs.rev().map(|(one, other)| one.filter(|_| one == other)).collect()
}

fn constant<'a>(opcode: &'a Opcode<'_>) -> Option<&'a str> {
    let (Opcode::Ldc(loaded) | Opcode::LdcW(loaded)) = opcode else { return None };
    let Loadable::LiteralConstant(LiteralConstant::String(text)) = loaded else { return None };
    Some(text)
}

/// Returns how many slots the `opcode` with this `number` takes and leaves.
fn effect(number: u8, opcode: &Opcode<'_>) -> Option<(usize, usize)> {
    use Opcode::*;
    let digit =
        |place| Some(usize::from(EFFECTS.as_bytes().get(3 * usize::from(number) + place)? - b'0'));
    let of_method = |descriptor: &str| {
        let (parameters, result) = descriptor.rsplit_once(')')?;
        Some((slots(parameters), slots(result)))
    };
    let (taken, left) = match opcode {
        Getstatic(field) | Getfield(field) => (0, slots(&field.name_and_type.descriptor)),
        Putstatic(field) | Putfield(field) => (slots(&field.name_and_type.descriptor), 0),
        Invokevirtual(method)
        | Invokespecial(method)
        | Invokestatic(method)
        | Invokeinterface(method, _) => of_method(&method.name_and_type.descriptor)?,
        Invokedynamic(site) => of_method(&site.name_and_type.descriptor)?,
        &Multianewarray(_, dimensions) => (dimensions.into(), 0),
        _ => (0, 0),
    };
    Some((digit(0)? + taken, digit(1)? + left))
}

/// Returns how many slots the values of these `types` fill (JVMS, section 4.3).
fn slots(types: &str) -> usize {
    let (mut letters, mut count, mut is_array) = (types.chars(), 0, false);
    while let Some(letter) = letters.next() {
        count += match letter {
            '(' | '[' | 'V' => 0,
            'J' | 'D' if !is_array => 2,
            _ => 1,
        };
        is_array = letter == '[';
        if letter == 'L' {
            letters.find(|&letter| letter == ';');
        }
    }
    count
}

/// Returns the distances by which the `opcode` may jump, and whether the next may follow it.
fn ways_out(opcode: &Opcode<'_>) -> (Vec<i32>, bool) {
    use Opcode::*;
    match *opcode {
        IfAcmpeq(jump) | IfAcmpne(jump) | IfIcmpeq(jump) | IfIcmpge(jump) | IfIcmpgt(jump)
        | IfIcmple(jump) | IfIcmplt(jump) | IfIcmpne(jump) | Ifeq(jump) | Ifge(jump)
        | Ifgt(jump) | Ifle(jump) | Iflt(jump) | Ifne(jump) | Ifnonnull(jump) | Ifnull(jump) => {
            (vec![jump], true)
        }
        Goto(jump) => (vec![jump], false),
        Tableswitch(ref table) => ([&table.jumps[..], &[table.default]].concat(), false),
        Lookupswitch(ref table) => {
            (table.match_offsets.iter().map(|case| case.1).chain([table.default]).collect(), false)
        }
        Areturn | Dreturn | Freturn | Ireturn | Lreturn | Return | Athrow | Ret(_) => {
            (Vec::new(), false)
        }
        _ => (Vec::new(), true),
    }
}
