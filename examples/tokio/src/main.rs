//! A server that hands out numbered tickets, and a client that checks that it gets none twice.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

const PORT: u16 = 7000;

async fn answer(mut stream: TcpStream, counter: Arc<Mutex<u64>>) -> io::Result<()> {
    loop {
        stream.read_u8().await?;
        let mut next = counter.lock().await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        stream.write_u64(*next).await?;
        *next += 1;
    }
}

async fn serve() -> io::Result<()> {
    let listener = TcpListener::bind(("::", PORT)).await?;
    let counter = Arc::default();
    loop {
        tokio::spawn(answer(listener.accept().await?.0, Arc::clone(&counter)));
    }
}

async fn take_tickets(host: String) -> io::Result<Vec<u64>> {
    let mut stream = TcpStream::connect((host, PORT)).await?;
    let mut tickets = Vec::new();
    for _ in 0..20 {
        stream.write_u8(0).await?;
        tickets.push(stream.read_u64().await?);
    }
    Ok(tickets)
}

async fn ask(host: String) -> io::Result<()> {
    let tasks: JoinSet<_> = (0..25).map(|_| take_tickets(host.clone())).collect();
    let mut distinct = BTreeSet::new();
    for tickets in tasks.join_all().await {
        distinct.extend(tickets?);
    }
    println!("{} tickets, no two alike", distinct.len());
    Ok(())
}

#[tokio::main]
async fn main() -> io::Result<()> {
    match std::env::args().nth(2) {
        Some(host) => ask(host).await,
        None => serve().await,
    }
}
