//! The ioctls of a terminal. Both sides have one set of settings, and no line ever needs draining.

use core::mem::offset_of;

use linux_raw_sys::general::{
    self, CREAD, CS8, CSIZE, ECHOPRT, EXTPROC, IXON, O_CLOEXEC, PARENB, TCIFLUSH, TCIOFLUSH,
    TCOFLUSH, TCOOFF, TCOON,
};
use linux_raw_sys::ioctl::*;
use tidelock_protocol::constants::{IOCTLS, feature};

use super::Terminal;
use super::discipline::LineDiscipline;
use super::discipline::Termios;
use crate::filesystem::OpenHow;
use crate::prelude::*;
use crate::signal::Signal;
use crate::user::UserMemory;

// What a master in packet mode is told of.
const TIOCPKT_FLUSHREAD: u8 = general::TIOCPKT_FLUSHREAD as u8;
const TIOCPKT_FLUSHWRITE: u8 = general::TIOCPKT_FLUSHWRITE as u8;
const TIOCPKT_STOP: u8 = general::TIOCPKT_STOP as u8;
const TIOCPKT_START: u8 = general::TIOCPKT_START as u8;
const TIOCPKT_NOSTOP: u8 = general::TIOCPKT_NOSTOP as u8;
const TIOCPKT_DOSTOP: u8 = general::TIOCPKT_DOSTOP as u8;

/// The letter that the numbers of terminal ioctls carry in their second byte.
const FAMILY: u32 = b'T' as u32;

fn answer(user: &UserMemory, address: u64, value: u32) -> SyscallResult {
    user.write(UserPtr::new(address), &value)?;
    Ok(0)
}

fn number_at(user: &UserMemory, address: u64) -> Result<i32> {
    Ok(user.read(UserPtr::new(address))?)
}

impl Terminal {
    pub(super) fn control_master(
        &self,
        kernel: &mut Kernel,
        request: u32,
        argument: u64,
    ) -> SyscallResult {
        let control = self.control.get();
        match request {
            TIOCGPTN => return answer(&kernel.user, argument, self.number),
            TIOCGPTLCK => return answer(&kernel.user, argument, self.is_locked.get().into()),
            TIOCGPKT => {
                return answer(&kernel.user, argument, self.packet_status.get().is_some().into());
            }
            FIONREAD => {
                return answer(
                    &kernel.user,
                    argument,
                    self.discipline.borrow().screen.output.len() as u32,
                );
            }
            TIOCGPGRP => {
                return answer(
                    &kernel.user,
                    argument,
                    kernel.view().show(control.map_or(0, |control| control.foreground.0)),
                );
            }
            TIOCGSID => {
                return answer(
                    &kernel.user,
                    argument,
                    kernel.view().show(control.ok_or(Errno::ENOTTY)?.session.0),
                );
            }
            TIOCGPTPEER => return self.open_peer(kernel, argument as u32),
            TIOCSPTLCK => self.is_locked.set(number_at(&kernel.user, argument)? != 0),
            TIOCPKT => {
                self.packet_status.set((number_at(&kernel.user, argument)? != 0).then_some(0))
            }
            TIOCSIG => match Signal::new(argument as i32)? {
                signal @ (Signal::SIGINT | Signal::SIGQUIT | Signal::SIGTSTP) => {
                    self.signal_foreground(kernel, signal)
                }
                _ => return Err(Errno::EINVAL.into()),
            },
            TCFLSH if argument > TCIOFLUSH.into() => return Err(Errno::EINVAL.into()),
            TCFLSH if argument == TCOFLUSH.into() => {}
            TCFLSH => {
                self.discipline.borrow_mut().screen.output.clear();
                self.announce(kernel);
            }
            _ => return self.control_either(kernel, request, argument),
        }
        Ok(0)
    }

