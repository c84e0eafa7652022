# A program's own privileged or invalid byte was taken for a patch

**How it showed.** A program ran `fa 31`, which is `cli` and the start of an `xor`. Linux raises `SIGSEGV`, and we carried out an `rdtsc`. Likewise `sti`, `out` and two invalid opcodes.

**Cause.** A patch replaces the first byte of an instruction with one of these, and the kernel knew it from the bytes alone.

**Fix.** The engine lists each file's traps, and in a file's code the kernel goes by that list (`kernel/src/memory/traps.rs`). Elsewhere the byte may have been copied from patched code, as by a hooking library, which must go on working. There it is a copy if a trap of the host's has the same neighbours, and the program's own if none has even the same next byte. In between, the run stops with `UnsupportedInstruction`. So it does for the old script, whose `fa 31` is also the dynamic linker's `rdtsc`.

**Test.** `a_programs_own_forbidden_byte_is_told_from_a_patch_and_from_a_copy_of_one` in `processor.rs`.

**Cost.** A lookup for each emulated instruction. A copy of a two-byte instruction with neither of its neighbours is stopped. Bytes that equal a patch, neighbours and all, can't be told from a copy for as long as [patches can be read](patches-can-be-read.md).

**Found by:** not recorded.
