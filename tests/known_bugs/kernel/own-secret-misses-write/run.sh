#!/bin/bash
# What goes wrong: a service writes to its secret's file through a bind, and /run/secrets doesn't show that.
# Promise: a run in which one mount misses a change to another is stopped with SharedVolume.
. "$(dirname "$0")/../lib/common.sh"
. "$here/../lib/images.sh"

image box
mkdir src && touch src/key
compose plain <<'G'
services:
  a: { image: box, volumes: ['./src:/app'], secrets: [key], command: [/bin/sh, -ec, 'echo new >> /app/key; test -s /run/secrets/key || exit 7'] }
secrets: { key: { file: ./src/key } }
G
grep -q SharedVolume <<< "$said" && gone "the run stops"
[ $status = 0 ] && gone "the secret has the new text"
grep -q 'exited with 7' <<< "$said" && bug "the secret has the old text"
unsure "exit $status"
