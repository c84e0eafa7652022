//! An S3 bucket in memory, on loopback. It counts what it is asked, and can be made to give any error.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};

/// The one key that it accepts.
const KEY_ID: &str = "tidelock-test";
const DATE: &str = "Tue, 05 Jan 2027 00:00:00 GMT";

pub struct Bucket {
    address: SocketAddr,
    state: Arc<Mutex<State>>,
}

/// Is shown each request. It may give the status and the code of an error to answer with.
pub type Hook = Box<dyn FnMut(&Request) -> Option<(u16, &'static str)> + Send>;

pub struct State {
    pub objects: BTreeMap<String, Vec<u8>>,
    /// The most keys in one page of a listing.
    pub page_keys: usize,
    pub hook: Hook,
    /// The method and the key of each request that it has carried out.
    pub served: Vec<(String, String)>,
    /// By key and number, the parts of uploads that are not complete.
    parts: BTreeMap<(String, u32), Vec<u8>>,
}

pub struct Request {
    /// `LIST` for a listing, whose key is its prefix.
    pub method: String,
    pub key: String,
    query: BTreeMap<String, String>,
    /// By their names in lower case.
    pub headers: BTreeMap<String, String>,
    body: Vec<u8>,
}

struct Answer {
    status: u16,
    headers: String,
    body: Vec<u8>,
}

impl Bucket {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        let (objects, served, parts) = Default::default();
        let state = Arc::new(Mutex::new(State {
            objects,
            page_keys: 1000,
            hook: Box::new(|_| None),
            served,
            parts,
        }));
        let bucket =
            Self { address: listener.local_addr().expect("it is bound"), state: state.clone() };
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                std::thread::spawn(move || serve(&stream, &state));
            }
        });
        bucket
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Gives `command` this bucket's address and key, and no other settings for S3.
    pub fn admit(&self, command: &mut Command) {
        let inherited = std::env::vars().filter(|(name, _)| {
            name.starts_with("AWS_") || name.to_lowercase().ends_with("_proxy")
        });
        inherited.for_each(|(name, _)| _ = command.env_remove(name));
        command
            .env("AWS_ENDPOINT", format!("http://{}", self.address))
            .env("AWS_REGION", "us-east-1");
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", "secret");
    }
}

fn serve(mut stream: &TcpStream, state: &Mutex<State>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::new(stream);
    while let Some(request) = Request::read(&mut reader)? {
        let Answer { status, headers, body } =
            state.lock().expect("no holder panics").answer(&request);
        let head = format!(
            "HTTP/1.1 {status} -\r\nContent-Length: {}\r\nETag: \"1\"\r\n{headers}\r\n",
            body.len()
        );
        stream.write_all(
            &[head.as_bytes(), if request.method == "HEAD" { &[] } else { &body }].concat(),
        )?;
    }
    Ok(())
}

impl Request {
    fn read(reader: &mut impl BufRead) -> io::Result<Option<Self>> {
        let lines =
            reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let lines = Vec::from_iter(lines);
        let Some((method, target)) =
            lines.first().and_then(|line| line.rsplit_once(' ')?.0.split_once(' '))
        else {
            return Ok(None);
        };
        let headers = lines[1..].iter().filter_map(|line| line.split_once(": "));
        let headers = BTreeMap::from_iter(
            headers.map(|(name, value)| (name.to_lowercase(), value.to_owned())),
        );
        let mut body = Vec::new();
        let length =
            headers.get("content-length").and_then(|length| length.parse().ok()).unwrap_or(0);
        if (reader.take(length).read_to_end(&mut body)? as u64) < length {
            return Ok(None);
        }
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        // No key of a test has another character that is escaped.
        let pair = |pair: &str| {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            (name.to_owned(), value.replace("%2F", "/"))
        };
        let query = BTreeMap::from_iter(query.split('&').map(pair));
        let (method, key) = match query.contains_key("list-type") {
            true => ("LIST", query.get("prefix").map_or("", String::as_str)),
            false => (method, path.splitn(3, '/').nth(2).unwrap_or_default()),
        };
        Ok(Some(Self { method: method.into(), key: key.into(), query, headers, body }))
    }
}

