//! A TCP write is cut short, or kept waiting, only where Linux could do that.

use tidelock_tests::Bench;

#[test]
fn chaos_cuts_no_write_that_fits_the_least_buffer_or_the_room_that_was_promised() {
    let bench = Bench::default();
    bench.write(
        "app.py",
        "import fcntl, select, socket, sys, termios, time
if sys.argv[1] == 'reader':
    peer = socket.create_server(('', 80)).accept()[0]
    while peer.recv(99999): pass
    sys.exit()
peer = socket.create_connection(('reader', 80))
peer.setblocking(False)
unacknowledged = lambda: peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 28)[24]
for _ in range(60):
    while unacknowledged(): time.sleep(0.01)
    assert [peer.send(bytes(size)) for size in (10, 10, 10, 4000)] == [10, 10, 10, 4000]
    print(peer.send(bytes(6000)) < 6000)
    select.select([], [peer], [])
    assert peer.send(bytes(1000)) == 1000
    time.sleep(0.05)
for _ in range(20):
    while fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) != bytes(4): time.sleep(0.01)
    assert peer.send(bytes(20000)) == 20000",
    );
    let scenario = "general: { stop_time: 5min }
hosts:
  reader: { processes: [{ path: python3, args: -IBS /scenario/app.py reader }] }
  writer: { processes: [{ path: python3, args: -IBS /scenario/app.py writer, start_time: 1s }] }
chaos: { between: 2s..9s }";
    let is_cut = |seed| {
        let run = format!(".tidelock-{seed}");
        bench.run(scenario, &run, &format!("--seed {seed}")).expect(0);
        bench.output(&run, "writer", "stdout").contains("True")
    };
    assert_eq!((1..200).filter(|&seed| is_cut(seed)).take(6).count(), 6);
}

#[test]
fn a_cork_does_not_hold_a_buffer_that_is_smaller_than_a_segment() {
    let bench = Bench::default();
    bench.write(
        "app.py",
        "from socket import *
import threading, time
listener, writer = create_server(('127.0.0.1', 80)), socket()
writer.setsockopt(SOL_SOCKET, SO_SNDBUF, 8192)
writer.setsockopt(IPPROTO_TCP, TCP_CORK, 1)
writer.connect(('127.0.0.1', 80))
began = time.monotonic()
threading.Thread(target=writer.sendall, args=(bytes(1 << 19),)).start()
listener.accept()[0].recv(1 << 19, MSG_WAITALL)
assert time.monotonic() - began < 0.5",
    );
    let scenario = "general: { stop_time: 1min }
hosts: { a: { processes: [{ path: python3, args: -IBS /scenario/app.py }] } }";
    bench.run(scenario, "run", "").expect(0);
}
