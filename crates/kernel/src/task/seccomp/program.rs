//! Classic BPF, as far as `seccomp` allows it, and with the loads that a socket's filter has besides. A program is decoded once, which also checks it.

use crate::prelude::*;

/// `struct sock_filter`.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
pub struct SockFilter {
    code: u16,
    if_true: u8,
    if_false: u8,
    constant: u32,
}

/// `struct seccomp_data`, in words.
pub type Data = [u32; 16];

/// The registers and the scratch memory, as places in one array.
const ACCUMULATOR: usize = 16;
const INDEX: usize = 17;

#[derive(Clone, Copy)]
enum Operand {
    Constant(u32),
    Place(usize),
    Data(usize),
    /// So many bytes of a packet, at an offset to which the index register may be added.
    Packet {
        bytes: usize,
        offset: u32,
        is_indexed: bool,
    },
    PacketLength,
}

enum Instruction {
    Move {
        to: usize,
        from: Operand,
    },
    /// No result, as of a division by zero, ends the program with zero.
    Compute(fn(u32, u32) -> Option<u32>, Operand),
    Branch(fn(u32, u32) -> bool, Operand, [u32; 2]),
    Return(Operand),
}

pub struct Program(Vec<Instruction>);

impl Program {
    pub fn decode(code: &[SockFilter]) -> Option<Self> {
        Self::decode_by(code, SockFilter::decode)
    }

    pub fn decode_for_packets(code: &[SockFilter]) -> Option<Self> {
        Self::decode_by(code, |encoded| encoded.decode_packet_load().or_else(|| encoded.decode()))
    }

    fn decode_by(
        code: &[SockFilter],
        decode: fn(SockFilter) -> Option<Instruction>,
    ) -> Option<Self> {
        let decoded = (1..).zip(code).map(|(next, &encoded)| {
            decode(encoded).filter(|instruction| match instruction {
                Instruction::Branch(_, _, skips) => {
                    skips.iter().all(|&skip| next + (skip as usize) < code.len())
                }
                Instruction::Return(_) => true,
                _ => next < code.len(),
            })
        });
        decoded
            .collect::<Option<_>>()
            .map(Self)
            .filter(|it| !code.is_empty() && it.stores_before_it_loads())
    }

    /// Whether that holds of the scratch memory on every path. Jumps only go forwards.
    fn stores_before_it_loads(&self) -> bool {
        let (mut on_arrival, mut stored) =
            (vec![u32::MAX; self.0.len()], 1 << ACCUMULATOR | 1 << INDEX);
        for (place, instruction) in self.0.iter().enumerate() {
            stored &= on_arrival[place];
            match *instruction {
                Instruction::Move { from: Operand::Place(from), .. } if stored >> from & 1 == 0 => {
                    return false;
                }
                Instruction::Move { to, .. } => stored |= 1 << to,
                Instruction::Branch(_, _, skips) => {
                    skips
                        .into_iter()
                        .for_each(|skip| on_arrival[place + 1 + skip as usize] &= stored);
                    stored = u32::MAX;
                }
                _ => {}
            }
        }
        true
    }

    pub fn length(&self) -> usize {
        self.0.len()
    }

    pub fn run(&self, data: &Data) -> u32 {
        self.evaluate(data, &[]).unwrap_or(0)
    }

    /// Returns how many bytes of the packet to keep.
    pub fn run_on_packet(&self, packet: &[u8]) -> u32 {
        self.evaluate(&Data::default(), packet).unwrap_or(0)
    }

