//! Segmentation offload: a program may hand a tunnel many segments or datagrams behind one header.

use alloc::vec::Vec;

use super::{DATAGRAM_HEADER_BYTES, Flags, IpHeader, TCP, UDP, fill_checksums, put, u32_at};

/// Cuts the data of a TCP or UDP packet into packets of `size` bytes of data each, with true checksums. Returns `None`
/// if it is no such packet. Any bytes at all are safe.
pub fn segments(packet: &[u8], size: usize) -> Option<Vec<Vec<u8>>> {
    let (header, payload) = IpHeader::parse(packet).filter(|(it, _)| it.fragment.is_none())?;
    let header_bytes = match header.protocol {
        TCP => Some(usize::from(payload.get(12)? >> 4) * 4).filter(|&bytes| bytes >= 20)?,
        UDP => DATAGRAM_HEADER_BYTES,
        _ => return None,
    };
    let (fields, data) = payload.split_at_checked(header_bytes).filter(|_| size > 0)?;
    let pieces = data.chunks(size).enumerate().map(|(index, piece)| {
        let (mut fields, mut segment) = (fields.to_vec(), Vec::new());
        if header.protocol == UDP {
            put(&mut fields, 4, ((header_bytes + piece.len()) as u16).to_be_bytes());
        } else {
            let sequence = u32_at(&fields, 4).wrapping_add((index * size) as u32);
            put(&mut fields, 4, sequence.to_be_bytes());
            if (index + 1) * size < data.len() {
                fields[13] &= !(Flags::FIN | Flags::PSH).bits();
            }
        }
        header.emit(&mut segment, header_bytes + piece.len());
        segment.extend(fields.iter().chain(piece));
        fill_checksums(&mut segment);
        segment
    });
    Some(pieces.collect())
}
