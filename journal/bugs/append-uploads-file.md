# Open: a sweep uploads a file that a guest has only appended to

It breaks P73, that only what guests have read is uploaded. It gives a guest no new reach: there is no bind for writing alone, so a stranger's program could as well have read the file.
It is an honest user who can be surprised, say by the old lines of a bound log.

**How it shows.** A guest runs `echo more >> /data/log`, and the store gets what the file held before. A file of a template or below `keep` that is changed or moved is whole in the stored run's `hosts/` too.
Elsewhere, one that is only opened for appending, emptied, renamed, linked, removed, or given another mode or time is not uploaded.

**Cause.** The first write copies the file up, which reads it. And `hosts/` has its files whole, for checkers to read and for a replay to compare.

**Tried.** Nothing was built. A file would have to keep its written ranges apart from the input's, byte by byte, and fetch those only when they are read or mapped, across power cuts too.
That would not help in `hosts/`: without the old bytes a checker on a worker would see another file than on the user's machine.

**Test.** [The script](../../tests/known_bugs/trust/append-uploads-file/run.sh).
