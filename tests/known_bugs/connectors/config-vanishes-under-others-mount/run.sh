#!/usr/bin/env bash
# What goes wrong: a container's ConfigMap file is silently missing if ANOTHER container of the pod mounts a volume at a folder above it.
#   The import names nothing. 0.1.0 had the file, and passed.
# Promise: ConfigMaps become files, and whatever is left out is named or refused.
# Cause: kernel/src/filesystem/containers.rs, make_own_tree drops each Text below a mount (is_content_of_mount), even if the container is `without` that mount.
# Fix: count only the mounts that this container has.
set -u
T=$(realpath "${1:?usage: run.sh PATH/TO/tidelock}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
REAL_HOME=${HOME:-}; mkdir home; export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state
present() { echo "PRESENT: $*"; exit 1; }; gone() { echo "GONE: $*"; exit 0; }; unclear() { echo "UNCLEAR: $*"; exit 2; }
mkdir -p root/bin root/www && cp "$(command -v busybox)" root/bin/ || unclear "it needs a static busybox"
for applet in sh sleep cat cp ls touch httpd wget true; do ln -s busybox root/bin/$applet; done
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
    echo '{apiVersion: v1, kind: ConfigMap, metadata: {name: c}, data: {app.conf: hi}}'; echo ---
    deployment "volumes: [{name: e, emptyDir: {}}, {name: c, configMap: {name: c}}],
  initContainers: [{name: i, image: 'box:1', command: ['true'], volumeMounts: [{name: e, mountPath: $1}]}],
  containers: [{name: a, image: 'box:1', command: [sh, -ec, 'cat /app/app.conf; exec sleep 999'], volumeMounts: [{name: c, mountPath: /app/app.conf, subPath: app.conf}]}]"
}
[ "$(chart /elsewhere | try control)" = 0 ] || unclear "the control fails"
case $(chart /app | try above) in 0 | refused) gone "the file is there, or the chart is refused" ;; esac
grep -q 'No such file' above/log && present "the container lacks its ConfigMap's file"
unclear "it failed for another reason"
