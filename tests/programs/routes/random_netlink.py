"""Makes random series of routing netlink requests, and prints what each does.

usage: random_netlink.py FIRST_SEED LAST_SEED [-v] [--damage]

Run it as root, inside Tidelock or in a network namespace of its own. For each request it notes the error, what
is announced, and the tables afterwards. It prints a checksum of that for each seed, or with -v all of it.
With --damage, each change is followed by copies of its request with wrong bytes, which only must do no harm.
"""

import contextlib
import errno
import fcntl
import hashlib
import random
import socket
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

SETLINK, NEWADDR, DELADDR, GETADDR = 19, 20, 21, 22
NEWROUTE, DELROUTE, GETROUTE, NEWRULE, DELRULE, GETRULE = 24, 25, 26, 32, 33, 34
ACK, REPLACE, EXCL, DUMP, CREATE, APPEND = 0x4, 0x100, 0x200, 0x300, 0x400, 0x800
ERROR, DONE = 2, 3
V4, V6 = socket.AF_INET, socket.AF_INET6
TENTATIVE, NOPREFIXROUTE = 0x40, 0x200
TUNSETIFF, TUN_WITHOUT_INFO = 0x400454CA, 0x1001
# Addresses, routes and rules of both families.
GROUPS = (5, 7, 8, 9, 11, 19)
STEPS = 40
DEVICES = ("t0", "t1")

Message = tuple[int, bytes]


def attribute(kind: int, value: bytes | int | str) -> bytes:
    if isinstance(value, int):
        value = struct.pack("I", value)
    elif isinstance(value, str):
        value = socket.inet_pton(V6 if ":" in value else V4, value)
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def attributes(rest: bytes) -> dict[int, bytes]:
    found = {}
    while rest:
        length, kind = struct.unpack_from("HH", rest)
        found[kind & 0x3FFF] = rest[4:length]
        rest = rest[length + -length % 4 :]
    return found


def messages(rest: bytes) -> Iterator[Message]:
    while rest:
        length, kind = struct.unpack_from("IH", rest)
        yield kind, rest[16:length]
        rest = rest[length:]


def send_damaged(kind: int, flags: int, body: bytes) -> None:
    draw = random.Random(body)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as link:
        for _ in range(8):
            damaged = bytearray(body[: draw.randint(1, 4 * len(body))] + draw.randbytes(draw.choice((0, 0, 12))))
            for _ in range(draw.randint(0, 3)):
                damaged[draw.randrange(len(damaged))] = draw.choice((0, 1, 4, 8, 9, 255, draw.randrange(256)))
            other = draw.choice((kind, kind, kind, draw.randint(16, 34)))
            with contextlib.suppress(OSError):
                link.send(struct.pack("IHHII", 16 + len(damaged), other, 1 | flags, 1, 0) + damaged)


def ask(kind: int, flags: int, body: bytes) -> tuple[str, list[Message]]:
    """Returns the name of the error, and the answers."""
    answers = []
    if "--damage" in sys.argv and kind % 4 != GETADDR % 4:
        send_damaged(kind, flags, body)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as link:
        link.send(struct.pack("IHHII", 16 + len(body), kind, 1 | ACK | flags, 1, 0) + body)
        while True:
            for answer in messages(link.recv(1 << 16)):
                if answer[0] in (ERROR, DONE):
                    return errno.errorcode.get(-struct.unpack_from("i", answer[1])[0], "ok"), answers
                answers.append(answer)


def describe(message: Message, names: dict[int, str]) -> str:
    """Leaves out what differs between versions of Linux, or from one run to the next."""
    kind, body = message

    def shown(wanted: dict[int, str], start: int) -> str:
        words = []
        for key, value in sorted(attributes(body[start:]).items()):
            match wanted.get(key, "").split("="):
                case [name, "ip"]:
                    words.append(f"{name} {socket.inet_ntop(body[0], value)}")
                case [name, "index"]:
                    words.append(f"{name} {names.get(int.from_bytes(value, 'little'))}")
                case [name, "number"]:
                    words.append(f"{name} {int.from_bytes(value, 'little')}")
        return " ".join(words)

    sign = "-" if kind % 4 else "+"
    if kind in (NEWADDR, DELADDR):
        _, bits, flags, scope, index = struct.unpack_from("BBBBI", body)
        rest = shown({1: "peer=ip", 2: "local=ip", 4: "broadcast=ip"}, 8)
        return f"{sign}address {names.get(index)} /{bits} flags {flags & ~TENTATIVE} scope {scope} {rest}"
    _, bits, from_bits, _, table, protocol, scope, route_kind, flags = struct.unpack_from("BBBBBBBBI", body)
    if kind in (NEWRULE, DELRULE):
        wanted = {1: "to=ip", 2: "from=ip", 6: "priority=number", 10: "mark=number", 14: "suppress=number"}
        return f"{sign}rule {body[0]} /{bits} /{from_bits} table {table} {route_kind} {flags} {shown(wanted, 12)}"
    rest = shown({1: "to=ip", 4: "by=index", 5: "via=ip", 6: "metric=number", 7: "from=ip", 8: "limits=number"}, 12)
    head = f"{sign}route {body[0]} /{bits} table {table} protocol {protocol} scope {scope} kind {route_kind}"
    return f"{head} flags {flags & 0xFF} {rest}"


