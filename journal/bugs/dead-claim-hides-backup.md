# A dead master hid the backup on another LAN

**How it showed.** Clients on the master's LAN never reached the backup, even after the master had rebooted without the address.

**Cause.** A power cut withdraws no claim, and a claimant on the LAN ruled out all others.

**Fix.** The LAN comes first only while it answers. The second question goes to all claimants, and an announcement from elsewhere has a holder on the LAN asked at once. Changing over without asking would let two LANs with the same address take each other's traffic.

**Test.** `holders::a_backup_on_another_lan_takes_over_from_a_dead_holder_within_seconds` and `a_holder_on_the_lan_comes_first_for_as_long_as_it_answers` in `crates/net`.

**Cost.** Such a failover takes 4 s. A client whose own LAN's holder is silent now reaches another LAN's.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
