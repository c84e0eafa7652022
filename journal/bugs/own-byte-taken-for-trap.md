# Open: a program's own privileged or invalid byte is taken for a patch

**How it shows.** Generated code runs `fa 31`, which is `cli` and the start of an `xor`. Linux raises `SIGSEGV`, and we carry out an `rdtsc`. Likewise `sti` (`fb`) and the invalid `1e` and `1f`, and by the decoder's table `out` (`ee`, `ef`), if the next bytes are the rest of an emulated instruction. The result is the same on every machine.

**Cause.** A patch replaces the first byte of an instruction with one of these. The kernel knows it from the bytes alone.

**Tried.** Generated code is never patched, so the kernel could refuse these bytes there. But a program that copies an `rdtsc` from its own file to run it elsewhere, as a hooking library does, gets the very same bytes, and we checked that this works today. It would crash, which is worse, so we left the kernel as it is. This bug goes when [patches can't be read](patches-can-be-read.md).

**Script.** `tests/known_bugs/linux/own-byte-taken-for-trap`.
