//! The seccomp filter. Every syscall becomes a `SIGSYS`, unless the shim's one `syscall` instruction makes it. That
//! may make a short list, with no call on it that opens a file, names another process, or gives a
//! socket, a time or a random number.
//!
//! A guest can jump to that instruction, so the list also says which descriptors,
//! flags and operations each call may have. Anything else kills the process.
//!
//! Newer kernels let `uretprobe` and `uprobe` past every filter. Syscall user dispatch traps those too.

use linux_raw_sys::general::*;
use linux_raw_sys::prctl::*;
use linux_raw_sys::ptrace::*;
use syscalls::{Errno, Sysno};
use tidelock_protocol::layout::{FIRST_MEMORY_FILE_FD, INPUTS_FD, MESSAGES_FD, RUN_FD};

use self::Values::{AtLeast, OneOf};
use crate::gate;
use crate::linux::{self, attempt, blame_machine, real};
use crate::missed_ticks::CHARGED_CLOCK;
use crate::process::this;

/// An argument's place, and the values that it may have. Linux reads only the low half of each of these.
type Condition = (u32, Values<'static>);

#[derive(Clone, Copy)]
enum Values<'a> {
    OneOf(&'a [u32]),
    AtLeast(u32),
}

/// No other descriptor is open from there on. It also lets the -1 of an anonymous mapping through.
const STORES: Values = AtLeast(FIRST_MEMORY_FILE_FD as u32);
const STORE: Condition = (0, STORES);
const INPUTS: Values = OneOf(&[INPUTS_FD as u32]);
const SHARED: Condition = (3, OneOf(&[PLACED | MAP_SHARED]));
const PLACED: u32 = MAP_FIXED | MAP_NORESERVE;
const PRIVATE_FLAGS: [u32; 3] = [
    PLACED | MAP_PRIVATE,
    PLACED | MAP_PRIVATE | MAP_ANONYMOUS,
    PLACED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE,
];

/// A call is allowed if it meets all the conditions of some rule. The most frequent come first.
const RULES: &[(Sysno, &[Condition])] = {
    use Sysno::*;
    &[
        (futex, &[(1, OneOf(&[FUTEX_WAKE, FUTEX_WAIT]))]),
        (pread64, &[STORE]),
        (pread64, &[(0, INPUTS)]),
        (pwrite64, &[STORE]),
        (mmap, &[(3, OneOf(&PRIVATE_FLAGS)), (4, STORES)]),
        (mmap, &[(3, OneOf(&PRIVATE_FLAGS)), (4, INPUTS)]),
        (mmap, &[SHARED, (4, STORES)]),
        (mmap, &[SHARED, (4, OneOf(&[RUN_FD as u32]))]),
        (munmap, &[]),
        (mprotect, &[]),
        (
            madvise,
            &[(2, OneOf(&[MADV_DONTNEED, MADV_DONTFORK, MADV_DOFORK, MADV_HUGEPAGE, MADV_RANDOM]))],
        ),
        (mremap, &[(3, OneOf(&[MREMAP_MAYMOVE | MREMAP_FIXED]))]),
        (fallocate, &[STORE, (1, OneOf(&[FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE]))]),
        (rt_sigreturn, &[]),
        (clone, &[(0, OneOf(&[CLONE_PARENT]))]),
        (setitimer, &[(0, OneOf(&[ITIMER_PROF]))]),
        (prctl, &[(0, OneOf(&[PR_SET_PDEATHSIG])), (1, OneOf(&[SIGKILL]))]),
        (prctl, &[(0, OneOf(&[PR_SET_THP_DISABLE, PR_SET_SYSCALL_USER_DISPATCH]))]),
        (getppid, &[]),
        (getpid, &[]),
        (exit_group, &[]),
        (write, &[(0, OneOf(&[MESSAGES_FD as u32]))]),
        (memfd_create, &[(1, OneOf(&[0]))]),
        (ftruncate, &[STORE]),
        (lseek, &[STORE]),
        (mincore, &[]),
        (timer_create, &[(0, OneOf(&[CLOCK_THREAD_CPUTIME_ID, CLOCK_MONOTONIC]))]),
        (timer_settime, &[]),
        (clock_gettime, &[(0, OneOf(&[CLOCK_THREAD_CPUTIME_ID, CHARGED_CLOCK as u32]))]),
        (getrusage, &[(0, OneOf(&[RUSAGE_THREAD]))]),
    ]
};

const ARCH: u32 = core::mem::offset_of!(seccomp_data, arch) as u32;
const NUMBER: u32 = core::mem::offset_of!(seccomp_data, nr) as u32;
const RIP: u32 = core::mem::offset_of!(seccomp_data, instruction_pointer) as u32;
const ARGUMENTS: u32 = core::mem::offset_of!(seccomp_data, args) as u32;

/// Not on the heap, which doesn't exist yet.
struct Program {
    steps: [sock_filter; 256],
    length: usize,
}

impl Values<'_> {
    /// A kind of jump, and the constants of which one must pass it.
    fn comparisons(&self) -> (u32, &[u32]) {
        match self {
            OneOf(values) => (BPF_JEQ, values),
            AtLeast(least) => (BPF_JGE, core::slice::from_ref(least)),
        }
    }
}

