gravity: 2
kind: false failure
summary: "A 1 s hold on one port with a link-paced UDP sender stops all of the host's traffic, heartbeats to other peers too, for 54 s; chaos with a longest_outage of 2 s gives such a gap too."
