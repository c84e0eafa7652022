//! Random syscalls by the threads and processes of two hosts, amid random faults.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::{TIOCGPTPEER, TIOCSPTLCK};
use linux_raw_sys::net::*;
use proptest::prelude::*;
use syscalls::{Errno, Sysno};
use tidelock_kernel::{Tid, syscall};
use tidelock_protocol::random::Random;
use tidelock_protocol::world::lifecycle::Restart;
use tidelock_protocol::world::strike::{Direction, Files, Flows, Peers};
use tidelock_protocol::world::{
    Chance, Damage, DiskFault, HostFault, HostPlan, Impairment, TimedFault,
};
use tidelock_protocol::{Instant, Span};
use zerocopy::IntoBytes;

use super::arguments::{Arguments, PAGES, PORT};
use super::requests::{self, ENTRIES, QUEUES, RING_FD, SQES};
use crate::fake::{Call, HANDLER, LATENCY, Machine, Network, Program, RESTORER, plan, sockaddr_in};

/// For each host, besides those that set its processes up.
const CALLS: u32 = 500;
const DURATION: Span = Span::from_millis(200);

// Of `io_uring`.
const SETUP_NO_SQARRAY: u32 = 1 << 16;
const OFF_SQES: u64 = 0x1000_0000;
const REGISTER_FILES: u32 = 2;

struct RandomCalls {
    host: usize,
    arguments: Arguments,
    /// Most calls come from a few runs of numbers, so that they meet each other's effects.
    favourites: Vec<u16>,
    calls_left: u32,
    threads: BTreeMap<Tid, ThreadState>,
    succeeded: BTreeSet<u64>,
}

#[derive(Default)]
struct ThreadState {
    setup: VecDeque<Call>,
    present_call: Option<Call>,
}

fn implemented() -> impl Iterator<Item = u16> {
    (0..512).filter(|&number| syscall::is_implemented(number))
}

impl RandomCalls {
    fn new(seed: u64, host: usize) -> Self {
        use Sysno::*;
        let mut arguments = Arguments::new(Random::new(seed, &host.to_string(), "calls"));
        let all: Vec<u16> = implemented().collect();
        let busiest = [read, mmap, ioctl, socket, sendto, clone, semget, fcntl, splice];
        let [first, second] = [(); 2].map(|()| arguments.pick(&busiest) as u16);
        let starts = [first, second, arguments.pick(&all), arguments.pick(&all)];
        let runs =
            starts.iter().flat_map(|&start| implemented().filter(move |&it| it >= start).take(12));
        // Pauses spread the calls over enough time for packets and faults to come between them.
        let others = (0..16)
            .map(|_| arguments.pick(&all))
            .chain([pause as u16, time as u16].repeat(4))
            .chain([io_uring_enter as u16; 12]);
        let favourites = runs.chain(others).collect();
        let (threads, succeeded) = Default::default();
        Self { host, arguments, favourites, calls_left: CALLS, threads, succeeded }
    }

