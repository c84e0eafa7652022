//! Threads that make the calls that a test gives them, and spin in between.
//!
//! ```ignore
//! let main = Thread::boot();
//! let [reader, writer] = main.pipe();
//! let buffer = main.put([0_u8; 2]);
//! let read = start!(main, read(reader, buffer, 2));
//! assert!(read.blocks());
//! call!(main.spawn(), write(writer, "hi", 2)).unwrap();
//! assert_eq!((read.result(), &main.get(buffer)), (Ok(2), b"hi"));
//! ```
//!
//! Virtual time passes only while the test waits for something.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::rc::Rc;

use syscalls::Errno;
use tidelock_kernel::{Platform, SpaceId, Tid};
use tidelock_protocol::record::{Event, Frame};
use tidelock_protocol::world::HostPlan;
use tidelock_protocol::{Instant, Span};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Call, DATA, Machine, Network, Program, plan};

/// Makes a call and waits for its result, as in `call!(thread, open("/dev/null", O_RDONLY))`.
/// Strings are copied into the thread's memory, and arguments that are left out are zero.
macro_rules! call {
    ($($call:tt)*) => { start!($($call)*).result() };
}

/// The same without waiting, for a call that blocks or doesn't return. It gives a [`Started`].
macro_rules! start {
    ($thread:expr, $name:ident($($argument:expr),* $(,)?)) => {{
        let thread = &$thread;
        let arguments = [$($crate::fake::Argument::register($argument, thread)),*];
        thread.start($crate::fake::Call::new(::syscalls::Sysno::$name, &arguments))
    }};
}

/// A call that has not returned after so much virtual time is taken to be blocked for ever.
const PATIENCE: Span = Span::from_secs(600);
/// Long enough for every thread that is ready to have run.
const MOMENT: Span = Span::from_millis(1);

/// What the test and one thread have to tell each other.
#[derive(Default)]
struct Exchange {
    /// Known once the thread has run.
    space: Option<SpaceId>,
    next_call: Option<Call>,
    result: Option<Result<u64, Errno>>,
    signals: Vec<u32>,
}

#[derive(Default)]
struct Script(BTreeMap<Tid, Exchange>);

impl Program for Script {
    fn next_call(&mut self, thread: Tid, machine: &Machine) -> Option<Call> {
        let exchange = self.0.entry(thread).or_default();
        exchange.space = Some(machine.here.get());
        exchange.next_call.take().inspect(|_| exchange.result = None)
    }

    fn returned(&mut self, thread: Tid, result: Result<u64, Errno>) {
        self.0.entry(thread).or_default().result = Some(result);
    }

    fn handled(&mut self, thread: Tid, signal: u32) {
        self.0.entry(thread).or_default().signals.push(signal);
    }
}

#[derive(Clone)]
pub struct Thread {
    network: Rc<RefCell<Network<Script>>>,
    /// The next address in [`DATA`] that no thread has used.
    unused: Rc<Cell<u64>>,
    host: usize,
    pub id: u32,
}

impl Thread {
    /// The only thread of a host that is alone.
    pub fn boot() -> Self {
        let [main] = Self::boot_hosts([plan("host")]);
        main
    }

    /// The first thread of each host.
    pub fn boot_hosts<const COUNT: usize>(plans: [HostPlan; COUNT]) -> [Self; COUNT] {
        let network = Network::boot(1, plans.clone().map(|plan| (plan, Script::default())).into());
        let (network, unused) = (Rc::new(RefCell::new(network)), Rc::new(Cell::new(DATA.start)));
        let init = |host| Self { network: network.clone(), unused: unused.clone(), host, id: 1 };
        std::array::from_fn(|host| init(host).neighbour(plans[host].first_pid.into()))
    }

    /// Another thread of the same host, such as the one whose id `clone` has returned.
    pub fn neighbour(&self, id: u64) -> Self {
        let thread = Self { id: id as u32, ..self.clone() };
        assert!(thread.wait(PATIENCE, |it| it.space.is_some()), "thread {id} has never run");
        thread
    }

    /// The thread that has begun to run last, such as the first one after a reboot.
    pub fn newest(&self) -> Self {
        let newest = self.network.borrow().hosts[self.host].program.0.keys().copied().max();
        self.neighbour(newest.expect("this one has run").0.into())
    }

    pub fn start(&self, call: Call) -> Started {
        self.exchange().next_call = Some(call);
        self.network.borrow_mut().wake(self.host, Tid(self.id));
        let has_started = self.wait(PATIENCE, |it| it.next_call.is_none());
        assert!(has_started, "thread {} is gone, stopped or still in another call", self.id);
        Started(self.clone())
    }

    /// Has the host go on as if from a snapshot, and then miss the watchdog's ticks.
    pub fn miss_ticks_after_snapshot(&self, at: Instant) {
        let Network { world, hosts, .. } = &mut *self.network.borrow_mut();
        hosts[self.host].kernel.resume(*world, at);
        hosts[self.host].kernel.distrust_ticks();
    }

