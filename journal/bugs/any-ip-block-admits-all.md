# Any `ipBlock` admitted all pods

**How it showed.** A chart passed whose policy admitted only an outside range.

**Found by:** an independent test of import.

**Cause.** The block was never read.

**Fix.** It admits pods only if it has all their addresses, and excepts none.

**Test.** `network_policies.rs`: `an_ip_block_admits_only_its_addresses`.

**Cost.** A block that was written for another network of pods than 10.244.0.0/16 stops the run.
