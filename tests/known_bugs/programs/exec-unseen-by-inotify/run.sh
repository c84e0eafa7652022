#!/bin/bash
# What goes wrong: running a watched program gives no inotify event. Linux gives IN_OPEN, IN_ACCESS and IN_CLOSE_NOWRITE.
# Promise: syscalls.md. limits.md doesn't list the difference.
# Cause: kernel/src/process/exec.rs loads the file without calling the hooks of filesystem/inotify.rs.
# Fix: open programs, scripts and interpreters through the same path as `open`, and keep the description until the process ends.
. "$(dirname "$0")/../lib/common.sh"
judge_probe
