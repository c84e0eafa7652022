//! The x87 unit's transcendental instructions, whose last bits each vendor computes in its own way.
//! Ours are worked out to over 100 bits, and then rounded. Its saves are here too.

use tidelock_protocol::xsave::{AREA_BYTES, X87_REGISTERS};

use super::real::Real;
use crate::prelude::*;

/// Each is `D9` and this byte.
const F2XM1: u8 = 0xf0;
const FYL2X: u8 = 0xf1;
const FPTAN: u8 = 0xf2;
const FPATAN: u8 = 0xf3;
const FYL2XP1: u8 = 0xf9;
const FSINCOS: u8 = 0xfb;
const FSIN: u8 = 0xfe;
const FCOS: u8 = 0xff;
pub const OPCODES: [u8; 8] = [F2XM1, FYL2X, FPTAN, FPATAN, FYL2XP1, FSINCOS, FSIN, FCOS];

// Bits of the status word.
const INVALID: u16 = 1;
const ZERO_DIVIDE: u16 = 1 << 2;
const OVERFLOW: u16 = 1 << 3;
const UNDERFLOW: u16 = 1 << 4;
const INEXACT: u16 = 1 << 5;
const EXCEPTIONS: u16 = 0x3f;
const STACK_FAULT: u16 = 1 << 6;
const PENDING: u16 = 1 << 7 | 1 << 15;
const C1: u16 = 1 << 9;
const OUT_OF_RANGE: u16 = 1 << 10;
const TOP_AT: u32 = 11;

// The parts of a register's 80 bits.
const SIGN: u128 = 1 << 79;
const MAX_EXPONENT: i32 = 0x7fff;
const BIAS: i32 = 0x3fff;
const INTEGER: u128 = 1 << 63;
const QUIET: u128 = 1 << 62;
const INFINITY: u128 = (MAX_EXPONENT as u128) << 64 | INTEGER;
const INDEFINITE: u128 = SIGN | INFINITY | QUIET;

struct Unit {
    control: u16,
    status: u16,
    /// A bit for each register that is in use, from the top of the stack on.
    tags: u8,
    stack: [u128; 8],
}

pub fn transcend(state: &mut [u8; AREA_BYTES], opcode: u8) {
    let [control, status] = [0, 2].map(|at| u16::from_le_bytes([state[at], state[at + 1]]));
    let top = |status: u16| u32::from(status >> TOP_AT & 7);
    let tags = state[4].rotate_right(top(status));
    let takes_angle = matches!(opcode, FPTAN | FSINCOS | FSIN | FCOS);
    let defined = if takes_angle { C1 | OUT_OF_RANGE } else { C1 };
    let mut unit = Unit { control, status: status & !defined, tags, stack: [0; 8] };
    unit.stack.as_mut_bytes().copy_from_slice(&state[X87_REGISTERS]);
    unit.execute(opcode);
    if unit.status & !control & EXCEPTIONS != 0 {
        unit.status |= PENDING;
    }
    state[2..4].copy_from_slice(&unit.status.to_le_bytes());
    state[4] = unit.tags.rotate_left(top(unit.status));
    state[X87_REGISTERS].copy_from_slice(unit.stack.as_bytes());
}

/// What `fnstenv` or `fnsave` stores. The addresses of the last instruction and its operand are zero:
/// a real processor may forget them at any interrupt.
pub fn save(state: &mut [u8; AREA_BYTES], is_short: bool, with_registers: bool) -> Vec<u8> {
    const INITIAL_CONTROL: u16 = 0x37f;
    const RESERVED: u32 = 0xffff_0000;
    let [control, status] = [0, 2].map(|at| u16::from_le_bytes([state[at], state[at + 1]]));
    let (top, mut stack) = (usize::from(status >> TOP_AT & 7), [0_u128; 8]);
    stack.as_mut_bytes().copy_from_slice(&state[X87_REGISTERS]);
    let tag_of = |register: usize| match stack[(register + 8 - top) % 8] & !SIGN {
        _ if state[4] >> register & 1 == 0 => 3,
        0 => 1,
        bits if bits & INTEGER != 0 && (1..MAX_EXPONENT).contains(&((bits >> 64) as i32)) => 0,
        _ => 2,
    };
    let tags = (0..8).rfold(0, |tags, register| tags << 2 | tag_of(register));
    let [first, second, third] = [control, status, tags].map(|it| RESERVED | u32::from(it));
    let words = [first, second, third, 0, 0, 0, RESERVED].map(u32::to_le_bytes);
    let mut image = words.each_ref().map(|word| &word[..if is_short { 2 } else { 4 }]).concat();
    let mut after = [control | EXCEPTIONS, status & !PENDING];
    if with_registers {
        image.extend(stack.iter().flat_map(|register| &register.as_bytes()[..10]));
        (after, state[4]) = ([INITIAL_CONTROL, 0], 0);
        state[X87_REGISTERS].rotate_right(16 * top);
    }
    state[..4].copy_from_slice(after.as_bytes());
    image
}

