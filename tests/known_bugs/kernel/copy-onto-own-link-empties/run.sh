#!/bin/bash
# What goes wrong: `one` and `two` are hard links among a host's files. `cp one two` exits with 0 and leaves both empty, as does
# Python's `shutil.copyfile`. On Linux they refuse, since both names have one inode. The real files are never touched.
# The promise: syscalls.md (calls behave as on Linux, or stop the run by name).
# The cause: the names get one inode only at the first change, which is the truncation, after `cp` has compared their numbers.
# A fix: join the names at the first `stat`, which makes every run depend on links that a checkout loses. Or join them only once
# a guest has asked about two files with equal sizes and bytes, or stop by name when a name that is open has its file truncated by another.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
echo old > one && ln one two || unsure "no hard links here"
simulate copy <<< "{ general: { stop_time: 5s }, hosts: { host: { user: root, processes: [{ path: sh, args: [-c, 'cd /scenario; cp one two; test -s one'] }] } } }"
case $status in
    0 | 3) gone "the file keeps its bytes, or the run stops by name" ;;
    1) present "the file is empty" ;;
    *) unsure "exit $status" ;;
esac
