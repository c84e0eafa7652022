# The linker loaded a library's plain build where Linux loads one for newer processors

**How it showed.** With `/usr/local/lib/glibc-hwcaps/x86-64-v2/libfoo.so` installed, other code ran than on Linux.

**Cause.** The cache that the linker is given left out every entry for particular processors.

**Fix.** It keeps them, with the list of levels, so the linker chooses by the guest's processor. A cache that has none is the same as before.

**Test.** `a_build_for_newer_processors_outranks_the_plain_one` in `libraries.rs`, which compares with Linux.

**Cost.** Nothing.

**Found by:** not recorded.
