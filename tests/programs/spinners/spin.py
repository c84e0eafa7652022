"""Counts until another thread says stop, after so many milliseconds."""

import sys
import threading

done, turns = [], 0
threading.Timer(int(sys.argv[1]) / 1000, done.append, [True]).start()
while not done:
    turns += 1
print("done")
print(turns, file=sys.stderr)
