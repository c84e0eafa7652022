#!/bin/bash
# A well-known way to end on SIGTERM is to clean up, restore the default action, and raise the signal again. In a container that fails:
# Linux discards a signal that process 1 doesn't handle, also its own (pid_namespaces(7)). The program goes on after its cleanup until
# SIGKILL comes. With `pid_1`, Tidelock lets that process die at once, so a program that has this defect passes. The manual says that
# process 1 behaves as on Linux; only journal/bugs/process-1-outlives-shutdown.md tells of the exception, and gives its cost as none.
# Cause: crates/kernel/src/signal/send.rs calls ProcessSignals::expose_to when process 1 raises a signal that it was once sent.
# Fix: discard the signal as Linux does, and let the verdict excuse the exit that follows at once, such as Go's 2.
. "$(dirname "$0")/../../lib/common.sh"
cat > server.sh <<'P'
trap 'closed=yes; trap - TERM; kill -TERM $$' TERM
for round in 1 2 3 4; do
    sleep 0.5
    if [ "$closed" ]; then echo "wrote after closing"; fi
done
P
unshare -pf --kill-child sh -c '(sleep 0.7; kill -TERM 1) & exec sh server.sh' > "$W/linux" 2>&1
grep -q 'wrote after closing' "$W/linux" || unsure "on this machine's Linux the defect doesn't show: $(cat "$W/linux")"
cat > s.yaml <<'P'
parameters: { script: server.sh }
general: { stop_time: 30s }
hosts:
  app: { processes: [{ path: sh, args: '/scenario/{script}', container: { pid_1: true } }] }
faults: [{ do: restart, at: 700ms, hosts: app, signal: SIGTERM, grace: 10s }]
checks: [{ must_not_print: wrote after closing }]
P
sed 's/; kill -TERM \$\$//' server.sh > plain.sh
t run s.yaml --set script=plain.sh --out "$W/control"
[ $rc = 1 ] && grep -q 'wrote after closing' "$W/out" || unsure "the control, which raises nothing, gives $rc: $(said 3)"
t run s.yaml --out "$W/run"
[ $rc = 0 ] && bug "the run passes, and on Linux the same process 1 prints the forbidden line $(grep -c wrote "$W/linux") times"
[ $rc = 1 ] || [ $rc = 3 ] && gone "the run gives $rc"
unsure "$(said 2)"
