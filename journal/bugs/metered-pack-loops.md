# A wild pointer could keep a pack of metered hosts from ending

**How it showed.** One host stores through a wild pointer, which makes its neighbour count for ever. Unpacked, the store crashes and ten simulated minutes take 60 ms. With `--pack`, and both hosts [metered](pollers-cannot-be-packed.md), the run went on counting.

**Cause.** In other packs the watchdog ends such a loop, and the run begins again unpacked. A metered host has none: its loop is charged for its work, and runs until the stop time. Only then would the run have been confirmed.

**Fix.** A metered host can't stay packed once its work is charged, which is where the watchdog would have given up.

**Test.** `packing::nor_does_a_metered_neighbour_loop_for_it_until_the_end`.

**Cost.** A kind of host that has such a loop of its own is not packed either, and the run begins again once to find that out.

**Found by:** not recorded.