    /// Opens one of everything, has a timer interrupt whatever blocks, and starts some company.
    fn setup(&mut self, machine: &Machine) -> VecDeque<Call> {
        let (company, user) = (self.arguments.below(4), self.arguments.pick(&[0, 1234]));
        let mut put = |bytes: &[u8]| self.arguments.put(machine, bytes);
        let (scratch, own, peer) =
            (put(&[]), put(&sockaddr_in(self.host, PORT)), put(&sockaddr_in(1 - self.host, PORT)));
        let handler = put([HANDLER, SA_RESTORER.into(), RESTORER, 0].as_bytes());
        let limit = put([32_u64 << 20; 2].as_bytes());
        macro_rules! calls {
            ($($name:ident($($argument:expr),*);)*) => {
                VecDeque::from([$(Call::new(Sysno::$name, &[$($argument as u64),*])),*])
            };
        }
        let mut calls = calls! {
            setrlimit(RLIMIT_AS, limit);
            setrlimit(RLIMIT_FSIZE, limit);
            mmap(PAGES, 8 << 12, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED);
            // Sockets come first, so that their descriptors are known: 3, 4 and 5.
            socket(AF_INET, SOCK_STREAM); bind(3, own, 16); listen(3, 2);
            socket(AF_INET, SOCK_DGRAM); bind(4, own, 16); connect(4, peer, 16);
            socket(AF_INET, SOCK_STREAM); connect(5, peer, 16);
            open(put(b"/dev/ptmx"), O_RDWR); ioctl(6, TIOCSPTLCK, put(&[]));
            ioctl(6, TIOCGPTPEER, O_RDWR);
            open(put(b"a"), O_RDWR | O_CREAT, 0o777); write(8, PAGES, 9000);
            io_uring_setup(ENTRIES, put([0, 0, SETUP_NO_SQARRAY].as_bytes()));
            mmap(QUEUES, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, RING_FD);
            mmap(SQES, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, RING_FD, OFF_SQES);
            io_uring_register(RING_FD, REGISTER_FILES, put([8, 4, 5, -1, -1, -1].as_bytes()), 6);
            mkdir(put(b"d"), 0o777); open(put(b"d"), O_RDONLY);
            mknod(put(b"fifo"), S_IFIFO | 0o666); symlink(put(b"a"), put(b"link"));
            pipe(scratch); socketpair(AF_UNIX, SOCK_STREAM, 0, scratch);
            socketpair(AF_UNIX, SOCK_DGRAM, 0, scratch); socket(AF_UNIX, SOCK_SEQPACKET);
            socket(AF_INET6, SOCK_STREAM); socket(AF_INET6, SOCK_DGRAM);
            socket(AF_NETLINK, SOCK_RAW); socket(AF_INET, SOCK_RAW, IPPROTO_ICMP);
            epoll_create(1); epoll_create(1); eventfd(1); timerfd_create(CLOCK_MONOTONIC);
            inotify_init(); signalfd(u64::MAX, put(&[0xff; 8]), 8); pidfd_open(1000);
            memfd_create(put(b"m"), MFD_ALLOW_SEALING); mq_open(put(b"a"), O_RDWR | O_CREAT, 0o666);
            semget(0, 2, 0o666); msgget(0, 0o666); shmget(0, 8192, 0o666); timer_create(0, 0, scratch);
        };
        calls.extend(
            (1..=64).map(|signal| Call::new(Sysno::rt_sigaction, &[signal, handler, 0, 8])),
        );
        calls.extend(calls! {
            setitimer(ITIMER_REAL, put([0_u64, 1000, 0, 1000].as_bytes()));
            accept(3); setuid(user);
        });
        let thread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
        calls.extend(
            calls! { clone(thread, PAGES - (1 << 20)); fork(); clone(thread, PAGES - (2 << 20)); }
                .into_iter()
                .take(company as usize),
        );
        calls
    }

    fn draw_call(&mut self, machine: &Machine) -> Option<Call> {
        use Sysno::*;
        self.calls_left = self.calls_left.checked_sub(1)?;
        let mut number = self.arguments.pick(&self.favourites);
        let is_fatal =
            |number| [exit, exit_group, rt_sigreturn].iter().any(|&it| it as u16 == number);
        while is_fatal(number) && self.arguments.below(20) > 0 {
            number = self.arguments.pick(&self.favourites);
        }
        if number == io_uring_enter as u16
            && self.arguments.below(10) > 0
            && let Ok(call) = requests::submit(&mut self.arguments, machine)
        {
            return Some(call);
        }
        let mut arguments = [0; 6];
        for (argument, &kind) in arguments.iter_mut().zip(syscall::signature(number)?.arguments) {
            *argument = self.arguments.draw(machine, kind);
        }
        Some(Call { number: number.into(), arguments })
    }
}

impl Program for RandomCalls {
    fn next_call(&mut self, thread: Tid, machine: &Machine) -> Option<Call> {
        // One that has returned from no call is the first of a process that the supervisor started.
        let mut state = (self.threads.remove(&thread))
            .unwrap_or_else(|| ThreadState { setup: self.setup(machine), present_call: None });
        let call = state.setup.pop_front().or_else(|| self.draw_call(machine));
        self.threads.insert(thread, ThreadState { present_call: call, ..state });
        call
    }

