#!/bin/bash
# What goes wrong: with any SO_RCVLOWAT above 48 KiB, a TCP socket polls as readable when only three quarters of the mark
#   have come. A server that sets the mark to its frame's size, waits, and reads once, gets part of a frame. Linux waits.
# Promise: syscalls.md and promises.md#4 (a setting is obeyed or stops the run).
# Cause: net/src/tcp/receiver.rs. `capacity_bytes` is twice the mark, `space_bytes` three quarters of that, and
#   `is_nearly_full` holds at half of that, which `is_readable` (tcp/user.rs) takes for pressure.
# Fix: report pressure only when the window that can be offered is down to one segment, as Linux does. Test each mark with
#   one byte missing.
. "$(dirname "$0")/../lib/common.sh"
judge_probe
