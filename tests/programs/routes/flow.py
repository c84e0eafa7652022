"""One end of a flow of ten seconds: `flow.py tcp|udp` prints the kbit/s that it gets, and with a host's name it sends.

iperf3 would do, but it spins on `select`, which costs ten times as much.
"""

import contextlib
import socket
import sys
import time

SECONDS, PORT = 10, 5000
# 3.5 Mbit/s.
DATAGRAM_BYTES, DATAGRAM_GAP = 1400, 0.0032

is_tcp = sys.argv[1] == "tcp"
link = socket.socket(type=socket.SOCK_STREAM if is_tcp else socket.SOCK_DGRAM)
if len(sys.argv) > 2:
    link.connect((sys.argv[2], PORT))
    # The flow ends when the receiver has left.
    with contextlib.suppress(ConnectionError):
        while True:
            link.send(bytes(1 << 16 if is_tcp else DATAGRAM_BYTES))
            time.sleep(0 if is_tcp else DATAGRAM_GAP)
    sys.exit()
link.bind(("", PORT))
if is_tcp:
    link.listen()
    link, _ = link.accept()
# The time counts from the first arrival, so its bytes crossed before it.
link.recv(1 << 16)
received, start = 0, time.monotonic()
while (elapsed := time.monotonic() - start) < SECONDS:
    received += len(link.recv(1 << 16))
print(int(received * 8 / elapsed / 1000))
