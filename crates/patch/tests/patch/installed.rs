//! The patcher against `objdump` and `readelf`, on this machine's programs and libraries.
//!
//! The test takes a sample of the smaller files of some packages, so that installing others doesn't
//! change it. With `ALL_FILES=1` it takes every file of `/usr`.
//!
//! `objdump` decodes straight through, so it also finds "instructions" in tables. We believe one
//! unless `objdump` itself sees bytes that no program could run: anywhere in the same function, or
//! nearby where the unwind tables name no function.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use rayon::prelude::*;
use tidelock_patch::{Calls, Edit, Patch, patch};
use walkdir::WalkDir;

use crate::output;

/// All come with `tests/packages.txt`.
const SAMPLE_PACKAGES: &str = "libc6 coreutils util-linux libgcc-s1 libnettle8 libgmp10 zlib1g \
    libzstd1 liblzma5 libpython3.11-stdlib postgresql-15 postfix iproute2 musl";
const SAMPLE_FILES: usize = 200;
const SAMPLE_FILE_BYTES: u64 = 1 << 20;
const NEARBY_INSTRUCTIONS: usize = 64;

const REVEALING: &str = "cpuid xgetbv rdtsc rdtscp rdrand rdseed rdpid rdpru rdpkru wrpkru \
    sysenter vmcall vmmcall lsl sgdt sidt fxsave fxsave64 xsave xsave64 xsaveopt xsaveopt64 \
    xsavec xsavec64 xrstor xrstor64 rdpmc lar verr verw sldt str smsw rcpps rcpss rsqrtps rsqrtss \
    vrcpps vrcpss vrsqrtps vrsqrtss xbegin xend xabort xtest tpause umonitor umwait monitorx mwaitx \
    f2xm1 fyl2x fyl2xp1 fptan fpatan fsin fcos fsincos fnstenv fstenv fnsave fsave";
const SIGNS_OF_DATA: &str = "(bad) .byte in out ins outs cli sti int1 iret iretd retf enter xlat";

struct Instruction {
    addresses: Range<u64>,
    is_revealing: bool,
    is_sign_of_data: bool,
}

fn disassemble(path: &Path, addresses: &Range<u64>) -> Vec<Instruction> {
    let options = ["--disassemble", "--insn-width=16", "--disassemble-zeroes", "-Mintel"];
    let Range { start, end } = addresses;
    let bounds = [format!("--start-address={start}"), format!("--stop-address={end}")];
    let text = output(Command::new("objdump").args(options).args(bounds).arg(path));
    let [revealing, signs] =
        [REVEALING, SIGNS_OF_DATA].map(|it| BTreeSet::from_iter(it.split(' ')));
    let parse = |line: &str| {
        let (address, rest) = line.trim().split_once(":\t")?;
        let (bytes, text) = rest.split_once('\t')?;
        let start = u64::from_str_radix(address, 16).ok()?;
        // The mnemonic may follow prefixes.
        let is_in = |set: &BTreeSet<_>| text.split(' ').take(3).any(|word| set.contains(word));
        Some(Instruction {
            addresses: start..start + bytes.split_whitespace().count() as u64,
            is_revealing: is_in(&revealing),
            is_sign_of_data: is_in(&signs) || bytes.trim() == "00 00",
        })
    };
    let mut instructions: Vec<_> = text.lines().filter_map(parse).collect();
    instructions.sort_by_key(|it| it.addresses.start);
    instructions
}

