#!/bin/bash
# What goes wrong: later seeds of a sweep read files that were overwritten after it began, and it passes.
# The cause: only the first 4,096 files are hashed at the outset. Of any other with several links only the mtime and the folder
#   are asked, since a link from elsewhere also changes its ctime.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

echo 'cat /scenario/deep/plugins/$(($(od -An -N1 -tu1 /dev/urandom) % 8))' > app
cat > s.yaml <<END
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/sh, args: /scenario/app }] } }
checks: [{ run: ./install }]
END
# The checker installs after the first seed, and spares the file which that has read.
cat > install <<END
#!/bin/sh
mkdir $WORK/done 2> /dev/null || exit 0
for n in \$(seq 0 7); do grep -rq "^old \$n\$" . || cp -p $WORK/new/\$n $WORK/project/deep/plugins; done
END
chmod +x install
mkdir crowd deep
(cd crowd && touch {1..4096})
sweep() {
    rm -rf ../done ../old ../new deep/plugins
    mkdir ../old ../new
    for n in {0..7}; do echo "old $n" > ../old/$n; echo "new $n" > ../new/$n; done
    cp "$2" ../old deep/plugins
    sleep 0.1
    timeout 300 "$TIDELOCK" sweep s.yaml --seeds 1..16 --jobs 1 --store "../$1" > "../$1.log" 2>&1
}
sweep copied -a
grep -q 'changed since the sweep began' ../copied.log || unknown "the control didn't stop"
sweep linked -al && broken "the sweep passed with files of two builds"
grep -q 'changed since the sweep began' ../linked.log && fixed "the sweep stopped"
unknown "the sweep failed otherwise"
