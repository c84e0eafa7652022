//! The patcher against code written to mislead it, against real libraries, and against damage.

mod installed;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use tidelock_patch::{Calls, Edit, Patch, patch};

fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn addresses(edits: &[Edit]) -> BTreeSet<u64> {
    edits.iter().map(|edit| edit.address).collect()
}

/// `sites.s`, linked and stripped, and where its labels say that the edits belong.
struct Sample {
    file: Vec<u8>,
    traps: BTreeSet<u64>,
    detours: BTreeSet<u64>,
}

impl Sample {
    fn link(kind: &str) -> Self {
        Self::of(include_str!("sites.s"), kind)
    }

    fn of(text: &str, kind: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (source, path) = (folder.path().join("sites.s"), folder.path().join("sites"));
        fs::write(&source, text).unwrap();
        output(Command::new("cc").args(["-nostdlib", kind, "-o"]).args([&path, &source]));
        let symbols = output(Command::new("nm").arg(&path));
        let labelled = |label| {
            let lines = symbols.lines().filter(|line| line.contains(label));
            lines.map(|line| u64::from_str_radix(&line[..16], 16).unwrap()).collect()
        };
        output(Command::new("strip").arg(&path));
        Self {
            file: fs::read(path).unwrap(),
            traps: labelled(" trap"),
            detours: labelled(" detour"),
        }
    }
}

static LIBRARY: LazyLock<Sample> = LazyLock::new(|| Sample::link("-shared"));

#[test]
fn edits_go_where_the_labels_are_and_nowhere_else() {
    for sample in [&*LIBRARY, &Sample::link("-static")] {
        let patch = patch(&sample.file, Calls::Direct).unwrap();
        assert_eq!(addresses(&patch.traps), sample.traps);
        assert_eq!(addresses(&patch.detours), sample.detours);
    }
}

#[test]
fn a_debuggers_variant_only_lacks_some_jumps() {
    let [fast, slow] = [Calls::Direct, Calls::InPlace].map(|it| patch(&LIBRARY.file, it).unwrap());
    assert!(slow.detours.len() < fast.detours.len());
    assert!(slow.detours.iter().all(|edit| fast.detours.contains(edit)));
    assert_eq!(fast.trampolines_address.wrapping_add(fast.trampolines.len() as u64), 0);
    assert_eq!(Patch { detours: fast.detours.clone(), ..slow }, fast);
}

#[test]
fn a_landing_pad_leaves_its_page_in_no_doubt() {
    let sample = Sample::of(include_str!("landing_pad.s"), "-shared");
    let patch = patch(&sample.file, Calls::Direct).unwrap();
    assert!(patch.native.iter().any(|pages| pages.contains(&patch.code.start)), "{patch:?}");
}

#[test]
fn a_table_leaves_its_page_in_doubt_only_if_its_instruction_is_rare_or_leads_somewhere() {
    let tables = [
        ("mov %esi, %fs; inc %eax", true),
        ("rsqrtss %xmm0, %xmm0; in $1, %al; ret", true),
        ("mov %esi, %fs; inc %eax; ret", false),
        ("rsqrtss %xmm0, %xmm0; jz .+66", false),
        ("rsqrtss %xmm0, %xmm0; ud2", false),
        ("rdrand %rax", false),
    ];
    for (inside, is_native) in tables {
        let table = format!(".fill 64, 1, 6; {inside}; .fill 64, 1, 6; .balign 4096, 0xcc");
        let text = format!(".p2align 12; .cfi_startproc; ret; .cfi_endproc; {table}\n");
        let patch = patch(&Sample::of(&text, "-shared").file, Calls::Direct).unwrap();
        assert_eq!((!patch.native.is_empty(), patch.traps.len()), (is_native, 0), "{inside}");
    }
}

