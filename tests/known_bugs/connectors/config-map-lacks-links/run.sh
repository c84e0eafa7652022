#!/bin/bash
# The kubelet mounts a ConfigMap or a Secret as links: `app.conf -> ..data/app.conf`, and `..data` to a dated folder. Here they are plain files, and nothing says so.
# So the well-known mistake `cp -r /config/* /scratch/`, which on a cluster leaves dangling links, passes; as do `find /config -maxdepth 1 -type f`,
# `O_NOFOLLOW`, and a loader that would meet each file twice. The control lays the kubelet's links out by hand, and the same command fails.
# Cause: `Layout::project` in crates/compose/src/kubernetes/volumes.rs writes each key as a `text` at its final path.
# Fix: lay a mount with no `subPath` out as the kubelet's atomic writer does.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
# $2 is the volume at /config, $3 what comes first, and $4 the copy's options.
try() {
    cat > "$1.yaml" <<END
{ apiVersion: v1, kind: ConfigMap, metadata: { name: app }, data: { app.conf: port=80 } }
---
apiVersion: v1
kind: Pod
metadata: { name: app }
spec:
  restartPolicy: Never
  volumes: [{ name: config, $2 }, { name: work, emptyDir: {} }]
  containers:
    - name: app
      image: app:1
      volumeMounts: [{ name: config, mountPath: /config }, { name: work, mountPath: /scratch }]
      command: [sh, -ec, '$3 cp $4 /config/* /scratch/; cat /scratch/app.conf']
END
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" || return
    t run "$1-scenario.yaml" --out "$W/$1.run"
}
map='configMap: { name: app }'
try right "$map" '' -rL; [ $rc = 0 ] || unsure "cp -rL gives $rc: $(said)"
try by-hand 'emptyDir: {}' 'cd /config; mkdir ..2027; echo port=80 > ..2027/app.conf; ln -s ..2027 ..data; ln -s ..data/app.conf .;' -r
[ $rc = 1 ] || unsure "with the kubelet's layout, cp -r gives $rc: $(said)"
try wrong "$map" '' -r
[ $rc = 0 ] && bug "cp -r of a ConfigMap's files passes"
[ $rc -le 3 ] || unsure "exit $rc: $(said)"
gone "$(said)"
