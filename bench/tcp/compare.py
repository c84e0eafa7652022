#!/usr/bin/env python3
"""compare.py TIDELOCK: runs iperf3 through a bottleneck of 20 Mbit/s on this Linux and in Tidelock, and prints a table.

On Linux each case has network namespaces of its own, and touches no real interface:

    senders ── TUN ── this program, which delays ── TUN ── router ── tbf and pfifo ── veth ── receiver

A case takes 40 s of real time, and all run at once. It needs `tbf`, `pfifo`, `veth` and `tun` in the kernel.
"""
import collections, concurrent.futures, fcntl, json, os, select, struct, subprocess, sys, tempfile, threading, time

MEGABITS = 20
# Congestion control, the queue's limit in packets, and each flow's round trip in ms.
CASES = [(control, limit, rtts) for limit, rtts in [(20, [100]), (170, [100]), (500, [20]), (170, [20, 200])] for control in ("reno", "cubic")]


def iperf(control, flow):
    return f"-c 12.0.0.2 -p {5201 + flow} -C {control} -O 10 -t 30 -J"


def summary(report):
    sender, receiver = (json.loads(report)["end"]["streams"][0][end] for end in ("sender", "receiver"))
    return f"{receiver['bits_per_second'] / 1e6:.1f} ({sender['mean_rtt'] / 1000:.0f} ms)"


def through_an_edge(hosts, limit):
    """Moves the receiver's rate, queue and latency to an edge of a graph."""
    for name, host in hosts.items():
        host["network_node_id"] = int(name == "receiver")
    hosts["receiver"] = {key: hosts["receiver"][key] for key in ("ip_addr", "network_node_id", "processes")}
    edge = f'edge [ source 0 target 1 latency "1 ms" bandwidth "{MEGABITS} Mbit" queue "fifo {limit}" ]'
    return {"graph": {"type": "gml", "inline": f'graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 0 latency "1 ms" ] {edge} ]'}}


def in_tidelock(tidelock, control, limit, rtts, has_edge=False):
    servers = [{"path": "iperf3", "args": f"-s -1 -p {5201 + flow}"} for flow in range(len(rtts))]
    hosts = {"receiver": {"ip_addr": "12.0.0.2", "latency": "1ms", "bandwidth_down": f"{MEGABITS}Mbit", "queue": {"type": "fifo", "limit": limit}, "processes": servers}}
    for flow, rtt in enumerate(rtts):
        hosts[f"sender{flow}"] = {"latency": f"{rtt // 2 - 1}ms", "processes": [{"path": "iperf3", "args": iperf(control, flow), "start_time": "1s"}]}
    with tempfile.TemporaryDirectory() as folder:
        network = {"network": through_an_edge(hosts, limit)} if has_edge else {}
        json.dump({"general": {"stop_time": "1min", "defaults": "tidelock"}, "hosts": hosts, **network}, open(f"{folder}/scenario.yaml", "w"))
        subprocess.run([tidelock, "run", "scenario.yaml", "--out", "run"], cwd=folder, check=True, capture_output=True)
        return [summary(open(f"{folder}/run/hosts/sender{flow}/iperf3.1000.stdout").read()) for flow in range(len(rtts))]


def shell(command, namespace=None):
    prefix = ["nsenter", "-n", "-t", str(namespace.pid)] if namespace else []
    return subprocess.run([*prefix, "sh", "-ec", command], check=True, stdout=subprocess.PIPE).stdout


def new_namespace():
    """It lasts until this program's end closes the pipe."""
    holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    return holder


def new_tun(name):
    TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    return tun


def delay(source, sink, seconds):
    held = collections.deque()
    while True:
        if select.select([source], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]:
            held.append((time.monotonic() + seconds, os.read(source, 2000)))
        while held and held[0][0] <= time.monotonic():
            os.write(sink, held.popleft()[1])


def as_router(control, limit, rtts):
    receiver = new_namespace()
    # The rate counts the Ethernet header too.
    shell(f"""echo 1 > /proc/sys/net/ipv4/ip_forward
        ip link add out type veth peer name in netns {receiver.pid}; ip addr add 12.0.0.1/24 dev out; ip link set out up
        tc qdisc add dev out root handle 1: tbf rate {MEGABITS * 1514 * 10**6 // 1500}bit burst 3100 limit 1mb
        tc qdisc add dev out parent 1:1 pfifo limit {limit}""")
    shell("ip addr add 12.0.0.2/24 dev in; ip link set in up; ip route add default via 12.0.0.1", receiver)
    pool, reports = concurrent.futures.ThreadPoolExecutor(2 * len(rtts)), []
    for flow, rtt in enumerate(rtts):
        sender, near, far = new_namespace(), new_tun(f"near{flow}"), new_tun(f"far{flow}")
        shell(f"ip link set far{flow} netns {sender.pid}; ip link set near{flow} up txqueuelen 9999; ip route add 13.0.0.{flow + 1} dev near{flow}")
        shell(f"ip addr add 13.0.0.{flow + 1} dev far{flow}; ip link set far{flow} up txqueuelen 9999; ip route add default dev far{flow}", sender)
        for ends in (near, far), (far, near):
            threading.Thread(target=delay, args=(*ends, rtt / 2000), daemon=True).start()
        pool.submit(shell, f"timeout 90 iperf3 -s -1 -p {5201 + flow}", receiver)
        reports.append(pool.submit(lambda flow, sender: shell(f"sleep 2; iperf3 {iperf(control, flow)}", sender), flow, sender))
    print(json.dumps([summary(report.result()) for report in reports]))


def on_linux(case):
    return json.loads(subprocess.check_output(["unshare", "--map-root-user", "-n", sys.executable, __file__, "--router", json.dumps(case)]))


if sys.argv[1] == "--router":
    as_router(*json.loads(sys.argv[2]))
else:
    print("| TCP | queue | round trips, ms | Linux | Tidelock | Tidelock, at an edge |\n|---|---|---|---|---|---|")
    for case, linux in zip(CASES, concurrent.futures.ThreadPoolExecutor(len(CASES)).map(on_linux, CASES)):
        ours = [in_tidelock(os.path.abspath(sys.argv[1]), *case, has_edge) for has_edge in (False, True)]
        print("|", " | ".join([case[0], str(case[1]), *(", ".join(map(str, it)) for it in (case[2], linux, *ours))]), "|", flush=True)
