//! An open `/dev/tidelock/channel`, to which a guest writes orders and from which it reads replies.
//!
//! It takes lines, and gives lines. The [`order_command`] hands it a command line instead, and gets
//! records that say what to print.

use alloc::rc::Weak;
use core::cell::{Cell, RefCell};

use linux_raw_sys::general::{O_ACCMODE, O_WRONLY};
use tidelock_protocol::order::{MAX_BYTES, Reading, Request};
use tidelock_protocol::random::Random;
use tidelock_protocol::record::Event;

use super::reply::Reply;
use crate::file::{Object, Transfer};
use crate::filesystem::order_command;
use crate::prelude::*;
use crate::supervisor::{self, fork, service};

/// With so many orders whose replies are still unread, a channel takes no more.
const MAX_UNREAD_ORDERS: usize = 1024;

pub struct OrderChannel {
    this: Weak<Self>,
    events: Channel,
    /// The process that opened it, whose permission counts.
    opener: Pid,
    origin: u32,
    is_readable: bool,
    is_for_command: Cell<bool>,
    /// What has been written since the last newline, up to one byte more than an order may have.
    line: RefCell<Vec<u8>>,
    open_orders: Cell<usize>,
    /// A read takes from only one of these.
    replies: RefCell<VecDeque<VecDeque<u8>>>,
}

pub fn open(kernel: &mut Kernel, flags: u32) -> FileId {
    let channel = Rc::new_cyclic(|this| OrderChannel {
        this: this.clone(),
        events: kernel.waits.channel(),
        opener: kernel.pid(),
        origin: kernel.process().origin,
        is_readable: flags & O_ACCMODE != O_WRONLY,
        is_for_command: Cell::default(),
        line: RefCell::default(),
        open_orders: Cell::default(),
        replies: RefCell::default(),
    });
    kernel.files.open(channel, flags)
}

impl OrderChannel {
    /// Differs from that of every other open channel.
    pub fn id(&self) -> u64 {
        self.events.number()
    }

    pub fn deliver(&self, kernel: &mut Kernel, reply: Reply) {
        let parts = if !self.is_readable {
            Vec::new()
        } else if self.is_for_command.get() {
            let (stdout, stderr, status) = reply.into_output(&kernel.world);
            order_command::records(&stdout, &stderr, status)
        } else {
            vec![reply.into_json(&kernel.world)]
        };
        self.open_orders.update(|count| count - 1);
        self.replies.borrow_mut().extend(parts.into_iter().map(VecDeque::from));
        kernel.notify(self.events, Events::READABLE);
    }

    /// Returns whether the order is accepted.
    fn give(&self, kernel: &mut Kernel, text: &[u8]) -> bool {
        let reading = self.read_order(kernel, text);
        let (refusal, is_accepted) = (reading.as_ref().err().map(String::as_str), reading.is_ok());
        kernel.record_event(Event::Ordered { process: self.opener.0, text, refusal });
        self.open_orders.update(|count| count + 1);
        super::give(kernel, reading, self.this.upgrade());
        supervisor::wake_at(kernel, kernel.now);
        is_accepted
    }

    fn read_order(&self, kernel: &Kernel, text: &[u8]) -> Reading {
        if let Some(words) = text.strip_prefix(b"\0stop_faults\0")
            && kernel.plan.hears_assertions
        {
            return super::stop_faults::read(kernel, words);
        }
        let plan = service::view(kernel, self.origin).1;
        if !plan.lifecycle.may_order {
            let (name, host) = (service::file_name(&plan.path), &kernel.plan.name);
            return Err(format!(
                "{name} on {host} may give no orders; add `may_order: true` to that process"
            ));
        }
        if text.len() > MAX_BYTES {
            return Err(format!("an order has at most {} KiB", MAX_BYTES >> 10));
        }
        let text = core::str::from_utf8(text).or(Err("an order must be UTF-8"))?;
        let purpose = format!("order {}", kernel.supervisor.orders.given);
        let seed = Random::new(fork::present_seed(kernel), &kernel.plan.name, &purpose).draw();
        Request { roster: &kernel.plan.roster, seed, text }
            .ask(|request| kernel.platform.read_order(request))
            .unwrap_or_else(|| kernel.platform.give_up("the reading of an order is damaged"))
    }

    /// Gives the order that has been written, if there is one. Returns false if it is refused.
    fn end_line(&self, kernel: &mut Kernel) -> bool {
        let line = self.line.take();
        line.len() <= MAX_BYTES && line.trim_ascii().is_empty() || self.give(kernel, &line)
    }

    fn require_room(&self) -> Result<(), Errno> {
        match self.open_orders.get() + self.replies.borrow().len() {
            _ if self.is_for_command.get() => Err(Errno::EINVAL),
            MAX_UNREAD_ORDERS.. => Err(Errno::ENOBUFS),
            _ => Ok(()),
        }
    }
}

impl Object for OrderChannel {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        order_command::CHANNEL.into()
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        if transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        let mut replies = self.replies.borrow_mut();
        let Some(first) = replies.front_mut() else {
            return Err(transfer.wait(kernel, self.events, Events::IN));
        };
        let length = first.len().min(transfer.buffer.remaining());
        transfer.buffer.put(&kernel.user, &first.make_contiguous()[..length])?;
        first.drain(..length);
        replies.pop_front_if(|first| first.is_empty());
        Ok(length as u64)
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        while transfer.buffer.remaining() > 0 {
            let mut bytes = vec![0; transfer.buffer.remaining().min(MAX_BYTES)];
            if let Err(error) = self.require_room() {
                return transfer.end_with(error);
            }
            if let Err(error) = transfer.buffer.take(&kernel.user, &mut bytes) {
                return transfer.end_with(error);
            }
            for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
                let rest_of_line = piece.strip_suffix(b"\n");
                self.line.borrow_mut().extend(rest_of_line.unwrap_or(piece));
                self.line.borrow_mut().truncate(MAX_BYTES + 1);
                let is_refused = rest_of_line.is_some() && !self.end_line(kernel);
                // A guest that can't read the refusal must still learn of it.
                if is_refused && !self.is_readable {
                    return Err(Errno::EINVAL.into());
                }
            }
        }
        Ok(transfer.buffer.done() as u64)
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        if request != order_command::TAKE_WORDS {
            return Err(Errno::ENOTTY.into());
        }
        self.require_room()?;
        let (list, mut text) = (UserPtr::<Text>::new(argument), Vec::new());
        for place in 0.. {
            let word = kernel.user.read(list.at(place))?;
            if word.0 == 0 || text.len() > MAX_BYTES {
                break;
            }
            text.push(0);
            text.extend(
                kernel.user.read_text(word, MAX_BYTES)?.unwrap_or_else(|| vec![b' '; MAX_BYTES]),
            );
        }
        text.truncate(MAX_BYTES + 1);
        self.is_for_command.set(true);
        self.give(kernel, &text);
        Ok(0)
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.events)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        let mut events = Events::WRITABLE;
        events.set(Events::READABLE, !self.replies.borrow().is_empty());
        events
    }

    fn release(&self, kernel: &mut Kernel, _: FileId) {
        self.end_line(kernel);
    }
}
