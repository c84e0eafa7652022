# Open: the reader of a pipe sees the first store after a `fork` into a lent page

**How it shows.** A process gives `vmsplice` a page that it hasn't written since a `fork`, and then stores into it. On Linux the store goes to a copy, so the reader gets the old bytes. Here it gets the new
([script](../../tests/known_bugs/linux/lent-page-after-fork/run.sh)). Only a program that changes a buffer while it is lent can tell. It is left only where the program's own file doesn't import `vmsplice`:
it is static, uses `syscall`, or leaves the call to a library.

**Cause.** The real kernel copies such pages, unseen. So we don't know whether a page has been written since the `fork`, and its bytes don't say: a store may have left them as they were.

**Fix for programs that import `vmsplice`.** Their `fork` makes private data really read-only, so we see the first store into each page (`memory/inherited.rs`). A page that has had one is lent as before.
A change of any other lent page stops the run with `LentPageChanged`, as [for pages of zeros](lent-page-untouched.md). We don't give the old bytes, since Linux also copies a page for `mlock` or a shared futex.

**Test.** `a_lent_page_that_may_be_shared_with_a_fork_acts_as_on_linux_or_stops_by_name` in `memory.rs`. Once, all conformance guests were linked to import `vmsplice`, and passed.

**Cost.** In those programs, a fault for each page that is written after a `fork`: a loop of 3,000 forks took 2.2 s instead of 1.6 s. They also stop where a store can't be seen ([limits](../../docs/limits.md)).
Other programs have their dynamic names read at their first `fork`.

**Tried for the other programs.** We built a stop by name for a change of any lent page that was mapped at the last `fork`. For all programs, it stopped the guest `file_splice`, which fills its buffer before it lends it.
For only those that don't import `vmsplice`, it stopped the static fuzzer `random_calls`, and would stop each such program that fills its buffer after a `fork` and gets Linux's answers now.

**Not built.** To protect the pages in every program would add a third or more to each `fork` of every shell and server. A hash of the pages at each `fork` can't tell a buffer that is filled with the same bytes again,
as in `file_splice`. Whether the real page is shared depends on the machine's swapping and merging of pages, so asking the real kernel would break replays.
