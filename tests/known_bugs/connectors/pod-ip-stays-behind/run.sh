#!/bin/bash
# An imported pod that comes back with another address (churn's `new_identity`, or a `crash` with `new_address`) is still given its first one
# in `status.podIP` and in its /etc/hosts. So a correct server that advertises $POD_IP or `hostname -i` can't be reached, and is blamed.
# A Compose service's `hostname -i` follows its address.
# Cause: `fill_in` in crates/compose/src/kubernetes/environment.rs spells the pod's address `{address}`, and `name_files` in pod.rs puts that into a fixed text.
# Fix: write `{current_address}` in variables and arguments, and renew the pod's line of /etc/hosts at each boot.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
cat > pods.yaml <<'END'
{ apiVersion: v1, kind: Service, metadata: { name: db }, spec: { selector: { app: db }, ports: [{ port: 80 }] } }
---
apiVersion: v1
kind: Pod
metadata: { name: db, labels: { app: db } }
spec:
  containers:
    - name: db
      image: app:1
      env: [{ name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }]
      command: [sh, -c, 'echo $POD_IP > /tmp/advertised; exec httpd -f -h /tmp']
---
apiVersion: v1
kind: Pod
metadata: { name: client }
spec:
  restartPolicy: Never
  containers:
    - { name: client, image: 'app:1', command: [sh, -ec, 'sleep 100; timeout 20 wget -qO- http://$(wget -qO- db/advertised)/advertised'] }
END
t import pods.yaml --pull never --out imported.yaml || unsure "import: $(said)"
try() {
    { cat imported.yaml; echo "faults: [{ do: churn, hosts: db, online: 10s, between: 0s..15s, offline: 5s, new_identity: $2 }]"; } > "$1.yaml"
    t run "$1.yaml" --out "$W/$1.run"
}
try same 0% || unsure "with its old address it gives $rc: $(said)"
try other 100%
[ $rc = 1 ] && bug "$(grep -m1 ^failed "$W/out")"
[ $rc -le 3 ] || unsure "exit $rc: $(said)"
gone "$(said)"