    /// True time, which all hosts share.
    pub fn now(&self) -> Instant {
        self.network.borrow().now
    }

    /// When the thread's host next has something to do, if no packet comes.
    pub fn next_event(&self) -> Instant {
        self.network.borrow().hosts[self.host].next_event
    }

    pub fn pass_time(&self, span: Span) {
        self.wait(span, |_| false);
    }

    /// The signals whose [`HANDLER`](super::HANDLER) the thread has run since this was last asked.
    pub fn take_signals(&self) -> Vec<u32> {
        self.pass_time(MOMENT);
        std::mem::take(&mut self.exchange().signals)
    }

    /// Ends the host's run, and returns what `pick` makes of the events in its trace.
    pub fn events<T>(&self, pick: impl Fn(Event<'_>) -> Option<T>) -> Vec<T> {
        self.pass_time(MOMENT);
        let trace = self.network.borrow_mut().finish(self.host);
        let (mut rest, mut picked) = (&trace[..], Vec::new());
        while !rest.is_empty() {
            let frame = Frame::take(&mut rest).expect("the trace is whole");
            picked.extend(frame.events().flatten().filter_map(|(_, event)| pick(event)));
        }
        picked
    }

    /// Copies a value into memory that nothing else uses.
    pub fn put<T: IntoBytes + Immutable>(&self, value: T) -> Pointer<T> {
        Pointer::at(self.put_bytes(value.as_bytes()))
    }

    pub fn get<T: FromBytes + IntoBytes>(&self, pointer: Pointer<T>) -> T {
        let mut value = T::new_zeroed();
        self.with_memory(|it| it.read(pointer.address, value.as_mut_bytes()))
            .expect("it is mapped");
        value
    }

    pub fn set<T: IntoBytes + Immutable>(&self, pointer: Pointer<T>, value: T) {
        self.with_memory(|it| it.write(pointer.address, value.as_bytes())).expect("it is writable");
    }

    /// At least one zero follows them.
    fn put_bytes(&self, bytes: &[u8]) -> u64 {
        let address = self.unused.get();
        self.unused.set((address + bytes.len() as u64 + 1).next_multiple_of(16));
        self.with_memory(|memory| memory.write(address, bytes)).expect("there is room");
        address
    }

    fn with_memory<T>(&self, work: impl FnOnce(&Machine) -> T) -> T {
        let space = self.exchange().space.expect("the thread has run");
        self.network.borrow().hosts[self.host].machine.visit(space, work)
    }

    fn exchange(&self) -> RefMut<'_, Exchange> {
        RefMut::map(self.network.borrow_mut(), |network| {
            network.hosts[self.host].program.0.entry(Tid(self.id)).or_default()
        })
    }

    /// Runs all hosts, one instant at a time. Returns false if `limit` has passed in vain.
    fn wait(&self, limit: Span, is_done: impl Fn(&Exchange) -> bool) -> bool {
        let end = self.now() + limit;
        while !is_done(&self.exchange()) {
            if !self.network.borrow_mut().step(Span::from_nanos(1), end) {
                return false;
            }
        }
        true
    }
}

/// A call that a thread has begun.
pub struct Started(Thread);

impl Started {
    /// Whether it still hasn't returned a moment from now.
    pub fn blocks(&self) -> bool {
        !self.0.wait(MOMENT, |exchange| exchange.result.is_some())
    }

    #[track_caller]
    pub fn result(self) -> Result<u64, Errno> {
        self.0.wait(PATIENCE, |exchange| exchange.result.is_some());
        let result = self.0.exchange().result;
        result.expect("the call never returned")
    }
}

/// Where a `T` is in a guest's memory.
pub struct Pointer<T> {
    pub address: u64,
    pointee: PhantomData<T>,
}

impl<T> Pointer<T> {
    pub fn at(address: u64) -> Self {
        Self { address, pointee: PhantomData }
    }
}

impl<T> Clone for Pointer<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Pointer<T> {}

/// What [`call!`] can pass in a register.
pub trait Argument {
    fn register(self, caller: &Thread) -> u64;
}

impl<T> Argument for Pointer<T> {
    fn register(self, _: &Thread) -> u64 {
        self.address
    }
}

impl Argument for &str {
    fn register(self, caller: &Thread) -> u64 {
        caller.put_bytes(self.as_bytes())
    }
}

/// The address of a copy, for a structure that the call only reads.
impl<T: IntoBytes + Immutable, const COUNT: usize> Argument for &[T; COUNT] {
    fn register(self, caller: &Thread) -> u64 {
        caller.put_bytes(self.as_bytes())
    }
}

macro_rules! integers {
    ($($integer:ty)*) => {$(
        impl Argument for $integer {
            fn register(self, _: &Thread) -> u64 {
                self as u64
            }
        }
    )*};
}

integers!(i32 u32 u64 usize);
