//! How little of the kernel a loop of polls needs.

use syscalls::{Errno, Sysno};
use tidelock_kernel::Tid;
use tidelock_protocol::counted::{Execution, Metering};
use tidelock_protocol::{Instant, Span};

use crate::fake::{Call, DATA, Machine, Network, Program, plan};

const ROUNDS: u64 = 4_000;

/// Makes its calls in turn, and then spins.
struct Poller {
    calls: Vec<(Sysno, [u64; 3])>,
    made: u64,
}

impl Program for Poller {
    fn next_call(&mut self, _: Tid, _: &Machine) -> Option<Call> {
        let (number, arguments) = self.calls[self.made as usize % self.calls.len()];
        (self.made < ROUNDS).then(|| Call::new(number, &arguments))
    }

    fn returned(&mut self, _: Tid, result: Result<u64, Errno>) {
        assert_eq!(result, Ok(0));
        self.made += 1;
    }
}

fn passes_of_main_loop(calls: &[(Sysno, [u64; 3])], metering: Metering) -> u64 {
    let mut plan = plan("host");
    (plan.processes[0].execution, plan.metering) = (Execution::Auto, metering);
    let mut network = Network::boot(1, vec![(plan, Poller { calls: calls.into(), made: 0 })]);
    while network.step(Span::MAX, Instant::ZERO + Span::from_millis(5)) {}
    assert_eq!(network.hosts[0].program.made, ROUNDS);
    network.hosts[0].machine.outlooks.get()
}

#[test]
fn neither_an_empty_poll_nor_a_read_of_the_clock_passes_the_main_loop_even_if_it_is_metered() {
    let clock = (Sysno::clock_gettime, [1, DATA.start, 0]);
    let (poll, give_way) = ((Sysno::poll, [DATA.start + 64, 0, 0]), (Sysno::sched_yield, [0; 3]));
    for metering in [Metering::OnSuspicion, Metering::From(Instant::ZERO)] {
        for calls in [&[poll][..], &[clock], &[poll, clock, give_way]] {
            let passes = passes_of_main_loop(calls, metering);
            assert!(passes < 100, "{calls:?}, {metering:?}: {passes}");
        }
    }
}

#[test]
fn any_other_call_makes_the_kernel_forget() {
    let calls = [(Sysno::sched_yield, [0; 3]), (Sysno::alarm, [0; 3])];
    assert!(passes_of_main_loop(&calls, Metering::OnSuspicion) >= ROUNDS);
}
