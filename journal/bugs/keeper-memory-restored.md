# A keeper whose memory goes back with no clock to show it can deny a fact

**How it shows.** A and B confirm a fact while C lags. A goes away, and B is restored with its memory, with its clocks where they would have been. B and C deny the fact until A returns or a client offers its receipt. It takes a hypervisor to show.

**Why it stays open.** No protocol among three keepers avoids it. In a second history B was only paused at the snapshot, and A died with nothing written. B and C hold the same bytes, read the same clocks and hear the same in both, so they act alike, and in the second they must answer. In general, let n keepers survive f dead ones, while r go back unseen. A write can wait for only n − f, and so can a read, and the two must share a keeper that has not gone back. That needs n ≥ 2f + r + 1. Three keepers that survive one death, and five that survive two, have r = 0.

**Weighed.** Each way out, on paper unless it says otherwise:

| option | why not |
|---|---|
| Quorums of four among five keepers | Safe for two restores, but five keepers would survive only one death |
| Shelves as further witnesses of each commit | It is the same sum with a larger n. Shelves usually share the keepers' machines, and go back with them |
| Asking workers for their receipts before each answer | A fleet may have no worker, and must answer then too. Receipts already mend it when they come |
| The hypervisor's generation ID | [Built and removed](memory-goes-back.md): the notice comes after the keeper has answered, and on many machines never |
| A counter in a TPM | A virtual one goes back with the snapshot |

**Found by:** the author of the comparison of clocks.