def dump(kind: int) -> list[Message]:
    return [each for family in (V4, V6) for each in ask(kind, DUMP, bytes([family]) + bytes(11))[1]]


def set_link(index: int, flags: int, changed: int, more: bytes = b"") -> str:
    return ask(SETLINK, 0, struct.pack("HHIII", 0, 0, index, flags, changed) + more)[0]


def settle() -> None:
    """Linux finishes with a new IPv6 address in the background, under the lock that any change of a link takes."""
    while any(body[2] & TENTATIVE for _, body in dump(GETADDR)):
        pass
    set_link(1, 0, 0)


class Series:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.names = {index: name for index, name in socket.if_nameindex()}

    def address(self, family: int, last: int | None = None) -> str:
        network, last = self.random.randint(1, 3), self.random.randint(1, 4) if last is None else last
        return f"10.{network}.0.{last}" if family == V4 else f"fd0{network}::{last}"

    def device(self) -> int:
        return socket.if_nametoindex(self.random.choice(DEVICES))

    def sometimes(self, chance: float, part: bytes) -> bytes:
        return part if self.random.random() < chance else b""

    def link_step(self, _: int) -> tuple[str, str]:
        index, is_up = self.device(), self.random.random() < 0.8
        return f"link {self.names[index]} up={is_up}", set_link(index, is_up, 1)

    def address_step(self, family: int) -> tuple[str, str]:
        kind = self.random.choice((NEWADDR, NEWADDR, DELADDR))
        bits = self.random.choice((16, 24, 24, 31, 32) if family == V4 else (64, 64, 128))
        local = self.address(family)
        peer = self.address(family) if family == V4 and self.random.random() < 0.15 else local
        body = struct.pack("BBBBI", family, bits, 0, 0, self.device())
        body += attribute(1, peer) + attribute(2, local)
        if family == V4:
            body += self.sometimes(0.1, attribute(8, NOPREFIXROUTE))
        own = [old for _, old in dump(GETADDR) if old[0] == family and old[4] != 1]
        if kind == DELADDR and own and self.random.random() < 0.8:
            body = self.random.choice(own)
        return describe((kind, body), self.names), ask(kind, CREATE | EXCL if kind == NEWADDR else 0, body)[0]

    def route_step(self, family: int) -> tuple[str, str]:
        kind = self.random.choice((NEWROUTE, NEWROUTE, DELROUTE))
        route_kind = self.random.choice((1, 1, 1, 1, 1, 1, 6, 7, 8, 9))
        bits = self.random.choice((0, 16, 24, 32) if family == V4 else (0, 48, 64, 128))
        table = self.random.choice((254, 254, 254, 100))
        rest = attribute(1, self.address(family, None if bits in (32, 128) else 0)) if bits else b""
        scope = 0
        if route_kind == 1:
            has_gateway = self.random.random() < 0.4
            scope = 0 if has_gateway else 253
            rest += attribute(5, self.address(family, 9)) if has_gateway else b""
            rest += self.sometimes(0.5 if has_gateway else 0.95, attribute(4, self.device()))
            rest += self.sometimes(0.1, attribute(7, self.address(family)))
            rest += self.sometimes(0.1, attribute(8, attribute(2, 1400)))
        rest += self.sometimes(0.3, attribute(6, self.random.choice((5, 2000))))
        flags = self.random.choice((CREATE | EXCL, CREATE | EXCL, CREATE | REPLACE, REPLACE))
        if family == V4:
            flags = self.random.choice((flags, flags, CREATE, CREATE | APPEND))
        body = struct.pack("BBBBBBBBI", family, bits, 0, 0, table, 4, scope, route_kind, 0) + rest
        own = [old for _, old in dump(GETROUTE) if old[0] == family and old[5] == 4]
        if kind == DELROUTE and own and self.random.random() < 0.7:
            body = self.random.choice(own)
        flags = flags if kind == NEWROUTE else 0
        return f"{describe((kind, body), self.names)} {flags:#x}", ask(kind, flags, body)[0]

    def rule_step(self, family: int) -> tuple[str, str]:
        kind, bits = self.random.choice((NEWRULE, NEWRULE, DELRULE)), self.random.choice((0, 16))
        action = self.random.choice((1, 1, 1, 7))
        table = self.random.choice((100, 254)) if action == 1 else 0
        body = struct.pack("BBBBBBBBI", family, bits, 0, 0, table, 0, 0, action, self.random.choice((0, 0, 2)))
        body += attribute(1, self.address(family, 0)) if bits else b""
        body += attribute(6, self.random.randint(1, 3)) + self.sometimes(0.4, attribute(10, 7))
        body += self.sometimes(0.2, attribute(14, 0))
        return describe((kind, body), self.names), ask(kind, CREATE if kind == NEWRULE else 0, body)[0]

    def send_step(self, family: int) -> tuple[str, str]:
        """What a socket makes of the tables."""
        peer, mark = self.address(family, self.random.choice((1, 2, 9))), self.random.choice((0, 7))
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, mark)
            if error := probe.connect_ex((peer, 9)):
                return f"send {peer} mark {mark}", errno.errorcode[error]
            mtu = probe.getsockopt(0, 14) if family == V4 else probe.getsockopt(41, 24)
            return f"send {peer} mark {mark}", f"from {probe.getsockname()[0]} mtu {mtu}"

    def lines(self, listener: socket.socket) -> Iterator[str]:
        steps = [self.link_step, self.rule_step] + [self.address_step, self.route_step, self.send_step] * 3
        before: list[str] = []
        for step in [self.link_step] * 3 + self.random.choices(steps, k=STEPS):
            yield "{}: {}".format(*step(self.random.choice((V4, V4, V6))))
            settle()
            yield from sorted({f"  heard {describe(each, self.names)}" for each in drain(listener)})
            now = [describe(each, self.names) for kind in (GETADDR, GETROUTE, GETRULE) for each in dump(kind)]
            # Linux lists its tables in the order of a hash.
            now.sort(key=lambda line: line.split(" table ")[1][:3] if line.startswith("+route") else "")
            if now != before:
                yield from (f"  has {line}" for line in now if " lo" not in line)
            before = now