impl Unit {
    fn execute(&mut self, opcode: u8) {
        let (pops, pushes) =
            (matches!(opcode, FYL2X | FYL2XP1 | FPATAN), matches!(opcode, FPTAN | FSINCOS));
        let operands = match (self.operand(0), self.operand(pops.into())) {
            _ if pushes && self.tags & 0x80 != 0 => Err(self.invalid(STACK_FAULT | C1)),
            (Ok(x), Ok(y)) => Ok((x, y)),
            (Err(one), Err(other)) => Err(if one & !SIGN < other & !SIGN { other } else { one }),
            (Err(result), _) | (_, Err(result)) => Err(result),
        };
        let results = operands.and_then(|(x, y)| {
            let is_exact = x.is_infinite() || y.is_infinite() || x.whole == 0;
            Ok(self
                .compute(opcode, x, y)?
                .map(|results| results.map(|it| self.round(it, is_exact))))
        });
        let Some([result, pushed]) = results.unwrap_or_else(|result| Some([result; 2])) else {
            self.status |= OUT_OF_RANGE;
            return;
        };
        if pops {
            self.tags &= !1;
            self.turn(1);
        }
        (self.stack[0], self.tags) = (result, self.tags | 1);
        if pushes {
            self.turn(7);
            (self.stack[0], self.tags) = (pushed, self.tags | 1);
        }
    }

    /// Moves the top of the stack on by so many registers.
    fn turn(&mut self, places: u16) {
        let top = ((self.status >> TOP_AT) + places) & 7;
        self.status = self.status & !(7 << TOP_AT) | top << TOP_AT;
        self.stack.rotate_left(places.into());
        self.tags = self.tags.rotate_right(places.into());
    }

    fn invalid(&mut self, reason: u16) -> u128 {
        self.status |= INVALID | reason;
        INDEFINITE
    }

    /// If it is no number, the error is the instruction's result.
    fn operand(&mut self, place: usize) -> Result<Real, u128> {
        let bits = self.stack[place];
        let (exponent, digits) = ((bits >> 64) as i32 & MAX_EXPONENT, bits & u128::from(u64::MAX));
        let size = match exponent {
            _ if self.tags >> place & 1 == 0 => return Err(self.invalid(STACK_FAULT)),
            1.. if digits & INTEGER == 0 => return Err(self.invalid(0)),
            MAX_EXPONENT if digits == INTEGER => Real::INFINITY,
            MAX_EXPONENT => {
                self.status |= if digits & QUIET == 0 { INVALID } else { 0 };
                return Err(bits | QUIET);
            }
            _ => Real::new(exponent.max(1) - BIAS, digits << 64),
        };
        Ok(size.signed(bits & SIGN != 0))
    }

    /// The result, and what is pushed after it. `None` for an angle that is out of range.
    fn compute(&mut self, opcode: u8, x: Real, y: Real) -> Result<Option<[Real; 2]>, u128> {
        let result = match opcode {
            F2XM1 if x.is_infinite() && x.is_negative => -Real::ONE,
            F2XM1 if x.is_larger_than(Real::ONE) => x,
            F2XM1 => x.exp2_minus_one(),
            FPATAN => y.atan2(x),
            FYL2X | FYL2XP1 => {
                let limit = if opcode == FYL2X { Real::ZERO } else { Real::ONE };
                if x.is_negative && x.is_larger_than(limit) {
                    return Err(self.invalid(0));
                }
                let log = if opcode == FYL2X { x.log2() } else { x.log2_of_one_plus() };
                if log.is_infinite() && y.whole == 0 || y.is_infinite() && log.whole == 0 {
                    return Err(self.invalid(0));
                } else if log.is_infinite() && log.is_negative && !y.is_infinite() {
                    self.status |= ZERO_DIVIDE;
                }
                y * log
            }
            _ if x.is_infinite() => return Err(self.invalid(0)),
            _ if x.exponent >= 63 => return Ok(None),
            _ => match (opcode, x.sine_and_cosine()) {
                (FSIN, (sine, _)) => sine,
                (FCOS, (_, cosine)) => cosine,
                (FSINCOS, (sine, cosine)) => return Ok(Some([sine, cosine])),
                (_, (_, cosine)) if cosine.whole == 0 => return Err(self.invalid(0)),
                (_, (sine, cosine)) => return Ok(Some([sine / cosine, Real::ONE])),
            },
        };
        Ok(Some([result; 2]))
    }

    /// A result that `is_exact` follows from a zero or an infinity, and raises no exception.
    fn round(&mut self, value: Real, is_exact: bool) -> u128 {
        const NOISE_BITS: u32 = 12;
        let sign = if value.is_negative { SIGN } else { 0 };
        // Without the error of the last bits, a result such as 1 is just that.
        let clean = Real::new(
            value.exponent + NOISE_BITS as i32,
            (value.whole >> (NOISE_BITS - 1)).div_ceil(2),
        );
        let exponent = (clean.exponent + BIAS).max(1);
        let whole = clean.whole.unbounded_shr(exponent.abs_diff(clean.exponent + BIAS));
        let (digits, rest) = (whole >> 64, whole as u64);
        let rounds_up = match (self.control >> 10 & 3, value.is_negative) {
            (0, _) => (rest, digits & 1) > (1 << 63, 0),
            (1, true) | (2, false) => rest != 0,
            _ => false,
        };
        let digits = digits + u128::from(rounds_up);
        let (exponent, digits) =
            if digits >> 64 == 0 { (exponent, digits) } else { (exponent + 1, INTEGER) };
        let (bits, raised) = match exponent {
            MAX_EXPONENT.. => (INFINITY, OVERFLOW | INEXACT),
            _ if digits & INTEGER == 0 && value.whole != 0 => (digits, UNDERFLOW | INEXACT),
            _ if digits == 0 => (0, 0),
            _ => ((exponent as u128) << 64 | digits, if rest == 0 { 0 } else { INEXACT }),
        };
        self.status |= if is_exact { raised & if rest == 0 { 0 } else { INEXACT } } else { raised };
        sign | bits
    }
}
