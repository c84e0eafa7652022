# All of Node.js's `strictEqual` had one signature

**How it showed.** With one listed, any other broken invariant passed.

**Cause.** The two values stand between the message and the frames, and aren't indented, so the passage ended before the stack.

**Fix.** A passage takes all that its thread writes up to an indented line. See [evidence](../title-and-evidence.md).

**Test.** `errors_of_node` in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
