# LMDB 0.9.24 can trust a stale lock.mdb. The steps: a power cut leaves an old transaction number in that file; the first process
# to open the database takes the exclusive lock, and a second waits for a shared one; the first dies before it has reset the file.
# The second then starts from the older of the two meta pages, and a commit is lost. We have reproduced this on Linux, and know of
# no upstream report.
# Control: the processes open the database in turn.
origin: real
signature: 'commits last|SIG(SEGV|ABRT|BUS)'
may_fail: [box]
has_steps: true
