#!/bin/bash
# A worker stalls between its last look at the store's inputs and its write. Meanwhile the store is
# emptied but for its head, and given another file. See journal/bugs/stalled-write-of-old-files.md.
tidelock=$(realpath "$1") folder=$(realpath "$(mktemp -d)") worker= tracer=
trap '{ kill -KILL $worker $tracer; wait; } 2> /dev/null; rm -rf "$folder"' EXIT
cant_tell() { echo "$1"; exit 2; }
export XDG_CACHE_HOME=$folder/cache
cd "$folder" && mkdir scenario && command -v strace > /dev/null || cant_tell "there is no strace"
echo '{ general: { stop_time: 1s }, checks: [{ must_print: old }],
  hosts: { a: { processes: [{ path: /bin/cat, args: /scenario/conf }] } } }' > scenario/s.yaml
options=(--store store --jobs 1 --rerun-percent 0 --keep-failing-only)
sweep() { "$tidelock" sweep scenario/s.yaml "${options[@]}" --seeds "$1" > /dev/null 2>&1; }

echo old > scenario/conf
sweep 1 || cant_tell "the old file didn't pass"
touch calls
strace -D -f -b execve -qq -o calls -P "$folder/store/seeds" -e trace=mkdirat -e inject=mkdirat:delay_enter=600s \
  "$tidelock" sweep "${options[@]}" --seeds 2 > /dev/null 2>&1 &
worker=$!
until grep -q mkdirat calls || ((SECONDS > 60)) || [ ! -e /proc/$worker ]; do sleep 0.1; done
tracer=$(sed -n 's/^TracerPid:\s*\([1-9][0-9]*\)$/\1/p' /proc/$worker/status 2> /dev/null)
[ -n "$tracer" ] && grep -q mkdirat calls || cant_tell "the worker wasn't stalled"

rm -r store/{inputs,witnesses,seeds/1}
echo new > scenario/conf
sweep 1
(($? == 1)) || cant_tell "the new file didn't fail"
kill -KILL "$tracer"
wait "$worker"
worker= tracer=

sweep 2
case $? in
  0) echo "a seed that fails with the store's files has passed"; exit 1 ;;
  1) exit 0 ;;
  *) cant_tell "the last sweep gave no verdict" ;;
esac
