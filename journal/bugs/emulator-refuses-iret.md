# The test on an emulated processor failed by chance

**How it showed.** Under load, Linux in QEMU killed a guest with "supervisor read access in user mode".

**Cause.** The watchdog enters a guest by `iretq` when it inspects it, which real time decides. QEMU 7.2 reads that instruction's frame with the supervisor's rights, so SMAP refuses it. No real processor does. A program of five instructions shows the same without Tidelock.

**Fix.** The emulated processor has no SMAP, which no guest can see.

**Test.** `machines.rs`, which asks all that it did before.

**Cost.** None.

**Found by:** not recorded.
