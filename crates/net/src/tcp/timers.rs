//! Everything that a connection does because time has passed. The stack sees one deadline.

use tidelock_protocol::{Instant, Span};

use super::recovery::CaState;
use super::rtt::{MAX_RTO, MIN_RTO};
use super::{Connection, TcpContext};
use crate::wire::Segment;
use crate::{Error, Events, Options, ShownTimer, State};

const TIME_WAIT: Span = Span::from_secs(60);
const CORK_LIMIT: Span = Span::from_millis(200);
const SYN_ACK_RETRIES: u8 = 5;
/// Linux's `tcp_retries2`, and the time that so many retries take from the minimum RTO.
const RETRIES: u8 = 15;
const PATIENCE: Span = Span::from_millis(924_600);
/// The same for a socket that has been closed: `tcp_orphan_retries`.
const ORPHAN_RETRIES: u8 = 8;
const ORPHAN_PATIENCE: Span = Span::from_millis(102_200);

#[derive(Clone, Copy, PartialEq, Eq)]
enum TimerKind {
    /// RFC 6298, section 5.
    Rto,
    /// RFC 8985, 7: draws an acknowledgment, so that a loss at the tail needs no timeout.
    LossProbe,
    /// RFC 9293, 3.8.6.1.
    ZeroWindowProbe,
}

pub struct Timers {
    timer: Option<(Instant, TimerKind)>,
    cork: Instant,
    /// The end of TIME_WAIT, or of an orphan's FIN_WAIT2.
    linger: Instant,
    /// Since when we have been waiting for the peer.
    pub stalled_since: Instant,
    /// When the RTO first expired after that, or a closed window was first probed: Linux's `retrans_stamp`
    /// and `icsk_probes_tstamp`.
    first_rto: Option<Instant>,
    pub last_heard: Instant,
    last_keepalive: Instant,
    /// How often the RTO has doubled since the last progress or measurement.
    pub backoff: u8,
    pub unanswered_probes: u8,
    loss_probed: bool,
    /// What giving up is reported as: Linux's `sk_err_soft`.
    soft_error: Error,
}

impl Timers {
    pub fn new(now: Instant) -> Self {
        Self {
            timer: None,
            cork: Instant::NEVER,
            linger: Instant::NEVER,
            stalled_since: now,
            first_rto: None,
            last_heard: now,
            last_keepalive: now,
            backoff: 0,
            unanswered_probes: 0,
            loss_probed: false,
            soft_error: Error::TimedOut,
        }
    }

    pub fn is_armed(&self) -> bool {
        self.timer.is_some()
    }

    pub fn hear(&mut self, now: Instant) {
        (self.last_heard, self.unanswered_probes, self.soft_error) = (now, 0, Error::TimedOut);
    }
}

impl Connection {
    pub fn deadline(&self, options: &Options) -> Instant {
        match self.state {
            State::Closed => Instant::NEVER,
            State::TimeWait => self.timers.linger,
            _ => (self.timers.timer.map_or(Instant::NEVER, |(at, _)| at))
                .min(self.give_up_at(options))
                .min(self.keepalive_at(options))
                .min(self.recovery.deadline())
                .min(self.delayed_ack.deadline)
                .min(self.timers.cork)
                .min(self.pacer.deadline())
                .min(self.timers.linger),
        }
    }

    /// The timer that Linux's lists of sockets would show.
    pub fn shown_timer(&self, options: &Options) -> Option<ShownTimer> {
        let Timers { timer, linger, backoff, unanswered_probes, .. } = self.timers;
        let (kind, at, attempts) = match timer {
            _ if self.only_waits() => (ShownTimer::TIME_WAIT, linger, 0),
            Some((at, TimerKind::ZeroWindowProbe)) => (ShownTimer::PROBE, at, unanswered_probes),
            Some((at, _)) => (ShownTimer::RETRANSMIT, at, backoff),
            None => (ShownTimer::KEEPALIVE, self.keepalive_at(options), unanswered_probes),
        };
        (at != Instant::NEVER).then_some(ShownTimer { kind, at, attempts })
    }

