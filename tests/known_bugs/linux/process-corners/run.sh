#!/bin/bash
# Rare requests that get another answer than on Linux, with no named error. Lists the cases of guest.c that differ.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
cc -D_GNU_SOURCE -w -I tests/guests -o "$work/guest" "$(dirname "$0")/guest.c" -lrt -lutil && cd "$work" || exit 2
echo "{general: {stop_time: 1min}, hosts: {a: {user: root, may_crash: ['*'], processes: [{path: ./guest}]}}}" > scenario.yaml
"$tidelock" run scenario.yaml --workers 1 --out run || exit 3
! grep . run/hosts/a/guest.*.stdout
