//! Hosts in lockstep: all run up to one horizon, and then their packets are exchanged.

use std::net::Ipv4Addr;

use tidelock_kernel::platform::Registers;
use tidelock_kernel::{Kernel, Next, Tid};
use tidelock_protocol::home::Home;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::{
    Conditions, HOSTS_FOLDER, HostEntry, HostPlan, Link, ProcessPlan, World, WorldBuilder,
};
use tidelock_protocol::{HostId, Instant, Span};

use super::{Machine, PROGRAM_PATH, Program, guest};

/// From any host to any other.
pub const LATENCY: Span = Span::from_millis(10);
const LINK: Link = Link { up_bits_per_second: 100_000_000, down_bits_per_second: 100_000_000 };

fn address_of(host: usize) -> Ipv4Addr {
    Ipv4Addr::new(11, 0, 0, 1 + host as u8)
}

pub fn sockaddr_in(host: usize, port: u16) -> [u8; 16] {
    let mut bytes = [0; 16];
    bytes[0] = linux_raw_sys::net::AF_INET as u8;
    bytes[2..4].copy_from_slice(&port.to_be_bytes());
    bytes[4..8].copy_from_slice(&address_of(host).octets());
    bytes
}

/// A host that runs the program once, as root.
pub fn plan(name: &str) -> HostPlan {
    let process = ProcessPlan {
        path: PROGRAM_PATH.into(),
        arguments: vec![PROGRAM_PATH.into()],
        environment: Vec::new(),
        directory: None,
        uid: 0,
        gid: 0,
        may_exit: false,
        rank: 0,
        home: Home::FIRST,
        execution: tidelock_protocol::counted::Execution::Native,
        start: Instant::ZERO,
        shutdown: None,
        expected: Status::Running,
        lifecycle: Default::default(),
    };
    HostPlan {
        name: name.into(),
        working_directory: format!("{HOSTS_FOLDER}/{name}"),
        cpus: 1,
        cpu_speed: 1_000_000_000,
        dirty_expire: Span::from_secs(30),
        first_pid: 1000,
        processes: vec![process],
        ..HostPlan::default()
    }
}

pub struct Host<P> {
    pub kernel: Kernel,
    pub machine: &'static Machine,
    pub program: P,
    pub next_event: Instant,
    has_stopped: bool,
}

impl<P: Program> Host<P> {
    /// Does what the shim does between two horizons, and checks the kernel's invariants on the way.
    fn run_until(&mut self, horizon: Instant) {
        let Self { kernel, machine, program, .. } = self;
        machine.horizon.set(horizon);
        let mut registers = Registers::default();
        let mut next = kernel.proceed(machine.here.get(), &mut registers);
        self.next_event = loop {
            kernel.check_invariants();
            match next {
                Next::Run | Next::Meter | Next::Halt => {
                    let trap = guest::run(program, kernel.tid(), machine, &mut registers);
                    next = kernel.enter(trap, &mut registers);
                    continue;
                }
                Next::Switch(space) => machine.here.set(space),
                Next::Fork { child, is_empty } => machine.fork(child, is_empty),
                Next::Exit { successor } => machine.exit(successor),
                Next::Pause { next_event } => break next_event,
                Next::Stopped(_) => return self.has_stopped = true,
            }
            next = kernel.proceed(machine.here.get(), &mut registers);
        };
    }
}

impl<P> Drop for Host<P> {
    fn drop(&mut self) {
        self.machine.scrap();
    }
}

pub struct Network<P> {
    pub world: World<'static>,
    pub hosts: Vec<Host<P>>,
    /// All that is due before this has been done.
    pub now: Instant,
}

impl<P: Program> Network<P> {
    pub fn boot(seed: u64, hosts: Vec<(HostPlan, P)>) -> Self {
        let mut builder = WorldBuilder::new(seed, Instant::NEVER);
        for (index, (plan, _)) in hosts.iter().enumerate() {
            let timeline = &[Conditions::clean(LATENCY / 2, LINK)];
            builder.add_host(HostEntry { plan, address: address_of(index), node: 0, timeline });
        }
        let world = World::new(builder.build().leak()).expect("it was just built");
        let boot = |(id, (_, program)): (HostId, (_, P))| {
            let machine = Machine::new();
            let kernel = Kernel::boot(machine, world, id);
            Host { kernel, machine, program, next_event: Instant::ZERO, has_stopped: false }
        };
        Self { world, hosts: world.hosts().zip(hosts).map(boot).collect(), now: Instant::ZERO }
    }

    /// Does all that is due in a `window` from the next event on, but nothing at `end` or later.
    /// Returns false if time has reached `end`.
    pub fn step(&mut self, window: Span, end: Instant) -> bool {
        let live = self.hosts.iter().filter(|host| !host.has_stopped);
        let events = live.flat_map(|it| [it.next_event, it.machine.next_arrival()]);
        let next_event = events.min().unwrap_or(Instant::NEVER).max(self.now);
        self.now = end.min(next_event + window.min(LATENCY));
        self.hosts.iter_mut().for_each(|host| host.run_until(self.now));
        for packet in self.hosts.iter().flat_map(|host| host.machine.take_sent()) {
            self.hosts[packet.0.destination.index()].machine.deliver(packet);
        }
        self.now < end
    }

    /// Has a thread that spins ask its program again.
    pub fn wake(&mut self, host: usize, thread: Tid) {
        self.hosts[host].kernel.wake_thread_at(thread, self.now);
        self.hosts[host].next_event = self.now;
    }

    /// Ends a host's run, and returns its trace.
    pub fn finish(&mut self, host: usize) -> Vec<u8> {
        let Host { kernel, machine, .. } = &mut self.hosts[host];
        kernel.finish(self.now);
        machine.take_frames()
    }
}
