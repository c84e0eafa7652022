# Zeros in a stranger's store took any time to unpack

**How it showed.** By reading. Zeros take no room, so nothing counted them, and Zstandard packs 32 GB of them into 1 MB. That takes 4 s to unpack.

**Cause.** A run's archive spelled out its holes, so readers had to allow any number of zeros.

**Fix.** An archive leaves out the holes in `hosts/`, by whole MiB, as their checksums do. All other zeros count an eighth towards the archive's room. So a run
unpacks to at most 8 GiB and 1,024 times its size.

**Test.** `zeros_are_unpacked_only_in_proportion_and_holes_not_at_all` in `crates/sweep/src/tests/hostile.rs`.

**Cost.** The format changes. Earlier archives are still read, but one with over 8 GiB of holes is refused, with the advice to use the version that made it.
A run with 4 GiB of holes is now stored in 0.2 s and 16 KiB, where it took 4.7 s and 144 KiB.

**Found by** a review of the code; whose is not recorded.
