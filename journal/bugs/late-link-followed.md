# A link that was put in a store during a sweep was followed

**How it showed.** The writer of a folder store replaced `cache` or `cache/contents` with a link after the sweep had begun. The sweep then wrote the store's inputs, under their hashes, into any folder of the user's.
By reading, a link to the user's own cache would also have given the store another sweep's files.

**Cause.** The folder was checked when the sweep began, and opened by its path afterwards.

**Fix.** A `ContentFolder` has a trusted base and the names below it, and follows no link among those for any read or write. The process that makes a run is given the same.

**Test.** `confinement.rs`: `a_link_that_is_put_in_a_store_during_a_sweep_is_not_followed`.

**Cost.** Two more calls for each file that is opened there.

**Found by:** not recorded.
