# canonical/raft 0.15.0, the library under dqlite and LXD, crashes when a deposed leader rolls back a membership change whose
# predecessor has been compacted into a snapshot (canonical/raft#250 and #323, fixed by #354).
# Control: the same version with no membership changes, because Debian 12 has no other. That version has rarer bugs too.
origin: real
signature: 'a rollback works'
may_fail: [node]
has_other_bugs: true
