import socket
import sys


def fits(count, size):
    writer, _reader = socket.socketpair()
    writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 106496)  # doubled, it is the usual default
    writer.setblocking(False)
    try:
        return all(writer.send(bytes(size)) == size for _ in range(count))
    except BlockingIOError:
        return False


cases = [(50, 1000), (400, 100)] if sys.argv[1] == "control" else [(110, 1000), (260, 100)]
print(", ".join(f"{count} writes of {size} {'fit' if fits(count, size) else 'block'}" for count, size in cases))
