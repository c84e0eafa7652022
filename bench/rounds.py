#!/usr/bin/env python3
"""rounds.py OLD NEW ROOT: each call makes the next step of a comparison. Scratch."""
import json, os, subprocess, sys, time, shutil, resource
old, new, root = map(os.path.abspath, sys.argv[1:4])
small = os.environ.get("SMALL"); bins = os.environ.get("BINS", root + "/target/release/")
work = os.environ.get("WORK", os.path.dirname(root) + "/rounds"); os.makedirs(work, exist_ok=True); os.chdir(work)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
step = int(open("step").read()) if os.path.exists("step") else 0
open("step", "w").write(str(step + 1))
def env(name, more=""): return os.environ | {"XDG_CACHE_HOME": f"{work}/c-{name}"} | dict(w.split("=") for w in more.split())
if step == 0:
    open("began", "w").write(str(time.time()))
    B = open(root + "/examples/driftnet/full.yaml").read().replace("../../target/release/", bins)
    if small: B = B.replace("count: 900", "count: 30").replace("relays 900", "relays 30").replace("3000", "100")
    F = B.replace("--credit-delay", "--fix-stall --credit-delay")
    R = F.replace("  latency: 5ms..300ms\n", "").replace("    processes:", "    network_node_id: 0..11\n    processes:") + "network: { graph: { type: gml, file: { path: regions.gml } } }\n"
    shutil.copy(root + "/bench/regions.gml", ".")
    for n, t, s in [("main", B, 60), ("sweep", F, 20), ("full", F, 36), ("5ms", F.replace("5ms..300ms", "5ms"), 11), ("reg", R, 7)]:
        open(n + ".yaml", "w").write(t.replace("stop_time: 60 s", f"stop_time: {1 if small else s} s"))
    for p in [subprocess.Popen([new, "run", n + ".yaml", "--workers", "2" if small else "10", "--no-pack", "--out", "orig-" + n], env=env("o"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for n in ("full", "5ms", "reg")]: p.wait()
def left(): return 770 - (time.time() - float(open("began").read()))
def singles():
    V = [("full", old, "", "--no-pack"), ("full", new, "NOPEER=1", "--no-pack"), ("full", new, "", "--no-pack"), ("full", new, "SPARE=630", "--pack"), ("full", new, "", "replay"),
         ("5ms", old, "", "--no-pack"), ("5ms", new, "", "--pack"), ("5ms", new, "", "replay"),
         ("reg", old, "", "--no-pack"), ("reg", new, "NOPEER=1", "--no-pack"), ("reg", new, "", "--no-pack"), ("reg", new, "", "--pack"), ("reg", new, "", "replay"), ("reg", new, "NOPEER=1", "replay"), ("reg", new, "NOPEER=1 NOREG=1", "replay"), ("full", new, "", "--pack")]
    cpus = sorted(os.sched_getaffinity(0)); ps = []
    for i, (s, b, e, o) in enumerate(V):
        args = ["replay", "orig-" + s] if o == "replay" else ["run", s + ".yaml", o]
        ps.append(subprocess.Popen(["taskset", "-c", str(cpus[(2 * (i + 3 * step)) % len(cpus)]), b, *args, "--workers", "1", "--out", f"o{i}"], env=env(i, e), stdout=subprocess.DEVNULL, stderr=open(f"e{i}", "w")))
    for i, (p, (s, b, e, o)) in enumerate(zip(ps, V)):
        p.wait(); said = open(f"e{i}").read()
        try: t = json.load(open(f"o{i}/stats.json")); r = f"{t['cpu_s']:.1f} wake {t['wakeups'] // 1000}k {json.load(open(f'o{i}/manifest.json'))['digest'][:6]}"
        except OSError: r = said[-90:]
        print(s, "old" if b == old else "new", e, o, r, "AGAIN" if "again" in said else "")
    subprocess.run("rm -rf o[0-9]*", shell=True)
def sweep(b, e):
    if left() < 55: return
    t, c = time.time(), resource.getrusage(resource.RUSAGE_CHILDREN)
    p = subprocess.run([b, "sweep", "sweep.yaml", "--seeds", "1..2" if small else "1..32", "--rerun-percent", "0", "--store", "st"], env=env("s", e), capture_output=True, text=True)
    d = resource.getrusage(resource.RUSAGE_CHILDREN)
    print("sweep", "old" if b == old else "new", e, f"wall {time.time() - t:.1f} cpu {d.ru_utime + d.ru_stime - c.ru_utime - c.ru_stime:.0f} rc {p.returncode}", p.stdout[-60:].strip(), flush=True)
    subprocess.run("rm -rf st", shell=True)
if step in (0, 2, 4): singles()
elif step == 1: [sweep(*v) for v in [(old, ""), (new, ""), (new, "THRIFTY=1")]]
elif step == 3:
    p = subprocess.run(["timeout", "-s", "INT", "400", root + "/bench/where_time_goes.py", new, "main.yaml", *(["3", "2"] if small else ["64", "32"])], capture_output=True, text=True)
    print(p.stderr[-500:], p.stdout)
else: [sweep(*v) for v in [(new, "THRIFTY=1"), (new, ""), (old, "")]]
