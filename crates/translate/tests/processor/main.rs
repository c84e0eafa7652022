//! The translator against the real processor. A random program is run directly, and then twice from
//! translations, in slices that end anywhere. All three must end with the same fault, registers and
//! memory. The second translated run is flushed, stepped and halted at random, and must
//! count the same as the first. Lean translations, which are interrupted anywhere, must end the same too.

#![allow(unsafe_code)]

mod machine;
mod program;

use std::sync::Mutex;

use fastrand::Rng;
use proptest::prelude::*;
use tidelock_protocol::counted::Slice;
use tidelock_protocol::registers::Registers;
use tidelock_translate::{Interruption, Stop, Translator};

use self::machine::{Fault, GATE, Machine};
use self::program::Program;

const TRAP_FLAG: u64 = 1 << 8;

/// Every machine has the same addresses, so each test holds this.
static ADDRESSES: Mutex<()> = Mutex::new(());

#[derive(Debug, PartialEq)]
struct Outcome {
    fault: Fault,
    registers: Registers,
    hash_of_vectors: u64,
    hash_of_memory: u64,
}

impl Outcome {
    fn of(machine: &mut Machine, fault: Fault) -> Self {
        let registers = machine.registers;
        // A call to an address that isn't canonical stores its return address on Intel's processors,
        // and in a translation, but not on AMD's.
        if fault.signal == libc::SIGSEGV && fault.address == 0 && machine.is_at_indirect_call() {
            machine.forget_word(registers.rsp - 8);
        }
        let (hash_of_vectors, hash_of_memory) = (machine.hash_vectors(), machine.hash_memory());
        Self { fault, registers, hash_of_vectors, hash_of_memory }
    }
}

/// Also returns where each slice ended, and its work.
fn run_translated(
    machine: &mut Machine,
    seed: u64,
    is_disturbed: bool,
) -> (Outcome, Vec<(u64, u64)>) {
    // SAFETY: the machine has mapped the region for this.
    let translator = &mut unsafe { Translator::new(machine::REGION, GATE, true) };
    let (mut schedule, mut disturbance) = (Rng::with_seed(seed), Rng::with_seed(!seed));
    let mut slices = Vec::new();
    loop {
        let magnitude = schedule.u32(1..12);
        translator.start_slice(Slice {
            work: schedule.u32(1..1 << magnitude),
            cut: schedule.u32(..4),
            seek: schedule.u32(..4),
            is_probed: schedule.u8(..32) == 0,
            is_retry: schedule.u8(..32) == 0,
            trailed_cut: (magnitude % 2 == 0).then_some(magnitude),
            period: 16,
            hastens_pauses: schedule.u8(..32) == 0,
        });
        let fault = run_slice(machine, translator, |machine, translator, is_halted| {
            if is_disturbed {
                disturb(machine, translator, &mut disturbance, is_halted);
            }
        });
        slices.push((machine.registers.rip, translator.end_slice(&machine.registers)));
        if let Some(fault) = fault {
            return (Outcome::of(machine, fault), slices);
        }
    }
}

/// If the run `is_disturbed`, its lean slices end at any instruction, and take turns with metered ones in one cache.
fn run_lean(machine: &mut Machine, seed: u64, is_disturbed: bool) -> Outcome {
    // SAFETY: the machine has mapped the region for this.
    let translator = &mut unsafe { Translator::new(machine::REGION, GATE, false) };
    fastrand::seed(seed);
    machine.is_interrupted = is_disturbed;
    loop {
        if is_disturbed && fastrand::u8(..4) == 0 {
            translator.start_slice(Slice::of(fastrand::u32(1..50)));
        } else {
            translator.start_lean_slice();
        }
        let fault = run_slice(machine, translator, |_, translator, _| {
            if is_disturbed && fastrand::u8(..64) == 0 {
                translator.flush();
            }
        });
        translator.end_slice(&machine.registers);
        if let Some(fault) = fault {
            return Outcome::of(machine, fault);
        }
    }
}

