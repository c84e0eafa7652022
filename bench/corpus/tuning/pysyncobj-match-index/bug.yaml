# In PySyncObj 0.3.11 a late reply lowers the leader's match index for a follower (bakwc/PySyncObj#167, found by SandTable).
# Control: 0.3.17.
origin: real
signature: 'match index'
may_fail: [node]
has_other_bugs: true
