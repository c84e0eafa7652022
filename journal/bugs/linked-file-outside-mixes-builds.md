# A linked file outside the scenario's folder could be overwritten during a sweep

**How it showed.** `cp -p` over a file with two hard links, before any seed had read it, went unnoticed. The sweep's results were then of files that had never been there together.

**Cause.** A new `ctime` of such a file was taken for a new link. Only the count of links at the outset [tells the two apart](backdated-link-mixes-builds.md), and that is known only in the scenario's folders.

**Fix.** Any new `ctime` of a file that was not listed at the outset stops the sweep, and the same command goes on.

**Test.** `so_does_one_outside_the_scenarios_folder` in `odd_stores.rs`.

**Cost.** A sweep also stops once if such a file is only linked, between its start and the first seed that reads the file.

**Found by:** an independent review of what the journal admits.
