# Open: a wild pointer can reach the shim

**How it shows.** A store into the shim's heap works. If it changes what the encoder remembers, the stored trace has a wrong record and a right checksum.

**Cause.** They share an address space, and nothing checks a plain store.

**Tried.** [Spreading the homes out](pack-index-wraps.md) caught every 32-bit index, and [a sum of the columns](../trace-format.md) catches stores into finished records. No layout stops an arbitrary pointer. Protection keys are too few for a pack, and many processors and virtual machines have none, ours among them. Changing the page tables at each entry is the cost that the design exists to avoid. A checksum of the encoder's model would not help against the same store into any other state of the kernel, from which the records come.

**Script.** `tests/known_bugs/digests/wild-store-in-trace`.
