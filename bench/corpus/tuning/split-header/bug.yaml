# A parser loses its framing if a read ends inside the extended length of a rare long frame.
# Control: it waits for that length.
origin: planted
signature: 'frames arrive whole'
may_fail: []
