# Checking histories

**Problem.** Every harness for a real system needed a checker of its own, and one of those was wrong.

**No library fitted.** `porcupine-rs` 0.3 stops a hard search only by the wall clock, so a verdict would depend on the machine. It also
has Criterion as an ordinary dependency. So the search is ours, 250 lines, and a property test compares it with trying every order
(200,000 random histories agreed).

**Timeouts are the whole difficulty.** An operation with an unknown outcome may take effect at any later time. The first version kept,
for each position, every minimal set of such operations that had been used up. We guessed that this pruning would do. On 2,000
operations by ten clients, with five values and one timeout in twenty, it gave up after 650. Now the sets are bounded in two opposite
ways, one too strict and one too lenient, and each can prove one of the two verdicts. That history is then decided, right or spoiled.

**Stamps.** An operation's interval runs from the `write` of one line to that of the other. That is sound only if the first line is
written before the request leaves, which buffered output breaks. So two lines of one operation in a single `write` are refused.
