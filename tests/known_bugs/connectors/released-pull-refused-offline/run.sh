#!/usr/bin/env bash
# What goes wrong: an image that 0.1.0 pulled and pinned is refused with no network, and the changelog tells everybody to import again but not to pull again.
#   (Seen with a real pull by 0.1.0 from a loopback registry. This script lays out the same files: a Docker archive under the digest, and the pin.)
# Promise: later imports need no network.
# Cause: compose/src/registry.rs, holds: a Docker archive has no manifest with the registry's digest.
# Fix: take such an archive with a notice; or have the error and the changelog say to pull it again (the script accepts an error with "again").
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
echo 'services: {a: {image: "127.0.0.1:5000/app:1", command: ["true"]}}' > c.yaml
"$T" import c.yaml --pull never --image a=box.tar --out control.yaml 2> log || unclear "the control fails"
hex=$(echo manifest | sha256sum | cut -c-64); mkdir -p images/sha256; mv box.tar images/sha256/$hex.tar; rm layer.tar
echo "{\"127.0.0.1:5000/app:1\": \"sha256:$hex\"}" > images/pins.json
"$T" import c.yaml --pull never --out s.yaml 2> log && gone "it is imported"
grep -q again log && gone "the error says what to do"
grep -q 'has its digest' log && present "the pinned archive is refused"
unclear "it failed for another reason"
