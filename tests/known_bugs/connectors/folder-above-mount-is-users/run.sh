#!/bin/bash
# A runtime makes the missing folders above a mount as root, with mode 755, and /etc/hosts is root's too. In an imported service or pod they belong to its own user.
# So the well-known mistake of mounting /home/app/.cache/x or /app/data/db, and then writing beside it as a plain user, passes with no word.
# The importer knows the rule for a missing working directory, which is the control.
# Cause: crates/kernel/src/filesystem/layout.rs gives a directory that only lies on the way to one of `files` to the plan's user,
# and neither `Translator::files` (crates/compose/src/mounts.rs) nor `lay_out` (kubernetes/volumes.rs) lists such directories.
# Fix: list each that the image lacks with `Image::directory`, and give Compose's files in /etc the owner 0:0, as pods' have.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
try() {
    cat > "$1.yaml"
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" && t run "$1-scenario.yaml" --out "$W/$1.run"
}
service() { try "$1" <<< "services: { app: { image: 'app:1', user: '1000', $2, command: [sh, -c, 'echo 1 >> $3'] } }"; }
service good 'volumes: [/app/data/db]' /tmp/pid || unsure "a write to /tmp gives $rc: $(said)"
service directory 'working_dir: /app/data' /app/data/pid; [ $rc = 1 ] || unsure "a missing working directory gives $rc: $(said)"
found=
service volume 'volumes: [/app/data/db]' /app/data/pid && found+="a service writes above its volume. "
service hosts 'hostname: app' /etc/hosts && found+="It writes to /etc/hosts. "
try pod <<'END' && found+="A pod writes above its volume."
apiVersion: v1
kind: Pod
metadata: { name: app }
spec:
  restartPolicy: Never
  securityContext: { runAsUser: 1000 }
  volumes: [{ name: db, emptyDir: {} }]
  containers: [{ name: app, image: 'app:1', volumeMounts: [{ name: db, mountPath: /app/data/db }], command: [touch, /app/data/pid] }]
END
[ -z "$found" ] || bug "as user 1000, $found"
gone "none of them passes"
