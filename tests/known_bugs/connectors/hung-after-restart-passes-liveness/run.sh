#!/usr/bin/env bash
# What goes wrong: a server with only a liveness probe (initialDelaySeconds: 60) hangs for good after a kill at 200 s of 360, on a stale lock in its volume.
#   The probe fails, ends it, and never succeeds again, yet the run passes. 0.1.0 failed it: "never ready again".
# Promise: a run never passes by default; a probe's restart is no failure only if it helps.
# Cause: container.rs gives a liveness probe no `ready` any more, so nothing demands recovery, and runner/src/checks/probes.rs needs two ended starts.
# Fix: fail a run, or leave it undecided, if a probe has ended a start in which it never succeeded, and no success follows.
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
    deployment "volumes: [{name: e, emptyDir: {}}], containers: [{name: a, image: 'box:1', volumeMounts: [{name: e, mountPath: /d}],
  command: [sh, -c, '[ -e /d/lock ] && exec sleep 9999; touch /d/$1; exec httpd -f -h /www'], livenessProbe: {httpGet: {port: 80}, initialDelaySeconds: $2}}]"
}
kill='faults: [{ do: kill, at: 200s }]'
[ "$(chart harmless 60 | try sound "$kill")" = 0 ] || unclear "a sound server fails"
[ "$(chart lock 0 | try control "$kill")" = 1 ] || unclear "the control isn't caught"
case $(chart lock 60 | try hung "$kill") in 0) present "a server that never answered after its restart passed" ;; 1 | 4) gone "it doesn't pass" ;; esac
unclear "it didn't run"
