# Chaos in a large group cost the square of the group

**How it showed.** A minute of 3,000 idle hosts in `may_fail` took 7.5 GiB and 134 core-seconds, against 0.9 and 34 without failures of the network.

**Cause.** A fault names one run of consecutive ids. Nearly half of the group were victims, scattered at random, so each had N/4 faults for one partition. Each also listed all hosts to find its peers.

**Fix.** More than eight hosts are chosen as eight stretches around a ring, in which each host has the same chance as before. A partition's peers are computed as runs. Its rings had the same fault, and are shuffled in at most 32 stretches.
A listed `do: ring` is not: a written scenario has no edition, so an independent test found that `trace scenario` of an old run then gave another order. That remainder is listed as listed-ring-is-quadratic. Groups with up to eight victims draw as they did, and so do stored runs.
A set that the world holds once would allow any scattering, but changes every fault's format and the filter on each packet's path.

**Test.** `chaos::the_faults_of_a_rule_do_not_grow_with_the_group`, and those of `chaos/sets.rs`, in the crate `scenario`.

**Cost.** Hosts with neighbouring numbers fail together more often, and a seed of a group of over 18 has other chaos than in 0.11.0.

**Found by** an independent test of sizes.
