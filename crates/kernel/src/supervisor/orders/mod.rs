//! Sees the orders through that this host gives: those of its guests, and the scenario's upgrades.
//!
//! A guest writes to the [`channel`]. Each step of the order goes out as notices, other hosts do its
//! [`tasks`], and when the last outcome is back the guest gets a [`reply`].

mod channel;
pub mod execs;
mod reply;
mod stop_faults;
pub mod tasks;

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::order::{Order, Outcome, Reading, Task};
use tidelock_protocol::record::Stream;

use self::channel::OrderChannel;
pub use self::channel::open;
use self::reply::Reply;
use super::{notice, targets};
use crate::prelude::*;
use tidelock_protocol::world::HostFault;

#[derive(Default)]
pub struct Orders {
    /// By their numbers, which count from 1.
    open: BTreeMap<u64, OpenOrder>,
    given: u64,
    tasks: Vec<tasks::OpenTask>,
    execs: Vec<execs::Exec>,
}

struct OpenOrder {
    steps: VecDeque<Vec<(HostId, Task)>>,
    words: Rc<str>,
    /// No step begins from then on.
    over_by: Instant,
    /// How many outcomes of the present step are still to come.
    awaited: usize,
    /// If that step upgrades a host: how many of its services may run the new version.
    upgraded: Option<usize>,
    /// Some service of an earlier step has run it.
    has_upgraded: bool,
    reply: Reply,
    /// An upgrade that the scenario lists has none, and nor has an order from before a power cut.
    channel: Option<Rc<OrderChannel>>,
    /// That upgrade.
    listed: Option<HostFault>,
}

/// Begins the upgrade at `place` in the plan. Only the supervisor itself may call this.
pub fn roll_out(kernel: &mut Kernel, place: u32) {
    give(kernel, Ok(kernel.plan.rollouts[place as usize].clone()), None).listed =
        Some(HostFault::Rollout { order: place });
}

fn give(
    kernel: &mut Kernel,
    reading: Reading,
    channel: Option<Rc<OrderChannel>>,
) -> &mut OpenOrder {
    let error = reading.as_ref().err().cloned();
    let Order { steps, hosts, prints_hosts, words, over_by } = reading.unwrap_or_default();
    let over_by = over_by.unwrap_or(Instant::NEVER);
    let reply = Reply { hosts, prints_hosts, error, ..Reply::default() };
    let order = OpenOrder {
        steps: steps.into(),
        words: words.into(),
        over_by,
        awaited: 0,
        upgraded: None,
        has_upgraded: false,
        reply,
        channel,
        listed: None,
    };
    let orders = &mut kernel.supervisor.orders;
    orders.given += 1;
    orders.open.entry(orders.given).or_insert(order)
}

/// Answers the tasks that are done, and takes each order as far as it can go. Call it after the faults
/// that are due have begun.
pub fn reconcile(kernel: &mut Kernel) {
    tasks::reconcile(kernel);
    execs::reconcile(kernel);
    // The orders of one channel are carried out one after another.
    let mut busy = BTreeSet::new();
    for number in Vec::from_iter(kernel.supervisor.orders.open.keys().copied()) {
        let channel = kernel.supervisor.orders.open[&number].channel.as_ref().map(|own| own.id());
        if !channel.is_some_and(|id| busy.contains(&id)) && !advance(kernel, number) {
            busy.extend(channel);
        }
    }
}

/// Returns whether the order is over.
fn advance(kernel: &mut Kernel, number: u64) -> bool {
    while let Some(order) = kernel.supervisor.orders.open.get_mut(&number) {
        if order.awaited > 0 {
            return false;
        }
        let Some(step) = order.steps.pop_front().filter(|_| order.reply.error.is_none()) else {
            if order.upgraded == Some(0) && !order.has_upgraded {
                order.reply.has_missed = Some(true);
            } else if let Some(upgrade) = order.listed.filter(|_| order.reply.error.is_none()) {
                targets::hit(kernel, upgrade);
            }
            break;
        };
        order.awaited = step.len();
        order.has_upgraded |= order.upgraded.is_some_and(|count| count > 0);
        let waits = step.iter().filter(|(_, task)| matches!(task, Task::AwaitUpgraded { .. }));
        order.upgraded = Some(waits.count()).filter(|&count| count > 0);
        let (words, over_by) = (&*order.words.clone(), order.over_by);
        if step.iter().any(|&(host, _)| over_by <= kernel.now + notice::latency_to(kernel, host)) {
            break;
        }
        for (host, task) in step {
            notice::send(kernel, host, Notice::Task { order: number, task, words });
        }
    }
    if let Some(OpenOrder { mut reply, channel: Some(channel), .. }) =
        kernel.supervisor.orders.open.remove(&number)
    {
        reply.conclude();
        channel.deliver(kernel, reply);
    }
    true
}

pub fn on_output(kernel: &mut Kernel, order: u64, stream: Stream, bytes: &[u8]) {
    if let Some(OpenOrder { reply, .. }) = kernel.supervisor.orders.open.get_mut(&order) {
        let so_far = if stream == Stream::Stdout { &mut reply.stdout } else { &mut reply.stderr };
        so_far.extend_from_slice(bytes);
    }
}

/// The caller wakes the supervisor.
pub fn on_outcome(kernel: &mut Kernel, order: u64, source: HostId, outcome: Outcome) {
    if let Some(order) = kernel.supervisor.orders.open.get_mut(&order) {
        order.awaited = order.awaited.saturating_sub(1);
        if outcome == Outcome::Missed {
            order.upgraded = order.upgraded.map(|count| count.saturating_sub(1));
        }
        order.reply.note(kernel.world.name(source), outcome);
    }
}

/// The host's orders go on, but their channels are gone, and so are the commands that it ran.
pub fn lose_power(kernel: &mut Kernel) {
    kernel.supervisor.orders.open.values_mut().for_each(|order| order.channel = None);
    tasks::lose_power(kernel);
}
