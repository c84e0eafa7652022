"""Hands packets to two TUN devices of one host, and prints what comes out of them, and what sockets see.

Run it as root, inside Tidelock or in a network namespace of its own.
"""

import errno
import fcntl
import os
import select
import socket
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

TUNSETIFF, TUNSETPERSIST, TUNGETIFF = 0x400454CA, 0x400454CB, 0x800454D2
TUN, NO_INFO, VIRTIO = 0x1, 0x1000, 0x4000
ICMP, TCP, UDP, ICMPV6 = 1, 6, 17, 58
IP_MTU, IP_RECVERR = 14, 11


def ip(*commands: str) -> None:
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def attach(name: str, flags: int = TUN | NO_INFO) -> int:
    file = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(file, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    return file


def attempt(title: str, action: Callable[[], object]) -> None:
    try:
        action()
        print(f"{title}: done")
    except OSError as error:
        print(f"{title}: {errno.errorcode[error.errno or 0]}")


def checksum(data: bytes) -> bytes:
    total = sum(struct.unpack(f"!{(len(data) + 1) // 2}H", data + bytes(len(data) % 2)))
    return struct.pack("!H", -total % 0xFFFF)


def pseudo_header(ends: bytes, protocol: int, length: int) -> bytes:
    return b"" if protocol == ICMP else ends + struct.pack("!HH", protocol, length)


def packet(source: str, destination: str, protocol: int, body: bytes, hops: int = 64, flags: int = 0x4000) -> bytes:
    family = socket.AF_INET6 if ":" in source else socket.AF_INET
    ends = socket.inet_pton(family, source) + socket.inet_pton(family, destination)
    place = {TCP: 16, UDP: 6}.get(protocol, 2)
    body = body[:place] + checksum(pseudo_header(ends, protocol, len(body)) + body) + body[place + 2 :]
    if family == socket.AF_INET6:
        return struct.pack("!IHBB", 6 << 28, len(body), protocol, hops) + ends + body
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(body), 0, flags, hops, protocol)
    return head + checksum(head + ends) + ends + body


def udp(source: str, destination: str, size: int = 10, hops: int = 64, flags: int = 0x4000) -> bytes:
    return packet(source, destination, UDP, struct.pack("!4H", 7, 9, 8 + size, 0) + bytes(size), hops, flags)


def describe(whole: bytes) -> str:
    is_v4 = whole[0] >> 4 == 4
    if is_v4:
        protocol, hops, ends, body = whole[9], whole[8], whole[12:20], whole[20:]
    else:
        protocol, hops, ends, body = whole[6], whole[7], whole[8:40], whole[40:]
    family, half = socket.AF_INET if is_v4 else socket.AF_INET6, len(ends) // 2
    text = f"{socket.inet_ntop(family, ends[:half])} > {socket.inet_ntop(family, ends[half:])}"
    text += f" protocol {protocol} hops {hops}" + (f" length {len(whole)}" if protocol != TCP else "")
    assert not is_v4 or checksum(whole[:20]) == bytes(2)
    place = struct.unpack_from("!H", whole, 6)[0] & 0x3FFF if is_v4 else 0
    if place or protocol == 44:
        return f"{text} fragment {place:#x}"
    assert checksum(pseudo_header(ends, protocol, len(body)) + body) == bytes(2)
    return text + (f" says {body[0]} {body[1]} {body[4:8].hex()}" if protocol in (ICMP, ICMPV6) else "")


def drain(file: int) -> list[bytes]:
    """Leaves out what Linux sends to IPv6's groups by itself."""
    packets = []
    while select.select([file], [], [], 0)[0]:
        packets.append(os.read(file, 1 << 16))
    return [each for each in packets if each[0] >> 4 != 6 or each[24] != 0xFF]


def show(title: str, file: int | None = None, whole: bytes = b"") -> None:
    if file is not None:
        os.write(file, whole)
    print(f"{title}:")
    for name, device in (("left", left), ("right", right)):
        for each in drain(device):
            print(f"  {name} {describe(each)}")


