# Open: a store's node that was cut off can destroy an object of over 64 MiB

**How it shows.** Two submitters store one large input. The node of the second is cut off between its gateway's write and the answer, with its connections broken, and that submitter is killed. After thousands of writes
to the same placement group the link is mended. The input then ends after its head on every node, and `store status` exits with 0.

**Found by** an independent tester of [the fix before it](cut-gateway-destroys-run.md), with 20 MiB, when a head held 16.

**Cause.** The gateway repeats its write, which the OSD no longer knows, and whose guard now fails. It takes that for a lost race, and deletes its tail at once, though the head points to it.

**What was tried.** Heads were raised to 64 MiB, near the most that an OSD takes in one write. That leaves only large inputs, which can be stored again from their owners' files. Ceph has no option that keeps a gateway
from cleaning up, and no right that allows writing but not deleting.

**Not yet tried.** To store large inputs in pieces would close it for sweeps, and changes the store's format. A node could also end a gateway that has waited long for an answer, which is a race after a pause.

`tests/known_bugs/lost/cut-destroys-large-object/run.sh` shows it.
