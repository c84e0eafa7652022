//! The relay daemon: one thread, and one loop around epoll.

mod exit;
mod links;
mod router;

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use argh::FromArgs;
use driftnet::ReadBuffer;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::links::Links;
use crate::router::Router;

/// Epoll's tokens. Those of links count up from zero.
const LISTENER: u64 = u64::MAX;
const ALARM: u64 = u64::MAX - 1;

/// Relays cells for Driftnet's circuits.
#[derive(FromArgs)]
struct Options {
    /// the address and port to listen on
    #[argh(option, default = "SocketAddrV4::new([0; 4].into(), 9001)")]
    listen: SocketAddrV4,

    /// how long a credit may wait to share a packet with another cell, in microseconds
    #[argh(option, default = "80")]
    credit_delay_us: u64,

    // Ends the stall: under chaos 47 of 47 seeds passed with it, and 15 of 16 stalled without. Off
    // because the bug is what the example is for. Turn it on as a control. See journal/driftnet.md
    // and journal/chaos.md.
    /// fix the bug that stalls circuits
    #[argh(switch)]
    fix_stall: bool,
}

fn main() -> io::Result<()> {
    let options: Options = argh::from_env();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;

    let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    let listener = listen(options.listen)?;
    let mut alarm = Alarm::new()?;
    epoll::add(&poller, &listener, EventData::new_u64(LISTENER), EventFlags::IN)?;
    epoll::add(&poller, &alarm.timer, EventData::new_u64(ALARM), EventFlags::IN)?;
    println!("listening on {}", SocketAddrV4::try_from(net::getsockname(&listener)?)?);

    let credit_delay = Duration::from_micros(options.credit_delay_us);
    let mut router = Router::new(Links::new(&poller), credit_delay, options.fix_stall);
    let (mut events, mut buffer) = (Vec::with_capacity(64), ReadBuffer::default());
    loop {
        retry_on_intr(|| epoll::wait(&poller, spare_capacity(&mut events), None))?;
        let now = Instant::now();
        for event in events.drain(..) {
            match event.data.u64() {
                LISTENER => router.links.accept(&listener),
                ALARM => alarm.clear()?,
                link => match router.links.handle_event(link, event.flags, &mut buffer) {
                    Ok(cells) => cells.for_each(|cell| router.handle_cell(link, cell, now)),
                    Err(_) => router.handle_link_failure(link),
                },
            }
        }
        router.finish_turn(now);
        if let Some(deadline) = router.next_deadline() {
            alarm.ring_by(deadline, now)?;
        }
    }
}

fn listen(address: SocketAddrV4) -> Result<OwnedFd, Errno> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let listener = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&listener, true)?;
    net::bind(&listener, &address)?;
    net::listen(&listener, 1024)?;
    Ok(listener)
}

/// Epoll's own timeout counts in milliseconds, which is too coarse for credit.
struct Alarm {
    timer: OwnedFd,
    set: bool,
}

impl Alarm {
    fn new() -> Result<Self, Errno> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer, set: false })
    }

    /// Deadlines only ever move later, so an alarm that is already set will do.
    fn ring_by(&mut self, deadline: Instant, now: Instant) -> io::Result<()> {
        if !std::mem::replace(&mut self.set, true) {
            let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
            let setting = Itimerspec { it_value, it_interval: Timespec::default() };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        }
        Ok(())
    }

    fn clear(&mut self) -> Result<(), Errno> {
        self.set = false;
        rustix::io::read(&self.timer, &mut [0; 8]).map(drop)
    }
}
