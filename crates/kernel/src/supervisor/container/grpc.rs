//! The kubelet's `grpc` probe: one call of `grpc.health.v1.Health/Check`, over HTTP/2 with no TLS (RFC 9113).

use super::tries::Answer;
use crate::prelude::*;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const STREAM: u8 = 1;
/// A message of two bytes, whose first field is `SERVING`.
const SERVING: &[u8] = &[0, 0, 0, 0, 2, 0x08, 1];

/// Every text must be shorter than 127 bytes, so that one byte holds its length.
pub fn request(authority: &str, service: &str) -> Vec<u8> {
    let counted = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let frame = |kind, flags, stream, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let headers = [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", "/grpc.health.v1.Health/Check"),
        (":authority", authority),
        ("content-type", "application/grpc"),
        ("te", "trailers"),
    ];
    // Literal fields that enter no table: RFC 7541, 6.2.2.
    let headers = headers.map(|(name, value)| [vec![0], counted(name), counted(value)].concat());
    let message = [vec![0, 0, 0, 0, 2 + service.len() as u8, 0x0a], counted(service)].concat();
    [
        PREFACE.into(),
        frame(SETTINGS, 0, 0, &[]),
        frame(HEADERS, END_HEADERS, STREAM, &headers.concat()),
        frame(DATA, END_STREAM, STREAM, &message),
    ]
    .concat()
}

pub fn answer(mut bytes: &[u8]) -> Answer {
    let mut message = Vec::new();
    while let Some((&[high, middle, low, kind, flags, .., stream], rest)) =
        bytes.split_first_chunk::<9>()
        && let Some((payload, rest)) =
            rest.split_at_checked(u32::from_be_bytes([0, high, middle, low]) as usize)
    {
        if (stream, kind) == (STREAM, DATA) {
            message.extend_from_slice(payload);
        }
        if stream == STREAM && (kind == RST_STREAM || flags & END_STREAM != 0) {
            return Answer::Final { is_success: message == SERVING };
        }
        bytes = rest;
    }
    Answer::Incomplete
}
