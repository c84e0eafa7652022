//! The names in the Compact Type Format, which gdb reads of a program that has no DWARF.

use std::borrow::Cow;

use tidelock_untrusted::budget;

pub const SECTION: &str = ".ctf";
const ARCHIVE_MAGIC: u64 = 0x8b47_f2a4_d762_3eeb;
/// The magic number, and the version that GCC writes.
const PREAMBLE: &[u8] = b"\xf2\xdf\x04";
const CTF_F_COMPRESS: u8 = 1;
const HEADER_BYTES: usize = 52;

/// `None` if they can't be read. What is unpacked is taken off `room`.
pub fn string_tables<'a>(section: &'a [u8], room: &mut u64) -> Option<Vec<Cow<'a, [u8]>>> {
    let word = |at: usize| Some(u64::from_le_bytes(*section.get(at..)?.first_chunk()?));
    if word(0)? != ARCHIVE_MAGIC {
        return Some(vec![string_table(section, room)?]);
    }
    // An archive lists the offsets of its members' names and bodies. A body begins with its length.
    let (count, bodies) = (word(16)? as usize, word(32)? as usize);
    let member = |index| {
        let start = bodies.checked_add(word(48 + index * 16)? as usize)?;
        string_table(section.get(start..)?.get(8..)?, room)
    };
    (0..count).map(member).collect()
}

fn string_table<'a>(dictionary: &'a [u8], room: &mut u64) -> Option<Cow<'a, [u8]>> {
    let (header, body) = dictionary.split_first_chunk::<HEADER_BYTES>()?;
    let flags = header.strip_prefix(PREAMBLE)?[0];
    let [.., start, length] = *header.as_chunks().0 else { return None };
    let [start, length] = [start, length].map(|it| u32::from_le_bytes(it) as usize);
    let end = start + length;
    *room = room.checked_sub(end as u64)?;
    let table: Cow<[u8]> = match flags & CTF_F_COMPRESS {
        0 => body.get(start..end)?.into(),
        _ => {
            let body = budget::read_at_most(flate2::read::ZlibDecoder::new(body), end as u64);
            body.ok()?.get(start..end)?.to_vec().into()
        }
    };
    // gdb would read on.
    (table.last() == Some(&0)).then_some(table)
}
