# `import` gave up its search for the SDK in silence

**How it showed.** Beside 300 MiB of objects in a bind, a reporter was not found. The scenario had no check of assertions, and a false one passed.

**Cause.** The search read 256 MiB of a bind, and then answered as if it had seen all.

**Fix.** It reads 16 GiB. If it has found nothing, and has left out a file for that or an executable over 1 GiB, the check is added all the same and the import says why. A project with no SDK is then undecided until that line is deleted.

**Test.** `antithesis::an_import_that_cannot_search_all_files_adds_the_check_and_says_so`, and the one in `compose/src/sdk.rs`.

**Cost.** An import reads more of a large bind.

**Found by** an independent test of the imports.
