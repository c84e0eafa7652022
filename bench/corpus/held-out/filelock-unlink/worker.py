"""Does a short job now and then, under a FileLock. A second lock, which is never contended if the first one works, is the witness."""

import fcntl
import random
import sys
import time

from filelock import FileLock

witness = open("witness", "a")
while True:
    time.sleep(random.expovariate(2))
    with FileLock("job.lock"):
        try:
            fcntl.flock(witness, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sys.exit("BUG: two processes hold the lock")
        time.sleep(0.1)
        fcntl.flock(witness, fcntl.LOCK_UN)
