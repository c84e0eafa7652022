#!/bin/bash
# A checker lists a folder by a computed name, so it is shown an empty one, and the run must not pass.
# The cause: inotify doesn't say who opened a folder, so runner/src/checks/unpinned.rs takes du's walk for the checker's.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
mkdir -p "$work/project/data" && cd "$work/project" || exit 2
export XDG_CACHE_HOME=$work/cache SIGNS=$work
echo opened > data/ledger
cat > scenario.yaml <<'END'
general: { stop_time: 1s }
hosts: { db: { processes: [{ path: 'true' }] } }
checks:
  - run:
      - sh
      - -c
      - touch $SIGNS/began; until [ -e $SIGNS/walked ]; do sleep 0.1; done; ! grep -h opened $TIDELOCK_SCENARIO_FOLDER/$(echo atad | rev)/*
END
touch "$work/walked"
"$tidelock" run scenario.yaml --out ../alone.run 2>&1 | grep -q 'is not pinned' || { echo "can't tell: the control passed"; exit 2; }
rm "$work/began" "$work/walked"
"$tidelock" run scenario.yaml --out ../walked.run & run=$!
until [ -e "$work/began" ]; do kill -0 $run || exit 2; sleep 0.1; done
du -s "$work" > /dev/null; touch "$work/walked"
wait $run; status=$?
[ $status = 1 ] && exit 0
[ $status = 0 ] && { echo "the run passed"; exit 1; }
exit 2
