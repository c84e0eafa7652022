# gdb read the old image's program

**How it showed.** After an upgrade to another image, gdb showed wrong values and frames, with no warning.

**Cause.** gdb's root was filled once, with the inputs of the image that the host began with.

**Fix.** Whenever gdb is told a name, the replayed kernel supplies the file that the process has mapped, and that is put under the name. So a program that a guest wrote has symbols too, and a library that was loaded by a relative path is not looked for on this machine.

**Test.** `debug_files::each_image_of_an_upgraded_host_has_its_own_symbols`.

**Cost.** Not measured. Files pass through the mailbox, but only those of the one process are copied.

**Found by:** an independent test of the tools.
