# A private copy of a run gave two users two digests

**How it showed.** Beside `cp -r first backup; chmod 700 backup`, the owner's guests didn't see `backup`, and a colleague's did. A private folder of data called `kv.store` did the same the other way round.

**Found by:** an independent test of the core.

**Cause.** The owner goes by what is inside, and [the colleague by a label and the name](closed-run-shown.md). No silent rule can make them agree: the colleague can't tell a private copy of a run from private data of the same name, and the owner must.

| option | what it gives |
|---|---|
| refuse whoever meets a closed folder | a container's `pgdata`, or `lost+found`, stops every Python script beside it. This was the first fix, and was taken back |
| hide every folder that not everybody may enter | under `umask 077` all data vanishes |
| everybody goes by the label and the name of such a folder | `kv.store` vanishes in silence, and on a file system without labels each private run changes the next one's digest |
| **refuse whoever can see that the label and the name mislead** | only the two odd cases stop, with exit 2, for the user who can mend them |

**Fix.** The last. An entry counts as private only if somebody may enter its folder and may not open the entry, so a project that is private as a whole is never refused. For one state of the files, all users who get a digest now get the same.

**What is left.** The colleague's guests still see the copy, with a warning, so `chmod 700` changes the digest as a new file would. `tests/known_bugs/core/renamed-closed-run-shown` compares those two states, and stays open. Only owners and modes are looked at, and no access control list or security module.
On a file system without labels, a cache inside a listed folder of the scenario's is refused too.

**Test.** `whoever_can_see_that_a_private_entry_misleads_others_gets_no_second_digest` in `hidden_files.rs`.

**Cost.** One `stat` of the parent for each entry that isn't open to all.
