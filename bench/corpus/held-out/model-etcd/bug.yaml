# A model of etcd's watch that goes back in time (etcd-io/etcd#19487 and #20281). The steps: a member falls behind the leader's log;
# a client that has seen later revisions moves its watch there; the member restores a snapshot that is older than those.
# Control: a snapshot never moves a watch back.
origin: planted
signature: 'a watch is in order'
may_fail: [leader, member]
has_steps: true
