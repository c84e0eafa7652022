# A queue leaves a failed append in its log. The steps: the disk fills up in the middle of a record, or a sync fails; later
# appends are acknowledged; the server restarts, and recovery drops all that follows the bad record.
# Control: it truncates the log after a failed append.
origin: planted
signature: 'records last'
may_fail: [server]
has_steps: true
