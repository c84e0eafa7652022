# A replica that dies between two renames, on the rare path of a new epoch, can never start again.
# Control: the renames are in the other order.
origin: planted
signature: 'a replica can start'
may_fail: [replica]
