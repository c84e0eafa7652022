//! Where the current thread is, as lines of `file+offset`, innermost first.
//!
//! Few programs keep frame pointers, so the stack is searched for words that point just past a
//! call instruction. That misses no frame, and may show one that has returned.

use core::fmt::Write;

use crate::memory;
use crate::prelude::*;

const MOST_FRAMES: usize = 32;
const SEARCHED_BYTES: u64 = 64 << 10;

pub fn capture(kernel: &mut Kernel) -> String {
    let registers = kernel.context().registers;
    let words = (0..SEARCHED_BYTES).step_by(8).map_while(|offset| {
        let mut word = 0_u64;
        kernel
            .user
            .peek(registers.rsp.wrapping_add(offset), word.as_mut_bytes())
            .ok()
            .map(|()| word)
    });
    let returns: Vec<u64> = words.filter(|&word| follows_call(kernel, word)).collect();

    let mut text = String::new();
    let places =
        [registers.rip].into_iter().chain(returns).filter_map(|it| memory::locate(kernel, it));
    for (path, offset) in places.take(MOST_FRAMES) {
        let _never_fails = writeln!(text, "{}+{offset:#x}", String::from_utf8_lossy(&path));
    }
    text
}

fn follows_call(kernel: &Kernel, address: u64) -> bool {
    const DIRECT: u8 = 0xe8;
    const INDIRECT: u8 = 0xff;
    let mut code = [0; 7];
    let is_indirect = |pair: &[u8]| pair[0] == INDIRECT && pair[1] >> 3 & 7 == 2;
    kernel.user.peek(address.wrapping_sub(code.len() as u64), &mut code).is_ok()
        && (code[2] == DIRECT || code.windows(2).any(is_indirect))
}
