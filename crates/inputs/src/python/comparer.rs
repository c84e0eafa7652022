//! Has an installed Python say whether a compiled copy holds the code of a source. It runs neither.

use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use libc::sock_filter;

/// Reads pairs of files, each after its length, and answers each pair with one byte.
const COMPARISON: &str = "
import marshal, sys
read = sys.stdin.buffer.read
while True:
    source, copy = (read(int.from_bytes(read(8) or sys.exit(), 'little')) for _ in 'sc')
    try: is_same = marshal.loads(copy[16:]) == compile(source, '', 'exec', dont_inherit=True)
    except Exception: is_same = False
    print(int(is_same), end='', flush=True)";

/// One process serves all of a run's modules, since to start it takes longer than to compile one.
pub struct Comparer(Child);

impl Comparer {
    #[allow(unsafe_code)]
    pub fn start(interpreter: &Path) -> io::Result<Self> {
        let (mut python, mut filter) = (Command::new(interpreter), filter());
        python.args(["-I", "-S", "-B", "-c", COMPARISON]).env_clear().process_group(0);
        // SAFETY: the closure makes only syscalls, which read nothing but the filter.
        unsafe {
            python.pre_exec(move || {
                // A worker traps `rdtsc`, and its child would inherit that.
                libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_ENABLE as libc::c_ulong);
                let program =
                    libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
                libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64);
                let mode = libc::c_ulong::from(libc::SECCOMP_MODE_FILTER);
                let is_confined = libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program) == 0;
                if is_confined { Ok(()) } else { Err(io::Error::last_os_error()) }
            });
        }
        python.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().map(Self)
    }

    pub fn compare(&mut self, source: &[u8], copy: &[u8]) -> io::Result<bool> {
        let input = self.0.stdin.as_mut().expect("it is a pipe");
        for file in [source, copy] {
            input.write_all(&(file.len() as u64).to_le_bytes())?;
            input.write_all(file)?;
        }
        let mut answer = [0];
        self.0.stdout.as_mut().expect("it is a pipe").read_exact(&mut answer)?;
        Ok(answer == *b"1")
    }
}

impl Drop for Comparer {
    fn drop(&mut self) {
        let _may_be_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A copy may be a stranger's, and Python's reader of copies isn't safe against forged ones. So the process may
/// start and read files, but can't change one, reach the network, or signal or make another process.
fn filter() -> Vec<sock_filter> {
    use libc::*;
    const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
    #[rustfmt::skip]
    const ALLOWED: &[c_long] = &[
        SYS_execve, SYS_exit_group, SYS_read, SYS_pread64, SYS_write, SYS_lseek, SYS_close, SYS_dup, SYS_getdents64,
        SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_access, SYS_readlink, SYS_readlinkat, SYS_getcwd,
        SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_futex, SYS_arch_prctl, SYS_set_tid_address,
        SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_getrandom, SYS_clock_gettime, SYS_getpid, SYS_gettid, SYS_uname,
        SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid,
    ];
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset| step(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0);
    let unless = |value, skipped| step(BPF_JMP | BPF_JEQ, value, 0, skipped);
    let allow = step(BPF_RET, SECCOMP_RET_ALLOW, 0, 0);
    let refuse = step(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS as u32, 0, 0);
    // The offsets are those of the architecture, the call's number and its arguments in `seccomp_data`.
    let mut steps =
        vec![load(4), step(BPF_JMP | BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0), refuse, load(0)];
    steps.extend(ALLOWED.iter().flat_map(|&number| [unless(number as u32, 1), allow]));
    let for_writing = step(BPF_JMP | BPF_JSET, (O_ACCMODE | O_CREAT | O_TRUNC) as u32, 1, 0);
    steps.extend([unless(SYS_openat as u32, 4), load(32), for_writing, allow, refuse]);
    // The commands up to `F_SETFL` concern only its own descriptors.
    let is_other = step(BPF_JMP | BPF_JGT, F_SETFL as u32, 1, 0);
    steps.extend([unless(SYS_fcntl as u32, 3), load(24), is_other, allow, refuse]);
    steps
}
