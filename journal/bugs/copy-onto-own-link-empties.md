# A copy onto a file's own hard link emptied the file

**How it showed.** `one` and `two` were installed hard links. `cp one two` exited with 0 and left both empty. On Linux it refuses.

**Cause.** The names [become one file at its first change](installed-hard-links-split.md). That was the truncation, after `cp` had compared their inode numbers.

**Fix.** Each inode notes whether `stat` has shown its number. When the names are joined and one number has been shown, the file goes on showing that one.
If several have, each name keeps its own, and the run stops with `SplitHardLink` before the file's bytes change or one name is renamed onto another. Removals, locks and changes of attributes go on, so `rm -r` and `chmod -R` work.
Nearly every reader calls `fstat`, so such numbers are forgotten if none of the names is still open and none was asked about by name.

**What remains.** The kernel can't tell whether a guest has compared the numbers, so `ls -l; echo new >one` stops too. A program that compares the `fstat` of two files, closes both and then writes is not stopped.
Programs that refuse to replace a file by itself, such as `install`, remove the target's name instead. `d_ino` doesn't count as shown.

**Not built.** To join the names at the first `stat` would make every run depend on links that a checkout loses.

**Test.** `hard_links.rs`.

**Cost.** 24 bytes in each inode, and a store and two branches in each `stat`. Not timed.

**Found by** a review of the code.
