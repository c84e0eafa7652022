"""Makes this network namespace a NAT between two TUN devices, and prints what it does with random forwards and traffic.

`crates/net/tests/net/nat_on_linux.rs` holds our NAT against the output. Linux forwards a packet within the `write` that
hands it over, so nothing here waits. A line is one of:

    forward PROTOCOL EXTERNAL_PORT INTERNAL_PORT
    unforward PROTOCOL EXTERNAL_PORT
    in|out PROTOCOL SOURCE_PORT DESTINATION_PORT new|old PAYLOAD_BYTES MTU => WHAT ARRIVES, AND WHAT OF ITS ANSWER
"""

import fcntl
import os
import random
import socket
import struct
import subprocess
import sys
from pathlib import Path

TUNSETIFF, TUN, NO_INFO = 0x400454CA, 0x1, 0x1000
SYN, ACK, MORE_FRAGMENTS = 0x02, 0x10, 0x2000
PROTOCOLS = {"tcp": 6, "udp": 17}
EXTERNAL = "11.0.0.2"
INTERNAL = {5000: "10.0.0.3", 5001: "10.0.0.3", 5002: "10.0.0.4"}
# Linux replaces a port with one of its own class, so it never turns one of these into the other.
REMOTE_PORTS = [700, 7000]
SETTINGS = {
    "ipv4/ip_forward": 1,
    "ipv6/conf/default/disable_ipv6": 1,
    "netfilter/nf_conntrack_checksum": 0,
    "netfilter/nf_conntrack_tcp_be_liberal": 1,
    "netfilter/nf_conntrack_tcp_timeout_syn_recv": 9999,
    "netfilter/nf_conntrack_tcp_timeout_unacknowledged": 9999,
    "netfilter/nf_conntrack_udp_timeout": 9999,
    "netfilter/nf_conntrack_udp_timeout_stream": 9999,
}

Endpoint = tuple[str, int]
Forwards = dict[tuple[str, int], int]


def attach(name: str, address: str) -> int:
    file = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(file, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN | NO_INFO))
    for command in f"addr add {address}/8 dev {name}", f"link set {name} up":
        subprocess.run(["ip", *command.split()], check=True)
    return file


