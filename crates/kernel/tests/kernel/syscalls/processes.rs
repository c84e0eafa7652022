//! Threads, processes, futexes and System V IPC, and the calls that we lack.

use tidelock_protocol::record::Event;

use super::prelude::*;
use crate::fake::PROGRAM_PATH;

#[test]
fn getcpu_writes_what_is_asked_for() {
    let main = Thread::boot();
    let cpu = main.put(u32::MAX);
    assert_eq!(call!(main, getcpu(cpu, 0)), Ok(0));
    assert_eq!(main.get(cpu), 0);
    assert_eq!(call!(main, getcpu(1, 0)), Err(Errno::EFAULT));
}

#[test]
fn a_parent_reaps_its_child_once() {
    let main = Thread::boot();
    let child = main.fork();
    assert_eq!(call!(child, getppid()), Ok(main.id.into()));
    assert_eq!(call!(main, wait4(-1, 0, WNOHANG)), Ok(0));
    start!(child, exit_group(3));
    assert_eq!(main.reap(&child), 3 << 8);
    assert_eq!(call!(main, wait4(-1)), Err(Errno::ECHILD));
}

#[test]
fn init_adopts_an_orphan() {
    let child = Thread::boot().fork();
    let grandchild = child.fork();
    assert!(start!(child, exit(0)).blocks());
    assert_eq!(call!(grandchild, getppid()), Ok(1));
}

#[test]
fn execve_ends_other_threads_and_closes_marked_descriptors() {
    let main = Thread::boot();
    let ([kept, marked], other) = (main.pipe(), main.spawn());
    call!(main, fcntl(marked, F_SETFD, FD_CLOEXEC)).unwrap();
    assert_eq!(call!(main, execve("/missing")), Err(Errno::ENOENT));
    assert!(start!(main, execve(PROGRAM_PATH)).blocks());
    assert_eq!(call!(main, fcntl(kept, F_GETFD)), Ok(0));
    assert_eq!(call!(main, fcntl(marked, F_GETFD)), Err(Errno::EBADF));
    assert_eq!(call!(main, tkill(other.id, 0)), Err(Errno::ESRCH));
}

/// The kernel's invariants, which are checked at every step, say that no wait is left behind.
#[test]
fn exit_group_ends_threads_that_are_blocked() {
    let main = Thread::boot();
    let ([reader, writer], child) = (main.pipe(), main.fork());
    call!(main, close(reader)).unwrap();
    assert!(start!(child.spawn(), read(reader, child.put(0_u8), 1)).blocks());
    assert!(start!(child.spawn(), futex(child.put(0_u32), FUTEX_WAIT, 0)).blocks());
    start!(child, exit_group(0));
    assert_eq!(main.reap(&child), 0);
    main.handle(SIGPIPE, 0);
    assert_eq!(call!(main, write(writer, "x", 1)), Err(Errno::EPIPE));
}

#[test]
fn a_futex_wakes_its_waiters_in_order() {
    let main = Thread::boot();
    let word = main.put(1_u32);
    assert_eq!(call!(main, futex(word, FUTEX_WAIT, 0)), Err(Errno::EAGAIN));
    let [first, second] = [(); 2].map(|()| start!(main.spawn(), futex(word, FUTEX_WAIT, 1)));
    assert!(first.blocks() && second.blocks());
    assert_eq!(call!(main, futex(word, FUTEX_WAKE, 1)), Ok(1));
    assert_eq!(first.result(), Ok(0));
    assert!(second.blocks());
}

#[test]
fn futex2_calls_wake_by_mask_and_count() {
    let main = Thread::boot();
    let (word, other, flags) = (main.put(1_u32), main.put(0_u32), FUTEX2_SIZE_U32);
    assert_eq!(call!(main, futex_wait(word, 0, 1, flags, 0, 0)), Err(Errno::EAGAIN));
    let [first, second] =
        [1, 2].map(|mask| start!(main.spawn(), futex_wait(word, 1, mask, flags, 0, 0)));
    assert!(first.blocks() && second.blocks());
    assert_eq!(call!(main, futex_wake(word, 3, 0, flags)), Ok(0));
    assert_eq!(call!(main, futex_wake(word, 2, 9, flags)), Ok(1));
    assert_eq!(second.result(), Ok(0));

    let pair = |to_flags: u32| [1, word.address, flags.into(), 0, other.address, to_flags.into()];
    let unlike = pair(flags | FUTEX2_PRIVATE);
    assert_eq!(call!(main, futex_requeue(&unlike, 0, 0, 1)), Err(Errno::EINVAL));
    assert_eq!(call!(main, futex_requeue(&pair(flags), 0, 0, 1)), Ok(1));
    assert!(first.blocks());
    assert_eq!(call!(main, futex_wake(other, 1, 1, flags)), Ok(1));
    assert_eq!(first.result(), Ok(0));
}

