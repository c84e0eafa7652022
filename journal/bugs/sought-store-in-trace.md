# A limit: a program that looks for the shim's state can overwrite it

**How it shows.** A guest reads the [place](wild-stores.md) out of the shim's code, and changes what the encoder remembers. The trace has a wrong record and a right checksum. A random pointer lands in the shim's writable memory once in 40 million times. A load of the shim's 4 MiB of code, or a store to its 512 KiB of idle stack, harms nothing, but doesn't crash.

**Cause.** The gate is entered by a jump, with no change of privilege. Whatever it can read to find its state, the guest can read, and whatever it does to open that state, the guest can do. We tried that too: a guest of seven lines jumps to the shim's `syscall` instruction with an `mprotect`, and then writes to a closed part of the heap. So no protection within one address space stops a store that is aimed. Only a kernel in a process of its own would, or a translator that checks every jump and store of every guest. Either is another design, and [translation alone](undefined-flags.md) triples the memory of a process.

**Tried.**

| | outcome |
|---|---|
| a random place, and no access to what is unused | kept: [it removes the accident](wild-stores.md), all but the chance above |
| `mprotect` of the heap at each entry and exit | built and measured: a tenth of Driftnet took 23.1 s of CPU in place of 3.1 s, or 31 µs more a call, on a busy machine. And the heap is only part of the state |
| a second simulation, with the state at another place | not built: the guest looks the place up again, and spoils the same record. Nor can the place be hidden, since a guest that handles `SIGSEGV` can try all 262,144 |
| protection keys | not built: our processors have none to test on, and a store would crash on one machine and work on the next |
| decoding each record again, against a hash of it as it was made | not built: the hash would lie beside the model, and the same store into any other state of the kernel gives wrong records that hash right |

**Script.** `tests/limits/sought-store-in-trace`.

**Why it is a stated limit, and no open bug.** It takes a guest that means harm, and no protection within one address space stops that. Tidelock says that it is no sandbox.

**Found by:** not recorded.
