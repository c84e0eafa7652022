"""Pairs of different bugs of one kind: `pairs.py KIND a|b`."""

import json
import logging
import sys
import threading
import time
import traceback

KIND, IS_A = sys.argv[1], sys.argv[2] == "a"
WHY = "the lease has run out" if IS_A else "a record is missing"


def require(holds: bool) -> None:
    if KIND in ("uncaught", "chain"):
        raise ValueError("bad state")
    if KIND in ("library", "crowd"):
        json.loads("x")
    assert holds


def compact() -> None:
    require(False)


def replicate() -> None:
    require(False)


job = compact if IS_A else replicate
if KIND == "thread":
    threading.Thread(target=job).start()
elif KIND == "crowd":
    for _ in range(3):
        for _ in range(4):
            threading.Thread(target=job).start()
        time.sleep(1)
elif KIND == "long":
    line = {"level": "fatal", "caller": "deep/" * 80, "error": WHY}
    sys.exit(json.dumps(line))
elif KIND in ("uncaught", "library"):
    job()
else:
    try:
        (compact if KIND == "later" else job)()
    except Exception as error:
        if KIND == "chain":
            raise RuntimeError("the job has failed") from error
        if KIND == "group":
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
    if KIND == "file-exit":
        sys.exit(1)
    if KIND == "later":
        time.sleep(0.5)
        sys.exit(WHY)