fn functions(path: &Path) -> Vec<Range<u64>> {
    let frames = Command::new("readelf").arg("--debug-dump=frames").arg(path).output().unwrap();
    let parse = |line: &str| {
        let (start, end) = line.split_once(" pc=")?.1.split_once("..")?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    String::from_utf8_lossy(&frames.stdout).lines().filter_map(parse).collect()
}

/// The addresses at which the patch and the disassembly disagree, and how.
fn disputes(
    patch: &Patch,
    instructions: &[Instruction],
    functions: &[Range<u64>],
) -> BTreeSet<(u64, &'static str)> {
    let index_of = |address| instructions.partition_point(|it| it.addresses.end <= address);
    let mut disputes = BTreeSet::new();
    for &Edit { address, .. } in &patch.traps {
        if !instructions.get(index_of(address)).is_some_and(|it| it.is_revealing) {
            disputes.insert((address, "a trap in something else"));
        }
    }
    for &Edit { address, .. } in &patch.detours {
        if instructions.get(index_of(address)).is_none_or(|it| it.addresses.start != address) {
            disputes.insert((address, "a jump inside an instruction"));
        }
    }
    for (index, site) in instructions.iter().enumerate().filter(|it| it.1.is_revealing) {
        let around = match functions.iter().find(|it| it.contains(&site.addresses.start)) {
            Some(function) => index_of(function.start)..index_of(function.end),
            None => index.saturating_sub(NEARBY_INSTRUCTIONS)..index + NEARBY_INSTRUCTIONS,
        };
        let mut around = instructions.iter().take(around.end).skip(around.start);
        let is_trapped = patch.traps.iter().any(|trap| site.addresses.contains(&trap.address));
        if !is_trapped && !around.any(|it| it.is_sign_of_data) {
            disputes.insert((site.addresses.start, "a missed instruction"));
        }
    }
    disputes
}

/// How many traps the file gets, and what the tools dispute.
fn compare(path: &Path) -> (usize, Vec<String>) {
    let patch = patch(&fs::read(path).unwrap(), Calls::Direct).unwrap_or_default();
    let functions = functions(path);
    let disputes_in = |addresses| disputes(&patch, &disassemble(path, addresses), &functions);
    // Zeros between functions can put `objdump` out of step, so it tries again from the function.
    let stands = |dispute: &(u64, &str)| {
        let function = functions.iter().find(|function| function.contains(&dispute.0));
        function.is_none_or(|function| disputes_in(function).contains(dispute))
    };
    let standing = disputes_in(&(0..1 << 47)).into_iter().filter(stands);
    let described = standing.map(|(at, what)| format!("{}: {what} at {at:x}", path.display()));
    (patch.traps.len(), described.collect())
}

fn is_linked_for_x86_64(path: &Path) -> bool {
    let mut header = [0; 20];
    let read =
        fs::File::open(path).and_then(|mut it| std::io::Read::read_exact(&mut it, &mut header));
    read.is_ok() && header.starts_with(b"\x7fELF\x02") && matches!(header[16..], [2 | 3, 0, 62, 0])
}

#[test]
fn no_revealing_instruction_is_missed_and_nothing_else_is_changed() {
    // `ALL_FILES` checks all of /usr. Off because the result then depends on what is installed. Set
    // it after a change to the patcher. See journal/bugs/tests-without-limits.md.
    let takes_all = env::var_os("ALL_FILES").is_some();
    let entries: Vec<_> = if takes_all {
        WalkDir::new("/usr").sort_by_file_name().into_iter().flatten().collect()
    } else {
        let listed = output(Command::new("dpkg").arg("-L").args(SAMPLE_PACKAGES.split(' ')));
        listed.lines().flat_map(|path| WalkDir::new(path).max_depth(0)).flatten().collect()
    };
    let is_wanted =
        |file: fs::Metadata| file.is_file() && (takes_all || file.len() < SAMPLE_FILE_BYTES);
    let entries = entries.into_iter().filter(|entry| entry.metadata().is_ok_and(is_wanted));
    let mut files: Vec<PathBuf> = entries.map(|entry| entry.into_path()).collect();
    files.retain(|path| is_linked_for_x86_64(path) && !path.starts_with("/usr/lib/debug"));
    if !takes_all {
        files = files.iter().step_by(files.len().div_ceil(SAMPLE_FILES)).cloned().collect();
        files.extend(
            ["/lib64/ld-linux-x86-64.so.2", "/lib/x86_64-linux-gnu/libmvec.so.1"]
                .map(PathBuf::from),
        );
    }
    let (traps, disputes): (Vec<_>, Vec<_>) = files.par_iter().map(|it| compare(it)).unzip();
    let (traps, disputes) = (traps.iter().sum::<usize>(), disputes.concat());
    println!("{} files, {traps} traps, {} disputes", files.len(), disputes.len());
    assert!(traps > 0 && disputes.is_empty(), "{}", disputes.join("\n"));
}
