# A small store could fill the disk, or earn any budget (K21)

**How it showed.** A run of 40 KB in a store made `fetch` and `verify` write more than a GB. And a record could name a last part that was
all holes, and so was never read: its size then paid for any manifest or trace, and so for any memory.

**Cause.** Outputs had no budget. The other budgets went by the sizes that the record claimed.

**Fix.** Only bytes that have been read count. They pay for blocks that are not zeros, and for names, beyond the first GiB. The writer
pads before whatever needs it. A record that names a part twice is damaged, so each frame of padding differs. Before, an honest run with
more than two parts of padding was refused for that.

**Test.** `sweep/src/tests/hostile.rs`: `outputs_take_room_only_in_proportion_unless_we_padded_them` and
`only_parts_that_are_read_earn_a_budget_and_padding_is_no_repeat`.

**Cost.** A run with more than a GiB of very repetitive output takes 1/128 of that in a store. If an older build stored it, that build must fetch it.

**Found by** the review that began this round of fixes (K21), among the problems that were already recorded.
