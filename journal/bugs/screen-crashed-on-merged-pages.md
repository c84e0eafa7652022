# A screen crashed on merged pages, if the disk was `noexec`

**How it showed.** 100 hosts made equal pages executable, in a sweep with `--screen` whose cache was on a `noexec` mount. Each seed's first try was lost without a word, and the seed was made again with translations.

**Cause.** A merged page is a private mapping of the spill file, which Linux won't make executable there. Only a screen asks for that: any other run translates generated code.

**Fix.** A screen keeps nothing once on such a disk. Files that are spilled for lack of memory still go there.

**Test.** `tidying::a_screen_runs_code_from_equal_pages_though_the_disk_is_noexec`.

**Cost.** Those screens take more memory.

**Found by** an independent test of large runs.
