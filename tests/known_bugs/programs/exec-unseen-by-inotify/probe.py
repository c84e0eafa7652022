import ctypes
import os
import shutil
import struct
import subprocess
import sys

libc = ctypes.CDLL(None)
shutil.copy("/bin/true", "program")
watcher = libc.inotify_init1(os.O_NONBLOCK)
names = {0x20: "OPEN", 0x1: "ACCESS", 0x10: "CLOSE_NOWRITE"}
libc.inotify_add_watch(watcher, b"program", sum(names))
subprocess.run(["./program"] if sys.argv[1] == "trigger" else ["md5sum", "program"], stdout=subprocess.DEVNULL, check=False)
try:
    events = os.read(watcher, 4096)
except BlockingIOError:
    events = b""
print("events:", sorted({names[mask] for _, mask, _, _ in struct.iter_unpack("iIII", events)}))
