# The linker's search within a search was missed, or seen where there was none

**How it showed.** A constructor's `dlopen` found nothing, or a default directory's copy, if another process had just opened the same name. A filter
library, or a whole path in `LD_PRELOAD`, stopped the run with `NestedLibrarySearch`.

**Cause.** The kernel asked whether the host's latest cache had the name, and not the one that the caller had mapped. It also read only `DT_NEEDED`, and
only bare names.

**Fix.** It looks in the caller's cache. `DT_FILTER`, `DT_AUXILIARY` and paths into a default directory count as needs.

**Test.** `a_search_within_a_search_is_not_spoilt_by_what_another_process_has_opened` and `filters_and_whole_paths_are_not_taken_for_searches_within_a_search`
in `libraries.rs`, which compare with Linux.

**Cost.** Nothing.

**Found by:** not recorded.
