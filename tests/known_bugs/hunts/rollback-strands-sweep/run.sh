#!/bin/sh
# All keepers are restored from a backup while a sweep is attached whose receipts were deleted. It gives no warning, and waits beside an
# idle worker (60 s watched). Control: with its receipts it warns and ends.
# Promise: receipts may be deleted, and any backup may be restored at any time; a sweep that can't go on says why and exits.
# Cause: Client::offer_receipts (fleet/src/client/mod.rs) sees that the ledger has gone back, but says so only if a receipt restored something.
# Submitter::heed (sweep/src/submitter/ordering.rs) places its order again only if it is withdrawn, and not if the keepers don't know it.
# Fix: always warn, and have a submitter read the ledger afresh and place its order again after a rollback, or else exit with 4.
# Usage: run.sh TIDELOCK, as root. Exits with 1 while the bug is there, 0 once it is gone, and 2 if it can't tell.
export PATH="$PATH:/usr/sbin:/sbin"
TIDELOCK=$(readlink -f "$1") && [ -x "$TIDELOCK" ] || { echo "can't tell: no tidelock"; exit 2; }
unshare -npf --mount-proc true || { echo "can't tell: no namespaces"; exit 2; }
top=$(mktemp -d) && cd "$top" || exit 2
trap 'cd /; rm -rf "$top"' EXIT
trap 'exit 2' INT TERM
cat > show.py <<'END'
import contextlib, fcntl, json, os, pathlib, shutil, signal, struct, subprocess, sys, time
T, TOP, frozen = os.environ["TIDELOCK"], pathlib.Path.cwd(), set()
def sh(script): subprocess.run(["sh", "-ec", script], check=True)
def verdict(status, text):
    for it in list(frozen): it.thaw()
    print(text, flush=True); os._exit(status)
sys.excepthook = lambda *error: (sys.__excepthook__(*error), verdict(2, "can't tell: the script itself failed"))
for number in signal.SIGINT, signal.SIGTERM, signal.SIGALRM: signal.signal(number, lambda *_: verdict(2, "can't tell: interrupted"))
signal.alarm(400)
def need(holds, what): holds or verdict(2, f"can't tell: {what}")
def until(condition, seconds):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end: time.sleep(0.3)
    return value
def finish(process, limit):
    """The status, which is None after `limit` seconds, and the output."""
    try: out = process.communicate(timeout=limit); return process.returncode, out[0], out[1]
    except subprocess.TimeoutExpired: os.killpg(process.pid, 9); return None, *process.communicate()
