"""Pairs of different bugs of one kind: `pairs.py KIND a|b`."""

import json
import logging
import random
import sys
import threading
import time
import traceback

KIND, IS_A = sys.argv[1], sys.argv[2] == "a"
WHY = "the lease has run out" if IS_A else "a record is missing"


class Broken(Exception):
    """Its name has no alarming word."""


def audit() -> None:
    gap = "\n" if KIND.endswith("flush") else "\n  - "
    message = gap.join(["invariants broken:", "the cache is stale", WHY, "so is the index", "and the log"])
    raise (Broken if "own" in KIND else AssertionError)(message)


def require(holds: bool) -> None:
    if KIND.startswith("lines"):
        audit()
    if KIND.startswith("routine"):
        print("handling", "".join(random.choices("ghijklmnop", k=12)), flush=True)
        raise RuntimeError("the queue is full")
    if KIND in ("uncaught", "chain"):
        raise ValueError("bad state")
    if KIND in ("library", "crowd"):
        json.loads("x")
    assert holds


def compact() -> None:
    require(False)


def replicate() -> None:
    require(False)


job = compact if IS_A or KIND.startswith("lines") else replicate
if KIND in ("thread", "lines-thread"):
    threading.Thread(target=job).start()
elif KIND == "crowd":
    for _ in range(3):
        for _ in range(4):
            threading.Thread(target=job).start()
        time.sleep(1)
elif KIND == "long":
    line = {"level": "fatal", "caller": "deep/" * 80, "error": WHY}
    sys.exit(json.dumps(line))
elif KIND in ("uncaught", "library", "routine", "lines", "lines-flush", "lines-own-flush"):
    job()
else:
    try:
        (compact if KIND == "later" else job)()
    except Exception as error:
        if KIND in ("chain", "lines-chain-flush"):
            raise RuntimeError("the job has failed") from error
        if KIND in ("group", "lines-group"):
            raise ExceptionGroup("jobs", [KeyError("page"), error]) from None
        if KIND in ("file", "file-exit"):
            logging.basicConfig(filename="unlisted")
        if KIND == "json":
            print(json.dumps({"error": traceback.format_exc(), "level": "error"}))
        elif KIND == "margin":
            logging.basicConfig()
            for row in traceback.format_exc().splitlines():
                logging.getLogger("db").error(row)
        else:
            logging.getLogger("db").exception("the job has failed")
    if KIND in ("file-exit", "routine-logged"):
        sys.exit(1)
    if KIND == "later":
        time.sleep(0.5)
        sys.exit(WHY)
