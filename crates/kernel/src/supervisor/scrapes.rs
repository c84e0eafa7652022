//! Fetches the host's metrics for the scenario's measures, and records the lines that those ask for.

use core::net::Ipv4Addr;

use httparse::{EMPTY_HEADER, Response, Status};
use tidelock_protocol::record::Event;
use tidelock_protocol::world::Scrape;

use super::dialogue::Dialogue;
use crate::prelude::*;

/// As in Prometheus. A scrape is also given up when the next is due.
const TIMEOUT: Span = Span::from_secs(10);
const MAX_PAGE_BYTES: usize = 16 << 20;
const MAX_HEADERS: usize = 256;
/// A record must fit in a chunk.
const MAX_RECORDED_BYTES: usize = 2 << 10;

/// One for each scrape in the host's plan.
pub struct Scraper {
    due: Instant,
    dialogue: Option<Dialogue>,
}

impl Scraper {
    pub fn new(scrape: &Scrape) -> Self {
        Self { due: scrape.first, dialogue: None }
    }
}

pub fn reconcile(kernel: &mut Kernel) {
    let mut scrapers = core::mem::take(&mut kernel.supervisor.scrapers);
    for (place, scraper) in scrapers.iter_mut().enumerate() {
        let (scrape, now) = (kernel.plan.scrapes[place].clone(), kernel.now);
        if let Some(mut dialogue) = scraper.dialogue.take() {
            let is_late = scraper.due.min(dialogue.since + TIMEOUT) <= now;
            let has_ended =
                dialogue.look(kernel) != tidelock_net::State::SynSent && dialogue.transfer(kernel);
            let body = whole_body(&dialogue.received, has_ended);
            if body.is_some() || has_ended || is_late || dialogue.received.len() > MAX_PAGE_BYTES {
                record(kernel, &scrape, dialogue.since, body.as_deref().unwrap_or_default());
                dialogue.close(kernel);
            } else {
                scraper.dialogue = Some(dialogue);
            }
        }
        if scraper.due <= now {
            scraper.due =
                if scraper.due <= scrape.last { now + scrape.every } else { Instant::NEVER };
            scraper.dialogue = (now <= scrape.last).then(|| begin(kernel, &scrape)).flatten();
        }
    }
    kernel.supervisor.scrapers = scrapers;
}

fn begin(kernel: &mut Kernel, scrape: &Scrape) -> Option<Dialogue> {
    if !kernel.supervisor.is_powered {
        record(kernel, scrape, kernel.now, b"");
        return None;
    }
    let own = kernel.network.stack.addresses().0;
    let (address, port) =
        (if scrape.is_on_loopback { Ipv4Addr::LOCALHOST } else { own }, scrape.port);
    let request = format!(
        "GET {} HTTP/1.1\r\nHost: {address}:{port}\r\nAccept: text/plain\r\nConnection: close\r\n\r\n",
        scrape.path
    );
    Some(Dialogue::begin(kernel, (address, port).into(), request.into_bytes()))
}

/// The sockets are gone with the old kernel.
pub fn on_power_cut(kernel: &mut Kernel) {
    for scraper in &mut kernel.supervisor.scrapers {
        scraper.dialogue = None;
    }
}

pub fn next_event(kernel: &Kernel) -> Instant {
    let of_one = |scraper: &Scraper| match &scraper.dialogue {
        Some(dialogue) => scraper.due.min(dialogue.next_look).min(dialogue.since + TIMEOUT),
        None => scraper.due,
    };
    kernel.supervisor.scrapers.iter().map(of_one).fold(Instant::NEVER, Instant::min)
}

/// Returns the page once all of it has come. That of an error is empty.
fn whole_body(bytes: &[u8], has_ended: bool) -> Option<Vec<u8>> {
    let mut headers = vec![EMPTY_HEADER; MAX_HEADERS];
    let mut response = Response::new(&mut headers);
    let Ok(Status::Complete(length)) = response.parse(bytes) else { return None };
    let header = |name: &str| {
        let found = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        str::from_utf8(found?.value).ok().map(str::trim)
    };
    let body = &bytes[length..];
    match header("Content-Length").and_then(|text| text.parse().ok()) {
        _ if response.code != Some(200) => Some(Vec::new()),
        _ if header("Transfer-Encoding").is_some() => joined_chunks(body),
        Some(length) => body.get(..length).map(Vec::from),
        None => has_ended.then(|| body.into()),
    }
}

fn joined_chunks(mut rest: &[u8]) -> Option<Vec<u8>> {
    let mut body = Vec::new();
    while let Ok(Status::Complete((start, size))) = httparse::parse_chunk_size(rest) {
        if size == 0 {
            return Some(body);
        }
        let (chunk, after) = rest[start..].split_at_checked(size.try_into().ok()?)?;
        body.extend(chunk);
        rest = after.strip_prefix(b"\r\n")?;
    }
    None
}

fn record(kernel: &mut Kernel, scrape: &Scrape, since: Instant, page: &[u8]) {
    let is_wanted = |line: &&[u8]| {
        let rest = line.trim_ascii_start().strip_prefix(scrape.metric.as_bytes());
        matches!(rest, Some([b' ' | b'\t' | b'{', ..]))
    };
    let lines = page.split_inclusive(|&byte| byte == b'\n').filter(is_wanted);
    let lines = Vec::from_iter(lines).concat();
    for lines in lines.chunks(MAX_RECORDED_BYTES).chain(lines.is_empty().then_some(&[][..])) {
        kernel.record_event(Event::Scraped { measure: &scrape.measure, since, lines });
    }
}