    fn returned(&mut self, thread: Tid, result: Result<u64, Errno>) {
        if let (Some(call), Ok(value)) =
            (self.threads.entry(thread).or_default().present_call, result)
        {
            self.succeeded.insert(call.number);
            self.arguments.note_result(value);
        }
    }
}

/// A host whose process is always started again. Most go on where we lack something. The others stop
/// there, but until then they have the fast path for reading the clock, which `absent` turns off.
fn plan_with_faults(seed: u64, host: usize) -> HostPlan {
    let mut plan = plan(&format!("host{host}"));
    if seed % 4 != host as u64 {
        plan.absent.push("*".into());
    }
    plan.processes[0].lifecycle.restart = Some(Restart { always: true, delay: LATENCY });
    let (files, peers, direction, flows) = (Files::ALL, Peers::ALL, Direction::Both, Flows::ALL);
    let damage =
        |damage| HostFault::Damage { damage, files, draw: seed as u32, offset: None, bytes: None };
    let often = Chance(Chance::ALWAYS.0 / 4);
    let by = Impairment {
        latency: LATENCY,
        jitter: LATENCY,
        loss: often,
        duplication: often,
        reordering: often,
    };
    let faults = [
        HostFault::Crash,
        HostFault::Pause { process: 0 },
        HostFault::Restart { process: 0 },
        HostFault::ClockJump { by_ns: -1_000_000_000 },
        HostFault::ClockSkew { parts_per_billion: 100_000_000 },
        HostFault::Disk(DiskFault::Full),
        HostFault::Disk(DiskFault::IoError),
        HostFault::Disk(DiskFault::FailedSync),
        HostFault::SlowDisk { latency: Span::from_micros(300), files },
        HostFault::HungDisk { files },
        HostFault::Disk(DiskFault::ReadOnly),
        HostFault::Evict,
        damage(Damage::Corrupt),
        damage(Damage::Truncate),
        damage(Damage::Lose),
        HostFault::Wipe { files },
        HostFault::Reset { peers, flows },
        HostFault::Clog { peers, direction, flows },
        HostFault::Impair { peers, direction, flows, by },
        HostFault::GracefulRestart { process: 0, signal: 15, grace: Span::from_millis(1) },
        HostFault::MemoryLimit { process: 0, bytes: 1 << 20 },
        HostFault::OomKill { process: 0 },
    ];
    // Random calls begin when the hosts have connected.
    let (mut random, mut at) =
        (Random::new(seed, &plan.name, "faults"), Instant::ZERO + LATENCY * 2);
    for _ in 0..random.below(8) {
        at += Span::from_micros(random.log_uniform(100, 50_000));
        let fault = faults[random.below(faults.len() as u64) as usize];
        plan.faults.push(TimedFault { at, lasts: Some(Span::from_millis(2)), fault });
    }
    plan
}

fn run(seed: u64, window: Span) -> Network<RandomCalls> {
    let hosts = (0..2).map(|host| (plan_with_faults(seed, host), RandomCalls::new(seed, host)));
    let mut network = Network::boot(seed, hosts.collect());
    while network.step(window, Instant::ZERO + DURATION) {}
    network
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn random_calls_leave_the_same_records_wherever_the_horizons_fall(
        seed: u64,
        window_ns in (0..20_u32).prop_map(|doublings| 1_u64 << doublings),
    ) {
        let [long, short] = [LATENCY, Span::from_nanos(window_ns)].map(|window| {
            let mut network = run(seed, window);
            [network.finish(0), network.finish(1)]
        });
        prop_assert!(long == short);
    }
}

/// A fuzzer whose calls all fail their first check tests nothing.
#[test]
fn most_syscalls_succeed_at_some_time() {
    let mut succeeded = BTreeSet::<u64>::new();
    for seed in 0..50 {
        run(seed, LATENCY).hosts.iter().for_each(|it| succeeded.extend(&it.program.succeeded));
    }
    let never = implemented().filter(|&number| !succeeded.contains(&u64::from(number)));
    let never: Vec<_> = never.filter_map(|number| Sysno::new(number.into())).collect();
    assert!(never.len() < implemented().count() / 3, "these never succeed: {never:?}");
}
