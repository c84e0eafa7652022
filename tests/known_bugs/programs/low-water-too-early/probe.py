import select
import socket
import sys

mark = 40000 if sys.argv[1] == "control" else 200000
listener = socket.create_server(("127.0.0.1", 0))
sender = socket.create_connection(listener.getsockname())
receiver = listener.accept()[0]
sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
while not select.select([receiver], [], [], 0.05)[0]:
    sender.sendall(bytes(10000))
print(f"with a mark of {mark}, readable at {len(receiver.recv(mark, socket.MSG_DONTWAIT))} bytes")
