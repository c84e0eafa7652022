# The report hid the hosts that a failure names, and called idle connections stopped

**Found by** a trial as a new user.

In a large run the timeline began with the hosts that were longest down, and the log had everybody's lines. The three relays that the failing client had named were in neither.
"Stopped making progress" counted every connection that was open and quiet: 52 in a healthy Tor.

The lanes and the log now begin with the first failure's host and those that it names. A connection counts as stopped only if one of its ends waits for the network, and idle ones have a list of their own.
`tests/tests/lanes.rs` tests both.
