//! Attempting requests, and what follows when one completes.
//!
//! A request is first attempted during its submission, without blocking. If it must wait, the ring
//! watches the channels that it named. An event there schedules it: the thread that submitted it
//! attempts it again as asynchronous work, or under `IORING_SETUP_DEFER_TASKRUN`, when it next asks for
//! events. Cancellation and links go the same way, which gives the completions Linux's order.

use core::mem::replace;

use tidelock_protocol::io_uring::Opcode;

use super::abi::{CQE_F_MORE, Cqe, Setup, SqeFlags};
use super::operations::{self, Traits};
use super::queues::SQ_TASKRUN;
use super::request::{Completion, Entry, FILE, Request, RequestId};
use super::ring::Ring;
use crate::prelude::*;

/// How a thread that has used a ring goes away.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    /// It alone ends, and `heir` is another thread of its process.
    Thread {
        heir: Tid,
    },
    Process,
    Exec,
}

impl Ring {
    /// Has the request attempted again. Harmless if it has completed.
    pub fn schedule(&self, kernel: &mut Kernel, id: RequestId) {
        let mut requests = self.requests.borrow_mut();
        let Some(request) = requests.get_mut(id).filter(|it| !it.is_scheduled) else { return };
        request.is_scheduled = true;
        let (ring, (_, owner)) = (self.to_owned(), request.owner);
        let defers = self.flags.contains(Setup::DEFER_TASKRUN);
        if request.is_orphan && (!defers || request.verdict.is_some()) {
            return super::run_without_thread(kernel, ring, id);
        }
        if !defers {
            return kernel.scheduler.add_async_work(owner, move |kernel| ring.run(kernel, id));
        }
        requests.deferred.push_back(id);
        self.queues.set_sq_flag(SQ_TASKRUN, self.flags.contains(Setup::TASKRUN_FLAG));
        if requests.deferred.len() == 1 {
            kernel.scheduler.add_async_work(owner, move |kernel| {
                if ring.requests.borrow().has_deferred_work() {
                    ring.announce(kernel, true);
                }
            });
        }
    }

    /// Ends a request with `verdict`, unless it already has one.
    pub fn decide(&self, kernel: &mut Kernel, id: RequestId, verdict: Completion) {
        if let Some(request) = self.requests.borrow_mut().get_mut(id) {
            request.verdict.get_or_insert(verdict);
        }
        self.schedule(kernel, id);
    }

    /// The caller is the ring's single issuer.
    pub fn run_deferred_work(&self, kernel: &mut Kernel) {
        while let Some(id) = { self.requests.borrow_mut().deferred.pop_front() } {
            self.run(kernel, id);
        }
        self.queues.set_sq_flag(SQ_TASKRUN, false);
    }

    /// Attempts a request of the current thread until it waits or has completed.
    pub fn run(&self, kernel: &mut Kernel, id: RequestId) {
        let Some(mut entry) = self.requests.borrow_mut().take(id) else { return };
        entry.request.is_scheduled = false;
        entry.unwatch(kernel, self);
        loop {
            let outcome = match entry.request.verdict {
                Some(verdict) => Ok(verdict),
                None if entry.request.is_doomed => Ok(Errno::ECANCELED.into()),
                None if entry.request.is_orphan => self.attempt_orphan(kernel, &mut entry),
                None => self.attempt(kernel, &mut entry),
            };
            match outcome {
                _ if self.requests.borrow().is_closed => return entry.release(kernel),
                Ok(more) if more.flags & CQE_F_MORE != 0 => self.report(kernel, &mut entry, more),
                Ok(completion) => return self.finish(kernel, entry, completion),
                Err(Error::Errno(errno)) => return self.finish(kernel, entry, errno.into()),
                Err(_) => return self.suspend(kernel, entry),
            }
        }
    }

    fn attempt(&self, kernel: &mut Kernel, entry: &mut Entry) -> Result<Completion> {
        let Entry { request, action, call } = entry;
        if request.file.is_none() && request.traits().contains(Traits::FILE) {
            let is_fixed = request.sqe.has(SqeFlags::FIXED_FILE);
            let file = self.file_at(kernel, request.sqe.fd, is_fixed)?;
            request.tags.extend(self.files.tag(request.sqe.fd).filter(|_| is_fixed));
            kernel.files.retain(file);
            request.file = Some(file);
        }
        let own = replace(&mut kernel.thread().credentials, request.credentials.clone());
        let outcome = call.attempt(kernel, |kernel| {
            kernel.call().is_offloaded = request.is_offloaded;
            request.file.inspect(|&file| kernel.hold_file_as(FILE, file));
            request.buffer.as_ref().map(|buffer| buffer.here(kernel)).transpose()?;
            action(kernel, self, request)
        });
        kernel.thread().credentials = own;
        outcome
    }

    /// Only a timeout that has started can go on without its thread.
    fn attempt_orphan(&self, kernel: &mut Kernel, entry: &mut Entry) -> Result<Completion> {
        let Entry { request, action, .. } = entry;
        match request.has_waited && (request.is(Opcode::TIMEOUT) || request.limits.is_some()) {
            true => action(kernel, self, request),
            false => Err(Errno::ECANCELED.into()),
        }
    }

    fn suspend(&self, kernel: &mut Kernel, mut entry: Entry) {
        let timeout = entry.request.timeout.filter(|_| !entry.request.has_waited);
        self.wait_in_line(kernel, &mut entry);
        self.requests.borrow_mut().insert(entry);
        timeout.inspect(|&timeout| self.run(kernel, timeout));
    }

