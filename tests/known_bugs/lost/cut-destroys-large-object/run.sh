#!/bin/bash
# An S3 client replaces an object of 66 MiB, and its node is cut off. The other nodes serve the whole object. When the node
# is back, its gateway deletes the object's tail. See journal/bugs/cut-destroys-large-object.md. It needs root.
own=(unshare --net --pid --fork --kill-child --mount-proc)
"${own[@]}" iptables -L > /dev/null || { echo "no network can be made"; exit 2; }
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
timeout -s KILL 600 "${own[@]}" sh -c 'ip link set lo up || exit 2; exec python3 "$@"' - "$(dirname "$0")/show.py" "$(realpath "$1")" "$folder"
status=$?
exit $((status > 1 ? 2 : status))
