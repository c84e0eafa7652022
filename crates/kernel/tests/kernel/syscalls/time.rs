//! Clocks, sleeps and timers.

use super::prelude::*;

fn read_clock(thread: &Thread, clock: u32) -> Span {
    let time = thread.put([0_u64; 2]);
    call!(thread, clock_gettime(clock, time)).unwrap();
    let [seconds, nanos] = thread.get(time);
    Span::from_secs(seconds) + Span::from_nanos(nanos)
}

#[test]
fn a_sleep_takes_its_time_on_the_monotonic_clock() {
    let main = Thread::boot();
    let before = read_clock(&main, CLOCK_MONOTONIC);
    assert_eq!(call!(main, nanosleep(&timespec(Span::from_secs(90)))), Ok(0));
    assert_about(read_clock(&main, CLOCK_MONOTONIC) - before, Span::from_secs(90));
    assert_eq!(call!(main, nanosleep(&[0_u64, 1_000_000_000])), Err(Errno::EINVAL));
}

#[test]
fn setting_the_clock_ends_an_absolute_sleep_but_no_relative_one() {
    let (main, hour) = (Thread::boot(), Span::from_secs(3600));
    let later = timespec(read_clock(&main, CLOCK_REALTIME) + hour);
    let absolute = start!(main.spawn(), clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &later));
    let relative = start!(main.spawn(), clock_nanosleep(CLOCK_REALTIME, 0, &timespec(hour)));
    assert!(absolute.blocks());
    call!(main, clock_settime(CLOCK_REALTIME, &later)).unwrap();
    assert!(!absolute.blocks() && relative.blocks());
}

#[test]
fn a_timerfd_counts_the_expiries_that_nobody_read() {
    let main = Thread::boot();
    let (timer, count) = (call!(main, timerfd_create(CLOCK_MONOTONIC)).unwrap(), main.put(0_u64));
    call!(main, timerfd_settime(timer, 0, &[timespec(Span::from_millis(100)); 2])).unwrap();
    main.pass_time(Span::from_millis(1050));
    assert_eq!((call!(main, read(timer, count, 8)), main.get(count)), (Ok(8), 10));
}

#[test]
fn an_alarm_ends_a_pause() {
    let main = Thread::boot();
    main.handle(SIGALRM, 0);
    let before = main.now();
    assert_eq!(call!(main, alarm(7)), Ok(0));
    assert_eq!(call!(main, pause()), Err(Errno::EINTR));
    assert_about(main.now() - before, Span::from_secs(7));
}

#[test]
fn a_timer_on_a_cpu_clock_that_cannot_advance_never_wakes_the_host() {
    let main = Thread::boot();
    let (init_clock, timer) = (!1_i64 << 3 | 2, main.put(0_u32));
    assert_eq!(call!(main, timer_create(init_clock as u64, 0, timer)), Ok(0));
    let in_a_second = main.put([0_u64, 0, 1, 0]);
    assert_eq!(call!(main, timer_settime(main.get(timer), 0, in_a_second, 0)), Ok(0));
    assert!(start!(main, pause()).blocks());
    assert!(main.next_event() > main.now() + Span::from_secs(5));
}

#[test]
fn a_fast_timer_whose_signal_was_taken_late_gives_the_next_on_time() {
    let (main, period, set) = (Thread::boot(), Span::from_micros(100), [1_u64 << (SIGALRM - 1)]);
    call!(main, rt_sigprocmask(SIG_BLOCK, &set, 0, 8)).unwrap();
    call!(main, timer_create(CLOCK_MONOTONIC, 0, main.put(0_u32))).unwrap();
    let start = read_clock(&main, CLOCK_MONOTONIC);
    call!(main, timer_settime(0, 0, &[timespec(period); 2])).unwrap();
    main.pass_time(Span::from_micros(420));
    call!(main, rt_sigtimedwait(&set, 0, 0, 8)).unwrap();
    let overruns = call!(main, timer_getoverrun(0)).unwrap();
    call!(main, nanosleep(&timespec(period))).unwrap();
    assert_eq!(call!(main, rt_sigtimedwait(&set, 0, &[0_u64; 2], 8)), Ok(SIGALRM.into()));
    assert!(overruns >= 3 && read_clock(&main, CLOCK_MONOTONIC) - start < period * 10);
}

#[test]
fn the_greatest_error_that_a_daemon_has_set_grows() {
    const ADJ_MAXERROR: u64 = 4;
    const TIME_ERROR: u64 = 5;
    let (main, mut timex) = (Thread::boot(), [0_u64; 26]);
    (timex[0], timex[3]) = (ADJ_MAXERROR, 7);
    assert_eq!(call!(main, adjtimex(&timex)), Ok(0));
    main.pass_time(Span::from_secs(10));
    let state = main.put([0_u64; 26]);
    assert_eq!((call!(main, adjtimex(state)), main.get(state)[3]), (Ok(0), 5007));
    main.pass_time(Span::from_secs(32_000));
    assert_eq!(call!(main, adjtimex(state)), Ok(TIME_ERROR));
}
