#!/bin/bash
# What goes wrong: a guest writes to an installed file, and a hard link to it in another package's folder keeps the old bytes.
# The promise: limits.md: installed hard links are one file once it is changed.
# The cause: `Folder::other_names` in inputs/src/folder.rs seeks the machine's links only in a folder of the second level.
# A fix: journal/bugs/linked-input-walks-disk.md has an idea.
[ -n "$HAS_OWN_MOUNTS" ] || HAS_OWN_MOUNTS=1 exec unshare --map-root-user --mount bash "$0" "$@"
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mount -t tmpfs none /opt && mkdir /opt/app /opt/data || unsure "can't mount"
echo old > /opt/app/one && ln /opt/app/one /opt/data/two || unsure "no hard links"
script='echo new > /opt/app/one; grep -q new /opt/data/two'
simulate run <<< "{ general: { stop_time: 5s }, hosts: { host: { user: root, processes: [{ path: sh, args: [-c, '$script'] }] } } }"
case $status in
    0 | 3) gone "the other name didn't keep the old bytes unnoticed" ;;
    1) present "the other name kept the old bytes" ;;
    *) unsure "the run exited with $status" ;;
esac
