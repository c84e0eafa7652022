# A service makes IDs from the calendar clock. The steps: the clock goes back, which the server notices and handles; it restarts
# before the clock has caught up, and gives out old IDs again.
# Control: it reserves ranges of IDs on disk.
origin: planted
signature: 'IDs only grow'
may_fail: [server]
has_steps: true
