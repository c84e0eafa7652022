# A worker checks its lease, syncs a journal, and then writes. If it stalls for over half a second in between, it overwrites the
# record of the lease's next holder.
# Control: the store refuses old leases.
origin: planted
signature: 'no update is lost'
may_fail: []
