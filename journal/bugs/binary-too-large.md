# The fixes took the binary over its limit of 48 MiB

**How it showed.** `the_binary_is_small_enough_to_copy_around`, in `engine.rs`, failed at 48.6 MiB. At `b49ecbf` it had 44.

**Fix.** The crate of scenarios is compiled in two units, which share more of its generic parsers. With that and a new profile of the shim, it has 46.5 MiB. The limit is unchanged.

**Cost.** That crate's release build uses fewer cores.

**Found by:** not recorded.
