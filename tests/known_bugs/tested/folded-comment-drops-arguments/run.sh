#!/bin/bash
# Long arguments are written over several lines with `>`, and one of those lines gets a comment, or is commented out. YAML folds the lines into one, so the `#`
# takes all later lines with it, and nothing says so. Here a checker loses its `--strict`, and passes a bad run; a process's `args` lose their rest likewise.
# With `|`, or in a shell's script, a comment ends with its line.
# Cause: `WordsVisitor::visit_str` in crates/scenario/src/document/words.rs splits the folded text with shlex, which drops all from a `#` on.
# Fix: refuse a comment in words that the file has on several lines, if a later line has words.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
printf '#!/bin/sh\ncase "$*" in *--strict*) ! grep wrong db/*.stdout; esac\n' > compare; chmod +x compare
try() {
    cat > $1.yaml <<END
general: { stop_time: 10s }
hosts:
  db:
    processes:
      - path: echo
        args: >
          wrong
          $2
          --fsync always
checks:
  - run: >
      ./compare
      $2
      --strict
END
    t run $1.yaml --out "$W/$1.run"
}
try control --verbose
[ $rc = 1 ] || unsure "without the comment it gives $rc: $(said)"
try commented '# --verbose'
[ $rc = 0 ] && bug "the checker passes without --strict, and the process got only: $(cat "$W"/commented.run/hosts/db/*.stdout)"
[ $rc = 1 ] || [ $rc = 2 ] || unsure "it gives $rc: $(said)"
gone "it gives $rc: $(said)"