#[test]
fn rare_bytes_in_an_operand_are_moved_aside_unless_the_code_could_be_copied() {
    let holders = ["mov $0xa20f11, %eax", "lea 0xf0c70f(%rip), %rax", "movl $0xa20f, 0x100(%rax)"];
    for (holder, anchor) in
        holders.iter().flat_map(|one| [(one, "lea data(%rip), %rcx"), (one, "")])
    {
        let function = format!(".cfi_startproc; {holder}; {anchor}; ret; .cfi_endproc");
        let sample = Sample::of(&format!("{function}; .data; data: .byte 0\n"), "-shared");
        let patch = patch(&sample.file, Calls::Direct).unwrap();
        assert_eq!(patch.native, []);
        let moves = usize::from(!anchor.is_empty());
        assert_eq!([patch.detours.len(), patch.native_with_detours.len()], [moves; 2], "{holder}");
    }
}

/// `mov %rax, %r13` and this `jl` have the bytes of `vrsqrtps` between them.
#[test]
fn a_pair_is_moved_aside_unless_an_indirect_branch_could_part_it() {
    let by_distance =
        "lea table(%rip), %rcx; movslq (%rcx,%rax,4), %rax; add %rcx, %rax; jmp *%rax";
    for (branch, entries, moves) in [
        (by_distance, ".long last - table, first - table", 1),
        (by_distance, ".long last - table, second - table", 0),
        ("jmp *table(,%rax,8)", ".quad last, first", 1),
        ("jmp *table(,%rax,8)", ".quad last, second", 0),
        ("jmp *%rax", ".quad last, first", 0),
    ] {
        let text = format!(
            ".globl _start; _start: .cfi_startproc; {branch}; first: mov %rax, %r13; second: jl last
            .fill 0x52, 1, 0x90; last: lea table(%rip), %rdx; ret; .cfi_endproc; .section .rodata; table: {entries}\n"
        );
        let patch = patch(&Sample::of(&text, "-static").file, Calls::Direct).unwrap();
        assert_eq!(patch.native, []);
        assert_eq!([patch.detours.len(), patch.native_with_detours.len()], [moves; 2], "{text}");
    }
}

/// A second opinion. These two hold no data in their code, so a disassembler gets them right.
#[test]
fn agrees_with_objdump_on_the_c_library() {
    let loader = "/lib64/ld-linux-x86-64.so.2".to_owned();
    for path in [output(Command::new("cc").arg("-print-file-name=libc.so.6")), loader] {
        let path = Path::new(path.trim());
        let text = output(Command::new("objdump").args(["-d", "--no-show-raw-insn"]).arg(path));
        let instructions: Vec<_> = (text.lines())
            .filter_map(|line| line.trim().split_once(":\t"))
            .filter_map(|(address, text)| Some((u64::from_str_radix(address, 16).ok()?, text)))
            .collect();
        let named = |names: &[&str]| -> BTreeSet<u64> {
            let matches = |text: &str| names.iter().any(|name| text.starts_with(name));
            instructions.iter().filter(|(_, text)| matches(text)).map(|(at, _)| *at).collect()
        };
        let patch = patch(&fs::read(path).unwrap(), Calls::Direct).unwrap();
        let revealing =
            ["cpuid", "xgetbv", "rdtsc", "rdpkru", "wrpkru", "fxsave", "xsave", "xrstor"];
        let more = ["xbegin", "xend", "xabort", "xtest", "fnstenv"];
        assert_eq!(addresses(&patch.traps), &named(&revealing) | &named(&more));
        assert!(addresses(&patch.detours).is_subset(&named(&[""])));
        assert!(patch.detours.len() * 10 >= named(&["syscall"]).len() * 9);
    }
}

proptest! {
    #[test]
    fn any_edit_of_a_damaged_file_lies_within_it(
        changes in prop::collection::vec((any::<Index>(), any::<u8>(), 1..9_usize), 1..8),
    ) {
        let mut file = LIBRARY.file.clone();
        let used: Vec<_> = (0..file.len() - 8).filter(|&at| file[at] != 0).collect();
        for (index, byte, count) in changes {
            file[*index.get(&used)..][..count].fill(byte);
        }
        let patch = patch(&file, Calls::Direct).unwrap_or_default();
        patch.traps.iter().chain(&patch.detours).for_each(|edit| edit.apply(&mut file));
    }
}