    /// Records and posts one of a request's completions.
    fn report(&self, kernel: &mut Kernel, entry: &mut Entry, completion: Completion) {
        entry.call.record(kernel, entry.request.owner, completion.result);
        let (request, Completion { result, flags, is_failure }) = (&entry.request, completion);
        let is_unwanted = request.sqe.has(SqeFlags::CQE_SKIP_SUCCESS) && flags & CQE_F_MORE == 0;
        let is_posted = !request.is_silenced && (is_failure || !is_unwanted);
        if request.is(Opcode::TIMEOUT) && request.has_waited {
            self.requests.borrow_mut().timeout_count += 1;
            kernel.notify(self.channel, Events::READABLE);
        }
        if is_posted {
            let cqe = Cqe { user_data: request.sqe.user_data, result, flags };
            let is_async = request.has_waited
                || request.sqe.has(SqeFlags::ASYNC)
                || request.traits().contains(Traits::ASYNC);
            if request.is(Opcode::TIMEOUT) {
                self.queues.post(cqe);
                self.announce(kernel, is_async);
            } else {
                self.post(kernel, cqe, is_async);
            }
        }
    }

    fn finish(&self, kernel: &mut Kernel, mut entry: Entry, mut completion: Completion) {
        if completion.result < 0 && entry.request.bytes_done > 0 {
            completion.result = entry.request.bytes_done as i32;
        }
        self.report(kernel, &mut entry, completion);
        let request = &entry.request;
        self.leave_line(kernel, request);
        let ends_in_worker = request.ends_in_worker(kernel);
        let breaks_chain =
            request.is_doomed || (completion.is_failure && !request.sqe.has(SqeFlags::IO_HARDLINK));
        let silences =
            request.is_silenced || (breaks_chain && request.sqe.has(SqeFlags::CQE_SKIP_SUCCESS));
        for id in [request.timeout, request.next].into_iter().flatten() {
            if let Some(later) = self.requests.borrow_mut().get_mut(id) {
                if Some(id) == request.timeout {
                    later.verdict = Some(Completion::from(Errno::ECANCELED).failed_if(false));
                } else if breaks_chain {
                    // Only the request that broke the chain decides whether the rest are heard of.
                    later.sqe.flags &= !SqeFlags::CQE_SKIP_SUCCESS.bits();
                }
                later.is_offloaded |= ends_in_worker;
                later.is_doomed = breaks_chain;
                later.is_silenced = silences && !later.has_waited;
            }
            self.schedule(kernel, id);
        }
        self.start_drained(kernel);
        entry.request.tags.drain(..).for_each(|tag| self.release_tag(kernel, tag));
        entry.release(kernel);
    }

    fn start_drained(&self, kernel: &mut Kernel) {
        loop {
            let mut requests = self.requests.borrow_mut();
            let Some(&(head, after)) = requests.draining.front() else { return };
            if !requests.are_done_before(after) {
                return;
            }
            requests.draining.pop_front();
            drop(requests);
            self.schedule(kernel, head);
        }
    }

    /// A thread has ended. As on Linux, its requests are cancelled only when they would next be
    /// attempted. Those on a ring are cancelled now, since they might keep it open for ever.
    pub fn abandon(&self, kernel: &mut Kernel, owner: (Pid, Tid), departure: Departure) {
        let owned = |it: &Request| (it.owner == owner && !it.is_orphan).then_some(it.id);
        let ids: Vec<_> = self.requests.borrow().iter().filter_map(owned).collect();
        for id in ids {
            let mut requests = self.requests.borrow_mut();
            let request = requests.get_mut(id).expect("nothing has completed meanwhile");
            let was_scheduled = replace(&mut request.is_scheduled, false);
            let is_on_ring =
                request.file.is_some_and(|file| kernel.files[file].object_as::<Self>().is_some());
            let is_cancelled = match departure {
                // These would belong to the polling thread, which lasts as long as the process.
                Departure::Thread { heir } if self.flags.contains(Setup::SQPOLL) => {
                    request.owner.1 = heir;
                    kernel.rings.users.insert(heir, owner.0);
                    false
                }
                _ => {
                    request.is_orphan = true;
                    is_on_ring || departure == Departure::Exec || self.flags.contains(Setup::SQPOLL)
                }
            };
            let is_cancelled = is_cancelled && request.has_waited;
            drop(requests);
            match (is_cancelled, was_scheduled) {
                (true, _) => self.decide(kernel, id, Errno::ECANCELED.into()),
                (false, true) => self.schedule(kernel, id),
                (false, false) => {}
            }
        }
    }

    /// The ring is gone. Its requests are cancelled, which only the trace is told.
    pub fn close_requests(&self, kernel: &mut Kernel) {
        let mut requests = self.requests.take();
        self.requests.borrow_mut().is_closed = true;
        let ids: Vec<_> = requests.iter().map(|request| request.id).collect();
        let mut entries: Vec<_> = ids.into_iter().filter_map(|id| requests.take(id)).collect();
        for entry in &mut entries {
            entry.unwatch(kernel, self);
            entry.call.record(kernel, entry.request.owner, -Errno::ECANCELED.into_raw());
        }
        super::release_requests(kernel, entries);
    }
}

impl Request {
    /// Whether Linux would complete it in a worker, which then goes on to the next of its chain.
    fn ends_in_worker(&self, kernel: &Kernel) -> bool {
        let dentry = self.file.and_then(|file| kernel.files[file].dentry.as_ref());
        self.is_offloaded
            && !(self.has_waited && (self.is(Opcode::TIMEOUT) || self.is(Opcode::POLL_ADD)))
            || self.traits().contains(Traits::ASYNC)
                && (!self.traits().contains(Traits::TRANSFER)
                    || dentry.is_some_and(|it| it.regular().is_some()))
    }

    fn traits(&self) -> Traits {
        operations::find(self.sqe.opcode).map_or(Traits::empty(), |operation| operation.traits)
    }
}
