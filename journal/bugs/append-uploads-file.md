# A sweep uploaded a file that a guest had only appended to

It broke P73, that only what guests have read is uploaded.

**How it showed.** A guest ran `echo more >> /data/log`, and the store got what the file held before. A file of a template or below `keep` that was changed or moved was whole in the stored run's `hosts/` too.

**Cause.** The first write copied the file up, which read it. And `hosts/` had its files whole, for checkers to read.

**Fix.** A copy-up leaves the unread bytes out, and notes to the byte where they belong (`kernel/src/filesystem/unread.rs`). The note follows them to the device, through the journal and through
`fallocate`'s shifts. They are asked for when a guest opens the file for reading or runs it, and any are left. Only the host's own calls decide that, so the digest doesn't depend on what a machine has.
In a sweep's run `hosts/` has zeros there, the trace says what they stand for, and the run warns of it. A local run [fills them in](local-run-has-zeros.md).

A checker's copy is completed from what the machine has, off the record, and watched with inotify (`runner/src/checks/unread.rs`). An input joins the run only if the checker opens such a file.
If a worker lacked it then, the checker's answer is thrown away, and the seed waits for the submitter as it does for any unknown file.
So a run that a sweep makes only to confirm or repair its inputs now runs a checker too, if its hosts have such files.

**Test.** `tests/tests/unread.rs`. Two of its tests make random changes on 500 hosts, one of them with power cuts, torn writes and failed syncs. Guests and checkers must find the same files whether those were read first or last.
That found [a bug in shifts](shift-loses-blocks.md).

**Cost.**

- A swept run's `hosts/` has zeros for the unread bytes, and so has its replay's. A guest that opens the file for reading makes it whole.
- The trace has a new record, so its `protocol` has changed. A run that writes to or moves an unread file has another digest. Others keep theirs.
- Unread bytes count towards the host's 4 GiB only once they are read. A file that the user may not read can now be written by guests, and fails to open for reading as before.
- A log's unread old half of a line is no longer joined to what follows it after a rename or a truncation, as it never was after a plain append.
- In a sweep, a checker of such files needs an inotify instance, and a watch for each. Without them the attempt has no result. If it opens one that the user may not read, it can't pass.
- What `replay --out` keeps of a swept run without `--allow-checkers` doesn't list a file that only a checker read. To replay that with them is refused by name.

**Found by:** not recorded.
