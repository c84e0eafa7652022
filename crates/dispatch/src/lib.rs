//! Decides which worker makes which runs, and when.
//!
//! What is still to do is a function of the ledger: the runs that standing orders name, less those
//! that have what they need, plus those whose copies are lost. A [`Dispatcher`] keeps that up to date
//! fact by fact, and adds *leases*, which say what each worker has. All that it
//! holds is a hint: a job that it hands out twice, or forgets, costs time and changes no result.
//!
//! A sweep on one machine has a dispatcher in its own process. A fleet's is that of the elected
//! keeper. The next one reads the ledger, and learns the leases from the workers' first calls.
//!
//! The dispatcher does no input or output, and is told the time. A [`Desk`] runs it, and a fleet's
//! [`Office`] reads the ledger for it.

mod agenda;
mod attendance;
pub mod backpressure;
pub mod blame;
mod choose;
mod crowding;
mod desk;
mod messages;
mod office;
mod overview;
mod pace;
mod queue;
mod race;
mod roster;
mod share;
mod size;
mod standing;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::Fact;
use tidelock_store::{
    History, Result, RunName, RunResult, State, attempt, feed, history, job, layers, watch,
};
use tokio::time::Instant;

use self::agenda::{Agenda, LaneState, REPAIRS};
use self::attendance::Attendance;
pub use self::attendance::HEARTBEAT;
pub use self::desk::Desk;
pub use self::messages::{
    Allowed, Answer, Assignment, Call, Certificate, JobId, Obstacle, Profile, Report, Standing,
    Wish,
};
pub use self::office::Office;
pub use self::overview::{OrderStatus, Overview, Share, WorkerState, WorkerStatus};
use self::pace::Field;
pub use self::roster::Member;
pub use self::roster::Roster;
use self::share::{Charge, Shares};
pub use self::size::JOB_TIME;
use self::window::Window;
use crate::backpressure::{Activity, RecentTime};
use crate::feed::{News, SharedFold};
use crate::history::Need;
use crate::job::{MAX_LEASE, Order, OrderId, Purpose, WorkerId};

/// How often [`Dispatcher::tick`] is to be called.
const TICK: Duration = Duration::from_millis(100);
/// A tick that is this late shows that the dispatcher itself has stood still.
const STALL: Duration = Duration::from_millis(500);

/// Whom a dispatcher serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The one worker in its own process, which needs no lease and no window.
    Process,
    Fleet,
}

pub struct Dispatcher {
    /// Drawn at random.
    id: u64,
    scope: Scope,
    agendas: BTreeMap<Hash, Agenda>,
    /// The sweeps that may have something to hand out. The others cost no time.
    active: BTreeSet<Hash>,
    roster: Roster,
    leases: BTreeMap<JobId, Lease>,
    /// The jobs that are slow, and may be raced.
    overdue: Vec<JobId>,
    /// The jobs that may be on slow machines, and may be raced from others.
    lagging: Vec<JobId>,
    field: Field,
    attendance: Attendance,
    /// The orders that wait only for slow jobs.
    held_up: BTreeSet<(Hash, OrderId)>,
    shares: Shares,
    /// Counts the jobs that have been handed out.
    turn: u64,
    /// Facts that it wants committed.
    pardons: Vec<Fact>,
    window: Window,
    recent_time: RecentTime,
    last_tick: Instant,
}

struct Lease {
    worker: WorkerId,
    /// `None` once the job is only being stored, or if its worker had stalled.
    charge: Option<Charge>,
    assignment: Assignment,
    taken: Instant,
    renewed: Instant,
    cpu: Duration,
}

impl Dispatcher {
    pub fn new(scope: Scope, now: Instant) -> Self {
        Self {
            id: fastrand::u64(..),
            scope,
            agendas: BTreeMap::new(),
            active: BTreeSet::new(),
            roster: Roster::new(now),
            leases: BTreeMap::new(),
            overdue: Vec::new(),
            lagging: Vec::new(),
            field: Field::default(),
            attendance: Attendance::default(),
            held_up: BTreeSet::new(),
            shares: Shares::default(),
            turn: 0,
            pardons: Vec::new(),
            window: Window::new(now),
            recent_time: RecentTime::default(),
            last_tick: now,
        }
    }

