# Tests that changed with partial packing and the styles of chaos

Checked by an independent test of bets, parking and chaos. No case that had to fail passes.

| tests | change | verdict |
|---|---|---|
| `filling::hosts_are_packed_unasked_…` | 245 hosts are packed, and not 300 | As strict: the count is exact, it now demands their confirmation too, and digests are still compared |
| `packing::a_run_whose_packets_outgrow_the_disk_…` | has a `memory_budget` | As strict. The budget sends the packets to the disk, and the assertions are the same |
| the scenario crate's `presets_choose_the_kinds_…` and `failures_overlap_…` | have the new kinds, and leave surveys out | As strict: the lists are exact, and the thresholds the same. A survey harms no host |
| the scenario crate's `at_most_two_hosts_…` | a rank counts as one victim | Weaker alone, since it trusts that one host has each rank. `chaos_styles` asserts that of real runs. It now also forbids a rank to lose data |
| `network_evidence::spellings` | lists no spelling for six new kinds | Nothing is dropped. `ring` acts on the network, and is tested in `rarer_faults` |
| two tests of private zeros in `host_figures` | take the kind of mapping as an argument | As strict: the same expectations and budget |
