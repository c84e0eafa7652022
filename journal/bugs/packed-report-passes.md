# Open: a defect passes under a restart policy if its only report is packed, or is followed by more work

**How it shows.** A server sends the stack of its failed assertion to a collector, compressed, and exits with 1. It is restarted, and the run passes.

**What was built.** [A failing process's last messages are searched](collected-report-passes.md), in any format that has the text in the clear. That fails in three ways.

- A compressed or encrypted message has no text. We could unpack some formats, but TLS has its keys in the guest.
- A handler that sends again after a wait, has a poll or a long wait time out, loses a peer or takes 10 s makes the calls of a worker that serves on. So does one in Python that [logs a `KeyError` to an unlisted file](named-exception-passes.md), returns, and takes half a second or [deals with a peer](parting-words-blamed.md).
- [A class from no known file](unknown-class-passes.md) is found by how HotSpot 17 keeps its name. We have tried no other version, and older ones keep it otherwise.

**Script.** `tests/known_bugs/verdicts/packed-report-passes`.
