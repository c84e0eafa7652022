# The baseline

The main job first worked from start to finish at commit `f8f3e98`: `cargo xtask hunt` swept the small Driftnet, found the stall
at seed 8, and replayed it to the same digest, 1.6 s after the build. Later versions are benchmarked against that commit, and
the load of `examples/driftnet/full.yaml` is frozen from there on.
