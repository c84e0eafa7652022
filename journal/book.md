# The book, and testing what the pages say

**The problem.** The documentation was a folder of pages in the order in which they had been written. Six had no link to them, only the
tutorial's commands were tested, and the README made claims that were true only of the versions that we happened to have.

**One source for two readers.** People read the pages in the repository too, so links such as `../journal` and `../examples/etcd/scenario.yaml`
must work there and in the book. mdBook renders only the Markdown files that its summary lists, below one folder.

| option | |
|---|---|
| absolute links to the hosted repository | The project has no public address, and no test could follow them offline. |
| the repository's root as mdBook's source | It copies every other file into the book, `target` included. Not tried. |
| a staged copy | Taken. `cargo xtask book` follows the links from the summary, and makes a page of each source file and folder that it reaches. |

So a new entry in the journal needs no line in any list. The tests check links in the repository and in the staged copy, with no mdBook, in a
tenth of a second. Once, by hand, we also checked the 3,968 links in the built HTML, to see that our idea of a heading's anchor is mdBook's. None was broken.

**Commands are run from the pages themselves,** so there is no second copy to drift. The test compares the output with what the page shows, without
its numbers. That went wrong twice. With digits merely removed, `107.8ms` didn't match the `1.2s` of a loaded machine, and "0 of 30 runs failed" matched
any count, so the check of a fix could not fail. Now a number's unit may differ, and a 0 may not. For pages whose commands need servers or
images, the test only checks that each command and option exists.

**What writing it found.**

- We chose Redis for the page on running your own system because its default loses writes in a power cut, and expected `appendfsync always` to pass every
  run. It failed 2 of 150: a cut can leave zeros at the end of the log, and Redis then refuses to start. We first blamed torn writes, but it happens without
  them. The page now ends with that second failure.
- In a browser, the report of a chaotic run of 3,900 hosts showed faults for two seconds and none for the next eighteen. It kept only the first 4,000. It now
  samples the later ones, and says so.
- The tutorial failed in incremental builds, where gdb finds the relay's variable optimized out. That example is now never built incrementally.

## Halving the reference

The reference had grown to 44,000 words in 19 pages. Each fix had added its condition to a sentence, and the rules of a verdict stood in four pages. They now stand in
one, as five questions, with a table of examples for each hard rule. Where we behave as Linux does, the pages say so once. Thresholds that no user can act on are left to the
constants that hold them, and to their comments.

Running the examples of that page against the binary corrected one of them. In a shell, `echo 'panic: x' 2> /dev/null >&2` writes to descriptor 1, so it is not heard, though a
program's own descriptor 2 is. Reading found two stale lines: that no certificate can be revoked, and that a virtual environment needs `keep_times`.