    /// So many shelves have joined, or have been retired if `change` is negative.
    pub fn count_shelves(&mut self, change: isize) {
        self.window.shelves = self.window.shelves.saturating_add_signed(change);
    }

    pub fn name(&mut self, sweep: Hash, name: String) {
        self.agenda(sweep).name = name;
    }

    /// An earlier dispatcher may have handed out the runs of an order that `is_inherited`.
    pub fn place(&mut self, sweep: Hash, order: Order, is_inherited: bool) {
        let state = if is_inherited { LaneState::Inherited } else { LaneState::New };
        let repairs = self.scope == Scope::Fleet;
        if !self.is_withdrawn(sweep, order.id) {
            self.attendance.place(sweep, &order);
        }
        if order.terms.is_hold {
            return;
        }
        let agenda = self.agenda(sweep);
        if repairs {
            agenda.repair_on(&order.terms, state);
        }
        agenda.place(order, state);
    }

    pub fn withdraw(&mut self, sweep: Hash, orders: &[OrderId]) {
        for &order in orders {
            self.agenda(sweep).withdraw(order);
            self.attendance.withdraw(sweep, order);
        }
    }

    /// `fold` has all that the ledger had a moment ago, so the sweep's jobs can now be handed out.
    pub fn wake(&mut self, sweep: Hash, fold: SharedFold, now: Instant) {
        self.agenda(sweep).wake(fold, now);
    }

    /// Returns whether the sweep had nothing to do, and is now dormant.
    pub fn let_sleep(&mut self, sweep: Hash) -> bool {
        self.agenda(sweep).let_sleep()
    }

    /// The same for a sweep that has just been woken, whose orders are still to be compared with its results.
    pub fn let_sleep_if_done(&mut self, sweep: Hash) -> bool {
        let agenda = self.agenda(sweep);
        let is_done = agenda.lacks_nothing();
        if is_done {
            agenda.sleep();
        }
        is_done
    }

    pub fn learn(&mut self, sweep: Hash, news: News, now: Instant) {
        let agenda = self.agenda(sweep);
        news.orders.into_iter().for_each(|order| agenda.place(order, LaneState::New));
        news.runs.iter().for_each(|run| agenda.learn(run, now));
    }

    pub fn learn_inputs(&mut self, sweep: Hash, inputs: Arc<Listing>, now: Instant) {
        self.agenda(sweep).learn_inputs(inputs, now);
    }

    /// For a change, after which the sweep may have something to hand out.
    fn agenda(&mut self, sweep: Hash) -> &mut Agenda {
        self.active.insert(sweep);
        self.agendas.entry(sweep).or_default()
    }

    pub fn has_orders(&self, sweep: Hash) -> bool {
        self.agendas
            .get(&sweep)
            .is_some_and(|agenda| agenda.lanes.keys().any(|&order| order != REPAIRS))
    }

    pub fn is_withdrawn(&self, sweep: Hash, order: OrderId) -> bool {
        self.agendas.get(&sweep).is_some_and(|agenda| agenda.withdrawn.contains(&order))
    }

    pub fn has_waiting_runs(&self, sweep: Hash) -> bool {
        self.agendas.get(&sweep).is_some_and(|agenda| !agenda.waiting.is_empty())
    }

    /// The facts by which postponed runs get another chance, or forsaken orders are withdrawn. Workers may not
    /// commit those.
    pub fn take_pardons(&mut self) -> Vec<Fact> {
        std::mem::take(&mut self.pardons)
    }

    pub fn sweep_of(&self, job: JobId) -> Option<Hash> {
        self.leases.get(&job).map(|lease| lease.assignment.sweep)
    }

