# The reader of a pipe saw a store into a page that was untouched when `vmsplice` lent it

**How it showed.** On Linux the pipe holds the page of zeros, or the file's page, and the first store goes to a new one. Here the reader got the stored byte.

**Cause.** Every private page was taken for the lender's own.

**Fix.** A page that holds anything but zeros, or its file's bytes, has had a store. Of any other that isn't known, so if it changes while it is lent the run stops with `LentPageChanged`.
[A watch on first stores](lent-page-after-fork.md) has since replaced that stop with Linux's answer.

**Test.** `a_store_into_a_lent_page_shows_only_if_the_page_has_had_one` in `memory.rs`.

**Cost.** The run stops too if the page had been filled with zeros. Each private page is read once more when it is lent.

**Found by:** not recorded.
