# A program's name decided its verdict

**How it showed.** A test program that failed in the background failed the run as `check`, and passed as `test`.

**Cause.** The kernel took any program with one of 18 names for that tool.

**Fix.** [The kernel knows no names](../ends-by-facts.md). It records which input a process runs, and a built-in entry holds only for a file in the system's folders.

**Test.** `descendants::a_built_in_entry_is_for_the_installed_file_and_not_for_a_name` and `the_tools_of_an_image_are_installed_files`.

**Cost.** A copy of `grep` elsewhere is asked about.

**Found by** a review of the code.
