# A defect passed under a restart policy if it was only sent compressed, or to Sentry

**How it showed.** A server sent the stack of its failed assertion to a collector with zlib, and exited with 1. It was restarted, and the run passed.

**Cause.** [A failing process's last messages](collected-report-passes.md) were searched only for text in the clear. An event for Sentry has no traceback even then, only its parts.

**Fix.** Those messages are joined, without the headers of GELF's chunks, and each stream of gzip, zlib, deflate or Zstandard in them is unpacked (`kernel/src/process/packed.rs`). A wait between two chunks, as for a name, is no serving on.
The last exception of a Sentry event is made into a traceback. The real `sentry-sdk` 3.1 and `graypy` 2.1, by UDP and by HTTP, are now heard, and pass with an `OSError`.

**Not chosen.** Unpacking outside the shim. Only the kernel knows whose code a stack names, and without that a program that forwards reports is blamed.

**A first attempt** put all that it had unpacked into one record, which was too large for the queue and stopped the run, and got nothing of a Zstandard frame that it didn't finish. An independent tester found both.

**Test.** `endings::a_stack_is_found_though_it_is_packed`. `ruzstd` met 58 million damaged frames with no panic.

**Cost.** The shim has `miniz_oxide` and `ruzstd`. A process that fails has up to 32 streams unpacked, of 256 KiB each. One that packs an old report of its own code, sends it and fails at once [is blamed](packed-copy-blamed.md). [Some reports still pass](packed-report-passes.md).

**Found by:** not recorded.
