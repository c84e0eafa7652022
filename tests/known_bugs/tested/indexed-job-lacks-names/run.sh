#!/bin/bash
# Kubernetes's own task "Job with Pod-to-Pod Communication": an Indexed Job with a `subdomain` and a headless Service, whose pods find each other as JOB-INDEX.SERVICE.
# The importer says nothing, and gives the pods those hostnames, but the names don't resolve, so the correct Job fails. A StatefulSet's do. (No cluster was run.)
# Cause: `read_job` in crates/compose/src/kubernetes/workload.rs doesn't set `names_its_host` for an Indexed Job, whose controller gives each pod a `hostname`.
# Fix: set it there, as `read_stateful_set` does.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# Packs busybox as `docker save` would.
mkdir -p "$W"/{root/bin,image} && cp /usr/bin/busybox "$W/root/bin/" || unsure "no busybox"
for tool in sh ping sleep; do ln -s busybox "$W/root/bin/$tool"; done
tar -C "$W/root" --numeric-owner --mtime=2026-01-01 -cf "$W/image/layer.tar" .
printf '{"architecture":"amd64","os":"linux","config":{},"rootfs":{"type":"layers","diff_ids":["sha256:%s"]}}' "$(sha256sum < "$W/image/layer.tar" | cut -c1-64)" > "$W/image/config.json"
echo '[{"Config":"config.json","RepoTags":["app:1"],"Layers":["layer.tar"]}]' > "$W/image/manifest.json"
tar -C "$W/image" -cf app.tar manifest.json config.json layer.tar
try() {
    cat > $1.yaml <<END
{ apiVersion: v1, kind: Service, metadata: { name: peers }, spec: { clusterIP: None, selector: { job-name: work } } }
---
apiVersion: batch/v1
kind: Job
metadata: { name: work }
spec:
  completions: 1
  completionMode: Indexed
  backoffLimit: 0
  template:
    spec:
      $2
      subdomain: peers
      restartPolicy: Never
      containers: [{ name: main, image: 'app:1', command: [sh, -ec, 'sleep 5; ping -c1 work-0.peers'] }]
END
    t import $1.yaml --pull never --out $1-scenario.yaml || unsure "import: $(said)"
    t run $1-scenario.yaml --out "$W/$1.run"
}
try control 'hostname: work-0' || unsure "with the hostname written out it gives $rc: $(said 4)"
try indexed && gone "the name resolves"
grep -q 'bad address' "$W"/indexed.run/hosts/work/*.stderr || unsure "it gives $rc: $(said 4)"
bug "$(cat "$W"/indexed.run/hosts/work/*.stderr)"