def forwarding(near: str, far: str, own: str, networks: list[str], setting: str) -> None:
    is_v4 = "." in near
    show("not forwarded", left, udp(near, far))
    Path("/proc/sys/net", setting).write_text("1")
    show("forwarded", left, udp(near, far))
    show("expired", left, udp(near, far, hops=1))
    show("too big", left, udp(near, far, 1400))
    show("may be cut", left, udp(near, far, 1400, flags=0))
    for destination in networks:
        show(f"to {destination}", left, udp(near, destination))
    show("closed port", left, udp(near, own))
    show("damaged", left, udp(near, own)[:-1] + b"!")
    echo = bytes([8 if is_v4 else 128, 0, 0, 0, 1, 2, 3, 4])
    show("ping", left, packet(near, own, ICMP if is_v4 else ICMPV6, echo))
    show("SYN", left, packet(near, own, TCP, struct.pack("!HHIIBBHHH", 7, 9, 1, 0, 0x50, 2, 999, 0, 0)))


def reverse_paths() -> None:
    for mode in "120":
        Path("/proc/sys/net/ipv4/conf/left/rp_filter").write_text(mode)
        show(f"rp_filter {mode}, from the wrong side", left, udp("10.2.0.7", "10.2.0.2"))
        show(f"rp_filter {mode}, from nowhere", left, udp("10.9.0.7", "10.2.0.2"))


def rules_by_source() -> None:
    ip("route add 20.0.0.0/8 dev left", "route add default dev right table 100", "rule add from 10.1.0.1 lookup 100")
    for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
        with socket.socket(type=kind) as client:
            client.setblocking(False)
            if client.connect_ex(("20.0.0.1", 9)) == 0:
                client.send(b"x")
        show("connected with no source")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(b"x", ("20.0.0.1", 9))
    show("sent with no source")
    Path("/proc/sys/net/ipv4/conf/all/rp_filter").write_text("1")
    for name, file in ("left", left), ("right", right):
        for own in "10.1.0.1", "10.2.0.1":
            print(f"strictly filtered, by {name} to {own}:", is_delivered(file, "20.0.0.9", own))
    Path("/proc/sys/net/ipv4/conf/all/rp_filter").write_text("0")
    ip("rule del from 10.1.0.1 lookup 100")


def is_delivered(file: int, source: str, destination: str) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("", 9))
        os.write(file, udp(source, destination))
        return bool(select.select([receiver], [], [], 0)[0])


def settings() -> None:
    for value in "10":
        Path("/proc/sys/net/ipv4/conf/left/accept_local").write_text(value)
        print(f"accept_local {value}:", is_delivered(left, "10.2.0.1", "10.1.0.1"))
    for value in "10":
        Path("/proc/sys/net/ipv6/conf/default/addr_gen_mode").write_text(value)
        file = attach("third")
        ip("link set third up")
        print(f"addr_gen_mode {value}:", b"fe80" in subprocess.check_output(["ip", "addr", "show", "third"]))
        os.close(file)
    for lifetime in "0", "forever", "0":
        ip(f"addr replace fd01::99/64 dev left preferred_lft {lifetime}")
        while b"tentative" in subprocess.check_output(["ip", "addr"]):
            pass
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as sender:
            sender.connect(("fd01::98", 9))
            print(f"preferred_lft {lifetime}:", sender.getsockname()[0])
    ip("addr del fd01::99/64 dev left")


def datagram_discovery() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(0, IP_RECVERR, 1)
        sender.connect(("10.1.0.5", 9))
        sender.send(bytes(1400))
        complaint = struct.pack("!BBHI", 3, 4, 0, 1300) + drain(left)[0][:100]
        show("complaint", left, packet("10.1.0.9", "10.1.0.1", ICMP, complaint))
        error = sender.recvmsg(999, 999, socket.MSG_ERRQUEUE)[1][0][2]
        print(struct.unpack_from("IBBBBI", error), sender.getsockopt(0, IP_MTU))
        sender.send(bytes(1400))
        show("after the complaint")


