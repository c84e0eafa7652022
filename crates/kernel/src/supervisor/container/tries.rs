//! One try of a container's probe. The kubelet makes its connections itself, so they need no program of the image.

use core::net::SocketAddr;

use tidelock_net::{
    self as net, Family, Protocol, SendFlags, SocketId, State, drain_into, fill_from,
};
use tidelock_protocol::record::Status;
use tidelock_protocol::world::container::ProbeAction;

use super::{grpc, http};
use crate::prelude::*;
use crate::process;
use crate::supervisor::readiness;

/// No thread waits on a probe's socket. It is looked at after this long, and then ever less often.
const FIRST_PAUSE: Span = Span::from_millis(1);
/// As in Go's HTTP client.
const MAX_REQUESTS: u32 = 10;

pub enum Try {
    Command { pid: Pid, status: Option<Status> },
    Exchange(Exchange),
    Nothing,
}

pub struct Exchange {
    action: ProbeAction,
    socket: SocketId,
    unsent: Vec<u8>,
    received: Vec<u8>,
    requests: u32,
    since: Instant,
    next_look: Instant,
}

/// What a server's bytes amount to so far.
pub enum Answer {
    Incomplete,
    Final { is_success: bool },
    Redirect { path: String },
}

impl Try {
    pub fn begin(kernel: &mut Kernel, place: u32, action: ProbeAction) -> Self {
        let address = kernel.network.stack.addresses().0;
        let (port, unsent) = match &action {
            ProbeAction::Run(words) => {
                let pid = process::launch_beside(kernel, place, words.clone());
                return Self::Command { pid, status: None };
            }
            ProbeAction::Nothing => return Self::Nothing,
            ProbeAction::Unsupported(text) => {
                kernel.stop_in(None, "UnsupportedHook", text);
                return Self::Nothing;
            }
            &ProbeAction::Connect { port } => (port, Vec::new()),
            ProbeAction::Get { port, path, headers } => {
                (*port, http::request(&format!("{address}:{port}"), path, headers))
            }
            ProbeAction::Grpc { port, service } => {
                (*port, grpc::request(&format!("{address}:{port}"), service))
            }
        };
        let (since, stack) = (kernel.now, &mut kernel.network.stack);
        let socket = stack.open(Family::V4, Protocol::Tcp);
        let _in_progress = stack.connect(since, socket, SocketAddr::from((address, port)));
        let (received, next_look) = (Vec::new(), since);
        Self::Exchange(Exchange { action, socket, unsent, received, requests: 1, since, next_look })
    }

    pub fn on_exit(&mut self, ended: Pid, how: Status) {
        match self {
            Self::Command { pid, status } if *pid == ended => *status = Some(how),
            _ => {}
        }
    }

    pub fn next_look(&self) -> Instant {
        if let Self::Exchange(exchange) = self { exchange.next_look } else { Instant::NEVER }
    }

    /// Returns whether it has succeeded, once that is known.
    pub fn result(&mut self, kernel: &mut Kernel) -> Option<bool> {
        let exchange = match self {
            Self::Command { status, .. } => {
                return status.map(|status| status == Status::Exited(0));
            }
            Self::Exchange(exchange) => exchange,
            Self::Nothing => return Some(true),
        };
        match (exchange.advance(kernel), exchange.action.clone(), exchange.requests) {
            (Answer::Incomplete, ..) => None,
            (Answer::Final { is_success }, ..) => Some(is_success),
            (
                Answer::Redirect { path },
                ProbeAction::Get { port, headers, .. },
                made @ ..MAX_REQUESTS,
            ) => {
                let mut next = Self::begin(kernel, 0, ProbeAction::Get { port, path, headers });
                if let Self::Exchange(next) = &mut next {
                    next.requests += made;
                }
                core::mem::replace(self, next).end(kernel);
                None
            }
            (Answer::Redirect { .. }, ..) => Some(false),
        }
    }

    pub fn end(self, kernel: &mut Kernel) {
        match self {
            Self::Command { pid, status: None } => readiness::kill_try(kernel, pid),
            Self::Command { .. } | Self::Nothing => {}
            Self::Exchange(exchange) => kernel.network.stack.close(kernel.now, exchange.socket),
        }
    }
}

impl Exchange {
    fn advance(&mut self, kernel: &mut Kernel) -> Answer {
        let (now, stack, socket) = (kernel.now, &mut kernel.network.stack, self.socket);
        if self.next_look <= now {
            self.next_look = now + FIRST_PAUSE.max(now - self.since);
        }
        match (stack.state(socket), &self.action) {
            (State::SynSent, _) => return Answer::Incomplete,
            (state, ProbeAction::Connect { .. }) => {
                return Answer::Final { is_success: state != State::Closed };
            }
            _ => {}
        }
        if !self.unsent.is_empty() {
            let (length, flags) = (self.unsent.len(), SendFlags::default());
            let sent = stack.send(now, socket, length, flags, fill_from(&self.unsent));
            self.unsent.drain(..sent.unwrap_or(0));
        }
        let has_ended = loop {
            match stack.receive(now, socket, usize::MAX, None, drain_into(&mut self.received)) {
                Ok(1..) => {}
                other => break other != Err(net::Error::WouldBlock),
            }
        };
        let answer = match &self.action {
            ProbeAction::Get { port, path, .. } => {
                let origin = format!("http://{}:{port}", stack.addresses().0);
                http::answer(&self.received, has_ended, (&origin, path))
            }
            _ => grpc::answer(&self.received),
        };
        match answer {
            Answer::Incomplete if has_ended => Answer::Final { is_success: false },
            answer => answer,
        }
    }
}
