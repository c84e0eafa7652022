# Scattered stores left too little room for a process's own mappings

**How it showed.** A process with 45,000 mappings stored into 14,000 separate pages of a file. The attempt ended in exit 4, since the machine allowed only 65,530 mappings.

**Cause.** [Runs of dirty pages](zeros-stay-a-hole.md) could take 24,576 real mappings, however many the process had itself.

**Fix.** Once a process has had over 32,768 mappings, the limits on its runs are halved, so they take at most 12,288.

**Test.** The guest `memory_scattered_among_many`.

**Cost.** Such a process gets [the coarser treatment](store-dated-late.md) from 4,096 runs on. With over 53,000 mappings of its own it may [still need](more-mappings-than-the-machine.md) a higher `vm.max_map_count`.

**Found by:** not recorded.