def drain(listener: socket.socket) -> Iterator[Message]:
    while True:
        try:
            yield from messages(listener.recv(1 << 16, socket.MSG_DONTWAIT))
        except BlockingIOError:
            return


def run(seed: int) -> list[str]:
    Path("/proc/sys/net/ipv4/conf/all/promote_secondaries").write_text(str(seed % 2))
    with contextlib.ExitStack() as files, socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as listener:
        for name in DEVICES:
            file = files.enter_context(open("/dev/net/tun", "r+b", buffering=0))
            fcntl.ioctl(file, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_INFO))
            without_link_local = attribute(26, attribute(V6, attribute(8, b"\1")))
            set_link(socket.if_nametoindex(name), 0, 0, without_link_local)
        listener.bind((0, sum(1 << group - 1 for group in GROUPS)))
        lines = list(Series(seed).lines(listener))
    for _, body in dump(GETROUTE):
        if body[5] == 4:
            ask(DELROUTE, 0, body)
    for _, body in dump(GETRULE):
        if attributes(body[12:]).get(6, bytes(4))[0] in (1, 2, 3):
            ask(DELRULE, 0, body)
    return lines


def main() -> None:
    set_link(1, 1, 1)
    # A new namespace has no other interface.
    for index, name in socket.if_nameindex():
        if name == "eth0":
            set_link(index, 0, 1)
            for _, body in dump(GETADDR):
                if body[4] == index:
                    ask(DELADDR, 0, body)
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        if "--damage" in sys.argv:
            # It may have deleted or renamed a device.
            with contextlib.suppress(OSError):
                run(seed)
            continue
        text = "\n".join(run(seed))
        print(seed, text if "-v" in sys.argv else hashlib.sha256(text.encode()).hexdigest()[:16])


main()