    pub(super) fn control_slave(
        &self,
        kernel: &mut Kernel,
        request: u32,
        argument: u64,
    ) -> SyscallResult {
        if self.is_hung_up.get() {
            return Err(Errno::EIO.into());
        }
        let control = self.callers_control(kernel.process()).ok_or(Errno::ENOTTY);
        match (request, argument as u32) {
            (FIONREAD, _) => {
                return answer(
                    &kernel.user,
                    argument,
                    self.discipline.borrow().input_bytes() as u32,
                );
            }
            (TIOCGPGRP, _) => {
                return answer(&kernel.user, argument, kernel.view().show(control?.foreground.0));
            }
            (TIOCGSID, _) => {
                return answer(&kernel.user, argument, kernel.view().show(control?.session.0));
            }
            (
                TIOCGPTN | TIOCGPTLCK | TIOCSPTLCK | TIOCPKT | TIOCGPKT | TIOCSIG | TIOCGPTPEER,
                _,
            ) => return Err(Errno::ENOTTY.into()),
            (TIOCSCTTY, force) => self.take_control(kernel, force == 1)?,
            (TIOCNOTTY, _) => control.map(|_| self.give_up_control(kernel))?,
            (TCFLSH, TCIFLUSH) => self.flush(TIOCPKT_FLUSHREAD),
            (TCFLSH, TCOFLUSH) => self.flush(TIOCPKT_FLUSHWRITE),
            (TCFLSH, TCIOFLUSH) => self.flush(TIOCPKT_FLUSHREAD | TIOCPKT_FLUSHWRITE),
            (TCFLSH, _) | (TCXONC, 4..) => return Err(Errno::EINVAL.into()),
            (TCXONC, action @ (TCOOFF | TCOON)) => {
                self.reporting_flow(|discipline| discipline.set_suspended(action == TCOOFF));
            }
            (TCXONC, action) => self.send_flow_key(action),
            _ => return self.control_either(kernel, request, argument),
        }
        self.announce(kernel);
        Ok(0)
    }

    fn control_either(&self, kernel: &mut Kernel, request: u32, argument: u64) -> SyscallResult {
        let has_speeds = matches!(request, TCGETS2 | TCSETS2 | TCSETSW2 | TCSETSF2);
        let settings_bytes =
            if has_speeds { size_of::<Termios>() } else { offset_of!(Termios, speeds) };
        let mut settings = self.discipline.borrow().settings();
        match request {
            TCGETS | TCGETS2 => {
                kernel.user.write_bytes(argument, &settings.as_bytes()[..settings_bytes])?
            }
            TCSETS | TCSETSW | TCSETSF | TCSETS2 | TCSETSW2 | TCSETSF2 => {
                self.require_foreground(kernel, Signal::SIGTTOU)?;
                kernel.user.read_bytes(argument, &mut settings.as_mut_bytes()[..settings_bytes])?;
                self.configure(settings, matches!(request, TCSETSF | TCSETSF2))?;
                self.announce(kernel);
                // Linux wakes whoever sleeps on the terminal, even if nothing has become ready.
                for tid in kernel.waits.threads(self.slave_channel).collect::<Vec<_>>() {
                    kernel.wake(tid);
                }
            }
            TIOCGWINSZ => kernel.user.write(UserPtr::new(argument), &self.window.get())?,
            TIOCSWINSZ => {
                let window = kernel.user.read(UserPtr::new(argument))?;
                self.resize(kernel, window);
            }
            TIOCSPGRP => {
                self.require_foreground(kernel, Signal::SIGTTOU)?;
                self.set_foreground(kernel, number_at(&kernel.user, argument)?)?;
            }
            TIOCOUTQ | TIOCGETD | TIOCGEXCL => return answer(&kernel.user, argument, 0),
            TCSBRK | TCSBRKP | TIOCSBRK | TIOCCBRK | TIOCNXCL => {}
            // A pseudo-terminal has no modem.
            TIOCMGET | TIOCMSET | TIOCMBIS | TIOCMBIC | TIOCGSERIAL | TIOCSSERIAL => {
                return Err(Errno::ENOTTY.into());
            }
            _ if (request >> 8) & 0xff == FAMILY => {
                return Err(Error::unsupported(feature("ioctl", IOCTLS, request), Errno::ENOTTY));
            }
            _ => return Err(Errno::ENOTTY.into()),
        }
        Ok(0)
    }

