#!/bin/bash
# For `./conf:/etc/app` with no ./conf, as in a fresh checkout, Docker makes an empty folder of root's, which hides what the image has there.
# The importer says that "a directory takes its place", but the service finds the image's own files in it, with the image's owners.
# So a service that under Compose has no configuration, or may not write to its data folder, passes. After `mkdir conf`, which is all that Docker does, it fails here too.
# Cause: `Translator::bind` in crates/compose/src/mounts.rs turns a missing source into `type: volume`, which the image fills.
# Fix: list its target under `nocopy`.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
mkdir -p "$W/root/etc/app"; echo 'port 80' > "$W/root/etc/app/app.conf"
image "$W/root" app:1 app.tar
echo "services: { app: { image: 'app:1', volumes: ['./conf:/etc/app'], command: cat /etc/app/app.conf } }" > compose.yaml
try() { t import compose.yaml --pull never --out "$1.yaml" && t run "$1.yaml" --out "$W/$1.run"; }
try missing; missing=$rc
mkdir conf
try empty; [ $rc = 1 ] || unsure "an empty folder gives $rc: $(said)"
echo 'port 81' > conf/app.conf
try filled || unsure "a filled folder gives $rc: $(said)"
[ $missing = 0 ] && bug "with no folder, the service reads the image's file: $(cat "$W"/missing.run/hosts/app/*.stdout)"
[ $missing -le 3 ] || unsure "exit $missing"
gone "with no folder it exits with $missing"