def install(forwards: Forwards) -> None:
    """A forwarded endpoint begins its own connections from its lowest external port, and any other from its own port.

    With `masquerade`, Linux would take the port of one of that endpoint's earlier connections, by the order of a hash table.
    """
    inward = outward = ""
    for (protocol, port), to in sorted(forwards.items()):
        inward += f"iifname wan {protocol} dport {port} dnat to {INTERNAL[to]}:{to};"
        outward += f"oifname wan {protocol} sport {to} snat to {EXTERNAL}:{port};"
    for port in INTERNAL:
        outward += f"oifname wan meta l4proto {{ tcp, udp }} th sport {port} snat to {EXTERNAL}:{port};"
    rules = f"""flush ruleset
        table ip home {{
            chain inward {{ type nat hook prerouting priority -100; {inward} }}
            chain outward {{ type nat hook postrouting priority 100; {outward} }}
            chain unsolicited {{ type filter hook input priority 0; drop; }}
        }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def packets(protocol: str, ends: tuple[Endpoint, Endpoint], flags: int, size: int, mtu: int) -> list[bytes]:
    (source, source_port), (destination, destination_port) = ends
    payload = struct.pack("!HH", source_port, destination_port)
    if protocol == "tcp":
        payload += struct.pack("!IIBBHI", 0 if flags & SYN else 1, 1, 5 << 4, flags, 9999, 0)
    else:
        payload += struct.pack("!HH", 8 + size, 0) + bytes(size)
    step = len(payload) if 20 + len(payload) <= mtu else (mtu - 20) & ~7
    all_of_them = []
    for offset in range(0, len(payload), step):
        piece = payload[offset : offset + step]
        place = offset // 8 | MORE_FRAGMENTS * (offset + step < len(payload))
        header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(piece), 1, place, 64, PROTOCOLS[protocol], 0)
        header += socket.inet_aton(source) + socket.inet_aton(destination)
        checksum = struct.pack("!H", -sum(struct.unpack("!10H", header)) % 0xFFFF)
        all_of_them.append(header[:10] + checksum + header[12:] + piece)
    return all_of_them


def cross(entry: int, exit_: int, sent: list[bytes]) -> tuple[tuple[Endpoint, Endpoint], list[int]] | None:
    """Returns the ends of what comes out, and the lengths of its fragments."""
    for packet in sent:
        os.write(entry, packet)
    got = []
    try:
        while True:
            got.append(os.read(exit_, 2000))
    except BlockingIOError:
        if not got:
            return None
    source_port, destination_port = struct.unpack("!HH", got[0][20:24])
    ends = (socket.inet_ntoa(got[0][12:16]), source_port), (socket.inet_ntoa(got[0][16:20]), destination_port)
    return ends, [len(packet) for packet in got]


def play(seed: int, lan: int, wan: int) -> None:
    draw, remote = random.Random(seed), f"11.0.1.{seed}"
    forwards: Forwards = {}
    # The protocol, the remote port and the other port of each connection, as each side sees it.
    known: dict[str, set[tuple[str, int, int]]] = {"in": set(), "out": set()}
    install(forwards)
    print("seed", seed)
    for _ in range(40):
        protocol, internal = ["tcp", "udp"][seed % 2], draw.choice(list(INTERNAL))
        external, remote_port = draw.choice([6000, 6001, 6002, internal]), draw.choice(REMOTE_PORTS)
        way = draw.choice(["in", "in", "out", "change"])
        if way == "change":
            if forwards.pop((protocol, external), None):
                print("unforward", protocol, external)
            else:
                forwards[protocol, external] = internal
                print("forward", protocol, external, internal)
            install(forwards)
            continue
        is_new = (protocol, remote_port, external if way == "in" else internal) not in known[way]
        own_ports = [port for (_, port), to in sorted(forwards.items()) if to == internal]
        if way == "out" and is_new and any((protocol, remote_port, port) in known["in"] for port in own_ports[:1]):
            # The rule above names one port, which is taken. A real router would choose another.
            continue
        if way == "in":
            ends, entry, exit_ = ((remote, remote_port), (EXTERNAL, external)), wan, lan
        else:
            ends, entry, exit_ = ((INTERNAL[internal], internal), (remote, remote_port)), lan, wan
        size = draw.choice([1, 1400, 3000]) if protocol == "udp" else 0
        mtu = draw.choice([576, 1300, 1500])
        print(way, protocol, ends[0][1], ends[1][1], "new" if is_new else "old", size, mtu, "=>", end=" ")
        request = cross(entry, exit_, packets(protocol, ends, SYN if is_new else ACK, size, mtu))
        if not request:
            print("nothing")
            continue
        (source, destination), lengths = request
        answer = cross(exit_, entry, packets(protocol, (destination, source), SYN * is_new | ACK, 0, mtu))
        assert answer
        inner, outer = ((source, destination), ends) if way == "in" else (ends[::-1], (destination, source))
        known["in"].add((protocol, outer[0][1], outer[1][1]))
        known["out"].add((protocol, inner[0][1], inner[1][1]))
        shown = "another" if way == "in" and source[1] != remote_port else source[1]
        print(f"{shown} to {destination[1]} in {lengths}, answer {answer[0][0][1]} to {answer[0][1][1]}")


def main() -> None:
    install({})
    for name, value in SETTINGS.items():
        Path("/proc/sys/net", name).write_text(str(value))
    lan, wan = attach("lan", "10.0.0.1"), attach("wan", EXTERNAL)
    for seed in range(1, int(sys.argv[1]) + 1):
        play(seed, lan, wan)


if __name__ == "__main__":
    main()
