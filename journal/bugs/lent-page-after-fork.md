# The reader of a pipe saw the first store after a `fork` into a lent page

**How it showed.** A process gave `vmsplice` a page that it hadn't written since a `fork`, and then stored into it. On Linux the store goes to a copy, so the reader gets the old bytes. Here it got the new.

**Cause.** The real kernel copies such pages, unseen. So we don't know whether a page has been written since the `fork`, and its bytes don't say: a store may have left them as they were.

**Tried.** We built a stop by name for a change of any lent page that was mapped at the last `fork`, as [for pages of zeros](lent-page-untouched.md). It stopped the script, but also the guest `file_splice`, which fills its buffer
before it lends it and gets Linux's answers now. That is the usual case, and the one in which a test should show the program's bug. For only the programs that don't import `vmsplice`, it stopped the static fuzzer `random_calls`.

**Built and undone.** In programs that import `vmsplice`, we had `fork` make private data really read-only, and so saw the first store into each page. A change of a lent page that had had none
stopped the run by name. It gave no program the old bytes, did nothing for static programs or `syscall`, and added a third to each `fork`. And it ended correct programs that lend nothing, with `ENOMEM` at the machine's 65,530 mappings:

- One maps 64 MB behind a guard page, forks, and stores into every other page, and does all that twelve times. It died in the ninth round. We counted runs of protected pages, but the real mappings outnumbered them,
  probably because Linux doesn't merge the pieces of a mapping that was split before its first store.
- One forks, and then maps every other page of a large region anew, which split it with no check of the limit.

A limit that lasted across forks would leave more pages in doubt, and stop programs that get Linux's answers now.

**Built and undone again.** A design that costs other programs nothing: when a lent page changes, the other living processes of the same `fork` are asked for theirs, and the run stops by name if one has just what the page held when it was lent.
It stopped the script, for the parent and for the child. But it also stopped `file_splice`, whose child fills its buffer with the bytes that were there already, and gets Linux's answers now. To give the old bytes instead would give that guest wrong ones.
And it missed every page whose other holders had ended or run another program, as after `system`. So bytes can't decide it.

**Fix.** At a host's first loan of a private page, the run begins again with [its first stores watched](../first-stores.md). The stop `LentPageChanged` is gone too.

**Test.** The guest `file_lending_first_stores`, and four tests in `memory.rs`.

**Cost.** Such a run's past is computed twice, and that host takes a fault for each page that it writes.

**Found by:** not recorded.