def stream_discovery() -> None:
    with socket.socket() as client:
        client.setblocking(False)
        client.connect_ex(("10.1.0.6", 9))
        (syn,) = drain(left)
        port, _, sequence = struct.unpack_from("!HHI", syn, 20)
        print("offers", struct.unpack_from("!H", syn, syn.index(b"\2\4", 40) + 2))
        options = b"\2\4\5\xb4\4\2\x08\x0a" + bytes([0, 0, 0, 1]) + syn[syn.index(b"\x08\x0a", 40) + 2 :][:4]
        answer = struct.pack("!HHIIBBHHH", 9, port, 1, sequence + 1 & 0xFFFFFFFF, 0x90, 0x12, 60000, 0, 0)
        os.write(left, packet("10.1.0.6", "10.1.0.1", TCP, answer + options))
        client.send(bytes(1448))
        long = drain(left)[-1]
        os.write(left, packet("10.1.0.9", "10.1.0.1", ICMP, struct.pack("!BBHI", 3, 4, 0, 1300) + long[:100]))
        print("sends", len(long), "and then", [len(each) for each in drain(left)])
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    drain(left)


def offloads() -> None:
    file = attach("merged%d", TUN | VIRTIO)
    ip("addr add 10.3.0.1/24 dev merged0", "link set merged0 up")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("", 9))
        receiver.setblocking(False)
        heading = struct.pack("!HH", 0, 0x800) + struct.pack("BBHHHH", 1, 0, 0, 0, 20, 6)
        unfinished = udp("10.3.0.2", "10.3.0.1")
        os.write(file, heading + unfinished[:26] + b"\1\1" + unfinished[28:])
        receiver.sendto(*receiver.recvfrom(99))
    frame = next(each for each in iter(lambda: os.read(file, 999), b"") if each[2:4] == b"\x08\0")
    print(frame[:14].hex(), describe(frame[14:]))
    os.close(file)


def life_cycle() -> None:
    file = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    attempt("read unattached", lambda: os.read(file, 9))
    for name, flags in (("lo", TUN), ("left", TUN | NO_INFO), ("a/b", TUN), ("new", 0)):
        attempt(f"attach to {name}", lambda name=name, flags=flags: attach(name, flags))  # type: ignore[misc]
    file = attach("")
    print(struct.unpack_from("4s12xH", fcntl.ioctl(file, TUNGETIFF, bytes(40))))
    attempt("write while down", lambda: os.write(file, udp("10.1.0.2", "10.1.0.1")))
    attempt("write no packet", lambda: os.write(left, b"???"))
    attempt("read nothing", lambda: os.read(file, 99))
    fcntl.ioctl(file, TUNSETPERSIST, 1)
    os.close(file)
    file = attach("tun0")
    ip("link delete tun0")
    attempt("read deleted", lambda: os.read(file, 9))
    os.close(right)
    print(sorted(name for _, name in socket.if_nameindex() if name != "eth0"))


left, right = attach("left"), attach("right")
ip("link set lo up", "link set left up", "link set right mtu 1300 up")
ip("addr add 10.1.0.1/24 dev left", "addr add 10.2.0.1/24 dev right")
ip("addr add fd01::1/64 dev left", "addr add fd02::1/64 dev right")
for number, kind in enumerate(("blackhole", "prohibit", "unreachable"), 7):
    ip(f"route add {kind} 10.{number}.0.0/16", f"route add {kind} fd0{number}::/64")
while b"tentative" in subprocess.check_output(["ip", "addr"]):
    pass
ip("link set lo up")
forwarding("10.1.0.2", "10.2.0.2", "10.2.0.1", ["10.7.0.1", "10.8.0.1", "10.9.0.1"], "ipv4/ip_forward")
forwarding("fd01::2", "fd02::2", "fd02::1", ["fd07::1", "fd08::1", "fd09::1"], "ipv6/conf/all/forwarding")
reverse_paths()
rules_by_source()
settings()
datagram_discovery()
stream_discovery()
offloads()
life_cycle()
