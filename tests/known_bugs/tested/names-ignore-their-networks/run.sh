#!/bin/bash
# Under Docker, a name resolves only on the network that has it. Two well-known mistakes therefore fail there, and pass here with no word from the importer:
# a service with `network_mode: bridge`, which is off the project's network and has no service names, calls `db`; and a service uses an alias that `db`
# has only on a network which that service hasn't joined. (No Docker was run: this rests on its manual, "Bridge network driver", and Compose's on `aliases`.)
# Cause: `identity_on_network` in crates/compose/src/network.rs names every `network_mode` but `bridge`, and `mark_separate` gives such a service no `networks`.
# `names_on` makes all aliases global, and `mark_separate` is silent while each pair of services shares some network.
# Fix: name both, and stop the run at such a look-up, or give the bridge's service a resolver that knows no service.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# Packs busybox as `docker save` would.
mkdir -p "$W"/{root/bin,image} && cp /usr/bin/busybox "$W/root/bin/" || unsure "no busybox"
for tool in sh nc sleep cat; do ln -s busybox "$W/root/bin/$tool"; done
tar -C "$W/root" --numeric-owner --mtime=2026-01-01 -cf "$W/image/layer.tar" .
printf '{"architecture":"amd64","os":"linux","config":{},"rootfs":{"type":"layers","diff_ids":["sha256:%s"]}}' "$(sha256sum < "$W/image/layer.tar" | cut -c1-64)" > "$W/image/config.json"
echo '[{"Config":"config.json","RepoTags":["app:1"],"Layers":["layer.tar"]}]' > "$W/image/manifest.json"
tar -C "$W/image" -cf app.tar manifest.json config.json layer.tar
# Prints "silent" if a client with the keys $3 reaches the name $2, and the importer has named nothing about networks.
try() {
    cat > $1.yaml <<END
networks: { default: {}, admin: {} }
services:
  db: { image: 'app:1', command: [sh, -c, 'echo row | nc -l -p 5432'], networks: { default: {}, admin: { aliases: [database] } } }
  web: { image: 'app:1', command: [sh, -ec, 'sleep 1; nc $2 5432'], $3 }
END
    t import $1.yaml --pull never --out $1-scenario.yaml || { echo refused; return; }
    grep -q 'not carried over.*\(network\|alias\)' "$W/out" && { echo named; return; }
    t run $1-scenario.yaml --out "$W/$1.run" && echo silent || echo "exit $rc"
}
[ "$(try plain db)" = silent ] || unsure "on one network: $(said)"
[ "$(try joined database 'networks: [admin]')" = silent ] || unsure "on the alias's network: $(said)"
[ "$(try unknown nosuchname)" = "exit 1" ] || unsure "an unknown name: $(said)"
found=
[ "$(try bridge db 'network_mode: bridge')" = silent ] && found+="A service on the default bridge reaches db by name. "
[ "$(try alias database)" = silent ] && found+="An alias resolves outside its network."
[ -z "$found" ] || bug "$found"
gone "neither passes in silence"
