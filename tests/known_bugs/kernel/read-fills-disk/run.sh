#!/bin/bash
# What goes wrong: once a host has changed one byte of a file that it was installed with (a template, a bind,
#   an image) and has read any other byte of it, the whole file is charged to its `disk_size`. So a mere read fills the
#   disk. A server that inserts one row in a seeded SQLite database of 8 MB gets "database or disk is full"
#   with `disk_size: 4 MiB`, although statfs showed all 4 MiB as free just before, and is blamed.
# Promise: files.md#room. scenario.md, `disk_size`: "the room for what the host writes"; files.md: "A host may write its `disk_size`".
# Cause: kernel/src/filesystem/image.rs, Image::stored, and stored.rs, Stored::fetch, copy installed bytes up through
#   Stored::allocate, which adds them to the host's total.
# Fix: leave the pages in Stored::installed out of the total, as `spare` ones are, also in Blocks::reload.
. "$(dirname "$0")/../lib/common.sh"

mkdir seed
python3 - <<'G' || unsure "no Python with sqlite3"
import sqlite3
db = sqlite3.connect('seed/db')
db.execute('create table t (v)')
db.executemany('insert into t values (randomblob(1000))', [()] * 8000)
db.commit()
G
cat > server.py <<'G'
import os, sqlite3
free = lambda: os.statvfs('/data').f_bavail * 4
db = sqlite3.connect('/data/db')
for row in range(2):
    print('free KiB:', free(), flush=True)
    db.execute('insert into t values (1)')
    db.commit()
G
scenario() {
    cat <<G
general: { stop_time: 10s }
hosts:
  db:
    disk_size: $1
    files: { /data: { bind: seed } }
    processes: [{ path: python3, args: -B /scenario/server.py }]
G
}
simulate control < <(scenario 100MiB)
[ $status = 0 ] || unsure "the control, with a large disk, didn't pass"
simulate small < <(scenario 4MiB)
free=$(grep -o 'db: free KiB: [0-9]*' <<< "$said" | cut -d' ' -f4 | xargs)
[ $status = 0 ] && gone "two rows fit in 4 MiB (free KiB: $free)"
grep -q 'disk is full' <<< "$said" && bug "one inserted row used up a disk_size of 4 MiB (free KiB before each row: $free; exit $status)"
unsure "exit $status"
