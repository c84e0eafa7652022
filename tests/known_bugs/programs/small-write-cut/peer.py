import fcntl
import select
import socket
import struct
import sys
import termios
import time

if sys.argv[1] == "server":
    connection = socket.create_server(("", 7000)).accept()[0]
    while connection.recv(4096):
        pass
    sys.exit()
time.sleep(0.3)
connection = socket.create_connection((sys.argv[1], 7000))
connection.setblocking(False)
for _ in range(200):
    for _ in range(10):
        # It writes only when told that there is room, and when it has measured that the queue is nearly empty.
        select.select([], [connection], [])
        while (queued := struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]) > 500:
            time.sleep(0.01)
        room = connection.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        if (taken := connection.send(bytes(10))) != 10:
            sys.exit(f"{taken} of 10 bytes were taken, with {queued} queued in a buffer of {room}")
    time.sleep(0.02)
