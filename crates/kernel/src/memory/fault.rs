//! Page faults, as Linux would see them. The real process differs from our list in two ways: its
//! stacks don't grow, and its pages past the end of a file are merely inaccessible.

use linux_raw_sys::general::{BUS_ADRERR, SEGV_ACCERR, SEGV_MAPERR, SIGBUS, SIGSEGV};
use tidelock_protocol::layout::PAGE_BYTES;

use super::growth::grow_stack;
use super::page_down;
use crate::filesystem::room::Supply;
use crate::platform::{Exception, Protection};
use crate::prelude::*;

pub enum Fault {
    /// The instruction will work now.
    Resolved,
    Signal(Exception),
    /// A `disk_full` fault has refused the page its block.
    Injected(Exception),
}

pub fn examine_fault(kernel: &mut Kernel, exception: Exception) -> Fault {
    if exception.trap_number != Exception::PAGE_FAULT {
        return Fault::Signal(exception);
    }
    // Linux looks for the page before a fetch is refused, so there a fetch is like a read.
    let access = match exception.error_code {
        code if code & Exception::WRITE != 0 => Protection::WRITE,
        _ => Protection::READ,
    };
    let (supply, page) = (Supply::now(kernel), page_down(exception.address));
    let raising = |signal: u32, code: u32| Exception {
        signal: signal as i32,
        code: code as i32,
        ..exception
    };
    let (signal, code) = match kernel.spaces.memory_here().at(exception.address) {
        Some((pages, mapping))
            if mapping.protection.in_effect().contains(access)
                && (page >= mapping.end_of_source(pages)
                    || mapping.lacks_room(&supply, &(page..page + PAGE_BYTES), access)) =>
        {
            let is_injected = page < mapping.end_of_source(pages)
                && mapping.dentry().is_some_and(|file| supply.is_struck(file));
            if is_injected {
                return Fault::Injected(raising(SIGBUS, BUS_ADRERR));
            }
            (SIGBUS, BUS_ADRERR)
        }
        Some(_) => (SIGSEGV, SEGV_ACCERR),
        None => match grow_stack(kernel, page) {
            Some(()) => return Fault::Resolved,
            None => (SIGSEGV, SEGV_MAPERR),
        },
    };
    Fault::Signal(raising(signal, code))
}
