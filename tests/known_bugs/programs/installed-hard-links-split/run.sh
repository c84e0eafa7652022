#!/bin/bash
# What goes wrong: two hard links in a bound folder are separate files to a guest, and nothing says so.
# Promise: syscalls.md (calls behave as on Linux, or stop the run by name).
# Cause: the inputs record a file by its path and content, and kernel/src/filesystem/lower.rs makes an inode for each name.
# Fix: record which names within one mount share a file, in the catalog and in bundles, and give those one inode. A count
#   of links alone won't do: build tools link files from outside, which must change no digest.
. "$(dirname "$0")/../lib/common.sh"
mkdir data && echo old >data/one && ln data/one data/two || unknown "no hard links here"
scenario() {
    echo "{ general: { stop_time: 10s }, hosts: { a: { files: { /data: { bind: data } },
        processes: [{ path: sh, args: [-c, 'cd /data; $2; echo new >one; cat two'] }] } } }" >"$1.yaml"
    sim "$1" 30 || unknown "$(tail -n 1 "../$1.log")"
}
scenario control 'ln -f one two'
[ "$(output_of control)" = new ] || unknown "a link that the guest makes doesn't work either"
scenario installed true
[ "$(output_of installed)" = new ] && gone "both names show the write"
present "the second name still shows the old bytes"
