#!/bin/bash
# What goes wrong: a script asks by `fstat` whether two hard links are one file, and hears that they aren't. It copies one
#   onto the other, which empties both.
# The promise: files.md: what would betray two links as one file stops the run with SplitHardLink.
# The cause: kernel/src/filesystem/hard_links.rs forgets a number that `fstat` has shown once the file is closed.
# A fix: none is known. journal/bugs/links-differ-by-fstat.md has what was tried.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
echo data > one && ln one two || unsure "no hard links"
echo '[ $(stat -c %i - < one) = $(stat -c %i - < two) ] || cat one > two; test -s one' > copy.sh
sh copy.sh || unsure "the script fails on Linux"
simulate run <<< "{ general: { stop_time: 5s }, hosts: { host: { processes: [{ path: sh, args: [-c, 'cd /scenario; . ./copy.sh'] }] } } }"
case $status in
    0 | 3) gone "the file wasn't emptied unnoticed" ;;
    1) present "the file was emptied" ;;
    *) unsure "the run exited with $status" ;;
esac
