# gdb read the program that used to have the path

**How it showed.** After `mv app.new app`, or with a build bound over an installed program, gdb showed the other program's symbols.

**Cause.** Paths were worked out from the scenario, and of two inputs for one path the later won.

**Fix.** As for [the old image](gdb-reads-old-image.md): gdb gets the file that is mapped.

**Test.** `debug_files::a_program_that_was_replaced_has_its_own_symbols` and `a_library_that_was_replaced_has_its_own_symbols`.

**Cost.** Not measured.

**Found by:** an independent test of the tools.
