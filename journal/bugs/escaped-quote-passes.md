# Open: a worker's defect passes if its traceback is quoted with escaped newlines

**How it shows.** A worker sends its parent the traceback of a failed assertion, and the parent raises `RuntimeError({"traceback": text})`, exits with 1 and is restarted. The run passes. With the text itself as the message it [fails](quoted-traceback-blamed.md).

**Cause.** Probably that the quote is then part of one line, whose exception is a `RuntimeError`, and no defect. That was not traced.

**Not yet tried.** To unescape an exception's message before it is searched. That risks blaming a client that quotes a stranger's traceback in JSON.

**Script.** `tests/known_bugs/verdicts/escaped-quote-passes`.

**Found by** an independent tester of the fix for quotes.
