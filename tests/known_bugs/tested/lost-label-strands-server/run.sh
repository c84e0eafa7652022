#!/bin/bash
# A damaged disk has lost one small file: a shelf's shelf.json, or a keeper's empty keeper-of-… . That server then never starts again. It
# exits with 2 and calls its own folder somebody else's, though all its copies or facts are whole. With two shelves, no run finishes.
# A shelf's folder that is emptied while it takes writes can end so too. A shelf.json that is mere garbage is written anew.
# Cause: `Folder::open` (crates/fleet/src/shelf/folder.rs) and `Folder::take_again` (crates/fleet/src/keeper/mod.rs) know their folders
# only by the label, and the error doesn't name it.
# Fix: take a folder that has nothing but the server's own names, or say which file to make.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

. "$HERE/../lib/fleet.sh"

found 1 2
sweep one 1..1 || unsure "$(said)"
halt s1; echo garbage >s1/shelf.json; start s1; await_whole
halt s1 k1; rm s1/shelf.json k1/keeper-of-*; start s1 k1; sleep 1
for _ in $(seq 20); do
    for name in s1 k1; do kill -0 "${running[$name]}" 2>/dev/null || refusals="$refusals $(grep '^error' $name.log)"; done
    [ -n "$refusals" ] && bug "$refusals"
    sleep 1; t fleet status "$PLAN" && gone "both serve again"
done
unsure "$(said 8)"
