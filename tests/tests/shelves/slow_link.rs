//! Shelves behind one slow link, which all writes share.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, alone};

const BYTES_PER_SECOND: f64 = 1.5e6;

/// For each connection, the bytes that the link has carried to its shelf.
type Carried = Arc<Mutex<Vec<usize>>>;

fn carry(mut from: TcpStream, mut to: TcpStream, carried: &Carried) -> io::Result<()> {
    let mut piece = [0; 32 << 10];
    let connection = {
        let mut carried = carried.lock().unwrap();
        carried.push(0);
        carried.len() - 1
    };
    while let bytes @ 1.. = from.read(&mut piece)? {
        let mut link = carried.lock().unwrap();
        thread::sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
        link[connection] += bytes;
        drop(link);
        to.write_all(&piece[..bytes])?;
        // The lock is not fair.
        thread::sleep(Duration::from_millis(1));
    }
    to.shutdown(Shutdown::Write)
}

fn forward(listener: TcpListener, shelf: String, carried: Carried) {
    for client in listener.incoming().flatten() {
        let Ok(shelf) = TcpStream::connect(&shelf) else { continue };
        let (mut answers, mut asker) = (shelf.try_clone().unwrap(), client.try_clone().unwrap());
        let carried = carried.clone();
        thread::spawn(move || io::copy(&mut answers, &mut asker));
        thread::spawn(move || carry(client, shelf, &carried));
    }
}

#[test]
fn a_slow_link_gets_two_spare_writes_at_most_however_many_shelves_there_are() {
    let (mut fleet, carried) = (Fleet::plan(Bench::default(), 1, 8), Carried::default());
    fleet.start(Node::Keeper(0));
    for (number, shelf) in fleet.local.shelves.clone().into_iter().enumerate() {
        let behind = format!("{}:7510", shelf.address.host());
        fleet.start_with(Node::Shelf(number), |command| command.args(["--listen", &behind]));
        let listener = TcpListener::bind(shelf.address.to_string()).unwrap();
        let carried = carried.clone();
        thread::spawn(move || forward(listener, behind, carried));
    }
    fleet.wait_until_whole();
    let noise = alone("/bin/dd", "if=/dev/urandom of=noise bs=1M count=8");
    fleet.bench.write("scenario/s.yaml", noise);
    fleet
        .as_owner("sweep scenario/s.yaml --seeds 1 --rerun-percent 0 --store test --detach")
        .expect(0);
    let carried = carried.lock().unwrap().clone();
    let writes = carried.iter().filter(|&&bytes| bytes > 100_000).count();
    assert!((2..=4).contains(&writes), "{carried:?}");
    assert!((0..8).flat_map(|shelf| fleet.copies(shelf)).count() >= 2);
}
