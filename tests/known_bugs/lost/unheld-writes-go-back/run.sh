#!/bin/bash
# Where seccomp is refused, a disk goes back to a snapshot from before a confirmed write, and its node doesn't notice.
# See journal/bugs/unheld-writes-go-back.md.
tidelock=$(realpath "$1") programs=$(realpath "$(dirname "$0")/../../../programs") folder=$(mktemp -d) network=127.196.$(($$ % 250))
declare -A nodes
stop() { { kill -KILL -- "-${nodes[$1]}"; wait "${nodes[$1]}"; } 2> /dev/null; unset "nodes[$1]"; }
trap 'for node in "${!nodes[@]}"; do stop "$node"; done; rm -rf "$folder"' EXIT
start() {
  setsid setpriv --pdeathsig KILL "${@:2}" "$tidelock" store serve plan.json "node$1" \
    --address "$network.$1" --size-gib 1 --frugal > "log$1" 2>&1 &
  nodes[$1]=$!
}
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
is_whole() { "$tidelock" store status plan.json > /dev/null 2>&1; }
put() {
  curl -sf --noproxy '*' --max-time 10 --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT --data-binary @object "http://$network.2:7480/tidelock/saved"
}
# Through the OSD's own descriptor, as a device's changes are: inotify reports neither.
device() { echo "/proc/$(pgrep -P "${nodes[1]}" -x ceph-osd)/fd/0"; }
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
eval "$("$tidelock" store variables plan.json)"
cat > refuse.py << 'END'
import ctypes, os, sys
seccomp, ALLOW, EPERM = ctypes.CDLL("libseccomp.so.2"), 0x7FFF0000, 0x50001
seccomp.seccomp_init.restype = ctypes.c_void_p
rules = ctypes.c_void_p(seccomp.seccomp_init(ALLOW))
assert seccomp.seccomp_rule_add(rules, EPERM, seccomp.seccomp_syscall_resolve_name(b"seccomp"), 0) == 0
assert seccomp.seccomp_load(rules) == 0
os.execv(sys.argv[1], sys.argv[1:])
END
start 1 python3 refuse.py; start 2; start 3
within 150 is_whole || cant_tell "the store didn't start"
signal() { kill "-$1" -- "-${nodes[1]}"; }
# Ceph's log is in the first GiB.
has_object() { head -c 1G node1/osd/block | grep -qaFf object; }
write_between_stamps() {
  signal CONT; is_whole || return
  head -c 30 /dev/urandom | base64 > object
  signal STOP; cp node1/osd/block snapshot; signal CONT
  put || return
  signal STOP
  cmp -s <(tail -c 1K snapshot) <(tail -c 1K node1/osd/block) && has_object
}
within 100 write_between_stamps || cant_tell "no write fitted between two stamps"
python3 "$programs/restore_by_mapping.py" snapshot "$(device)" < /dev/null > /dev/null || cant_tell "the disk didn't go back"
signal CONT
within 100 is_whole || cant_tell "the store is not whole"
grep -q 'may have been changed' log1 && exit 0
(($(grep -c joining log1) == 1)) || cant_tell "the node started again for another reason"
echo "the status counts a disk that has lost a confirmed write"
exit 1