    /// Returns a reset to send, if the connection gives up on a peer that may still be there.
    pub fn handle_timeout(&mut self, context: &mut TcpContext) -> Option<Segment> {
        let now = context.now;
        if self.timers.linger <= now {
            // A negative `TCP_LINGER2` doesn't wait for the peer's FIN at all, and tells it so.
            let reset = self.reset(now).filter(|_| context.options.fin_timeout == Span::ZERO);
            self.state = State::Closed;
            return reset;
        }
        if self.give_up_at(context.options) <= now {
            self.fail(context, self.timers.soft_error);
            return None;
        }
        if self.delayed_ack.deadline <= now {
            self.delayed_ack.on_deadline();
        }
        self.pacer.is_holding &= now < self.pacer.deadline();
        if self.timers.cork <= now {
            (self.sender.pushed_seq, self.timers.cork) = (self.sender.write_seq, Instant::NEVER);
        }
        if self.recovery.deadline() <= now {
            self.recovery.on_reorder_deadline(now, self.sender.flight());
        }
        if let Some((_, timer)) = self.timers.timer.take_if(|(at, _)| *at <= now) {
            self.on_timer(context, timer);
        }
        if self.keepalive_at(context.options) <= now { self.on_keepalive(context) } else { None }
    }

    /// Draws the consequences of whatever has just happened. The stack calls it after each call.
    pub fn settle(&mut self, context: &mut TcpContext) {
        if self.timers.timer.is_none() && self.sender.has_zero_window() {
            (self.timers.stalled_since, self.timers.backoff) = (context.now, 0);
            self.timers.first_rto = None;
            self.arm(context.now, TimerKind::ZeroWindowProbe);
        }
        self.timers.cork = match self.sender.is_corked(context.options) {
            true => self.timers.cork.min(context.now + CORK_LIMIT),
            false => Instant::NEVER,
        };
        if self.sender.writer_waits && self.sender.is_writable(context.options) {
            self.sender.writer_waits = false;
            context.user_events.events |= Events::WRITABLE;
        }
        self.counters.chronograph.observe(context.now, &self.sender);
        self.assert_invariants();
    }

    fn on_timer(&mut self, context: &mut TcpContext, timer: TimerKind) {
        let retries = if self.passive { SYN_ACK_RETRIES } else { context.options.syn_retries };
        let is_deferring =
            context.now < self.timers.stalled_since + context.options.defer_accept * 2;
        match timer {
            TimerKind::LossProbe => {
                (self.sender.loss_probe, self.timers.loss_probed) = (true, true);
                return self.arm_rto(context.now);
            }
            TimerKind::ZeroWindowProbe if !self.sender.has_zero_window() => return,
            _ if self.orphan_gives_up(context, timer) => {
                return self.fail(context, self.timers.soft_error);
            }
            TimerKind::Rto if !self.is_opening() => {
                self.timers.first_rto.get_or_insert(context.now);
                self.recovery.on_rto(self.sender.flight());
            }
            TimerKind::Rto if self.timers.backoff < retries || is_deferring => {
                self.pending.syn = true
            }
            TimerKind::ZeroWindowProbe if self.timers.unanswered_probes < RETRIES => {
                self.timers.first_rto.get_or_insert(context.now);
                self.probe();
            }
            TimerKind::Rto | TimerKind::ZeroWindowProbe => {
                return self.fail(context, self.timers.soft_error);
            }
        }
        self.timers.backoff = self.timers.backoff.saturating_add(1);
        self.arm(context.now, timer);
    }

    /// Linux keeps a closed socket only until its timeout has backed off to the maximum, even if the
    /// peer answers every probe of its closed window, and less long if the peer is silent. That time
    /// counts from the first retransmission, which is always made.
    fn orphan_gives_up(&self, context: &TcpContext, timer: TimerKind) -> bool {
        let Timers { backoff, unanswered_probes, first_rto, .. } = self.timers;
        let is_backed_off = self.recovery.rtt.rto(backoff) >= MAX_RTO;
        match timer {
            _ if !self.orphan => false,
            TimerKind::ZeroWindowProbe => is_backed_off || unanswered_probes >= ORPHAN_RETRIES,
            _ if context.options.user_timeout.is_some() => false,
            _ => first_rto.is_some_and(|at| is_backed_off || context.now - at >= ORPHAN_PATIENCE),
        }
    }

    fn probe(&mut self) {
        self.pending.probe = true;
        self.timers.unanswered_probes = self.timers.unanswered_probes.saturating_add(1);
    }