    /// `None` if an operation has no result, or a load lies outside the packet.
    fn evaluate(&self, data: &Data, packet: &[u8]) -> Option<u32> {
        let (mut places, mut next) = ([0; INDEX + 1], 0);
        loop {
            let value = |operand| match operand {
                Operand::Constant(constant) => Some(constant),
                Operand::Place(place) => Some(places[place]),
                Operand::Data(word) => Some(data[word]),
                Operand::Packet { bytes, offset, is_indexed } => {
                    let start =
                        offset.wrapping_add(if is_indexed { places[INDEX] } else { 0 }) as usize;
                    let loaded = packet.get(start..start + bytes)?;
                    Some(loaded.iter().fold(0, |high, &byte| high << 8 | u32::from(byte)))
                }
                Operand::PacketLength => Some(packet.len() as u32),
            };
            next += 1;
            match self.0[next - 1] {
                Instruction::Move { to, from } => places[to] = value(from)?,
                Instruction::Compute(operation, operand) => {
                    places[ACCUMULATOR] = operation(places[ACCUMULATOR], value(operand)?)?;
                }
                Instruction::Branch(test, operand, skips) => {
                    next += skips[usize::from(test(places[ACCUMULATOR], value(operand)?))] as usize;
                }
                Instruction::Return(operand) => return value(operand),
            }
        }
    }
}

impl SockFilter {
    fn decode_packet_load(self) -> Option<Instruction> {
        let (to, from) = match self.code {
            0x20 | 0x28 | 0x30 | 0x40 | 0x48 | 0x50 => {
                let (bytes, is_indexed) = (4 >> (self.code >> 3 & 3), self.code >= 0x40);
                (ACCUMULATOR, Operand::Packet { bytes, offset: self.constant, is_indexed })
            }
            0x80 => (ACCUMULATOR, Operand::PacketLength),
            0x81 => (INDEX, Operand::PacketLength),
            _ => return None,
        };
        Some(Instruction::Move { to, from })
    }

    fn decode(self) -> Option<Instruction> {
        use Instruction::{Branch, Compute, Move, Return};
        use Operand::{Constant, Place};
        let Self { code, constant, .. } = self;
        let scratch = Some(constant as usize).filter(|&place| place < ACCUMULATOR);
        let register = if code & 1 == 0 { ACCUMULATOR } else { INDEX };
        let operand = if code & 8 == 0 { Constant(constant) } else { Place(INDEX) };
        Some(match code {
            0x00 | 0x01 => Move { to: register, from: Constant(constant) },
            0x20 if constant % 4 == 0 && constant < 64 => {
                Move { to: register, from: Operand::Data(constant as usize / 4) }
            }
            0x60 | 0x61 => Move { to: register, from: Place(scratch?) },
            0x80 | 0x81 => Move { to: register, from: Constant(size_of::<Data>() as u32) },
            0x02 | 0x03 => Move { to: scratch?, from: Place(register) },
            0x07 => Move { to: INDEX, from: Place(ACCUMULATOR) },
            0x87 => Move { to: ACCUMULATOR, from: Place(INDEX) },
            0x06 => Return(Constant(constant)),
            0x16 => Return(Place(ACCUMULATOR)),
            0x05 => Branch(|_, _| true, operand, [constant; 2]),
            0x34 if constant == 0 => return None,
            0x64 | 0x74 if constant >= 32 => return None,
            _ if code & 7 == 4 => Compute(operation(code)?, operand),
            _ => Branch(test(code)?, operand, [self.if_false.into(), self.if_true.into()]),
        })
    }
}

fn operation(code: u16) -> Option<fn(u32, u32) -> Option<u32>> {
    Some(match code & !8 {
        0x04 => |left, right| Some(left.wrapping_add(right)),
        0x14 => |left, right| Some(left.wrapping_sub(right)),
        0x24 => |left, right| Some(left.wrapping_mul(right)),
        0x34 => u32::checked_div,
        0x44 => |left, right| Some(left | right),
        0x54 => |left, right| Some(left & right),
        0x64 => |left, right| Some(left.wrapping_shl(right)),
        0x74 => |left, right| Some(left.wrapping_shr(right)),
        0x84 => |left, _| Some(left.wrapping_neg()),
        0xa4 => |left, right| Some(left ^ right),
        _ => return None,
    })
}

fn test(code: u16) -> Option<fn(u32, u32) -> bool> {
    Some(match code & !8 {
        0x15 => |left, right| left == right,
        0x25 => |left, right| left > right,
        0x35 => |left, right| left >= right,
        0x45 => |left, right| left & right != 0,
        _ => return None,
    })
}
