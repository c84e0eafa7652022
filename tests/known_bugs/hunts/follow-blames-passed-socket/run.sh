#!/bin/bash
# A relay in Node.js's `cluster` reads a message and passes it on, and the last host prints it. `trace follow` says, with no "unsure",
# "it stops here: relay never read it from this socket", and lists no further hop. The primary has accepted the connection and handed
# it to its worker with SCM_RIGHTS, as `cluster` does by default. The same relay in one process is followed to its end.
# Cause: trace/src/connections/descriptors.rs doesn't follow a descriptor through sendmsg and recvmsg, so the socket seems to have no
#   reads. follow/passage.rs `of` sets `is_unread` whenever the socket is known and the host has no io_uring.
# Fix: follow passed descriptors, or at least treat the reads of a host that has received one as unknown, as with io_uring.
. "$(dirname "$0")/../../lib/common.sh"
cat >node.js <<'J'
const cluster = require('cluster'), net = require('net'), role = process.argv[2];
if (role == 'source') {
  const out = net.connect(9000, 'relay');
  setTimeout(() => out.write('order 7f3a9c41 for twelve blue widgets\n'), 1000);
} else if (role == 'sink') {
  net.createServer(from => from.pipe(process.stdout)).listen(9000);
} else if (role == 'cluster' && cluster.isPrimary) {
  cluster.fork();
} else {
  net.createServer(from => from.pipe(net.connect(9000, 'sink'))).listen(9000);
}
J
follow() {
    cat >relay.yaml <<Y
general: { stop_time: 10s }
hosts:
  source: { processes: [{ path: node, args: /scenario/node.js source, start_time: 3s, expected_final_state: running }] }
  relay: { processes: [{ path: node, args: /scenario/node.js $1, expected_final_state: running }] }
  sink: { processes: [{ path: node, args: /scenario/node.js sink, expected_final_state: running }] }
checks: [{ must_print: blue widgets, hosts: sink }]
Y
    t run relay.yaml --out $W/$1.run || unsure "$1: $(said 3)"
    t trace follow $W/$1.run --host source --at 4s --containing 7f3a9c41 || unsure "$1: $(said 3)"
}
follow single; grep -q '> sink' $W/out || unsure "control: $(said 3)"
follow cluster
grep 'never read' $W/out | grep -qv unsure && bug "the sink printed the message, but: $(grep 'never read' $W/out)"
gone "$(said 2)"
