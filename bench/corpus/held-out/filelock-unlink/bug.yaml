# filelock 3.0.0 removes its file after unlocking it. A process that has opened the old file can then lock it while another locks
# a new one (py-filelock#31).
# Control: 3.0.4, which leaves the file.
origin: real
signature: 'the lock excludes'
may_fail: [box]
