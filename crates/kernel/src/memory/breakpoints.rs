//! Preemption points. Each is an `int3` in every executable mapping of its file, from the start, so
//! a thread's passes through it are counted like calls and owe nothing to real time.
//!
//! When one is hit the shim has it lifted, steps the thread over the real instruction, and enters
//! the kernel, whose first chore is to put it back.

use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;

use super::mapping::Mapping;
use super::page_down;
use crate::filesystem::Node;
use crate::platform::{Backing, Platform, Protection};
use crate::prelude::*;

pub const INT3: u8 = 0xcc;

/// Stops the run if the scenario names a place in `node` that isn't code.
pub(super) fn offsets_in(kernel: &mut Kernel, node: &Node) -> Vec<u64> {
    let mut points = kernel.plan.preemption_points.clone();
    points.retain(|point| {
        let (path, file) = (node.path(), point.file.as_bytes());
        path == file || path.rsplit(|&byte| byte == b'/').next() == Some(file)
    });
    if points.is_empty() || kernel.spaces.memory_here().is_counted {
        return Vec::new();
    }
    let image = super::program::read_image(kernel, node).ok().and_then(Result::ok);
    let segments = image.map_or(Vec::new(), |image| image.segments);
    let mut offsets = Vec::new();
    for point in points {
        match segments.iter().find(|it| point.address.wrapping_sub(it.address) < it.file_bytes) {
            Some(code) if code.protection.contains(Protection::EXECUTE) => {
                offsets.push(code.offset + (point.address - code.address))
            }
            _ => kernel.stop(
                "BadPreemptionPoint",
                &format!("{} has no code at {:#x}", point.file, point.address),
            ),
        }
    }
    offsets
}

impl Mapping {
    fn breakpoints_in(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let view = self.view.iter().filter(|_| self.protection.contains(Protection::EXECUTE));
        let addresses = view
            .flat_map(|view| view.breakpoints.iter().map(|offset| offset.wrapping_sub(view.shift)));
        addresses.filter(move |address| range.contains(address))
    }

    pub(super) fn plant_breakpoints(&self, platform: &dyn Platform, range: Range<u64>) {
        self.breakpoints_in(range).for_each(|address| self.poke(platform, address, INT3));
    }

    pub(crate) fn poke(&self, platform: &dyn Platform, address: u64, byte: u8) {
        let page = page_down(address)..page_down(address) + PAGE_BYTES;
        platform.protect(page.clone(), Protection::READ | Protection::WRITE);
        platform.write(address, &[byte]).expect("the page is writable");
        platform.protect(page, self.protection);
    }
}

impl Kernel {
    /// Returns false if the `int3` at `address` is the program's own.
    pub fn lift_breakpoint(&mut self, address: u64) -> bool {
        let mapping = match self.spaces.memory_here().at(address) {
            Some((_, mapping)) if mapping.breakpoints_in(address..address + 1).count() > 0 => {
                mapping.clone()
            }
            _ => return false,
        };
        let mut original = [0];
        match mapping.backing_at(address) {
            Backing::Input { offset } => self.platform.read_input(offset, &mut original),
            Backing::Store { offset, .. } => self.platform.read_store(offset, &mut original),
            Backing::Zero => {}
        }
        mapping.poke(self.platform, address, original[0]);
        self.spaces
            .do_in(self.spaces.here(), move |kernel| mapping.poke(kernel.platform, address, INT3));
        true
    }
}
