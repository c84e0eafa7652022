#!/bin/bash
# In the manual's one-line style, `environment: { PEERS: db0:80,db1:80,db2:80 }` is three keys to YAML. Everywhere else that slip is an unknown key, but here the
# process gets PEERS=db0:80 and empty variables called `db1:80` and `db2:80`, with no word, so a cluster is tested with one peer. `{ DEBUG:1 }` makes one called `DEBUG:1`.
# Cause: `null_as_string` in crates/scenario/src/document/yaml.rs makes an empty text of a key that has no value, and a variable's name is refused only for `=` and the like.
# Fix: in a user's own file, refuse a variable that has no colon and value after it, and say to quote the list.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
try() {
    echo "{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: printenv, args: PEERS, environment: { PEERS: $2 } }] } } }" > $1.yaml
    t run $1.yaml --out "$W/$1.run"
    got=$(cat "$W/$1.run"/hosts/a/*.stdout 2> /dev/null)
}
peers=db0:80,db1:80,db2:80
try quoted "'$peers'"
[ "$got" = $peers ] || unsure "in quotes it gives $rc: $(said)"
try bare $peers
[ $rc = 2 ] && gone "it is refused: $(said)"
[ "$got" = $peers ] || grep -q '^warning\|^note' "$W/out" || bug "PEERS is $got, with status $rc and no warning"
gone "PEERS is $got: $(said 3)"
