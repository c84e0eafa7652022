//! The kubelet's `httpGet`: a status from 200 to 399 succeeds, and redirects within the server are followed.

use httparse::{EMPTY_HEADER, Response, Status};

use super::tries::Answer;
use crate::prelude::*;

/// The kubelet reads no more of a body.
const MAX_BODY_BYTES: usize = 10 << 10;
const MAX_HEADERS: usize = 256;

pub fn request(authority: &str, path: &str, headers: &[String]) -> Vec<u8> {
    let mut text = format!("GET {path} HTTP/1.1\r\n");
    let defaults = [
        ("Host", authority),
        ("User-Agent", "kube-probe/1.34"),
        ("Accept", "*/*"),
        ("Connection", "close"),
    ];
    for (name, value) in defaults {
        let mut given = headers.iter().filter_map(|header| header.split(':').next());
        if !given.any(|given| given.eq_ignore_ascii_case(name)) {
            text += &format!("{name}: {value}\r\n");
        }
    }
    text.extend(headers.iter().flat_map(|header| [header.as_str(), "\r\n"]));
    (text + "\r\n").into_bytes()
}

/// `bytes` have come for the URL that is `asked`, as its origin and its path.
pub fn answer(bytes: &[u8], has_ended: bool, asked: (&str, &str)) -> Answer {
    let mut headers = vec![EMPTY_HEADER; MAX_HEADERS];
    let mut response = Response::new(&mut headers);
    let body = match response.parse(bytes) {
        Ok(Status::Complete(length)) => &bytes[length..],
        Ok(Status::Partial) => return Answer::Incomplete,
        Err(_) => return Answer::Final { is_success: false },
    };
    let header = |name: &str| {
        let found = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        str::from_utf8(found?.value).ok().map(str::trim)
    };
    let code = response.code.unwrap_or(0);
    let is_whole = match header("Content-Length").and_then(|text| text.parse().ok()) {
        _ if matches!(code, 204 | 304) || body.len() >= MAX_BODY_BYTES => true,
        _ if header("Transfer-Encoding").is_some() => body.ends_with(b"0\r\n\r\n"),
        Some(length) => body.len() >= length,
        None => has_ended,
    };
    let location = header("Location").filter(|_| matches!(code, 301..=303 | 307 | 308));
    match location.and_then(|location| local_path(location, asked)) {
        _ if !is_whole => Answer::Incomplete,
        Some(path) => Answer::Redirect { path },
        None => Answer::Final { is_success: (200..400).contains(&code) },
    }
}

/// Returns the path to which `location` leads, unless that is on another server.
fn local_path(location: &str, (origin, path): (&str, &str)) -> Option<String> {
    let own = [origin, origin.strip_suffix(":80").unwrap_or(origin)];
    let local = own.iter().find_map(|own| location.strip_prefix(own)?.strip_prefix('/'));
    match local {
        Some(rest) => Some(format!("/{rest}")),
        None if location.split('?').next()?.contains("//") => None,
        None if location.starts_with('/') => Some(location.into()),
        None => Some(format!("{}/{location}", path.split('?').next()?.rsplit_once('/')?.0)),
    }
}
