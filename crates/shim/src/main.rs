//! The program that every guest process starts as, with the kernel linked into it.
//!
//! The shim decides nothing. It takes the processor from a guest ([`gate`], [`trap`]), asks the
//! kernel what is next, and does that ([`host`]); and it gives the kernel real memory and a way
//! to the engine ([`platform`]). [`process`] says where its state is.

#![no_std]
#![no_main]
#![allow(unsafe_code)]

extern crate alloc;

mod budget;
mod bytes;
mod cause;
mod counted;
#[cfg(feature = "counting")]
mod counters;
mod coverage;
mod cycle;
mod debug;
mod displaced;
mod disturb;
mod doorbell;
mod extended_state;
mod far_return;
mod filter;
mod first_stores;
mod gate;
mod generated;
mod guard;
mod heap;
mod host;
mod launch;
mod linux;
mod mailbox;
mod memory_file;
mod merging;
mod meter;
mod mirrors;
mod missed_ticks;
mod pack;
mod parking;
mod place;
mod platform;
mod prefetch;
mod process;
mod profiler;
mod saved_registers;
mod snapshot;
mod space;
mod stepper;
mod tidying;
mod trap;
mod watchdog;

#[panic_handler]
fn panic(info: &core::panic::PanicInfo<'_>) -> ! {
    linux::fail(format_args!("a bug in Tidelock, or a guest's wild write: {info}"))
}

/// The precompiled `alloc` refers to these. Nothing here unwinds.
#[unsafe(no_mangle)]
extern "C" fn rust_eh_personality() {}

#[unsafe(export_name = "_Unwind_Resume")]
extern "C" fn unwind_resume() {}
