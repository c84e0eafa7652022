#!/usr/bin/env bash
# What goes wrong: a Job that calls a Service of its chart, and relies on its backoffLimit, fails, though the server listens from the first instant
#   and the Job succeeds at a later try. Kubernetes completes it, and 0.1.0 passed it. The import does say that a failed try fails the run,
#   but now the first tries are all but sure to fail, once a second, until the first readiness probe (0 to 10 s).
# Promise: "The chart's tests and Jobs are the workload"; a correct chart is not failed.
# Cause: Services now lead only to ready pods, and Jobs' tries are still not allowed to fail.
# Fix: allow a Job's failed tries up to its backoffLimit, with Kubernetes's back-off.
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
    deployment "containers: [{name: a, image: 'box:1', command: [httpd, -f, -h, /www], readinessProbe: {tcpSocket: {port: 80}}}]"; echo ---
    echo '{apiVersion: v1, kind: Service, metadata: {name: web}, spec: {selector: {app: app}, ports: [{port: 80}]}}'; echo ---
    echo "{apiVersion: batch/v1, kind: Job, metadata: {name: seed, annotations: {helm.sh/hook: post-install}}, spec: {backoffLimit: 6, template: {spec: {restartPolicy: Never,
  containers: [{name: a, image: 'box:1', command: [sh, -ec, 'sleep $1; wget -qO- http://web/']}]}}}}"
}
[ "$(chart 15 | try control)" = 0 ] || unclear "the control fails"
[ "$(chart 0 | try early)" = 0 ] && gone "it passes"
grep -q 'Connection refused' early/log && present "the Job's first tries fail the run"
unclear "it failed for another reason"
