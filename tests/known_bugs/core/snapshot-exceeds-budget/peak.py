"""Runs a command, and prints the most anonymous memory, in MiB, that it and its children had together."""

import glob
import subprocess
import sys


def text_of(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


command = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
peak_kib = 0
while command.poll() is None:
    children = " ".join(map(text_of, glob.glob(f"/proc/{command.pid}/task/*/children"))).split()
    lines = "".join(text_of(f"/proc/{pid}/smaps_rollup") for pid in [command.pid, *children]).splitlines()
    peak_kib = max(peak_kib, sum(int(line.split()[1]) for line in lines if line.startswith("Pss_Anon")))
print(peak_kib >> 10)
sys.exit(command.returncode)
