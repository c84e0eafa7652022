//! Runs a [`Dispatcher`]: keeps its clock, and keeps workers' calls waiting until it has an answer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::{Answer, Call, Dispatcher, Scope, TICK};
use crate::job::WorkerId;

/// After a longer round of handing out jobs than this, the desk rests for so many times as long.
const LONG_ROUND: Duration = Duration::from_micros(500);
const REST_PER_ROUND: u32 = 9;

pub struct Desk {
    state: Mutex<State>,
    has_changed: Notify,
}

struct State {
    dispatcher: Dispatcher,
    /// Each worker's open call, with a number that no other call has.
    calls: BTreeMap<WorkerId, (u64, oneshot::Sender<Answer>)>,
    count: u64,
}

/// Closes a call that ends without an answer, be it that its worker has hung up.
struct OpenCall<'a> {
    desk: &'a Desk,
    worker: WorkerId,
    number: u64,
}

impl Desk {
    pub fn new(scope: Scope) -> Self {
        let dispatcher = Dispatcher::new(scope, Instant::now());
        let state = State { dispatcher, calls: BTreeMap::new(), count: 0 };
        Self { state: state.into(), has_changed: Notify::new() }
    }

    /// Tells the dispatcher something, after which it may have jobs for waiting workers.
    pub fn tell(&self, news: impl FnOnce(&mut Dispatcher, Instant)) {
        news(&mut self.state().dispatcher, Instant::now());
        self.has_changed.notify_one();
    }

    pub fn ask<T>(&self, question: impl FnOnce(&mut Dispatcher, Instant) -> T) -> T {
        question(&mut self.state().dispatcher, Instant::now())
    }

    /// The dispatcher must have been told the facts of the jobs that have ended.
    pub async fn call(&self, call: Call) -> Answer {
        let (worker, longest_wait, began) = (call.worker.id, call.longest_wait(), Instant::now());
        let (sender, receiver) = oneshot::channel();
        let _open = {
            let state = &mut *self.state();
            if !state.dispatcher.hear(call, began) {
                return Answer::default();
            }
            self.has_changed.notify_one();
            state.count += 1;
            state.calls.insert(worker, (state.count, sender));
            state.answer(worker, began);
            OpenCall { desk: self, worker, number: state.count }
        };
        let answer = timeout(longest_wait, receiver).await.ok().and_then(Result::ok);
        Answer { waited: began.elapsed(), ..answer.unwrap_or_default() }
    }

    pub async fn run(&self) -> Infallible {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => self.state().dispatcher.tick(Instant::now()),
                () = self.has_changed.notified() => {}
            }
            let began = Instant::now();
            self.state().hand_out(began);
            // A round may look at a thousand idle workers in vain, and each of their calls asks for another.
            if began.elapsed() > LONG_ROUND {
                sleep(TICK.min(REST_PER_ROUND * began.elapsed())).await;
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a dispatcher that has panicked is not used again")
    }
}

impl State {
    fn hand_out(&mut self, now: Instant) {
        if self.dispatcher.has_work(now) {
            for worker in self.dispatcher.asking() {
                if self.answer(worker, now) && !self.dispatcher.has_work(now) {
                    break;
                }
            }
        }
    }

    /// Returns whether there was anything to say.
    fn answer(&mut self, worker: WorkerId, now: Instant) -> bool {
        let Some(answer) = self.dispatcher.answer(worker, now) else { return false };
        let (_, sender) = self.calls.remove(&worker).expect("the call was open");
        // If the worker has hung up, its next call hands the job back, or else the lease ends.
        sender.send(answer).ok();
        true
    }
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        let Ok(mut state) = self.desk.state.lock() else { return };
        if state.calls.get(&self.worker).is_some_and(|(number, _)| *number == self.number) {
            state.calls.remove(&self.worker);
            state.dispatcher.close_call(self.worker, Instant::now());
        }
    }
}
