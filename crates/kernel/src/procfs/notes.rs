//! The entries of `/proc/PID` for a process's [`Notes`].

use linux_raw_sys::general::{CAP_AUDIT_CONTROL, CAP_SYS_NICE, CAP_SYS_RESOURCE};

use super::Shape::{self, Control, Mode};
use super::{Subject, line};
use crate::memory::{HOST_BYTES, oom_badness};
use crate::prelude::*;
use crate::task::{Notes, Scheduling};

const MAX_ADJUSTMENT: i32 = 1000;
/// `oom_adj` shows the same setting, on a scale from minus this up to 15.
const OLD_SCALE: i32 = 17;

pub const OOM_SCORE_ADJ: Shape = Control(
    |kernel, subject| line(notes(kernel, subject)?.oom_adjustment),
    |kernel, subject, text| adjust(kernel, subject, integer(text)?),
);

pub const OOM_ADJ: Shape = Control(
    |kernel, subject| {
        line((notes(kernel, subject)?.oom_adjustment * OLD_SCALE / MAX_ADJUSTMENT).min(15))
    },
    |kernel, subject, text| match integer(text)? {
        15 => adjust(kernel, subject, MAX_ADJUSTMENT),
        old @ -17..15 => adjust(kernel, subject, old * MAX_ADJUSTMENT / OLD_SCALE),
        _ => Err(Errno::EINVAL.into()),
    },
);

pub fn oom_score(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let adjustment = notes(kernel, subject)?.oom_adjustment;
    let memory = subject.memory(kernel).ok();
    let badness = memory.and_then(|memory| oom_badness(memory.committed_bytes(), adjustment));
    line(badness.map_or(0, |badness| (1000 + badness * 1000 / HOST_BYTES as i64) * 2 / 3))
}

pub const CORE_DUMP_FILTER: Shape = Control(
    |kernel, subject| match subject.living(kernel) {
        Err(Errno::ENOENT) => Ok(Vec::new()),
        _ => line(format_args!("{:08x}", notes(kernel, subject)?.core_dump_filter)),
    },
    |kernel, subject, text| {
        notes(kernel, subject)?.core_dump_filter = integer::<u32>(text)? & 0x1ff;
        Ok(())
    },
);

pub const LOGIN_UID: Shape = Control(
    |kernel, subject| Ok(format!("{}", notes(kernel, subject)?.login_uid).into()),
    |kernel, subject, text| {
        let is_set = notes(kernel, subject)?.login_uid != u32::MAX;
        if subject.pid != kernel.pid() || is_set && !kernel.credentials().can(CAP_AUDIT_CONTROL) {
            return Err(Errno::EPERM.into());
        }
        notes(kernel, subject)?.login_uid = integer(text)?;
        Ok(())
    },
);

pub const TIMER_SLACK: Shape = Mode(
    0o666,
    &Control(
        |kernel, subject| line(scheduling(kernel, subject)?.timer_slack_ns),
        |kernel, subject, text| {
            let slack_ns = integer(text)?;
            kernel.tasks.note_timer_slack();
            let it = scheduling(kernel, subject)?;
            it.timer_slack_ns = if slack_ns == 0 { it.default_timer_slack_ns } else { slack_ns };
            Ok(())
        },
    ),
);

fn scheduling(kernel: &mut Kernel, subject: Subject) -> Result<&mut Scheduling, Errno> {
    subject.thread(kernel)?;
    if subject.tid != kernel.tid() {
        kernel.credentials().require(CAP_SYS_NICE)?;
    }
    Ok(&mut kernel.thread_of(subject.tid).scheduling)
}

fn notes(kernel: &mut Kernel, subject: Subject) -> Result<&mut Notes, Errno> {
    let pid = subject.pid.max(Pid::INIT);
    if kernel.tasks.exists(pid) { Ok(&mut kernel.process_of(pid).notes) } else { Err(Errno::ESRCH) }
}

fn adjust(kernel: &mut Kernel, subject: Subject, adjustment: i32) -> Result<()> {
    let is_privileged = kernel.credentials().can(CAP_SYS_RESOURCE);
    let notes = notes(kernel, subject)?;
    if !(-MAX_ADJUSTMENT..=MAX_ADJUSTMENT).contains(&adjustment) {
        return Err(Errno::EINVAL.into());
    } else if is_privileged {
        notes.min_oom_adjustment = adjustment;
    } else if adjustment < notes.min_oom_adjustment {
        return Err(Errno::EACCES.into());
    }
    notes.oom_adjustment = adjustment;
    Ok(())
}

/// In C's notation.
fn integer<T: TryFrom<i64>>(text: &[u8]) -> Result<T, Errno> {
    let text =
        str::from_utf8(crate::user::text_of(text).trim_ascii()).map_err(|_| Errno::EINVAL)?;
    let value = match text.strip_prefix("0x") {
        Some(digits) => i64::from_str_radix(digits, 16),
        None => i64::from_str_radix(text, if text.starts_with('0') { 8 } else { 10 }),
    };
    value.map_err(|_| Errno::EINVAL)?.try_into().map_err(|_| Errno::ERANGE)
}
