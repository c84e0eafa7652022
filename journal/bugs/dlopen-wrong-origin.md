# A library that was opened by its name was told a false path

**How it showed.** `dlopen("libtool.so.1")` found no dependency by `$ORIGIN`, and `dladdr` named a default directory.

**Cause.** The cache was made before the name was known, so the file was handed over under another path.

**Fix.** The linker needs the name after it has opened the cache, so a preserved register or its stack points to it, and the kernel looks there.
Whenever the linker maps a library, its mapping of the cache is exchanged for one with that library's needs too.

**Test.** `a_library_that_is_opened_by_its_name_knows_its_place_and_so_do_its_needs` in `libraries.rs`.

**Cost.** Caches are padded to 64 KiB, so the digests of dynamic programs change. A constructor's own `dlopen` within `dlopen` comes with no
open of the cache, so its name is still learnt too late; [the linker is then told the path](nested-dlopen-wrong-path.md).

**Found by** the review that began this round of fixes.
