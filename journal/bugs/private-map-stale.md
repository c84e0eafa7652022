# A private mapping of an installed file missed later writes

**How it showed.** It showed the old bytes, and gave `SIGBUS` in what had been appended.

**Cause.** Copying a file up moved only its shared mappings.

**Fix.** It moves all of them. Code is then treated like generated code, as it is for any file that is written. A writable private mapping through a
writable descriptor copies the file up at once. Any other that has been writable keeps the pages that it has, since we can't tell which are its own, and follows the file beyond them.

**Test.** `private_mappings_of_an_installed_file_show_later_writes` in `files.rs`, which compares with Linux.

**Cost.** A file that is mapped in that writable way counts as written, and takes its host's memory.

**Found by** the review that began this round of fixes.
