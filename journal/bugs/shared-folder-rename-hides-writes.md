# A renamed shared folder hid another's writes

**How it showed.** A consumer claimed a job by renaming its folder, and read the producer's files as empty, with no stop. `rmdir` removed a folder that another had filled.

**Found by:** an independent test of import.

**Cause.** Uses are kept by path, so the write and the read never met. A test for emptiness was no look.

**Fix.** A renamed file, and all below it, keeps its first path in the records, since the others still know it by that. `rmdir`, and a rename onto a folder, look at its list.
To count a rename as a lasting look would stop every rotation of a log, even one that nobody reads.

**Test.** `containers.rs`: `a_rename_hides_no_change`.

**Cost.** A host keeps one path for each file that it has renamed in a shared volume.