impl Program {
    fn new() -> Self {
        Self { steps: [sock_filter { code: 0, jt: 0, jf: 0, k: 0 }; _], length: 0 }
    }

    fn install(&mut self) {
        let program = sock_fprog { len: self.length as u16, filter: self.steps.as_mut_ptr() };
        // SAFETY: they read only the program.
        unsafe {
            real!(prctl, PR_SET_NO_NEW_PRIVS, 1);
            real!(
                seccomp,
                SECCOMP_SET_MODE_FILTER,
                SECCOMP_FILTER_FLAG_SPEC_ALLOW,
                &raw const program
            );
        }
    }

    fn push(&mut self, code: u32, k: u32, skip: usize, else_skip: usize) {
        self.steps[self.length] =
            sock_filter { code: code as u16, jt: skip as u8, jf: else_skip as u8, k };
        self.length += 1;
    }

    /// Answers `action` if, for each field of `seccomp_data`, it has one of the values.
    fn answer_if<'a>(
        &mut self,
        action: u32,
        tests: impl Iterator<Item = (u32, Values<'a>)> + Clone,
    ) {
        let steps = tests.clone().map(|(_, values)| 1 + values.comparisons().1.len());
        let end = self.length + steps.sum::<usize>();
        for (field, values) in tests {
            let (comparison, values) = values.comparisons();
            self.push(BPF_LD | BPF_W | BPF_ABS, field, 0, 0);
            for (&value, others) in values.iter().zip((0..values.len()).rev()) {
                let past_the_answer = if others == 0 { end - self.length } else { 0 };
                self.push(BPF_JMP | comparison | BPF_K, value, others, past_the_answer);
            }
        }
        self.push(BPF_RET | BPF_K, action, 0, 0);
    }

    /// Answers `action` unless the field of `seccomp_data` has this value.
    fn answer_unless(&mut self, action: u32, field: u32, value: u32) {
        self.push(BPF_LD | BPF_W | BPF_ABS, field, 0, 0);
        self.push(BPF_JMP | BPF_JEQ | BPF_K, value, 1, 0);
        self.push(BPF_RET | BPF_K, action, 0, 0);
    }
}

fn past_the_call() -> u64 {
    gate::real_syscall as *const () as u64 + 2
}

fn dispatch() -> Result<usize, Errno> {
    // SAFETY: with no selector, it touches no memory.
    unsafe {
        attempt!(prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, past_the_call(), 1, 0)
    }
}

/// Unlike the filter, this is not inherited.
pub fn dispatch_guests_calls() {
    if let Some(errno) = dispatch().err().filter(|_| this().needs_dispatch.get()) {
        blame_machine(format_args!(
            "this machine refused syscall user dispatch: {errno}; allow its `prctl` in the \
             container, or run `sysctl kernel.syscall_user_dispatch=1`"
        ));
    }
}

/// Whether this Linux lets some call past every filter. Its version doesn't tell, since distributions
/// give old ones new calls, so a child tries them. `uretprobe` kills it with `SIGILL`.
fn has_unfiltered_calls() -> bool {
    const REFUSAL: Errno = Errno::EHWPOISON;
    let (all_signals, mut status) = (u64::MAX, 0_u32);
    // SAFETY: the child has its own memory, and ends here. `wait4` writes only the status.
    unsafe {
        let child = real!(clone);
        if child == 0 {
            real!(prctl, PR_SET_DUMPABLE, 0);
            real!(rt_sigprocmask, SIG_SETMASK, &raw const all_signals, 0, size_of::<u64>());
            let (mut program, exit) = (Program::new(), [Sysno::exit_group as u32]);
            program.answer_if(SECCOMP_RET_ALLOW, [(NUMBER, OneOf(&exit))].into_iter());
            program.answer_if(SECCOMP_RET_ERRNO | REFUSAL.into_raw() as u32, [].into_iter());
            program.install();
            let are_refused =
                attempt!(uretprobe) == Err(REFUSAL) && attempt!(uprobe) == Err(REFUSAL);
            linux::exit((!are_refused).into());
        }
        real!(wait4, child, &raw mut status, __WALL);
    }
    // A container's own filter may have killed it for the call.
    !matches!(status, 0 | SIGSYS)
}

pub fn install() {
    this().needs_dispatch.set(dispatch().is_ok() || has_unfiltered_calls());
    dispatch_guests_calls();
    let mut program = Program::new();
    program.answer_unless(SECCOMP_RET_TRAP, ARCH, AUDIT_ARCH_X86_64);
    let past_the_call = past_the_call();
    program.answer_unless(SECCOMP_RET_TRAP, RIP + 4, (past_the_call >> 32) as u32);
    program.answer_unless(SECCOMP_RET_TRAP, RIP, past_the_call as u32);
    for &(call, conditions) in RULES {
        let number = [call as u32];
        let arguments = conditions.iter().map(|&(place, values)| (ARGUMENTS + 8 * place, values));
        program
            .answer_if(SECCOMP_RET_ALLOW, [(NUMBER, OneOf(&number))].into_iter().chain(arguments));
    }
    program.answer_if(SECCOMP_RET_KILL_PROCESS, [].into_iter());
    program.install();
}