fn run_slice(
    machine: &mut Machine,
    translator: &mut Translator,
    mut before_entry: impl FnMut(&mut Machine, &mut Translator, bool),
) -> Option<Fault> {
    let mut is_halted = true;
    let stop = loop {
        before_entry(machine, translator, core::mem::take(&mut is_halted));
        match translator.enter(&{ machine.registers }, machine) {
            Ok(entry) => {
                let is_stepped = machine.is_interrupted
                    && translator.is_lean()
                    && fastrand::u8(..4) == 0
                    && matches!(translator.interrupt(entry), Interruption::At(rip) if !machine.minds_steps(rip));
                machine.registers.flags |= if is_stepped { TRAP_FLAG } else { 0 };
                machine.registers.rip = entry;
            }
            Err(Stop::Stepped) => {
                is_halted = true;
                continue;
            }
            Err(stop) => break stop,
        }
        let mut fault = machine.run();
        while machine.has_stepped {
            match translator.interrupt(machine.registers.rip) {
                Interruption::At(rip) if machine.minds_steps(rip) || fastrand::u8(..16) == 0 => {
                    machine.registers.rip = rip;
                    return None;
                }
                Interruption::At(_) | Interruption::Between => machine.registers.flags |= TRAP_FLAG,
                Interruption::Leaving => {}
            }
            fault = machine.run();
        }
        let (rip, mut registers) = (machine.registers.rip, machine.registers);
        if rip == GATE {
            let stop = translator.leave(&mut registers, machine);
            machine.registers = registers;
            match stop {
                Some(Stop::Breakpoint) => (is_halted, machine.breakpoint) = (true, None),
                Some(stop) => break stop,
                None => {}
            }
            continue;
        }
        assert!(translator.recover(&mut machine.registers), "{fault:x?} outside the cache");
        if fault.address == rip {
            fault.address = machine.registers.rip;
        }
        if !(fault.is_write && translator.let_write(fault.address, machine)) {
            return Some(fault);
        }
    };
    let segmentation_fault = |address| Fault { signal: libc::SIGSEGV, address, is_write: false };
    match stop {
        Stop::SliceOver { .. } => None,
        Stop::NotExecutable { address } => Some(segmentation_fault(address)),
        Stop::BadTarget => Some(segmentation_fault(0)),
        _ => panic!("no program should come to {stop:x?}"),
    }
}

/// Does what a debugger might, which can step only a guest that has halted.
fn disturb(machine: &mut Machine, translator: &mut Translator, random: &mut Rng, is_halted: bool) {
    if is_halted && random.bool() {
        translator.step_for_debugger();
    }
    if random.u8(..24) == 0 {
        translator.invalidate_shared(machine);
    }
    if random.u8(..24) == 0 {
        machine.breakpoint = Some(machine.registers.rip + random.u64(..16));
        translator.flush();
    }
}

/// A block stops short of an instruction that lies across two pages. The next program has the same
/// bytes up to there, and then a shorter instruction, which belongs to the block.
#[test]
fn the_count_does_not_depend_on_the_program_before() {
    let _alone = ADDRESSES.lock();
    let ending_in = |last: &[u8]| {
        let mut program = Program::random(&mut Rng::with_seed(0));
        program.code = [&[0xe8, 0, 0, 0, 0, 0x90], last, &[0x0f, 0x0b]].concat(); // call; nop; …; ud2
        (program.registers.rip, program.is_aliased) = (machine::CODE.start + 4096 - 9, false);
        program
    };
    let work_of_last = |programs: &[&Program]| {
        Machine::load(programs[0]);
        // SAFETY: the machine has mapped the region for this.
        let translator = &mut unsafe { Translator::new(machine::REGION, GATE, true) };
        let mut work = 0;
        for program in programs {
            let machine = &mut Machine::load(program);
            translator.start_slice(Slice::of(1000));
            run_slice(machine, translator, |_, _, _| {});
            work = translator.end_slice(&machine.registers);
            assert!(translator.end_program(machine));
        }
        work
    };
    let (across, within) = (ending_in(&[0xb8, 1, 2, 3, 4]), ending_in(&[0x90]));
    assert_eq!(work_of_last(&[&across, &within]), work_of_last(&[&within]));
}

