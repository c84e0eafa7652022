//! Netlink's framing (RFC 3549): messages, attributes, dumps and acknowledgements.

use linux_raw_sys::netlink::*;

use crate::prelude::*;

const ALIGNMENT: usize = 4;
/// The two other bits of an attribute's type only describe its value.
const TYPE_MASK: u16 = 0x3fff;
const INSERTION_FLAGS: u16 = (NLM_F_REPLACE | NLM_F_EXCL | NLM_F_CREATE | NLM_F_APPEND) as u16;
/// A reader may count on a page being enough for each part of a dump.
const DUMP_PART_BYTES: usize = 3776;

/// `nlmsghdr`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct NlMsgHdr {
    length: u32,
    kind: u16,
    flags: u16,
    sequence: u32,
    port: u32,
}

pub struct Request<'a> {
    header: NlMsgHdr,
    /// In routing netlink, the flags that ask for a dump mean something else in a request for a change.
    is_routing: bool,
    pub body: &'a [u8],
}

/// A reply's type and body: a fixed part, and then attributes.
pub struct Record {
    pub kind: u16,
    pub body: Vec<u8>,
}

impl Record {
    pub fn new(kind: u16, fixed: &(impl IntoBytes + Immutable)) -> Self {
        Self { kind, body: fixed.as_bytes().to_vec() }
    }

    pub fn with(mut self, attribute: u16, value: &(impl IntoBytes + Immutable + ?Sized)) -> Self {
        self.body.extend(nest(attribute, value.as_bytes()));
        self
    }

    pub fn with_any(
        self,
        attribute: u16,
        value: Option<&(impl IntoBytes + Immutable + ?Sized)>,
    ) -> Self {
        match value {
            Some(value) => self.with(attribute, value),
            None => self,
        }
    }

    /// The message that announces it. If a request from a port has asked for this change, it names that.
    pub fn as_announcement(&self, cause: Option<(&Request, u32)>) -> Vec<u8> {
        let (sequence, port) =
            cause.map_or((0, 0), |(request, port)| (request.header.sequence, port));
        let flags = cause.map_or(0, |(request, _)| request.header.flags & INSERTION_FLAGS);
        let length = (size_of::<NlMsgHdr>() + self.body.len()) as u32;
        [NlMsgHdr { length, kind: self.kind, flags, sequence, port }.as_bytes(), &self.body]
            .concat()
    }
}

/// An attribute, with its padding.
pub fn nest(attribute: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [[(4 + value.len()) as u16, attribute].as_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    bytes
}

/// The type and the value of each attribute, up to the first that is cut short.
pub fn attributes_in(mut bytes: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    core::iter::from_fn(move || {
        let ([length, kind], _) = <[u16; 2]>::read_from_prefix(bytes).ok()?;
        let value = bytes.get(4..length.into())?;
        bytes = bytes.get(usize::from(length).next_multiple_of(ALIGNMENT)..).unwrap_or_default();
        Some((kind & TYPE_MASK, value))
    })
}

pub fn attribute_in(bytes: &[u8], wanted: u16) -> Option<&[u8]> {
    attributes_in(bytes).find(|&(kind, _)| kind == wanted).map(|(_, value)| value)
}

impl<'a> Request<'a> {
    /// Like Linux, stops at the first message that is cut short, and skips all but requests.
    pub fn parse_all(mut bytes: &'a [u8], is_routing: bool) -> impl Iterator<Item = Self> {
        let messages = core::iter::from_fn(move || {
            let (header, _) = NlMsgHdr::read_from_prefix(bytes).ok()?;
            let body = bytes.get(size_of::<NlMsgHdr>()..header.length as usize)?;
            let next = (header.length as usize).next_multiple_of(ALIGNMENT);
            bytes = bytes.get(next..).unwrap_or_default();
            Some(Self { header, is_routing, body })
        });
        messages.filter(|it| it.has(NLM_F_REQUEST) && u32::from(it.kind()) >= NLMSG_MIN_TYPE)
    }

    pub fn kind(&self) -> u16 {
        self.header.kind
    }

    pub fn has(&self, flags: u32) -> bool {
        u32::from(self.header.flags) & flags != 0
    }

    /// Whether a request of routing netlink is one of the `RTM_GET*`, which change nothing.
    pub fn asks_only(&self) -> bool {
        self.kind() % 4 == RTM_GETLINK as u16 % 4
    }

    pub fn is_dump(&self) -> bool {
        self.has(NLM_F_DUMP) && (!self.is_routing || self.asks_only())
    }

    /// The fixed part, if it is whole.
    pub fn fixed<T: FromBytes>(&self) -> Result<T, Errno> {
        Ok(T::read_from_prefix(self.body).map_err(|_| Errno::EINVAL)?.0)
    }

    /// An attribute that follows a fixed part of type `T`.
    pub fn attribute<T>(&self, wanted: u16) -> Option<&'a [u8]> {
        attribute_in(self.body.get(size_of::<T>()..)?, wanted)
    }

    pub fn attributes<T>(&self) -> impl Iterator<Item = (u16, &'a [u8])> {
        attributes_in(self.body.get(size_of::<T>()..).unwrap_or_default())
    }

    /// Such an attribute that is a number.
    pub fn number<T>(&self, wanted: u16) -> Result<Option<u32>, Errno> {
        let read = |bytes| u32::read_from_prefix(bytes).map(|it| it.0).map_err(|_| Errno::ERANGE);
        self.attribute::<T>(wanted).map(read).transpose()
    }

    /// The datagrams that carry `answer` to `port`.
    pub fn replies(
        &self,
        answer: Result<Vec<Record>>,
        port: u32,
        is_capped: bool,
    ) -> Result<Vec<Vec<u8>>> {
        let frame = |kind: u16, flags: u32, body: &[u8]| {
            let length = (size_of::<NlMsgHdr>() + body.len()) as u32;
            let header = NlMsgHdr { length, kind, flags: flags as u16, port, ..self.header };
            [header.as_bytes(), body].concat()
        };
        let acknowledge = |errno: i32| {
            let is_capped = is_capped || errno == 0;
            let (flags, quoted) = if is_capped { (NLM_F_CAPPED, &[][..]) } else { (0, self.body) };
            let body = [(-errno).as_bytes(), self.header.as_bytes(), quoted].concat();
            frame(NLMSG_ERROR as u16, flags, &body)
        };
        let records = match answer {
            Ok(records) => records,
            Err(Error::Errno(errno)) => return Ok(vec![acknowledge(errno.into_raw())]),
            Err(error) => return Err(error),
        };
        let flags = if self.is_dump() { NLM_F_MULTI } else { 0 };
        let mut datagrams = Vec::<Vec<u8>>::new();
        for message in records.iter().map(|record| frame(record.kind, flags, &record.body)) {
            match datagrams.last_mut() {
                Some(last) if last.len() + message.len() <= DUMP_PART_BYTES => last.extend(message),
                _ => datagrams.push(message),
            }
        }
        let end = match self.is_dump() {
            true => Some(frame(NLMSG_DONE as u16, flags, 0_i32.as_bytes())),
            false => self.has(NLM_F_ACK).then(|| acknowledge(0)),
        };
        datagrams.extend(end);
        Ok(datagrams)
    }
}