    /// Takes in a call, which stays open until it is answered. The facts of the jobs that have ended
    /// must have been learnt. Returns `false` if the call is out of date, and so is not open.
    pub fn hear(&mut self, call: Call, now: Instant) -> bool {
        if !self.roster.hear(&call, now) {
            return false;
        }
        let worker = call.worker.id;
        self.recent_time.add(call.spent, now);
        if call.spent.on(Activity::Store) > call.spent.on(Activity::Simulation) {
            self.window.hear_of_waiting(now);
        }
        call.ended.into_iter().for_each(|report| self.hear_report(worker, report, now));
        let mut let_go = self.roster.member(worker).jobs.clone();
        for assignment in call.held.into_iter().filter(|held| held.job.policy.lease <= MAX_LEASE) {
            let_go.remove(&assignment.id);
            match self.leases.get_mut(&assignment.id) {
                Some(lease) => lease.renewed = now,
                None => self.adopt(worker, assignment, now),
            }
        }
        for (job, cpu) in call.cpu {
            self.leases.entry(job).and_modify(|lease| lease.cpu = cpu);
        }
        call.storing.into_iter().for_each(|job| self.discharge(job, false));
        for job in let_go {
            self.judge_pace(job, now - self.leases[&job].taken, false);
            self.discharge(job, true);
            self.release(job, now);
        }
        true
    }

    fn hear_report(&mut self, worker: WorkerId, report: Report, now: Instant) {
        let Some(lease) = self.leases.get(&report.job).filter(|lease| lease.worker == worker)
        else {
            return;
        };
        let sweep = lease.assignment.sweep;
        if let Some(cost) = report.cost {
            self.window.add(cost, now);
            self.judge_pace(report.job, cost.simulation, true);
            if report.memory_bytes > 0 {
                self.agenda(sweep).costs.add_memory(report.memory_bytes);
            }
        }
        self.release(report.job, now);
        if report.was_crowded || report.cost.is_some() {
            self.adjust_limit(worker, sweep, report.was_crowded);
        }
        let member = self.roster.member_mut(worker);
        member.stalled_since = None;
        member.rests.retain(|_, until| now < *until);
        member.rests.extend(now.checked_add(report.rest).map(|until| (sweep, until)));
        member.obstacles.extend(report.obstacle.map(|obstacle| (sweep, obstacle)));
    }

    /// Believes a worker that has a job from an earlier dispatcher, or one whose lease has run out.
    fn adopt(&mut self, worker: WorkerId, assignment: Assignment, now: Instant) {
        self.agenda(assignment.sweep).pardon(&assignment.job);
        self.lease(worker, assignment, now);
        self.window.admit(self.leases.len() as u64);
    }

    fn lease(&mut self, worker: WorkerId, assignment: Assignment, now: Instant) {
        self.turn += 1;
        let (turn, agenda) = (self.turn, self.agenda(assignment.sweep));
        agenda.hold(assignment.order, &assignment.job);
        let user = agenda.lanes.get_mut(&assignment.order).map_or_else(String::new, |lane| {
            (lane.turn, lane.moved) = (turn, Some(now));
            lane.terms.user.clone()
        });
        let time = agenda.costs.time_of(assignment.job.tasks.len());
        // A worker that hangs must not use up anybody's share.
        let hangs = self.roster.member(worker).has_stalled_for(assignment.job.policy.lease, now);
        let charge = (!hangs).then(|| self.shares.charge(user, assignment.order, time));
        self.roster.add_job(worker, assignment.id);
        self.roster.member_mut(worker).obstacles.remove(&assignment.sweep);
        let (taken, renewed, cpu) = (now, now, Duration::ZERO);
        self.leases
            .insert(assignment.id, Lease { worker, charge, assignment, taken, renewed, cpu });
    }

    fn discharge(&mut self, job: JobId, is_free: bool) {
        if let Some(charge) = self.leases.get_mut(&job).and_then(|lease| lease.charge.take()) {
            self.shares.end(charge, is_free);
        }
    }

    fn release(&mut self, job: JobId, now: Instant) {
        self.discharge(job, false);
        let Lease { worker, assignment, .. } = self.leases.remove(&job).expect("it is leased");
        self.roster.remove_job(worker, job);
        self.agenda(assignment.sweep).release(&assignment.job, now);
    }