class Machine:
    """With `disk`, its folder is an ext4 of its own. That one's image lies in a second ext4, and to freeze the second hangs the disk."""
    def __init__(self, name, disk=None):
        self.name, self.root, self.disk, self.log = name, TOP / name, disk, TOP / f"{name}.log"
        self.root.mkdir(); self.data = self.root / "data"
        self.under = TOP / f"{name}.under"
        if disk:
            make = "mkfs.ext4 -q -m0 -b4096 -J size=16 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard >/dev/null"
            sh(f"mkdir {self.under}; {make} {name}.image 2G; mount -o loop,noinit_itable {name}.image {self.under}; {make} {self.under}/image {disk}"); self.mount()
        (self.root / "tmp").mkdir()
        self.env = {"PATH": os.environ["PATH"], "HOME": str(self.root), "TMPDIR": str(self.root / "tmp"), "USER": name}
    def mount(self): sh(f"mount -o loop,noinit_itable {self.under}/image {self.root}")
    def spawn(self, *words, out=subprocess.PIPE):
        return subprocess.Popen([T, *map(str, words)], env=self.env, text=True, start_new_session=True, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    def run(self, *words, limit=90): return finish(self.spawn(*words), limit)
    def start(self, *words):
        self.words = words or self.words
        with open(self.log, "a") as log: self.process = self.spawn(*self.words, out=log)
        return self
    def kill(self): os.killpg(self.process.pid, 9); self.process.wait(); time.sleep(0.5)
    def control(self, request):
        assert self.disk and os.path.ismount(self.under)
        handle = os.open(self.under, os.O_RDONLY)
        try: fcntl.ioctl(handle, request, struct.pack("I", 0))
        finally: os.close(handle)
    def freeze(self): self.control(0xC0045877); frozen.add(self)
    def thaw(self): frozen.discard(self); self.control(0xC0045878)
    def fill(self):
        assert self.disk and os.path.ismount(self.root)
        with open(self.root / "filler", "ab") as filler:
            for size in 1 << 26, 1 << 20, 1 << 12:
                with contextlib.suppress(OSError):
                    while True: os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
    def unfill(self): (self.root / "filler").unlink()
PLAN, desk = "plans/fleet.json", Machine("desk")
def status():
    with contextlib.suppress(ValueError): return json.loads(desk.run("fleet", "status", PLAN, "--json")[1])
def is_whole(): return desk.run("fleet", "status", PLAN)[0] == 0
def start_fleet(shelves=2, keeper_disk=None):
    sh("ip link set lo up")
    keepers, shelves = [Machine(f"k{it}", keeper_disk) for it in range(3)], [Machine(f"s{it}", "512M") for it in range(shelves)]
    names = lambda them: ",".join(f"{it.name}=127.0.0.{place + 1}" for place, it in enumerate(them))
    need(desk.run("fleet", "plan", "plans", "--keepers", names(keepers), "--shelves", names(shelves))[0] == 0, "no plans")
    for it in keepers: it.start("fleet", "keeper", f"plans/keeper-{it.name}.json", it.data)
    for it in shelves: it.start("fleet", "shelf", f"plans/shelf-{it.name}.json", it.data, "--keep-free-mib", 16)
    need(until(is_whole, 60), "the fleet didn't start")
    return keepers, shelves
def elected(keepers): return next(it for it in keepers for line in status()["keepers"] if (line["name"], line.get("standing")) == (it.name, "elected"))
def worker(name, disk=None):
    it = Machine(name, disk)
    return it.start("worker", "--fleet", "plans/worker.json", "--cache", it.data, "--jobs", 1, "--workers", 1)
def scenario(name, code="int main() { return 0; }"):
    (TOP / name).mkdir(); (TOP / f"{name}.c").write_text(code); sh(f"cc -w -o {name}/guest {name}.c")
    (TOP / name / "s.yaml").write_text(f"general: {{ stop_time: 60 s }}\nhosts:\n  {name}:\n    processes: [{{ path: ./guest }}]\n")
    return f"{name}/s.yaml"
def sweep(file, store, seeds, *more): return ["sweep", file, "--seeds", seeds, "--fleet", PLAN, "--store", store, "--jobs", 1, *more]
def results(store): return [json.loads(line) for line in desk.run("results", store, "--fleet", PLAN, "--json", "--all")[1].splitlines()]
def replace_disk(*shelves):
    for it in shelves: it.kill(); shutil.rmtree(it.data)
    for it in shelves: it.start()

keepers, shelves = start_fleet()
file = scenario("one")
def attempt(name, deletes):
    need(desk.run(*sweep(file, name, "1..1"))[0] == 0, "a sweep fails with no fault")
    for it in keepers: sh(f"cd {it.root}; mkdir -m700 old; cp -a data/journal data/keeper-of-* old; cp -al data/inputs old")
    process = desk.spawn(*sweep(file, name, "1..9"))
    need(until(lambda: status()["work"]["shares"], 20), "no order was placed")
    if deletes: shutil.rmtree(desk.root / ".local/state/tidelock/receipts")
    for it in keepers: it.kill()
    for it in keepers: shutil.rmtree(it.data); (it.root / "old").rename(it.data); it.start()
    hand, began = worker(f"w{name}"), time.time()
    ended = finish(process, int(os.environ.get("WATCH", 30)))
    print(f"receipts deleted: {deletes}; sweep -> {ended[0]} after {time.time() - began:.0f} s:", (ended[2] + ended[1])[-250:])
    hand.process.terminate(); hand.process.wait()
    return ended[0]
need(attempt("control", False) == 0, "the control failed")
if attempt("deleted", True) is not None: verdict(0, "fixed")
verdict(1, "BUG: the sweep waits for an order that the keepers no longer have")
END
TIDELOCK=$TIDELOCK HOME=$top unshare -npf --mount-proc --kill-child sh -c 'python3 -u show.py; exit $?'
status=$?
[ $status -le 1 ] || status=2
exit $status
