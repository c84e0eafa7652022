# A worker's references to one large fact swelled the keepers

**How it showed.** 15 kB of facts took the elected keeper to most of a gigabyte, again after each restart.

**Cause.** As in [large-facts-multiply](large-facts-multiply.md). References could also name any sweep, and so all differ.

**Fix.** A reference must have its fact's sweep and topic, when it is committed and when it is read. A worker's large fact may have 16 MiB.

**Test.** `large_facts_come_one_at_a_time_and_once_however_many_refer_to_them` in `crates/ledger/src/tests/follower.rs`.

**Cost.** A fleet refuses a result of over 16 MiB. One fact of empty strings still decodes to 24 times its size.

**Found by:** an independent test of the fleet's roles.
