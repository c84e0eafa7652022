# A backup's link to an installed file became an input

**How it showed.** A guest appended to an installed file that had a hard link elsewhere. The run listed the whole file system, and `replay` ended with 2 whenever such a link came or went.

**Cause.** The other names of a file were sought in ever larger folders, up to the root.

**Fix.** Among the machine's files they are sought only in the file's folder of the second level, such as `/opt/app`, `/usr/bin` or `/var/lib`. Mounts and images are searched whole, as before.
To join only the names that guests reach would be exact. It needs a question at every later lookup, and was not built.

**What is left.** A link within that folder is still an input. One from `/usr/bin` to `/usr/lib` is now two files to a guest that changes it, which is listed as `far-installed-link-splits`. That needs a guest to change a packaged file and read its far link, where the old bug needed only a backup.

**Test.** `a_backups_link_to_one_of_the_machines_files_is_no_input` in `hard_links.rs`.

**Cost.** None.

**Found by:** an independent test of inputs.
