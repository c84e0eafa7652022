#!/bin/bash
# Compose 5.5.1 binds a secret or a config that has a `file`, and warns that its "`uid`, `gid` and `mode` are not supported, they will be ignored".
# The importer obeys all three, and says nothing. So a server that refuses a key which all can read, as PostgreSQL and sshd do, passes here with
# `mode: 0400` on a file of mode 644, and under Compose never starts. Likewise `uid` opens a private file to a user who could not read it.
# Cause: `Translator::granted` in crates/compose/src/mounts.rs applies the grant's owner and mode to every kind of secret.
# Fix: apply them only to those from `environment` or `content`, and name them otherwise.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
echo secret > key; chmod 644 key
echo '[ "$(stat -c %a /run/secrets/key)" = 400 ] || { echo "fatal: others can read the key"; exit 1; }' > server
try() {
    cat > "$1.yaml" <<END
services: { app: { image: 'app:1', volumes: ['./server:/server:ro'], secrets: [{ source: key$2 }], command: sh /server } }
secrets: { key: { file: ./key } }
END
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" || return
    grep -q 'not carried over.*\(mode\|secrets\)' "$W/out" && [ "$1" = granted ] && gone "named: $(said 5)"
    t run "$1-scenario.yaml" --out "$W/$1.run"
}
try plain ''; [ $rc = 1 ] || unsure "with no mode it gives $rc: $(said)"
try granted ', mode: 0400'; granted=$rc
chmod 400 key; try private '' || unsure "a private file gives $rc: $(said)"
[ $granted = 0 ] && bug "the secret has the mode that Compose ignores, and the run passes"
[ $granted -le 3 ] || unsure "exit $granted"
gone "it exits with $granted"
