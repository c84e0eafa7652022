# A wrapped index wrote into the next host of a pack

**How it showed.** `line[length - 1] = 0` with an unsigned length of 0 crashed unpacked. Packed, the run passed, and a neighbour's output changed.

**Cause.** Homes were exactly 2³² bytes apart.

**Fix.** Homes are 9.618 × 4 GiB apart. The gap of 34 GiB is more than any 32-bit index into elements of up to 8 bytes can cross. The golden ratio keeps a wrapped index into larger elements away from the same array in other homes: by 256 MiB for elements of up to 64 bytes, and by 4 MiB up to 4,096.

**Test.** `an_index_that_has_wrapped_crashes_as_it_does_in_a_real_process` in `packing.rs`, and the arithmetic in `home.rs`.

**Cost.** There are 1,024 homes in place of 4,096, spread more widely than Linux's randomisation would spread them. A pack holds at most 1,024 processes in place of 1,310. Copies of a program no longer share their low 32 bits, which [was worth 1 to 3%](../packing.md#a-huge-stack-frame). Every process but the first has other addresses, so digests change.

**What no layout catches.** A pointer that is more than 34 GiB out, and lands on a page that a neighbour has mapped. The processor checks an access only against the page tables and 15 protection keys. Changing the tables at each switch is what a real process does, and keys would need that too whenever a sixteenth host ran. So packed runs are [confirmed](pack-far-pointer.md).

**Found by** the review that began this round of fixes.
