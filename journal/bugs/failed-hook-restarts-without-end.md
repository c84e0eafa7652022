# A failing `postStart` hook restarts its container without a pause

**How it shows.** The run reaches half a simulated second in ten real ones, and gives no result. No release had this.

**Cause.** A probe's restart had no delay, and a hook fails at once.

**Fix.** The next start comes no sooner than 10 s after the last, which is the kubelet's first back-off. It doesn't double, as the kubelet's does.

**Test.** `no_broken_probe_passes` in `broken_imports.rs`.

**Found by:** that test.
