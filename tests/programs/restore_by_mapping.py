"""Makes the second file equal to the first through a mapping, says so, and keeps it mapped until its input ends, or for 100 s."""

import mmap
import os
import select
import sys

CHUNK = 1 << 20


def data_in(fd):
    """The chunks of a sparse file that are not holes."""
    offset = 0
    try:
        while True:
            offset = os.lseek(fd, offset, os.SEEK_DATA) // CHUNK * CHUNK
            yield offset
            offset += CHUNK
    except OSError:
        return


backup, disk = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(disk, 0)
mapping.madvise(mmap.MADV_RANDOM)
for offset in {*data_in(backup), *data_in(disk)}:
    mapping[offset : offset + CHUNK] = os.pread(backup, CHUNK, offset)
mapping.flush()
print("done", flush=True)
select.select([sys.stdin], [], [], 100)
