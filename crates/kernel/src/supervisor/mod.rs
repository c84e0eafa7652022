//! Starts the scenario's processes, and carries out the faults that strike the host itself.
//!
//! Each process of the scenario is a [`Service`], which alone knows whether it is due, held down,
//! finished or to be started again. A fault never starts a process: it holds one down for a while,
//! and [`reconcile`] starts whatever should be running and isn't. So faults may overlap in any way.
//! What a verdict needs to know of all this goes into the trace.
//!
//! The supervisor stands outside the simulated machine, and outlasts its power cuts. It acts from
//! one timer, when no thread is running.

mod faults;
mod service;

use tidelock_protocol::world::HostPlan;

use self::faults::Faults;
use self::service::Service;
pub use self::service::{on_exit, on_power_cut};
use crate::prelude::*;
use crate::schedule::TimerId;

pub struct Supervisor {
    /// One for each process in the host's plan.
    services: Vec<Service>,
    faults: Faults,
    is_powered: bool,
    timer: Option<TimerId>,
}

impl Supervisor {
    pub fn new(plan: &HostPlan) -> Self {
        let services = plan.processes.iter().map(|_| Service::default()).collect();
        Self { services, faults: Faults::default(), is_powered: true, timer: None }
    }

    /// The place in the plan for which `pid` was started, unless it is only a descendant.
    pub fn place_of(&self, pid: Pid) -> Option<u32> {
        self.services.iter().position(|service| service.pid() == Some(pid)).map(|it| it as u32)
    }

    fn places(&self) -> core::ops::Range<u32> {
        0..self.services.len() as u32
    }
}

pub fn start(kernel: &mut Kernel) {
    wake_at(kernel, Instant::ZERO);
}

/// Has [`reconcile`] run no later than `at`.
fn wake_at(kernel: &mut Kernel, at: Instant) {
    if at < kernel.supervisor.timer.map_or(Instant::NEVER, |timer| timer.at) {
        let timer = kernel.timers.arm(at, |kernel, _| reconcile(kernel), 0);
        kernel.supervisor.timer.replace(timer).into_iter().for_each(|it| kernel.timers.cancel(it));
    }
}

/// Brings the host to the state that the plan and the faults call for now.
fn reconcile(kernel: &mut Kernel) {
    kernel.supervisor.timer = None;
    faults::advance(kernel);
    for place in kernel.supervisor.places() {
        service::reconcile(kernel, place);
    }
    wake_at(kernel, next_event(kernel));
}

fn next_event(kernel: &Kernel) -> Instant {
    let of_services = kernel.supervisor.places().map(|place| service::next_event(kernel, place));
    of_services.fold(faults::next_event(kernel), Instant::min)
}
