//! The real programs on the real loopback. Where a test needs cells in a certain order, it plays
//! the other machines itself.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use driftnet::{CELL_BYTES, Cell, Message, PAYLOAD_BYTES};

struct Program(Child);

impl Program {
    fn start(path: &str, arguments: &str) -> Self {
        let mut command = Command::new(path);
        command.args(arguments.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self(command.spawn().unwrap())
    }

    fn relay(listen: SocketAddrV4, arguments: &str) -> (Self, SocketAddrV4) {
        let arguments = format!("--listen {listen} {arguments}");
        let mut relay = Self::start(env!("CARGO_BIN_EXE_driftnet-relay"), &arguments);
        let line = BufReader::new(relay.0.stdout.as_mut().unwrap()).lines().next().unwrap();
        (relay, line.unwrap().strip_prefix("listening on ").unwrap().parse().unwrap())
    }

    fn client(first_relay: SocketAddrV4, arguments: &str) -> Self {
        let arguments = format!("--first-relay {first_relay} {arguments}");
        Self::start(env!("CARGO_BIN_EXE_driftnet-client"), &arguments)
    }

    /// Its exit code and all its output.
    fn finish(mut self) -> (Option<i32>, String) {
        let output = self.0.stdout.take().unwrap().chain(self.0.stderr.take().unwrap());
        let output = std::io::read_to_string(output).unwrap();
        (self.0.wait().unwrap().code(), output)
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Peer {
    stream: TcpStream,
    cell: [u8; CELL_BYTES],
}

impl Peer {
    fn new(stream: TcpStream) -> Self {
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        Self { stream, cell: [0; CELL_BYTES] }
    }

    fn send(&mut self, circuit: u32, message: Message<'_>) {
        self.stream.write_all(&Cell { circuit, message }.encode()).unwrap();
    }

    fn receive(&mut self) -> Cell<'_> {
        self.stream.read_exact(&mut self.cell).unwrap();
        Cell::decode(&self.cell).unwrap()
    }
}

fn loopback(last: u8, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(127, 77, 0, last), port)
}

#[test]
fn clients_get_every_byte_back() {
    let (first, address) = Program::relay(loopback(1, 0), "--fix-stall");
    let others =
        (2..=5).map(|last| Program::relay(loopback(last, address.port()), "--fix-stall").0);
    let _relays: Vec<_> = others.chain([first]).collect();
    let arguments =
        "--relays 5 --circuits 5 --cell-gap-ms 1 --circuit-life-ms 150 --probe-after-ms 1";
    let clients: Vec<_> = (0..6).map(|_| Program::client(address, arguments)).collect();
    for (code, output) in clients.into_iter().map(Program::finish) {
        assert_eq!((code, output.matches("finished").count()), (Some(0), 5), "{output}");
    }
}

/// Whether a new circuit is given the credit that a closed one left behind.
fn credit_reaches_the_wrong_circuit(arguments: &str) -> bool {
    let arguments = format!("--credit-delay-us 3600000000 {arguments}");
    let (_relay, address) = Program::relay(loopback(1, 0), &arguments);
    let listener = TcpListener::bind(loopback(2, 0)).unwrap();
    let path = vec![loopback(2, listener.local_addr().unwrap().port())];
    let mut client = Peer::new(TcpStream::connect(address).unwrap());

    client.send(1, Message::Create { path: path.clone() });
    client.send(1, Message::Credit { received: 40 });
    // Once the relay has passed this on, it is holding the credit.
    client.send(2, Message::Create { path: path.clone() });
    let mut exit = Peer::new(listener.accept().unwrap().0);
    let (first, _second) = (exit.receive().circuit, exit.receive());
    exit.send(first, Message::End);
    assert_eq!(client.receive().message, Message::End);

    client.send(3, Message::Create { path });
    client.send(3, Message::Probe);
    assert_eq!(exit.receive().message, Message::Create { path: Vec::new() });
    exit.receive().message == Message::Credit { received: 40 }
}

#[test]
fn the_flag_fixes_the_race() {
    assert!(credit_reaches_the_wrong_circuit(""));
    assert!(!credit_reaches_the_wrong_circuit("--fix-stall"));
}

/// The client's last words, when its guard answers the first probe with `reply`.
fn verdict_after(reply: Message<'_>) -> String {
    let listener = TcpListener::bind(loopback(1, 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    let others = [2, 3].map(|last| TcpListener::bind(loopback(last, port)).unwrap());
    let client = Program::client(loopback(1, port), "--relays 3 --probe-after-ms 1");

    let (sender, accepted) = std::sync::mpsc::channel();
    for (listener, sender) in others.into_iter().chain([listener]).zip(std::iter::repeat(sender)) {
        std::thread::spawn(move || sender.send(listener.accept().unwrap().0));
    }
    let mut guard = Peer::new(accepted.recv().unwrap());
    while guard.receive().message != Message::Probe {}
    guard.send(1, reply);
    let (code, output) = client.finish();
    assert_eq!(code, Some(1));
    output
}

#[test]
fn a_client_fails_on_a_stall_or_a_wrong_byte() {
    assert!(verdict_after(Message::Probe).starts_with("stalled: circuit 1"));
    assert!(verdict_after(Message::Data(&[0; PAYLOAD_BYTES])).starts_with("corrupted: circuit 1"));
}
