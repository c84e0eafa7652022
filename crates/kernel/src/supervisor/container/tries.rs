//! One try of a container's probe. The kubelet makes its connections itself, so they need no program of the image.

use core::net::SocketAddr;

use tidelock_net::State;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::container::{ProbeAction, curl_words};

use super::grpc;
use super::http::{self, Url};
use crate::prelude::*;
use crate::process;
use crate::supervisor::dialogue::Dialogue;
use crate::supervisor::readiness;

/// As in Go's HTTP client.
const MAX_REQUESTS: u32 = 10;

pub enum Try {
    Command { pid: Pid, status: Option<Status> },
    Exchange(Exchange),
    Nothing,
}

pub struct Exchange {
    place: u32,
    action: ProbeAction,
    /// The URL of HTTPS to which a redirect has led, in an image with no curl. Only the connection can be tried.
    unreachable: Option<String>,
    dialogue: Dialogue,
    requests: u32,
}

/// What a server's bytes amount to so far.
pub enum Answer {
    Incomplete,
    Final {
        is_success: bool,
    },
    /// Go's client keeps a header `Host` of the probe's own only for a relative URL.
    Redirect {
        url: Url,
        keeps_host: bool,
    },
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
            ProbeAction::Get { port, path, headers, .. } => {
                (*port, http::request(&format!("{address}:{port}"), path, headers))
            }
            ProbeAction::Grpc { port, service } => {
                (*port, grpc::request(&format!("{address}:{port}"), service))
            }
        };
        let dialogue = Dialogue::begin(kernel, SocketAddr::from((address, port)), unsent);
        Self::Exchange(Exchange { place, action, unreachable: None, dialogue, requests: 1 })
    }

    pub fn on_exit(&mut self, ended: Pid, how: Status) {
        match self {
            Self::Command { pid, status } if *pid == ended => *status = Some(how),
            _ => {}
        }
    }

    pub fn next_look(&self) -> Instant {
        if let Self::Exchange(exchange) = self {
            exchange.dialogue.next_look
        } else {
            Instant::NEVER
        }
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
        match exchange.advance(kernel) {
            Answer::Incomplete => None,
            Answer::Final { is_success: true } if let Some(url) = &exchange.unreachable => {
                let text =
                    format!("it is redirected to {url}, and its image has no curl to follow");
                kernel.stop_in(None, "UnsupportedProbe", &text);
                None
            }
            Answer::Final { is_success } => Some(is_success),
            Answer::Redirect { .. } if exchange.requests >= MAX_REQUESTS => Some(false),
            Answer::Redirect { url, keeps_host } => {
                let next = exchange.follow(kernel, url, keeps_host);
                core::mem::replace(self, next).end(kernel);
                None
            }
        }
    }

    pub fn end(self, kernel: &mut Kernel) {
        match self {
            Self::Command { pid, status: None } => readiness::kill_try(kernel, pid),
            Self::Command { .. } | Self::Nothing => {}
            Self::Exchange(exchange) => exchange.dialogue.close(kernel),
        }
    }
}

impl Exchange {
    fn follow(&self, kernel: &mut Kernel, url: Url, keeps_host: bool) -> Try {
        let ProbeAction::Get { mut headers, curl, .. } = self.action.clone() else {
            unreachable!("only a request is redirected")
        };
        headers.retain(|header| keeps_host || !header.to_ascii_lowercase().starts_with("host:"));
        let Url { is_https, port, path } = url;
        let whole = format!("https://{}:{port}{path}", kernel.network.stack.addresses().0);
        let (action, unreachable) = match curl {
            _ if !is_https => (ProbeAction::Get { port, path, headers, curl }, None),
            Some(curl) => (ProbeAction::Run(curl_words(curl, whole, headers)), None),
            None => (ProbeAction::Connect { port }, Some(whole)),
        };
        let mut next = Try::begin(kernel, self.place, action);
        if let Try::Exchange(next) = &mut next {
            (next.requests, next.unreachable) = (self.requests + 1, unreachable);
        }
        next
    }

    fn advance(&mut self, kernel: &mut Kernel) -> Answer {
        match (self.dialogue.look(kernel), &self.action) {
            (State::SynSent, _) => return Answer::Incomplete,
            (state, ProbeAction::Connect { .. }) => {
                return Answer::Final { is_success: state != State::Closed };
            }
            _ => {}
        }
        let has_ended = self.dialogue.transfer(kernel);
        let (received, stack) = (&self.dialogue.received, &kernel.network.stack);
        let answer = match &self.action {
            ProbeAction::Get { port, path, .. } => {
                let asked = Url { is_https: false, port: *port, path: path.clone() };
                http::answer(received, has_ended, &format!("{}", stack.addresses().0), &asked)
            }
            _ => grpc::answer(received),
        };
        match answer {
            Answer::Incomplete if has_ended => Answer::Final { is_success: false },
            answer => answer,
        }
    }
}
