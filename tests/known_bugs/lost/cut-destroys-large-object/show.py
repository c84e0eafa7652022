"""The steps of run.sh, which gives this a network and process ids of its own."""

import contextlib, hashlib, hmac, http.client, itertools, json, os, signal, socket, struct, subprocess, sys, time, traceback
from concurrent.futures import ThreadPoolExecutor

tidelock, began, NODES = sys.argv[1], time.time(), (1, 2, 3)
os.chdir(sys.argv[2])
say = lambda *it: print(f"{time.time() - began:4.0f} s", *it, flush=True)
def cant_tell(why): say(why); os._exit(2)
sys.excepthook = lambda *it: (traceback.print_exception(*it), cant_tell("the script failed"))
run = lambda *words, **how: subprocess.run(words, capture_output=True, text=True, errors="replace", timeout=300, **how)
def within(seconds, is_so):
    end = time.time() + seconds
    while not is_so():
        if time.time() > end: return False
        time.sleep(1)
    return True
is_whole = lambda: run(tidelock, "store", "status", "plan.json").returncode == 0

def in_flight(node):
    """The gateway's own list of its requests. It is only looked at, to time the cut."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(f"node{node}/gateway.asok")
        link.sendall(b'{"prefix": "objecter_requests", "format": "json"}\0')
        stream = link.makefile("rb")
        return json.loads(stream.read(int.from_bytes(stream.read(4), "big")))["ops"]
def heads(node):
    return [it for it in in_flight(node) if it["object_id"].endswith("/big") and "cmpxattr" in str(it["osd_ops"]) and "writefull" in str(it["osd_ops"])]

def group_of(name):
    """ceph_str_hash_rjenkins, for the 32 placement groups of the data."""
    data = name.encode()
    v, size = [0x9E3779B9, 0x9E3779B9, 0], len(data)
    def mix(words):
        for i in range(3): v[i] = (v[i] + words[i]) & 0xFFFFFFFF
        for step, shift in enumerate((13, 8, 13, 12, 16, 5, 3, 10, 15)):
            a, b, c = step % 3, (step + 1) % 3, (step + 2) % 3
            v[a] = ((v[a] - v[b] - v[c]) ^ (v[c] << shift if a == 1 else v[c] >> shift)) & 0xFFFFFFFF
    while len(data) >= 12: mix(struct.unpack("<3I", data[:12])); data = data[12:]
    a, b, c = struct.unpack("<3I", data.ljust(12, b"\0"))
    mix((a, b, (c << 8) + size))
    return v[2] % 32

def put_often(node, key, count):
    host = f"127.0.1.{node}:7480"
    link = http.client.HTTPConnection(host, timeout=120)
    for _ in range(count):
        stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers, scope = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": stamp}, [stamp[:8], os.environ["AWS_REGION"], "s3", "aws4_request"]
        request = "\n".join(["PUT", f"/tidelock/{key}", "", *(f"{k}:{v}" for k, v in headers.items()), "", ";".join(headers), "UNSIGNED-PAYLOAD"])
        secret = ("AWS4" + os.environ["AWS_SECRET_ACCESS_KEY"]).encode()
        for part in [*scope, "\n".join(["AWS4-HMAC-SHA256", stamp, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])]:
            secret = hmac.digest(secret, part.encode(), "sha256")
        credential = "/".join([os.environ["AWS_ACCESS_KEY_ID"], *scope])
        link.request("PUT", f"/tidelock/{key}", b"x", headers | {"authorization": f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={';'.join(headers)}, Signature={secret.hex()}"})
        answer = link.getresponse(); answer.read()
        assert answer.status == 200, answer.status

run(tidelock, "store", "plan", "plan.json", *(f"127.0.1.{it}" for it in NODES), check=True)
os.environ.update((it.split("=", 1) for it in run(tidelock, "store", "variables", "plan.json").stdout.split()), XDG_CACHE_HOME=os.path.abspath("cache"))
nodes = {it: subprocess.Popen([tidelock, "store", "serve", "plan.json", f"node{it}", "--address", f"127.0.1.{it}", "--size-gib", "2", "--frugal"],
                              group=5000 + it, start_new_session=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for it in NODES}
within(250, is_whole) or cant_tell("the store didn't start")
osds = {it: int(run("pgrep", "-s", str(nodes[it].pid), "-x", "ceph-osd").stdout) for it in NODES}
open("big", "wb").write(os.urandom(66 << 20))
curl = ["curl", "-s", "--noproxy", "*", "--aws-sigv4", f"aws:amz:{os.environ['AWS_REGION']}:s3", "--user", "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**os.environ),
        "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-o", "/dev/null"]
def upload(node):
    return subprocess.Popen([*curl, "--fail", "-T", "big", f"http://127.0.1.{node}:7480/tidelock/s{attempt}/big"])

# An object is stored through one node, and again through another. The cut must fall between the
# second write and its answer. The node's OSD hangs a moment before it, which only widens that gap.
stuck = []
for attempt in range(15):
    victim, other = (1, 2) if attempt % 2 else (2, 1)
    if upload(other).wait(timeout=200): cant_tell("the first upload failed")
    second = upload(victim)
    while not stuck and second.poll() is None:
        if any(it["osd"] != victim - 1 for it in heads(victim)):
            os.kill(osds[victim], signal.SIGSTOP); time.sleep(1)
            if not (stuck := [it for it in heads(victim) if it["osd"] != victim - 1][:1]): os.kill(osds[victim], signal.SIGCONT)
    if stuck: break
else: cant_tell("no write was caught")
# The cut breaks connections, as a firewall does, or any cut that outlasts TCP's patience. CUT=drop only drops packets.
ports = "-p tcp -m multiport --ports 3300,6800:7300,7481"
how = "-p tcp ! --tcp-flags RST RST -j REJECT --reject-with tcp-reset" if os.environ.get("CUT") != "drop" else "-j DROP"
run("sh", "-ec", f"""iptables -A OUTPUT -m owner --gid-owner {5000 + victim} {ports} -j MARK --set-mark 1
    iptables -A OUTPUT -d 127.0.1.{victim} {ports} -j MARK --set-mark 1; iptables -A INPUT -m mark --mark 1 {how}""", check=True)
os.kill(osds[victim], signal.SIGCONT)
name = stuck[0]["object_id"]
marker = name.split("_")[0]
say(f"in try {attempt}, node {victim} is cut off while it stores the object once more")
# Its user gives up on the upload that hangs.
second.kill()
def get(node):
    return run(*curl, "--max-time", "15", "-w", "%{http_code}: %{size_download} of %header{content-length} bytes", f"http://127.0.1.{node}:7480/tidelock/{name.split('_', 1)[1]}").stdout
whole = f"200: {66 << 20} of {66 << 20} bytes"
within(200, lambda: get(other) == whole) or cant_tell("the object can't be read during the cut")
say("GET of the object gives", whole)
# The store goes on being used. Ceph remembers some 6,700 writes for each of 32 groups; to save time, all go to one.
assert group_of(name) == int(stuck[0]["pg"].split(".")[1], 16) % 32
keys = list(itertools.islice((key for it in itertools.count() if group_of(f"{marker}_{(key := f'other/{it}')}") == group_of(name)), 16))
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda key: put_often(other, key, 4000 // 16), keys))
run("iptables", "-F", check=True)
say("the link is mended")
within(250, lambda: is_whole() and not heads(victim)) or cant_tell("the store didn't recover")
time.sleep(5)
say("GET of the object gives", got := {it: get(it) for it in NODES})
say("store status exits with", int(not is_whole()))
sys.exit(int(any(it != whole for it in got.values())))
