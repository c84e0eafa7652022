#!/bin/sh
# A keeper is down when a fleet is upgraded from 0.1.0, so the others start with --without, as the manual says. It then returns, upgraded, with its own
# untouched journal, and serves. But its journal is called skipped for ever: status is NOT whole and `verify` fails for every sweep, until somebody uses --give-up.
# With 0.1.0 its return ended the warning. Control: the same for a keeper that has voted under the new version.
# Give the released binary as $2. Without it, the script makes the folder as 0.1.0 left it, by deleting `voted-with`.
# Promise: the warning lasts "until that keeper returns with that very file"; upgraded keepers keep their folders.
# Cause: Witness::has_voted_with_journal (fleet/src/keeper/witness.rs) needs the stamp `voted-with`, which 0.1.0 never wrote.
# Fix: use the old rule for a journal from before stamps (mark new journals, or the ledger once a keeper has stamped), or name --give-up in the changelog.
# Usage: run.sh TIDELOCK, as root. Exits with 1 while the bug is there, 0 once it is gone, and 2 if it can't tell.
export PATH="$PATH:/usr/sbin:/sbin"
TIDELOCK=$(readlink -f "$1") && [ -x "$TIDELOCK" ] || { echo "can't tell: no tidelock"; exit 2; }
[ -z "$2" ] || export RELEASED="$(readlink -f "$2")"
unshare -npf --mount-proc true || { echo "can't tell: no namespaces"; exit 2; }
top=$(mktemp -d) && cd "$top" || exit 2
trap 'cd /; rm -rf "$top"' EXIT
trap 'exit 2' INT TERM
cat > show.py <<'END'
import contextlib, json, os, pathlib, shutil, signal, subprocess, sys, time
T, TOP = os.environ["TIDELOCK"], pathlib.Path.cwd()
def sh(script): subprocess.run(["sh", "-ec", script], check=True)
def verdict(status, text): print(text, flush=True); os._exit(status)
sys.excepthook = lambda *error: (sys.__excepthook__(*error), verdict(2, "can't tell: the script itself failed"))
for number in signal.SIGINT, signal.SIGTERM, signal.SIGALRM: signal.signal(number, lambda *_: verdict(2, "can't tell: interrupted"))
signal.alarm(400)
def need(holds, what): holds or verdict(2, f"can't tell: {what}")
def until(condition, seconds):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end: time.sleep(0.3)
    return value
class Machine:
    """Its folder is an ext4 of its own."""
    def __init__(self, name):
        self.name, self.root, self.log, self.below = name, TOP / name, TOP / f"{name}.log", []
        self.root.mkdir(); self.data = self.root / "data"
        sh(f"""mkfs.ext4 -q -m0 -b4096 -J size=16 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard {name}.image 700M >/dev/null
               mount -o loop,noinit_itable {name}.image {self.root}; mkdir {self.root}/tmp""")
        self.env = {"PATH": os.environ["PATH"], "HOME": str(self.root), "TMPDIR": str(self.root / "tmp"), "USER": name}
    def spawn(self, *words, out=subprocess.PIPE):
        return subprocess.Popen([*self.below, T, *map(str, words)], env=self.env, text=True, start_new_session=True, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    def run(self, *words, limit=90):
        """The status, which is None after `limit` seconds, and the output."""
        process = self.spawn(*words)
        try: out = process.communicate(timeout=limit); return process.returncode, *out
        except subprocess.TimeoutExpired: os.killpg(process.pid, 9); return None, *process.communicate()
    def start(self, *words):
        self.words = words or self.words
        with open(self.log, "a") as log: self.process = self.spawn(*self.words, out=log)
        return self
    def kill(self): os.killpg(self.process.pid, 9); self.process.wait(); time.sleep(0.5)
PLAN, desk = "plans/fleet.json", Machine("desk")
def status():
    with contextlib.suppress(ValueError): return json.loads(desk.run("fleet", "status", PLAN, "--json")[1])
def is_whole(): return desk.run("fleet", "status", PLAN)[0] == 0
def start_fleet(shelves=2, below=()):
    sh("ip link set lo up")
    keepers, shelves = [Machine(f"k{it}") for it in range(3)], [Machine(f"s{it}") for it in range(shelves)]
    names = lambda them: ",".join(f"{it.name}=127.0.0.{place + 1}" for place, it in enumerate(them))
    need(desk.run("fleet", "plan", "plans", "--keepers", names(keepers), "--shelves", names(shelves))[0] == 0, "no plans")
    for it in keepers: it.start("fleet", "keeper", f"plans/keeper-{it.name}.json", it.data)
    for it in shelves: it.below = below; it.start("fleet", "shelf", f"plans/shelf-{it.name}.json", it.data, "--keep-free-mib", 16)
    need(until(is_whole, 60), "the fleet didn't start")
    return keepers, shelves
def worker(name):
    it = Machine(name)
    return it.start("worker", "--fleet", "plans/worker.json", "--cache", it.data, "--jobs", 1, "--workers", 1)
def scenario(name, code="int main() { return 0; }"):
    (TOP / name).mkdir(); (TOP / f"{name}.c").write_text(code); sh(f"cc -w -o {name}/guest {name}.c")
    (TOP / name / "s.yaml").write_text(f"general: {{ stop_time: 60 s }}\nhosts:\n  {name}:\n    processes: [{{ path: ./guest }}]\n")
    return f"{name}/s.yaml"
def sweep(file, store, seeds, *more): return ["sweep", file, "--seeds", seeds, "--fleet", PLAN, "--store", store, "--jobs", 1, *more]

new = T; T = os.environ.get("RELEASED", T)
keepers, shelves = start_fleet(); w = worker("w0")
need(desk.run(*sweep(scenario("one"), "one", "1..3"))[0] == 0, "a sweep fails with no fault")
was_released, T, words = T != new, new, keepers[0].words
def attempt(late, is_old):
    for it in keepers: it.kill()
    if is_old and not was_released: (late.data / "voted-with").unlink(missing_ok=True)
    keepers[0].start(*words, "--without", late.name); [it.start() for it in keepers[1:] if it is not late]
    is_skipped = lambda: late.name in status()["skipped_journals"]
    need(until(is_skipped, 40), "nothing was skipped"); late.start()
    need(until(lambda: all(it.get("standing") in ("serving", "elected") for it in status()["keepers"]), 60), "it didn't return")
    has_ended = until(lambda: not is_skipped(), 12)
    print(f"{late.name}, last run by 0.1.0: {is_old}; the warning has ended: {has_ended}")
    return has_ended
is_fixed = attempt(keepers[2], True)
print("verify ->", desk.run("verify", "one", "--fleet", PLAN))
need(attempt(keepers[1], False), "the control failed")
verdict(0, "fixed") if is_fixed else verdict(1, "BUG: the very journal that was skipped is back, and is still called missing")
END
TIDELOCK=$TIDELOCK HOME=$top unshare -npf --mount-proc --kill-child sh -c 'python3 -u show.py; exit $?'
status=$?
[ $status -le 1 ] || status=2
exit $status
