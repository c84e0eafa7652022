# Lean translations

**Problem.** An exact run of a JVM, Erlang or Node.js spent two thirds of its CPU in the translator, and each Tor translated 4,900 blocks of which three had to be.
A native guest's translations were those of a counted one: they counted at every call, return and loop, though the count matters only while the guest is
[metered](past-work.md). They made no real calls, every entry into the middle of a block translated its rest again, and a store to a page killed all its blocks.

**Method.** The machine was a Zen 4 guest with a load of 40 to 150, on which two runs of one build differ by 20%. So all variants of a table ran at once on one processor,
which repeats to about 1%. The servers are those of `bench/servers`, with `execution: native` unless a table says otherwise. The shim had no link-time optimisation, which
makes the simulated kernel twice as dear and each share closer to 1. Every variant had the same digest.

## Which code of a file is translated

A stay in the cache began with a fault, and lasted for an amount of work that grew with the faults. Now a fault *pays* for blocks that could run in place, and a stay ends at the first that
isn't paid for. A prototype let 256 faults buy a whole page. A block has no special case for an instruction's neighbours, and the same rule serves generated code.

| faults for a block | the old rule | 8 | 32 | 128 | never |
|---|---|---|---|---|---|
| blocks of a TLS client and its server | 17,022 | 1,833 | 633 | 189 | 9 |
| their faults | 7,404 | 16,366 | 20,214 | 23,369 | 23,643 |

The price is 64. It can't be infinite, since a hot loop through a page in doubt would fault in each round. Generated code keeps calling its runtime, so its faults pay more:

| blocks for a fault | 1 | 4 | 8 | 16 | all |
|---|---|---|---|---|---|
| one Node.js server: CPU, blocks | 1.00, 11,300 | 0.99, 17,900 (for 3) | 1.00, 26,000 | | 1.02, 32,700 |
| six Node.js peers: CPU, faults | 1.00, 115,000 | 0.93, 82,000 | | 0.94, 53,000 | |

No price suited both, because any thread spent what others had paid: a JVM's compiler bought blocks after each of its syscalls. So blocks are now bought only from a place at which a stay has
ended before and a fault has followed, with no syscall in between. A fault pays for 16, and no stay buys more in a row.

| against 4 blocks for a fault, spent anywhere | Java | six Node.js peers | Erlang |
|---|---|---|---|
| CPU, with runs of 8 and of 32 blocks | 0.95, 0.96 | 0.90, 0.89 | 0.98, 0.98 |
| blocks | 40,100 to 24,700, 29,200 | | |
| faults | | 86,700 to 46,300, 43,400 | |

I had expected long runs of a runtime's own code in the cache to matter, and planned a second counter for them. Translating all of it costs Node.js 2%, so there is none.

## No counts

A lean block counts nothing, so a tick must end the stay. Each instruction's translation begins with a mark, and a tick that lands on one, or among copied instructions, gives the guest its own
`rip`. If the last tick is still waiting, the thread is single-stepped to such a place, which takes at most some twenty steps. A loop of nothing but `push; ret` is parked in that way.

A prototype kept counts in loops only. It couldn't meter, and missed loops of indirect jumps. A count that serves both would have changed when hosts are counted.
So a cache holds both kinds of block, and metering translates what it runs a second time. With metering after 20 ms that was a fifth of Java's CPU; [the higher limit](work-limit.md) ends that.

| CPU, against all of it | Node.js | Java | Erlang |
|---|---|---|---|
| the translations that count | 1.25 | 1.14 | 1.15 |
| without real calls and returns | 1.08 | 1.05 | 1.04 |
| without entries into the middle of a block | 1.05 | 1.05 | 1.03 |
| with the jump table indexed by the lowest bits, which aligned functions share | 1.05 | 1.03 | 1.02 |
| with 4 branches in a block, not 16 | 1.01 | 1.01 | 1.00 |

The commit `aa5b0e3e` has a switch for each. The real `ret` pops its address from the table of returns, and not from the guest's stack as in the prototype, where
a return from a read-only stack would have faulted.

A Tor is metered only while it makes its keys, and kept those blocks for good. Now a cache in which four fifths of the blocks count is dropped after 32 faults with no metering, and after
four times as many each further time. At the end of the Tor example the caches have 8 MiB, not 13, for a tenth more translated blocks.

## Erlang's second mapping

