//! Keeps what is PUT, and answers each GET with it, on a thread for each connection.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Result, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Mutex;

static VALUES: Mutex<BTreeMap<String, Vec<u8>>> = Mutex::new(BTreeMap::new());

fn serve(mut stream: &TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let (mut requests, mut head) = (BufReader::new(stream), String::new());
    while requests.read_line(&mut head)? > 0 {
        if !head.ends_with("\r\n\r\n") {
            continue;
        }
        let words: Vec<&str> = head.split_whitespace().collect();
        let [method, key, .., "Content-Length:", length] = words[..] else { panic!("{head}") };
        let mut body = vec![0; length.parse().expect("a length")];
        requests.read_exact(&mut body)?;
        match method {
            "PUT" => drop(VALUES.lock().unwrap().insert(key.into(), std::mem::take(&mut body))),
            _ => body.clone_from(&VALUES.lock().unwrap()[key]),
        }
        let status = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
        stream.write_all(&[status.as_bytes(), &body].concat())?;
        head.clear();
    }
    Ok(())
}

fn main() -> Result<()> {
    let address = Vec::from_iter(std::env::args().skip(1)).join(":");
    for stream in TcpListener::bind(address)?.incoming() {
        std::thread::spawn(move || serve(&stream?));
    }
    Ok(())
}
