#!/bin/bash
# sweeps.md says that deleting a store's cache/ is safe at any time. If that happens while a sweep stores an input, the sweep
# ends with exit status 4: "can't write …/cache/contents: No such file or directory" (or "Operation not permitted").
# Nothing is lost, and the same command
# goes on, but a job that a cleaner disturbs fails. Here the cache is deleted five times a second.
# Cause: inputs/src/recorded.rs `ContentFolder::insert_from` makes its folder, and then a draft in it, and doesn't try again if the folder
# has gone in between.
# Fix: on NotFound, make the folder and write again.
. "$(dirname "$0")/../../lib/common.sh"
mkdir data; for n in $(seq 0 199); do echo "file $n" >data/$n; done
cat >s.yaml <<'END'
general: { stop_time: 2s }
hosts: { one: { processes: [{ path: /bin/bash, args: [-c, 'read line </scenario/data/$((SRANDOM % 200))'] }] } }
END
t sweep s.yaml --seeds 1..60 --jobs 2 --store "$W/control.store" || unsure "control: $(said)"
for try in $(seq 20); do
    store=$W/$try.store
    while sleep 0.2; do rm -rf "$store/cache"; done 2>/dev/null & cleaner=$!
    t sweep s.yaml --seeds 1..60 --jobs 2 --store "$store"
    kill $cleaner; wait $cleaner 2>/dev/null
    [ $rc = 0 ] || bug "sweep $try exits with $rc: $(said | sed "s#$W/##")"
    rm -rf "$store"; ((SECONDS < 120)) || break
done
gone "$try sweeps went on"
