#!/bin/bash
# What goes wrong: a Unix socket takes 121 writes of 1,000 bytes where Linux takes 93, and 246 of 100 bytes where Linux takes
#   278. So a writer whose reader comes later may deadlock only on Linux, or only here.
# Promise: syscalls.md. limits.md doesn't list the difference.
# Cause: kernel/src/socket/unix/mod.rs charges a message its length plus MESSAGE_OVERHEAD_BYTES. Linux rounds the length plus
#   320 up to a power of two (whole pages for long messages) and adds 256.
# Fix: charge as Linux does, or list the difference in limits.md.
. "$(dirname "$0")/../lib/common.sh"
judge_probe