    /// Linux looks at `TCP_USER_TIMEOUT` only once it has had to try again, and never in a listener's handshake.
    fn give_up_at(&self, options: &Options) -> Instant {
        let Timers { timer, stalled_since, first_rto, backoff, .. } = self.timers;
        match options.user_timeout {
            _ if timer.is_none() => Instant::NEVER,
            Some(timeout) if !self.is_opening() => {
                first_rto.map_or(Instant::NEVER, |at| at + timeout)
            }
            Some(timeout) if !self.passive && backoff > 0 => stalled_since + timeout,
            None if !self.sender.flight().is_empty() => stalled_since + PATIENCE,
            Some(_) | None => Instant::NEVER,
        }
    }

    fn keepalive_at(&self, options: &Options) -> Instant {
        if !options.keepalive || self.timers.timer.is_some() || self.is_opening() || self.is_over()
        {
            Instant::NEVER
        } else if self.timers.unanswered_probes == 0 {
            self.timers.last_heard + options.keepalive_idle
        } else {
            self.timers.last_keepalive + options.keepalive_interval
        }
    }

    /// RFC 9293, 3.8.4.
    fn on_keepalive(&mut self, context: &mut TcpContext) -> Option<Segment> {
        let (probes, silence) =
            (self.timers.unanswered_probes, context.now - self.timers.last_heard);
        let is_dead = match context.options.user_timeout {
            Some(timeout) => probes > 0 && silence >= timeout,
            None => probes >= context.options.keepalive_probes,
        };
        if is_dead {
            let reset = self.reset(context.now);
            self.fail(context, self.timers.soft_error);
            return reset;
        }
        self.timers.last_keepalive = context.now;
        self.probe();
        None
    }

    /// This ends a `connect`, and is otherwise only a hint: RFC 1122, 4.2.3.9.
    pub fn on_unreachable(&mut self, context: &mut TcpContext, error: Error) {
        match self.state {
            State::SynSent => self.fail(context, error),
            _ => self.timers.soft_error = error,
        }
    }

    /// The peer has acknowledged something new.
    pub(super) fn on_progress(&mut self, now: Instant) {
        (self.timers.stalled_since, self.timers.first_rto) = (now, None);
        self.timers.backoff = 0;
        self.timers.loss_probed = false;
        self.sender.loss_probe = false;
        self.arm_for_flight(now);
    }

    pub(super) fn on_syn_sent(&mut self, now: Instant) {
        if self.timers.timer.is_none() {
            self.arm_rto(now);
        }
    }

    pub(super) fn on_new_segment(&mut self, now: Instant, was_idle: bool) {
        if was_idle {
            self.on_progress(now);
        } else if let Some((_, TimerKind::LossProbe)) = self.timers.timer {
            self.arm_for_flight(now);
        }
    }

    /// Arms a loss probe (RFC 8985, 7.2) if one is allowed, and otherwise the RTO.
    fn arm_for_flight(&mut self, now: Instant) {
        let (rtt, scoreboard) = (&self.recovery.rtt, &self.recovery.scoreboard);
        let is_quiet = self.recovery.ca_state == CaState::Open && scoreboard.sacked() == 0;
        // The acknowledgment of a lone segment may be delayed.
        let margin = if scoreboard.outstanding() == 1 { MIN_RTO } else { Span::from_millis(2) };
        let rto_at = self.timers.stalled_since + rtt.rto(self.timers.backoff);
        self.timers.timer = if scoreboard.outstanding() == 0 {
            None
        } else if is_quiet && !self.timers.loss_probed {
            Some(((now + rtt.srtt * 2 + margin).min(rto_at), TimerKind::LossProbe))
        } else {
            Some((rto_at, TimerKind::Rto))
        };
    }

    pub(super) fn arm_rto(&mut self, now: Instant) {
        self.arm(now, TimerKind::Rto);
    }

    fn arm(&mut self, now: Instant, timer: TimerKind) {
        self.timers.timer = Some((now + self.recovery.rtt.rto(self.timers.backoff), timer));
    }

    pub(super) fn restart_linger(&mut self, context: &TcpContext) {
        self.timers.linger = match self.state {
            State::TimeWait => context.now + TIME_WAIT,
            State::FinWait2 if self.orphan => context.now + context.options.fin_timeout,
            _ => Instant::NEVER,
        };
    }
}