#[test]
fn removing_a_semaphore_fails_its_waiter() {
    const IPC_RMID: u32 = 0;
    let main = Thread::boot();
    let set = call!(main, semget(0, 1, 0o600)).unwrap();
    let take = start!(main.fork(), semop(set, &[0_i16, -1, 0], 1));
    assert!(take.blocks());
    assert_eq!(call!(main, semctl(set, 0, IPC_RMID)), Ok(0));
    assert_eq!(take.result(), Err(Errno::EIDRM));
}

#[test]
fn a_call_that_we_lack_stops_the_host_by_name() {
    let main = Thread::boot();
    assert!(start!(main, kexec_load()).blocks());
    assert_eq!(stops(&main), ["UnsupportedSyscall: kexec_load"]);
}

fn stops(thread: &Thread) -> Vec<String> {
    thread.events(|event| match event {
        Event::Stopped { name, feature, .. } => Some(format!("{name}: {feature}")),
        _ => None,
    })
}

#[test]
fn a_call_that_the_scenario_calls_absent_fails_with_enosys() {
    let mut host = plan("host");
    host.absent = vec!["kexec_load".into(), "getpid".into()];
    let [main] = Thread::boot_hosts([host]);
    assert_eq!(call!(main, kexec_load()), Err(Errno::ENOSYS));
    assert_eq!(call!(main, getpid()), Err(Errno::ENOSYS));
}

#[test]
fn a_set_user_id_program_runs_as_its_owner_unless_that_is_forbidden() {
    const PR_GET_DUMPABLE: u32 = 3;
    const PR_SET_NO_NEW_PRIVS: u32 = 38;
    for (is_forbidden, expected) in [(false, [1000, 500, 600, 0]), (true, [1000, 1000, 0, 1])] {
        let main = Thread::boot();
        call!(main, chown(PROGRAM_PATH, 500, 600)).unwrap();
        call!(main, chmod(PROGRAM_PATH, 0o6755)).unwrap();
        call!(main, setuid(1000)).unwrap();
        if is_forbidden {
            call!(main, prctl(PR_SET_NO_NEW_PRIVS, 1)).unwrap();
        }
        assert!(start!(main, execve(PROGRAM_PATH)).blocks());
        let (user, group) = (call!(main, geteuid()), call!(main, getegid()));
        let seen = [call!(main, getuid()), user, group, call!(main, prctl(PR_GET_DUMPABLE))];
        assert_eq!(seen, expected.map(Ok));
    }
}

#[test]
fn the_list_of_locks_has_leases() {
    let main = Thread::boot();
    call!(main, fcntl(main.create("file", ""), F_SETLEASE, F_WRLCK)).unwrap();
    let listing = main.read_file("/proc/locks").unwrap();
    assert!(listing.starts_with("1: LEASE  ACTIVE    WRITE 1000 08:01:"), "{listing}");
}

#[test]
fn only_a_privileged_user_may_move_all_pages() {
    let main = Thread::boot();
    let page = call!(main, mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS)).unwrap();
    assert_eq!(call!(main, mbind(page, 4096, 0, 0, 0, 4)), Ok(0));
    call!(main, setuid(1000)).unwrap();
    assert_eq!(call!(main, mbind(page, 4096, 0, 0, 0, 4)), Err(Errno::EPERM));
}

#[test]
fn rare_requests_that_we_cannot_obey_stop_the_host_by_name() {
    let stop_of = |act: fn(&Thread) -> bool| {
        let main = Thread::boot();
        assert!(act(&main));
        stops(&main).concat()
    };
    let immutable = |main: &Thread| {
        let (file, request) = (main.create("file", ""), linux_raw_sys::ioctl::FS_IOC_SETFLAGS);
        start!(main, ioctl(file, request, &[FS_IMMUTABLE_FL])).blocks()
    };
    assert!(stop_of(immutable).ends_with("ioctl:inode_flags"));
    let capable = |main: &Thread| {
        call!(main, setxattr(PROGRAM_PATH, "security.capability", &[0_u8; 20], 20)).unwrap();
        call!(main, setuid(1000)).unwrap();
        start!(main, execve(PROGRAM_PATH)).blocks()
    };
    assert!(stop_of(capable).ends_with("execve:file_capabilities"));
    let joins_a_stream = |main: &Thread| {
        use linux_raw_sys::net::{AF_INET, MCAST_JOIN_GROUP, SOCK_STREAM};
        let socket = call!(main, socket(AF_INET, SOCK_STREAM)).unwrap();
        start!(main, setsockopt(socket, 0, MCAST_JOIN_GROUP, &[0_u8; 136], 136)).blocks()
    };
    assert!(stop_of(joins_a_stream).ends_with("MCAST_JOIN_GROUP"));
}

#[test]
fn a_stack_grows_to_any_pointer_of_a_call() {
    let main = Thread::boot();
    let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN;
    let stack = call!(main, mmap(0, 4096, PROT_READ | PROT_WRITE, flags)).unwrap();
    assert!(call!(main, getcwd(stack - 8192, 4096)).is_ok());
    assert_eq!(call!(main, uname(stack - (4 << 20))), Ok(0));
    assert_eq!(call!(main, uname(stack - (8 << 20))), Err(Errno::EFAULT));
}
