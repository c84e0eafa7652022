# A checker in Node.js failed beside a `package.json`

**How it showed.** Every run was in doubt, since the checker had opened a file that was not pinned. 0.11.0 passed.

**Cause.** Node.js reads the nearest `package.json` before any script, and unpinned files had just been given stand-ins.

**Fix.** Those files are pinned with a script for Node.js, as its imports are with one in Python.

**Test.** `checked_files::a_checker_in_node_may_have_a_package_beside_it`.

**Cost.** `package.json` is an input of the sweep.

**Found by** an independent test of the fixes to verdicts.
