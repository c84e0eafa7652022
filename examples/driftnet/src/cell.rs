//! The unit of the protocol: a circuit's number on this link, a command and a payload.

use std::net::SocketAddrV4;

pub const CELL_BYTES: usize = 512;
const HEADER_BYTES: usize = 5;
pub const PAYLOAD_BYTES: usize = CELL_BYTES - HEADER_BYTES;

/// An IPv4 address and a port.
const HOP_BYTES: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell<'a> {
    /// Chosen by the side that dialled the link, and never used twice.
    pub circuit: u32,
    pub message: Message<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// Forward. Opens a circuit through these further relays. Data may follow at once.
    Create { path: Vec<SocketAddrV4> },
    /// Forward, and then backward as its echo.
    Data(&'a [u8; PAYLOAD_BYTES]),
    /// Forward. The client has had this many echoes in all.
    Credit { received: u32 },
    /// Forward. The exit sends it back at once, credit or no credit.
    Probe,
    /// Forward after the last data. Backward after the last echo, closing the circuit as it goes.
    End,
    /// Either way. The circuit is broken.
    Destroy,
}

impl<'a> Cell<'a> {
    pub fn encode(&self) -> [u8; CELL_BYTES] {
        let mut bytes = [0; CELL_BYTES];
        let (header, payload) = bytes.split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&self.circuit.to_be_bytes());
        header[4] = match &self.message {
            Message::Create { path } => {
                payload[0] = path.len() as u8;
                for (hop, place) in path.iter().zip(payload[1..].chunks_exact_mut(HOP_BYTES)) {
                    place[..4].copy_from_slice(&hop.ip().octets());
                    place[4..].copy_from_slice(&hop.port().to_be_bytes());
                }
                1
            }
            Message::Data(data) => {
                payload.copy_from_slice(*data);
                2
            }
            Message::Credit { received } => {
                payload[..4].copy_from_slice(&received.to_be_bytes());
                3
            }
            Message::Probe => 4,
            Message::End => 5,
            Message::Destroy => 6,
        };
        bytes
    }

    /// Gives nothing for a command that we don't know.
    pub fn decode(bytes: &'a [u8; CELL_BYTES]) -> Option<Self> {
        let payload: &[u8; PAYLOAD_BYTES] = bytes.last_chunk()?;
        let message = match bytes[4] {
            1 => {
                let hops = payload[1..].as_chunks::<HOP_BYTES>().0.get(..payload[0].into())?;
                let address = |&[ip @ .., high, low]: &[u8; HOP_BYTES]| {
                    SocketAddrV4::new(ip.into(), u16::from_be_bytes([high, low]))
                };
                Message::Create { path: hops.iter().map(address).collect() }
            }
            2 => Message::Data(payload),
            3 => Message::Credit { received: u32::from_be_bytes(*payload.first_chunk()?) },
            4 => Message::Probe,
            5 => Message::End,
            6 => Message::Destroy,
            _ => return None,
        };
        Some(Self { circuit: u32::from_be_bytes(*bytes.first_chunk()?), message })
    }
}
