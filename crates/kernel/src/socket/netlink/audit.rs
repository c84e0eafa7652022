//! Audit netlink, as on a Linux where auditing is off. Every program that logs a user in reports
//! here, and is acknowledged.

use linux_raw_sys::general::{CAP_AUDIT_CONTROL, CAP_AUDIT_WRITE};

use super::wire::{Record, Request};
use crate::prelude::*;

pub fn answer(kernel: &mut Kernel, request: &Request) -> Result<Vec<Record>> {
    // `AUDIT_USER`, and the two ranges of types that are set aside for programs.
    let is_report = matches!(request.kind(), 1005 | 1100..1200 | 2100..3000);
    let needed = if is_report { CAP_AUDIT_WRITE } else { CAP_AUDIT_CONTROL };
    match is_report {
        _ if !kernel.credentials().can(needed) => Err(Errno::EPERM.into()),
        true => Ok(Vec::new()),
        false => {
            Err(Error::unsupported(format!("sendmsg:AUDIT_{}", request.kind()), Errno::EINVAL))
        }
    }
}