    fn configure(&self, mut settings: Termios, flushes: bool) -> Result<()> {
        if settings.has(EXTPROC) {
            return Err(Error::unsupported("ioctl:EXTPROC", Errno::EINVAL));
        }
        if settings.has(ECHOPRT) {
            return Err(Error::unsupported("ioctl:ECHOPRT", Errno::EINVAL));
        }
        if flushes {
            self.flush(TIOCPKT_FLUSHREAD);
        }
        if (self.discipline.borrow().settings().input ^ settings.input) & IXON != 0 {
            self.report(if settings.input & IXON != 0 { TIOCPKT_DOSTOP } else { TIOCPKT_NOSTOP });
        }
        settings.control = (settings.control & !(CSIZE | PARENB)) | CS8 | CREAD;
        self.reporting_flow(|discipline| discipline.configure(settings));
        Ok(())
    }

    /// Output reaches the master at once, so there is never any to flush.
    fn flush(&self, queues: u8) {
        if queues & TIOCPKT_FLUSHREAD != 0 {
            self.discipline.borrow_mut().flush_input();
        }
        self.report(queues);
    }

    fn report(&self, change: u8) {
        let opposite = match change {
            TIOCPKT_STOP | TIOCPKT_START => TIOCPKT_STOP | TIOCPKT_START,
            TIOCPKT_NOSTOP | TIOCPKT_DOSTOP => TIOCPKT_NOSTOP | TIOCPKT_DOSTOP,
            _ => 0,
        };
        self.packet_status.update(|status| status.map(|status| status & !opposite | change));
    }

    /// Makes a `change`, and reports it if it stops or starts the output.
    fn reporting_flow<T>(&self, change: impl FnOnce(&mut LineDiscipline) -> T) -> T {
        let mut discipline = self.discipline.borrow_mut();
        let was_flowing = discipline.is_flowing();
        let result = change(&mut discipline);
        if discipline.is_flowing() != was_flowing {
            self.report(if was_flowing { TIOCPKT_STOP } else { TIOCPKT_START });
        }
        result
    }

    /// A byte from the keyboard. Returns the signal that it raises.
    pub(super) fn receive(&self, byte: u8) -> Option<Signal> {
        let signal = self.reporting_flow(|discipline| discipline.receive(byte));
        if signal.is_some() && !self.discipline.borrow().settings().has(general::NOFLSH) {
            self.report(TIOCPKT_FLUSHREAD | TIOCPKT_FLUSHWRITE);
        }
        signal
    }

    fn send_flow_key(&self, action: u32) {
        use linux_raw_sys::general::{TCIOFF, VSTART, VSTOP};
        let mut discipline = self.discipline.borrow_mut();
        let key =
            discipline.settings().keys[if action == TCIOFF { VSTOP } else { VSTART } as usize];
        if key != 0 && discipline.takes_flow_key() {
            discipline.screen.output.push_back(key);
            // Linux starts the output for this key, and stops it again.
            if !discipline.is_flowing() {
                self.report(TIOCPKT_STOP);
            }
        }
    }

    fn open_peer(&self, kernel: &mut Kernel, flags: u32) -> SyscallResult {
        let path = format!("/dev/pts/{}", self.number);
        let file =
            OpenHow::with_flags(flags).open(kernel, Fd::WORKING_DIRECTORY, path.as_bytes())?;
        Ok(kernel.install(file, flags & O_CLOEXEC != 0)?.0 as u64)
    }
}
