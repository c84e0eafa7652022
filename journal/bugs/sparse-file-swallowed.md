# The holes of an input file filled the memory

**How it showed.** Reading one byte of 1 GiB of holes took 1 GiB, beyond `memory_budget`.

**Cause.** The file was read whole, and written whole into the inputs' memory.

**Fix.** Only its data is read, into untouched zeros, and runs of zeros stay holes in the inputs. Guests still see no hole.

**Test.** `the_holes_of_an_input_take_no_memory` in `files.rs`.

**Cost.** Nothing. The holes are still hashed, and a copy that comes from an image, a bundle or a store is whole while it is unpacked.

**Found by** the review that began this round of fixes.
