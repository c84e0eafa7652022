"""Empties each block of a sparse file that holds only `x`, as if a copier had passed it before it was written."""

import os
import sys

BLOCK = 4096
disk, offset, torn = os.open(sys.argv[1], os.O_RDWR), 0, 0
while True:
    try:
        offset = os.lseek(disk, offset, os.SEEK_DATA)
    except OSError:
        sys.exit(0 if torn else "no such block was found")
    if os.pread(disk, BLOCK, offset) == b"x" * BLOCK:
        torn += os.pwrite(disk, bytes(BLOCK), offset)
    offset += BLOCK
