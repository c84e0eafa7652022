"""One PySyncObj member with a replicated list. It appends unique values, and prints what it applies and what is acknowledged."""
import os, random, socket, sys, time
from pysyncobj import SyncObj, SyncObjConf, replicated

me, count = socket.gethostname(), int(sys.argv[1])

class Log(SyncObj):
    def __init__(self):
        conf = SyncObjConf(autoTick=False, logCompactionMinEntries=100)
        super().__init__(f"{me}:4321", [f"node{i}:4321" for i in range(count) if f"node{i}" != me], conf)
        self.items = []

    @replicated
    def append(self, value):
        self.items.append(value)
        print("apply", len(self.items), value)
        return len(self.items)

def acknowledged(value):
    return lambda position, error: error == 0 and print("ack", position, value)

log, due, n, before = Log(), 0, 0, {}
while True:
    log.doTick(0.05)
    now = log.getStatus()  # Within a term, what a leader knows a follower to have never shrinks.
    if now["state"] == before.get("state") == 2 and now["raft_term"] == before["raft_term"]:
        for key in now:
            if key.startswith("match_idx_server") and now[key] < before.get(key, 0):
                print("BUG match index fell from", before[key], "to", now[key], key)
    if now["state"] == 2 != before.get("state"):
        print("leader", now["raft_term"], me)
    before = now
    if time.time() > due:
        due, n = time.time() + random.uniform(0, 1), n + 1
        value = f"{me}.{os.getpid()}.{n}"
        log.append(value, callback=acknowledged(value))
