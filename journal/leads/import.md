# Leads about import

Outcomes are model-labelled. Those called already fixed were judged by reading, and not run again.

| lead | outcome | evidence |
|---|---|---|
| `pids.max` and `df` ignore a container's limits | fixed now | [omitted-limits-pass](../bugs/omitted-limits-pass.md) |
| Services lead to unready pods; liveness probes restart nothing | already fixed | `broken_imports.rs`: `no_broken_service_passes`, `no_broken_probe_passes` |
| Importing pulls by default | as documented | [import-pulls-by-default](../bugs/import-pulls-by-default.md) |
| A mount is only a link; an init container's root reaches the main one | already fixed | `each_container_sees_its_own_mounts_and_no_others`, `only_volumes_outlast_a_container` |
| A volume with a second source that is null is refused | already fixed | `only_entry` drops it |
| A manifest in UTF-16 is refused | already fixed | `a_byte_order_mark_is_heeded_and_an_idle_option_is_refused` |
| A missing working directory isn't root's | already fixed | `Image::directory` |
| Only a hook's first stage counts; owned pods are doubled | already fixed | `kubernetes/objects.rs` |
| A probe heeds `http_proxy` | already fixed | `--noproxy` in `probes.rs` |
| Python refuses a `Path` | already fixed | `_json.py` |
| `xfail` is met with no test | already fixed | [xfail-without-test](../bugs/xfail-without-test.md) |
| A layer's changed byte; whiteouts through a link | already fixed | `image_formats.rs` |
| skopeo outlives its import | already fixed | [pull-outlives-import](../bugs/pull-outlives-import.md) |
| A chart with no sign of its namespace is moved | fixed now | [helm-chart-moved-to-exporters-namespace](../bugs/helm-chart-moved-to-exporters-namespace.md) |
| `MemoryLimit` comes early after 8,192 holes | open | [memory-limit-holes-exhaust-mappings](../bugs/memory-limit-holes-exhaust-mappings.md) |
| An archive's hard link is taken as relative to its folder | fixed now | [archive-hard-link-misread](../bugs/archive-hard-link-misread.md) |
| pytest's `cache` fixture fails inside the simulation | fixed now | [plugin-lacks-cache](../bugs/plugin-lacks-cache.md) |
| A Job's deadline lies beyond the default stop | fixed now | [job-cut-before-deadline](../bugs/job-cut-before-deadline.md) |
| An archive made with `zstd --long=30` | as documented | It is refused with zstd's own error, as `zstd -d` does by default. Images are untrusted, and the window would take 1 GiB |
| An incomplete `index.json` | fixed now | [unindexed-image-missed](../bugs/unindexed-image-missed.md) |
| An arm64 image is pinned | fixed now | [unusable-image-pinned](../bugs/unusable-image-pinned.md) |
| One tag in two registries gets one archive | refuted | Two such archives were each given to their own service |
| Replicas of `web` beside `web1` | fixed now | [replica-has-services-name](../bugs/replica-has-services-name.md) |
| DEL in an order from Python | already fixed | `test_the_driver_changes_no_other_host_and_shares_their_date` |
| `args` loses all from a `#` | as documented | A string is split as a shell would |
| A Service with only UDP takes connections | already fixed | `no_broken_service_passes` |
| A client that still runs at the test's end fails it; checks read the test's output | as documented | [From pytest](../../docs/driving.md#from-pytest), and `stop_after` |
| Test commands that only a version's image has | already fixed | [versions-test-commands-unnoticed](../bugs/versions-test-commands-unnoticed.md) |
| PostgreSQL fails under chaos with an empty `postmaster.pid` | refuted | The example's server failed so in 8 of 16 seeds, and 6 were traced. One was killed between that file's `open` and its `write`, and five lost power before any `fsync` of it had ended. Linux can leave the file empty in both cases, and PostgreSQL never removes an empty one. Chaos aims at such places |