[An earlier entry](in-place.md) left this, since every other way to the bytes must end the watch. Those ways all pass through the kernel, so one counter does it: a fork, a new mapping of the file, or a write or an
erasure by a call changes it, and the translator looks at it before each entry. The kernel need not visit the process that watches. Erlang takes 0.92 of the CPU and half the blocks.
I had expected its early fork to leave some pages comparing themselves. No sample landed in a comparison.

## What gave little or nothing

| CPU, against none of it | Node.js | Java | Erlang | |
|---|---|---|---|---|
| a block's own branches linked at once | 1.00 | 0.99 | | kept, since it needs no exits for them |
| blocks that run on past a jump to where a branch leads | 1.01 | 1.03 | | `793aef42` |
| a memo of the entries after syscalls | 1.00 | 1.01 | | the same. `Cache::find` was the shim's top symbol, but its misses only moved |
| `loop` in place of `jrcxz`, so that a hit takes no branch: in landing pads | 1.00 | 1.01 | 1.00 | `c0e7fc05`. It is slow on Intel's processors |
| the same in returns | 0.97 | 1.01 | 0.98 | the same |
| each return written out in full | 0.98 | 1.01 | 1.01 | the same |
| no store of the last branch's address | 0.96 | 1.00 | 0.99 | the same. A bad `ret` would fault at the wrong address |
| huge pages for the cache | 0.96 | 0.97 | 0.97 | the same. It takes 4 MiB for each process |
| huge pages for the guest's heap | 1.00 | 0.97 | 1.00 | the same |

Huge pages first seemed to give nothing, as they had in the prototype. Guests run with `PR_SET_THP_DISABLE`, so neither had any.

## Against `2d8b375`

These are two releases with default settings, at once on one processor. The new one had all of the above but the rule on where blocks are bought, and its shim's profile knew none of the new functions.

| core-seconds, in each round | `2d8b375` | now | share | target |
|---|---|---|---|---|
| `servers/node` | 7.5, 6.7, 9.2 | 4.8, 4.3, 6.5 | 0.64 | 0.85 |
| `servers/erlang` | 3.2, 3.3, 3.2 | 2.6, 2.4, 2.5 | 0.78 | 0.8 |
| `servers/java` | 10.8, 11.3, 13.3 | 8.8, 9.0, 11.0 | 0.82 | 0.8 |
| ten Node.js peers | 14.5, 16.9, 15.7 | 9.9, 11.5, 11.3 | 0.69 | |
| a TLS client and its server | 7.5, 7.4, 8.4 | 6.5, 6.3, 7.1 | 0.85 | |
| not tuned on: thirty Node.js hosts | 39.4, 38.9 | 28.2, 27.4 | 0.71 | |
| ZooKeeper | 22.0, 19.3, 20.1 | 18.7, 16.5, 16.8 | 0.85 | |
| RabbitMQ | 55.2, 50.0 | 69.3, 42.7 | 1.25, 0.85 | |

Java misses its target. The later rule gains it 5% by itself, but no release was timed with that. A shim that had it, but no profile and only thin link-time optimisation, gave 0.78, 0.83 and 0.84 for the first three rows.
RabbitMQ's hosts come to be metered, most likely with a new beginning in the first round, and one of them then ran no code in place. Lean translations don't help there.

**The roofline** is generated code in place, which takes 0.71, 0.78 and 0.74 of the lean CPU for Node.js, Erlang and Java. Translated code still runs 1.4 to 1.6 times as long as it does in place, which is half or more
of that gap. Making translations is 4 to 6% of one server's CPU, and 11% of twenty peers'.

## Not built

- **Translations that hosts and seeds share.** They could save those 4 to 11%, and some cache misses. But hosts have their libraries at different addresses, and a block holds addresses and is patched when it is
  linked. Shared pages would need whole files translated beforehand, with no address in them.
- **Real calls in translations that count.** They are the next thing to try, for RabbitMQ and for counted runs. Watches for a doubling also still meter Java and Node.js, which nearly doubles their blocks.
- **The x87 unit's undefined codes.** To clear them is cheap but wrong: `fwait` leaves them undefined, and glibc's `expl` reads them with `fstsw`, which begins with one. So they must be kept, as AMD keeps them.
  That needs a copy of the codes, and a way out of the cache at each `fnstsw`, `fldcw` and comparison. No processor at hand changes them, so nothing could have shown that it works.
