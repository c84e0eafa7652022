"""scopes.py: uses the link-local address of eth0, which has the index 2, with the right scope and with others."""
import errno, socket

own = next(line.split()[0] for line in open("/proc/net/if_inet6") if line.split()[3::2] == ["20", "eth0"])
own = socket.inet_ntop(socket.AF_INET6, bytes.fromhex(own))
shown = lambda name: (name[0].split("%")[0].replace(own, "own"), name[3])

for kind in socket.SOCK_DGRAM, socket.SOCK_STREAM:
    for call in "bind", "connect":
        for address in own, "ff02::123":
            for scope in 0, 1, 2, 9:
                it = socket.socket(socket.AF_INET6, kind)
                if kind == socket.SOCK_STREAM and address != own:
                    continue
                try:
                    getattr(it, call)((address, 0 if call == "bind" else 7, 0, scope))
                    print(kind, call, address == own, scope, shown(it.getsockname())[0])
                    print(it.getsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, 16))
                except OSError as error:
                    print(kind, call, address == own, scope, errno.errorcode[error.errno])

udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
udp.bind(("::", 7))
for address in own, "ff02::1":
    udp.sendto(b"x", (address, 7, 0, 2))
    print(shown(udp.recvfrom(9)[1]))
