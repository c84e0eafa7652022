#!/usr/bin/env bash
# What goes wrong: the usual way to seed a volume from the image fails. The main container mounts it over /www; an init container mounts it at /seed
#   and copies the image's /www there if it is empty. The init container sees the empty volume at /www too, though it has no such mount, so the
#   pod never starts. The import names nothing. 0.1.0 passed this chart (its volumes began with the image's files).
# Promise: init containers and volumes become what the manual's table says, and what would make another system is refused.
# Cause: compose/src/kubernetes/volumes.rs, seen_with: "A container keeps the home of each of its mounts", and the home is the main container's path.
# Fix: don't let a home hide the image's files from a container that doesn't mount it there; or refuse it.
set -u
T=$(realpath "${1:?usage: run.sh PATH/TO/tidelock}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
REAL_HOME=${HOME:-}; mkdir home; export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state
present() { echo "PRESENT: $*"; exit 1; }; gone() { echo "GONE: $*"; exit 0; }; unclear() { echo "UNCLEAR: $*"; exit 2; }
mkdir -p root/bin root/www && cp "$(command -v busybox)" root/bin/ || unclear "it needs a static busybox"
for applet in sh sleep cat cp ls touch httpd wget true ln mkdir rm rmdir; do ln -s busybox root/bin/$applet; done
echo hello > root/www/index.html; tar cf layer.tar -C root bin www
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer.tar"]}]' > manifest.json
tar cf box.tar layer.tar config.json manifest.json
deployment() { echo "{apiVersion: apps/v1, kind: Deployment, metadata: {name: app}, spec: {selector: {matchLabels: {app: app}}, template: {metadata: {labels: {app: app}}, spec: {$1}}}}"; }
try() { # NAME [MORE OF THE SCENARIO]: imports stdin, runs it, and prints the status
    mkdir "$1"; cat > "$1/in.yaml"
    "$T" import "$1/in.yaml" --pull never --image box.tar --out "$1/s.yaml" > "$1/log" 2>&1 || { echo refused; return; }
    echo "${2:-}" >> "$1/s.yaml"; timeout 50 "$T" run "$1/s.yaml" --workers 1 --out "$1/run" > "$1/log" 2>&1; echo $?
}
chart() {
    deployment "volumes: [{name: e, emptyDir: {}}],
  initContainers: [{name: i, image: 'box:1', command: [sh, -ec, '[ -e /seed/index.html ] || cp /www/index.html /seed/'], volumeMounts: [{name: e, mountPath: /seed}]}],
  containers: [{name: a, image: 'box:1', command: [sh, -ec, 'cat $1/index.html; exec sleep 999'], volumeMounts: [{name: e, mountPath: $1}]}]"
}
[ "$(chart /elsewhere | try control)" = 0 ] || unclear "the control fails"
case $(chart /www | try over) in 0 | refused) gone "it passes, or is refused" ;; esac
grep -q 'No such file' over/log && present "the init container can't see the image's /www"
unclear "it failed for another reason"
