# Homes that no later process can move

**The problem.** Homes were dealt out in the order of the scenario, one to each process. So a `date` that was added at 100 s to a group of three hosts moved
every address of the second and third from their first call on. The run that one wanted to look into was gone.

| rule | a late process moves | hosts with equal pages | packing |
|---|---|---|---|
| the next free home | all later hosts | none | always |
| a hash of the host and the program | nothing | none | two processes of a host may collide, and no host has Linux's own addresses |
| differ only among 64 hosts of one kind | all, when it tips a kind over | most | as before, where it pays |
| differ only within a large group | nothing | most | never for generated scenarios, which list each host |
| **differ from 100 hosts on; within a host, by start time** | nothing | all small scenarios | as before from 100 hosts on, where packing may begin by itself |

A host's first home is 633 places after the last host's, of 1,024, and its other processes take the next ones. Those with `after` count downwards, since nobody knows when they start.

**What it costs.** `--pack` puts hosts of a small scenario into one real process only if they have a `home`. Large scenarios keep different addresses even where they never pack, unless each host says `home: 0`.
A prototype of parking lost up to a fifth of its sharing to homes. What this rule gives back was not measured.

**Wrong guess:** that homes were the only leak. The draw of a start time and the first process group also went by the place in the list, which a test with `bash` showed, since it calls `getpgrp`. All three now go by one rank.

**What still shows in the past.** A late process's account is in `/etc/passwd` from the start, and so are the files that it names. A job that only computes is counted if a later process on its host could signal it;
without that rule, a job that runs until it is killed would never let the clock move.

## The layout

| address | |
|---|---|
| as linked | a program that isn't position-independent, then its heap |
| `0x555555554000` up | one that is, then its heap |
| `0x6f0000000000` to `0x6f8000000000` | the shim |
| `0x7ffff7fff000` down | the dynamic linker, the vDSO, and all else that has no address of its own |
| `0x7ffffffff000` down | the main stack |

A home is that layout, shifted down by a multiple of some 38 GiB. It has room for 3.8 GiB of mappings and 2.6 GiB of program and `brk` heap, and 34 GiB of unmapped
addresses part it from the next. So `buffer[length - 1]` with a length of 0, or a huge stack frame, crashes in a pack as it does in a real process.
