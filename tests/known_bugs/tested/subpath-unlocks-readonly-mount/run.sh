#!/bin/bash
# A container mounts a volume with `readOnly: true`, and a `subPath` of it elsewhere for writing. The first mount then takes writes anywhere, where the kubelet's
# gives EROFS, so a program that writes beside its read-only data passes, and the importer says nothing. (No cluster was run.)
# Cause: `is_written` in `Homes::seen_with`, crates/compose/src/kubernetes/volumes.rs, leaves a mount out of `read_only` if any writable mount overlaps it.
# Fix: keep it read-only, with the subPath's place under `writable`; or name it.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# Packs busybox as `docker save` would.
mkdir -p "$W"/{root/bin,image} && cp /usr/bin/busybox "$W/root/bin/" || unsure "no busybox"
for tool in sh; do ln -s busybox "$W/root/bin/$tool"; done
tar -C "$W/root" --numeric-owner --mtime=2026-01-01 -cf "$W/image/layer.tar" .
printf '{"architecture":"amd64","os":"linux","config":{},"rootfs":{"type":"layers","diff_ids":["sha256:%s"]}}' "$(sha256sum < "$W/image/layer.tar" | cut -c1-64)" > "$W/image/config.json"
echo '[{"Config":"config.json","RepoTags":["app:1"],"Layers":["layer.tar"]}]' > "$W/image/manifest.json"
tar -C "$W/image" -cf app.tar manifest.json config.json layer.tar
try() {
    cat > $1.yaml <<END
apiVersion: v1
kind: Pod
metadata: { name: app }
spec:
  restartPolicy: Never
  volumes: [{ name: data, emptyDir: {} }]
  containers:
    - { name: main, image: 'app:1', command: [sh, -ec, 'echo 1 > /data/lock'], volumeMounts: [{ name: data, mountPath: /data, readOnly: true }, $2] }
END
    t import $1.yaml --pull never --out $1-scenario.yaml
    [ $1 = both ] && grep -qi 'read.\?only' "$W/out" && gone "the importer names it"
    [ $rc = 0 ] || unsure "import: $(said)"
    t run $1-scenario.yaml --out "$W/$1.run"
}
try control
grep -q 'Read-only' "$W/out" || unsure "the control gives $rc: $(said 4)"
try both '{ name: data, mountPath: /cache, subPath: cache }' && bug "a write to /data/lock works"
gone "it gives $rc: $(said)"
