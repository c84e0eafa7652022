# A defect passed if its report was only sent encrypted or packed

**How it shows.** A server sends the stack of its failed assertion to a collector, encrypted, and exits with 1. It is restarted, and the run passes.

**What was built.** [A failing process's last messages are searched](collected-report-passes.md), and [the usual packings are undone](compressed-report-passes.md). Three cases are left.

- An encrypted message has no text, and its key is the guest's. Nor can we know every packing: Brotli, Snappy and LZ4 are not undone. A search of the process's memory for the stack in their place would find every exception that it has ever formatted and handled.
- A handler that sends again after a wait, has a poll or a long wait time out, loses a peer or takes 10 s makes the calls of a worker that serves on. So does one in Python that [logs a `KeyError` to an unlisted file](named-exception-passes.md), returns, and takes half a second or [deals with a peer](parting-words-blamed.md).
  The same calls can't have two verdicts, and to count them [blamed correct workers](parting-words-blamed.md).
- [A class from no known file](unknown-class-passes.md) is found by how HotSpot keeps its name. By their sources, Java 12 to 14 have the length four bytes before it, as any Java string has, so a program that only copies a stack would be blamed.

**Fix.** [The contract](../contract.md). A restart policy excuses nothing, so the exit fails the run, and no message is searched.

**Test.** `ends::a_defect_that_is_unsaid_encrypted_or_quoted_fails_for_its_exit`.

**Found by:** not recorded.
