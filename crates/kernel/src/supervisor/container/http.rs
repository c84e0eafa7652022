//! The kubelet's `httpGet`: a status from 200 to 399 succeeds, and a redirect is followed if it names the same host,
//! whatever its port or scheme (`RedirectChecker` in `pkg/probe/http`).

use httparse::{EMPTY_HEADER, Response, Status};

use super::tries::Answer;
use crate::prelude::*;

/// The kubelet reads no more of a body.
const MAX_BODY_BYTES: usize = 10 << 10;
const MAX_HEADERS: usize = 256;

/// A URL at the pod's own address.
#[derive(Clone)]
pub struct Url {
    pub is_https: bool,
    pub port: u16,
    /// With the query.
    pub path: String,
}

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

/// `bytes` have come for the URL that was `asked` of the pod with this `address`.
pub fn answer(bytes: &[u8], has_ended: bool, address: &str, asked: &Url) -> Answer {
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
    match location.filter(|location| !location.is_empty()) {
        _ if !is_whole => Answer::Incomplete,
        Some(location) => follow(location, address, asked),
        None => Answer::Final { is_success: (200..400).contains(&code) },
    }
}

/// Resolves `location` as RFC 3986 does in 5.2. The kubelet takes a redirect to another host for a success.
fn follow(location: &str, address: &str, asked: &Url) -> Answer {
    let location = location.split('#').next().unwrap_or_default().replace(' ', "%20");
    let scheme = location.split_once(':').filter(|(scheme, _)| !scheme.contains(['/', '?']));
    let (scheme, rest) = scheme.unwrap_or(("http", &location));
    let Some(rest) = rest.strip_prefix("//") else {
        if rest.len() < location.len() {
            return Answer::Final { is_success: true };
        }
        let base = asked.path.split('?').next().unwrap_or_default();
        let path = match rest.chars().next() {
            None => asked.path.clone(),
            Some('/') => rest.into(),
            Some('?') => format!("{base}{rest}"),
            Some(_) => format!("{}/{rest}", base.rsplit_once('/').unwrap_or_default().0),
        };
        let url = Url { path: without_dots(&path), ..asked.clone() };
        return Answer::Redirect { url, keeps_host: true };
    };
    let (authority, path) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
    let authority = authority.rsplit('@').next().unwrap_or_default();
    let (host, port) = authority.split_once(':').unwrap_or((authority, ""));
    let is_https = scheme.eq_ignore_ascii_case("https");
    let port = if port.is_empty() { Ok(if is_https { 443 } else { 80 }) } else { port.parse() };
    match port {
        _ if host != address => Answer::Final { is_success: true },
        Ok(port) if is_https || scheme.eq_ignore_ascii_case("http") => {
            let url = Url { is_https, port, path: without_dots(path) };
            Answer::Redirect { url, keeps_host: false }
        }
        _ => Answer::Final { is_success: false },
    }
}

fn without_dots(path_and_query: &str) -> String {
    let end = path_and_query.find('?').unwrap_or(path_and_query.len());
    let (path, query) = path_and_query.split_at(end);
    let mut names = Vec::new();
    for name in path.split('/').skip(1) {
        match name {
            "." => {}
            ".." => _ = names.pop(),
            _ => names.push(name),
        }
    }
    if path.ends_with("/.") || path.ends_with("/..") {
        names.push("");
    }
    format!("/{}{query}", names.join("/"))
}
