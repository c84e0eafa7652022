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
| A chart with no sign of its namespace is moved | open | [helm-chart-moved-to-exporters-namespace](../bugs/helm-chart-moved-to-exporters-namespace.md) |
| `MemoryLimit` comes early after 8,192 holes | open | [memory-limit-holes-exhaust-mappings](../bugs/memory-limit-holes-exhaust-mappings.md) |
| An archive's hard link is taken as relative to its folder | not tried | `Archive::open` still does so |
| `zstd --long=30`; an incomplete `index.json`; a pinned arm64 image; one tag in two registries | not tried | |
| Replicas of `web` beside `web1`; DEL in an order; `#` in `args`; a Service with only UDP; the plugin's running clients and own output; versions' images | not tried | |