fn ok(body: impl Into<Vec<u8>>) -> Answer {
    Answer { status: 200, headers: String::new(), body: body.into() }
}

fn error(status: u16, code: &str) -> Answer {
    Answer { status, ..ok(format!("<Error><Code>{code}</Code></Error>")) }
}

impl State {
    fn answer(&mut self, request: &Request) -> Answer {
        let Request { method, key, query, headers, body } = request;
        if let Some((status, code)) = (self.hook)(request) {
            return error(status, code);
        } else if headers
            .get("authorization")
            .is_none_or(|text| !text.contains(&format!("={KEY_ID}/")))
        {
            return error(403, "InvalidAccessKeyId");
        }
        self.served.push((method.clone(), key.clone()));
        match (method.as_str(), query.get("partNumber").and_then(|number| number.parse().ok())) {
            ("LIST", _) => {
                self.list(key, query.get("continuation-token").or(query.get("start-after")))
            }
            ("GET" | "HEAD", _) => self.get(key, headers.get("range")),
            ("PUT", Some(number)) => {
                (self.parts.insert((key.clone(), number), body.clone()), ok("")).1
            }
            ("PUT", _)
                if headers.contains_key("if-none-match") && self.objects.contains_key(key) =>
            {
                error(412, "PreconditionFailed")
            }
            ("PUT", _) => (self.objects.insert(key.clone(), body.clone()), ok("")).1,
            ("POST", _) if query.contains_key("uploads") => ok(
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>",
            ),
            ("POST", _) if query.contains_key("uploadId") => {
                let parts = self.parts.extract_if(.., |(of, _), _| of == key).map(|(_, part)| part);
                self.objects.insert(key.clone(), Vec::from_iter(parts).concat());
                ok("<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>")
            }
            ("POST", _) if query.contains_key("delete") => {
                self.delete(&String::from_utf8_lossy(body))
            }
            _ => error(501, "NotImplemented"),
        }
    }

    fn list(&self, prefix: &str, after: Option<&String>) -> Answer {
        let all =
            self.objects.iter().filter(|(key, _)| key.starts_with(prefix) && Some(*key) > after);
        let page = Vec::from_iter(all.take(self.page_keys));
        let row = |(key, bytes): &(&String, &Vec<u8>)| {
            let (size, time) =
                (bytes.len(), "<LastModified>2027-01-05T00:00:00.000Z</LastModified>");
            format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
        };
        let last = page.last().filter(|_| page.len() == self.page_keys);
        let more =
            last.map(|(key, _)| format!("<NextContinuationToken>{key}</NextContinuationToken>"));
        ok(format!(
            "<ListBucketResult>{}</ListBucketResult>",
            String::from_iter(page.iter().map(row).chain(more))
        ))
    }

    fn get(&self, key: &str, range: Option<&String>) -> Answer {
        let Some(bytes) = self.objects.get(key) else { return error(404, "NoSuchKey") };
        let (headers, size) = (format!("Last-Modified: {DATE}\r\n"), bytes.len());
        let ends = range.and_then(|range| range.strip_prefix("bytes=")?.split_once('-'));
        match ends
            .and_then(|(first, last)| first.parse::<usize>().ok().zip(last.parse::<usize>().ok()))
        {
            None => Answer { headers, ..ok(bytes.clone()) },
            Some((first, _)) if first >= size => error(416, "InvalidRange"),
            Some((first, last)) => {
                let last = last.min(size - 1);
                let headers = format!("{headers}Content-Range: bytes {first}-{last}/{size}\r\n");
                Answer { status: 206, headers, body: bytes[first..=last].into() }
            }
        }
    }

    fn delete(&mut self, request: &str) -> Answer {
        let keys = request.split("<Key>").skip(1).filter_map(|rest| rest.split('<').next());
        let rows = keys.map(|key| {
            (self.objects.remove(key), format!("<Deleted><Key>{key}</Key></Deleted>")).1
        });
        ok(format!("<DeleteResult>{}</DeleteResult>", String::from_iter(rows)))
    }
}
