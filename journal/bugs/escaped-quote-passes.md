# A worker's assertion passed inside another exception's message

**How it shows.** A worker sends its parent the traceback of a failed assertion, and the parent raises `RuntimeError({"traceback": text})`, exits with 1 and is restarted. The run passes. With the text itself as the message it [fails](quoted-traceback-blamed.md).

**Cause.** Probably that the quote is then part of one line, whose exception is a `RuntimeError`, and no defect. That was not traced.

**Not yet tried.** To unescape an exception's message before it is searched. That risks blaming a client that quotes a stranger's traceback in JSON.

**Fix.** [The contract](../contract.md). A restart policy excuses nothing, so the parent's exit fails the run.

**Test.** `ends::a_defect_that_is_unsaid_encrypted_or_quoted_fails_for_its_exit`.

**Found by** an independent tester of the fix for quotes.