    /// Ends the leases of silent workers, finds the slow jobs, and sizes the window.
    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        if self.scope == Scope::Process {
            return;
        }
        if elapsed > STALL {
            self.roster.excuse(elapsed, now);
            self.leases
                .values_mut()
                .for_each(|lease| lease.renewed = now.min(lease.renewed + elapsed));
        }
        let has_ended = |lease: &&Lease| now - lease.renewed > lease.assignment.job.policy.lease;
        let ended = self.leases.values().filter(has_ended).map(|lease| lease.assignment.clone());
        for assignment in Vec::from_iter(ended) {
            self.agenda(assignment.sweep).abandon(&assignment.job);
            self.release(assignment.id, now);
        }
        self.find_overdue(now);
        self.survey_field(now);
        self.lagging = self.find_lagging(now);
        let is_finished =
            |sweep, order| self.agendas.get(&sweep).is_none_or(|it| it.has_finished(order));
        self.pardons.extend(self.attendance.pass(elapsed.min(STALL), is_finished));
        self.roster.forget_the_gone(now);

        let in_flight = self.leases.len() as u64;
        let lanes = self.active.iter().flat_map(|sweep| self.agendas[sweep].lanes.values());
        let has_backlog =
            lanes.into_iter().any(|lane| !lane.fresh.is_empty()) || !self.overdue.is_empty();
        let is_full = has_backlog && !self.window.has_room(in_flight);
        let held_back = if is_full { self.roster.asking().len() } else { 0 };
        self.recent_time.add_waiting(Activity::Store, elapsed.min(STALL) * held_back as u32, now);
        self.window.adjust(in_flight, held_back > 0, now);
    }

    /// The workers that ask for a job, in the order in which to answer them.
    pub fn asking(&self) -> Vec<WorkerId> {
        self.roster.asking()
    }

    /// Answers the worker's open call, if there is anything to say.
    pub fn answer(&mut self, worker: WorkerId, now: Instant) -> Option<Answer> {
        let member = self.roster.member(worker);
        let wish = member.open_call?;
        let is_overtaken = |job: &JobId| {
            self.is_overtaken(&self.leases[job]) || self.is_called_off(&self.leases[job], now)
        };
        let overtaken = Vec::from_iter(member.jobs.iter().copied().filter(is_overtaken));
        let job = match wish {
            Wish::Job { free_bytes } => self.assign(worker, free_bytes, now),
            Wish::Nothing | Wish::Drain | Wish::Leave => None,
        };
        if job.is_none() && overtaken.is_empty() && wish != Wish::Leave {
            return None;
        }
        self.close_call(worker, now);
        Some(Answer { job, overtaken, ..Answer::default() })
    }

    /// The worker's call has ended without news.
    pub fn close_call(&mut self, worker: WorkerId, now: Instant) {
        self.roster.close_call(worker, now);
    }

    /// Whether no order wants any run of the job now. A short job is left to end by itself.
    fn is_called_off(&self, lease: &Lease, now: Instant) -> bool {
        let Assignment { sweep, order, job, .. } = &lease.assignment;
        self.is_withdrawn(*sweep, *order)
            && now - lease.taken > job.policy.lease
            && self.awaiting(&lease.assignment).next().is_none()
    }

    /// Whether other workers have given every run of the job what the job is for. A worker that has
    /// just committed its own results is left to end the job by itself.
    fn is_overtaken(&self, lease: &Lease) -> bool {
        let Assignment { sweep, job, .. } = &lease.assignment;
        let need = match job.purpose {
            Purpose::Run => Need::Result,
            Purpose::Rerun => Need::Rerun,
            _ => return false,
        };
        let holder = &self.roster.member(lease.worker).profile.name;
        job.runs().all(|run| {
            let history = self.agendas[sweep].history(run);
            let mut alike =
                history.results().filter(|result| result.is_rerun == (need == Need::Rerun));
            history.need(&job.policy) != Some(need)
                && history.results().next().is_some()
                && alike.all(|result| result.worker != *holder)
        })
    }
}
