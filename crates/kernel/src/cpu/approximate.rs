//! `rcpps` and `rsqrtps`. The manuals ask only for 12 good bits, and each vendor gives others. Ours are
//! the exact result, rounded down.

use tidelock_protocol::xsave::{XMM, YMM_HIGH};

use super::decode::{Approximation, Operand};
use super::{Fault, locate, read};
use crate::prelude::*;

const SIGN: u32 = 1 << 31;
const INFINITY: u32 = 0xff << FRACTION_BITS;
const QUIET: u32 = 1 << (FRACTION_BITS - 1);
const FRACTION_BITS: u32 = 23;
const BIAS: i32 = 127;

type Lanes = [u32; 8];

pub fn approximate(kernel: &mut Kernel, instruction: Approximation) -> Result<(), Fault> {
    let Approximation { is_root, lanes, into, from, vex } = instruction;
    let mut source = Lanes::default();
    match from {
        Operand::Register(from) => source = vector(kernel, from.number),
        Operand::Memory(from) => {
            let address = locate(kernel, from);
            if vex.is_none() && lanes > 1 && !address.is_multiple_of(16) {
                return Err(Fault::Protection);
            }
            read(&kernel.user, address, source[..lanes].as_mut_bytes())?;
        }
    }
    let mut result = vector(kernel, vex.unwrap_or(into));
    if vex.is_some() {
        result[4..].fill(0);
    }
    for (result, &source) in result.iter_mut().zip(&source[..lanes]) {
        *result = reciprocal(source, is_root);
    }
    let state = &mut kernel.cpu_state().xsave;
    for (start, half) in halves(into).into_iter().zip(result.chunks(4)) {
        state[start..][..16].copy_from_slice(half.as_bytes());
    }
    Ok(())
}

/// Where a register's halves are in the saved state.
fn halves(number: u8) -> [usize; 2] {
    [XMM.start, YMM_HIGH.start].map(|start| start + 16 * usize::from(number))
}

fn vector(kernel: &mut Kernel, number: u8) -> Lanes {
    let (mut lanes, state) = (Lanes::default(), &kernel.cpu_state().xsave);
    for (start, half) in halves(number).into_iter().zip(lanes.chunks_mut(4)) {
        half.as_mut_bytes().copy_from_slice(&state[start..][..16]);
    }
    lanes
}

/// Of a single-precision number, or of its square root. Subnormal numbers count as zero, both ways.
fn reciprocal(bits: u32, is_root: bool) -> u32 {
    let (sign, size) = (bits & SIGN, bits & !SIGN);
    match size {
        _ if size > INFINITY => return bits | QUIET,
        _ if size >> FRACTION_BITS == 0 => return sign | INFINITY,
        _ if is_root && sign != 0 => return SIGN | INFINITY | QUIET,
        INFINITY => return sign,
        _ => {}
    }
    // The number is `whole` times 2 to the `power`, and so is the result.
    let whole = u128::from(size % (1 << FRACTION_BITS) + (1 << FRACTION_BITS));
    let power = (size >> FRACTION_BITS) as i32 - BIAS - FRACTION_BITS as i32;
    let (whole, power) = match is_root {
        true => (((1 << 100) / (whole << (power & 1))).isqrt(), -50 - (power >> 1)),
        false => ((1 << 100) / whole, -100 - power),
    };
    let fraction = (whole >> (whole.ilog2() - FRACTION_BITS)) as u32 % (1 << FRACTION_BITS);
    match power + whole.ilog2() as i32 + BIAS {
        ..=0 => sign,
        exponent => sign | (exponent as u32) << FRACTION_BITS | fraction,
    }
}
