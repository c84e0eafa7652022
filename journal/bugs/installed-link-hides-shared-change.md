# An installed hard link hid a change in a shared volume

**How it showed.** A volume began with two hard links. One host wrote to the first, another read the old bytes through the second, and the run passed.

**Found by** an independent test of files and processors.

**Cause.** A change is recorded only under the name that was used. [A link that a guest makes](shared-hard-link-hides-change.md) was covered, but not one that was installed.

**Fix.** When a file's names are joined, which is just before its first change, lock or watch, each of the others counts as changed.

**Test.** `hard_links.rs`: `another_name_hides_no_change_to_a_shared_volume`.

**Cost.** A look at another name stops the run even if the file was only locked, watched or opened for writing. Files with one name pay nothing.
