#!/bin/bash
# A daemon says why it fails in a file, and its launcher exits 3 s later. The entry that quotes it should allow that.
tidelock=$(realpath "$1")
folder=$(mktemp -d) || exit 2
trap 'rm -rf "$folder"' EXIT
mkdir "$folder/scenario" && cd "$folder/scenario" || exit 2
cat > scenario.yaml <<'END'
general: { stop_time: 20s }
hosts:
  host:
    processes: [{ path: sh, args: [-c, '(echo bad file > /tmp/log; exit 3) & exec sleep 3'] }]
    allow: [{ exit: 3, says: bad file }]
END
"$tidelock" run scenario.yaml --workers 1 --out ../run
case $? in
    0) exit 0 ;;
    1) exit 1 ;;
    *) exit 2 ;;
esac