/// Each process has a cache of its own, so this decides how many Node.js servers or JVMs fit in a machine.
#[test]
fn a_branch_and_a_call_take_little_memory() {
    const PROGRAMS: u8 = 40;
    const CALLS: usize = 500;
    let _alone = ADDRESSES.lock();
    let mut program = Program::random(&mut Rng::with_seed(0));
    (program.registers.rip, program.is_aliased) = (machine::CODE.start, false);
    Machine::load(&program);
    let bytes = machine::bytes_taken_by(|| {
        // SAFETY: the machine has mapped the region for this.
        let translator = &mut unsafe { Translator::new(machine::REGION, GATE, false) };
        for number in 0..PROGRAMS {
            // xor eax, eax; jnz elsewhere; call next; next: pop rax
            let piece = [0x31, 0xc0, 0x0f, 0x85, number, 0, 0, 1, 0xe8, 0, 0, 0, 0, 0x58];
            program.code = [&piece.repeat(CALLS)[..], &[0x0f, 0x0b]].concat(); // ud2
            let machine = &mut Machine::load(&program);
            translator.start_lean_slice();
            let fault = run_slice(machine, translator, |_, _, _| {});
            let end = machine::CODE.start + (CALLS * piece.len()) as u64;
            assert_eq!(fault, Some(Fault { signal: libc::SIGILL, address: end, is_write: false }));
            assert_eq!(machine.registers.rax, end - 1);
            translator.end_slice(&machine.registers);
            assert!(translator.end_program(machine));
        }
    });
    let bytes_each = bytes / usize::from(PROGRAMS) / CALLS;
    assert!(bytes_each < 250, "{bytes_each} bytes");
}

/// The work of a native guest's slices, which end only where blocks start. The cache is flushed at random.
fn metered_slices(program: &Program, mut flushes: Option<&mut Rng>) -> Vec<(u64, u64)> {
    let machine = &mut Machine::load(program);
    // SAFETY: the machine has mapped the region for this.
    let translator = &mut unsafe { Translator::new(machine::REGION, GATE, false) };
    let mut slices = Vec::new();
    loop {
        translator.start_slice(Slice::of(200));
        let fault = run_slice(machine, translator, |_, translator, _| {
            if flushes.as_mut().is_some_and(|random| random.u8(..8) == 0) {
                translator.flush();
            }
        });
        slices.push((machine.registers.rip, translator.end_slice(&machine.registers)));
        if fault.is_some() {
            return slices;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn translations_do_what_the_processor_does(first_seed: u64) {
        let _alone = ADDRESSES.lock();
        for seed in (0..8).map(|index| first_seed ^ index) {
            let program = Program::random(&mut Rng::with_seed(seed));
            let expected = {
                let machine = &mut Machine::load(&program);
                let fault = machine.run();
                Outcome::of(machine, fault)
            };
            let (calm, calm_slices) = run_translated(&mut Machine::load(&program), seed, false);
            assert_eq!(calm, expected, "seed {seed}: {program}");
            // Code with no second mapping may still be shared memory.
            let machine = &mut Machine::load(&program);
            machine.is_aliased |= seed % 2 == 0;
            let (disturbed, disturbed_slices) = run_translated(machine, seed, true);
            assert_eq!(disturbed, expected, "seed {seed}, with flushes: {program}");
            assert_eq!(disturbed_slices, calm_slices, "seed {seed}: {program}");
            // Whether a page that is often written counts as aliased depends on the cache.
            let machine = &mut Machine::load(&program);
            (machine.is_aliased, machine.is_alias_watched) = (true, false);
            let aliased = run_translated(machine, seed, false);
            assert_eq!(aliased, (calm, calm_slices), "seed {seed}, as if aliased: {program}");
            for (is_disturbed, is_aliased) in [(false, false), (true, false), (true, true)] {
                let machine = &mut Machine::load(&program);
                machine.is_aliased |= is_aliased;
                machine.is_alias_watched &= !is_aliased;
                let lean = run_lean(machine, seed, is_disturbed);
                assert_eq!(lean, expected, "seed {seed}, lean, {is_disturbed}, {is_aliased}: {program}");
            }
            let flushed = metered_slices(&program, Some(&mut Rng::with_seed(seed)));
            assert_eq!(flushed, metered_slices(&program, None), "seed {seed}, metered: {program}");
        }
    }
}
