# A host that had opened some hundreds of libraries stopped with `TooManyLibraries`

**How it showed.** A program that opened 100 libraries with long names from `/usr/local/lib`, one after another, stopped at about the 65th.

**Cause.** A new cache was refused if its padded size was larger than the old one's, although the padding is there so that its contents fit.

**Fix.** Its contents are compared with what the linker has mapped.

**Test.** `a_host_may_open_any_number_of_libraries_one_after_another` in `libraries.rs`.

**Cost.** Nothing.

**Found by:** not recorded.
