#!/bin/bash
# What goes wrong: Linux gives a UDP socket a new EPOLLOUT edge whenever a datagram has left it. Over loopback Tidelock doesn't, so a
#   sender that sends one datagram for each edge stalls after the first.
# Promise: syscalls.md. limits.md doesn't list the difference.
# Cause: net/src/stack/datagram.rs announces room in `refund`, when a datagram has gone onto the link, which one to its own host never does.
# Fix: announce WRITABLE whenever a datagram's memory is given back and the buffer is under half full, on loopback too.
. "$(dirname "$0")/../lib/common.sh"
judge_probe
