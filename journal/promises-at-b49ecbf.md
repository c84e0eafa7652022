# Which promises held at `b49ecbf`

[The list of promises](../tests/promises/promises.md) was first drawn up at that commit. This is what the fault test of the fleet and the first reproductions showed then.
It names examples, and not every case. [The README](../docs/known-issues.md) has the bugs that are open now.

| | seen |
|---|---|
| P1 | **broken** (lost/forked-store-dies, `worker_chase` in promise-check, hangs/detached-queue-lost). No digest or verdict was ever wrong |
| P2 | **broken** (lost/old-disk-votes, lost/forked-store-dies). No stale node ever answered a client |
| P3 | **broken** (lost/status-too-early; lost/forked-store-dies leaves all unreadable). Held under all other faults |
| P4 | **broken** (hangs/cache-never-refilled, hangs/detached-queue-lost). Held for a cache that is emptied or torn while its worker is down |
| P5 | held: 19 new systems gave right answers |
| P6 | held on 6 cores |
| P7 | held in 3,719 random scenarios |
| P8 | **broken** (digests/generated-rdrand, digests/rdrand-beside-data) |
| P9 | **broken** (hangs/busy-poller-freezes, hangs/fenced-spin-freezes, verdicts/spin-handover-slows) |
| P10 | not checked |
| P11 | not checked |
| P12 | **broken** (digests/generated-rdrand, digests/native-xbegin). Held for real programs in some 2,000 comparisons |
| P13 | **broken** (digests/overwritten-call-stays) |
| P14 | **broken** (digests/vendor-results-silent) |
| P15 | **broken** (digests/pack-index-wraps) |
| P16 | held, counted too |
| P17 | **broken** (trust/replay-believes-forgery) |
| P18 | held for users, umasks and limits |
| P19 | not checked |
| P20 | **broken** (digests/debug-parks-elsewhere). Held for `replay --host` |
| P21 | held: an audit of its own, on 31 million packets |
| P22 | held, likewise |
| P23 | not checked |
| P24 | **broken** (links/acks-starve-uplink, linux/read-sends-no-ack, docs/dns-same-order). No byte was wrong |
| P25 | **broken** (fallthrough/settings-not-obeyed, fallthrough/unlisted-corners) |
| P26 | held for 18 probes |
| P27 | **broken** (all of linux/) |
| P28 | held for the examples |
| P29 | **broken** (lost/finished-before-synced, lost/verify-skips-rot). Held under `kill -9` |
| P30 | held, but for P34 |
| P31 | held |
| P32 | **broken** (verdicts/checker-not-installed, lost/worker-keeps-old-files). Held under faults |
| P33 | held |
| P34 | **broken** (`worker_chase` in promise-check, hangs/cache-never-refilled) |
| P35 | **broken** (hangs/reset-forgets-deaths) |
| P36 | **broken** (hangs/detached-queue-lost). Held while the queue lasts |
| P37 | held on S3; needless runs not counted |
| P38 | held with a submitter; **broken** without (hangs/detached-queue-lost) |
| P39 | held |
| P40 | **broken** (verdicts/late-result-ignored, hangs/rerun-waits-forever) |
| P41 | **broken** (lost/worker-keeps-old-files, digests/version-omits-translate) |
| P42 | held |
| P43 | **broken** (verdicts/late-result-ignored, verdicts/screened-hides-aside, verdicts/read-error-fails) |
| P44 | **broken** (lost/forked-store-dies). No client or worker crashed |
| P45 | **broken** (lost/forked-store-dies, hangs/full-restart-stuck, hangs/detached-queue-lost) |
| P46 | failing seeds kept their traces; the later sweep not checked |
| P47 | **broken** (lost/verify-skips-rot, lost/copy-verified-unread, lost/branch-not-repaired) |
| P48 | **broken** (hangs/skewed-waits, hangs/rerun-waits-forever) |
| P49 | **broken** (verdicts/hunt-drops-failure, verdicts/hunt-forgets-lost) |
| P50 | no confirmed write was denied, but see lost/forked-store-dies |
| P51 | held |
| P52 | held for one node (a stall of 6 to 9 s); **broken** for one link (hangs/one-link-stalls) |
| P53 | **broken** (lost/forked-store-dies, hangs/full-restart-stuck); `--trust-disk` not checked |
| P54 | **broken** (lost/status-too-early, hangs/one-link-stalls) |
| P55 | **broken** (hangs/full-blocks-reads, hangs/full-restart-stuck). A larger disk does end it; a full folder not checked |
| P56 | not checked |
| P57 | **broken** (verdicts/restart-hides-assert, verdicts/double-free-excused, verdicts/unwatched-log-passes) |
| P58 | broken then, and fixed since: [full-disk-blamed](bugs/full-disk-blamed.md), [restarted-launcher-blamed](bugs/restarted-launcher-blamed.md), [killed-assertion-blamed](bugs/killed-assertion-blamed.md) |
| P59 | **broken** (verdicts/failed-read-passes, verdicts/history-line-skipped). The search agreed with brute force on 90,000 histories |
| P60 | **broken** (verdicts/hunt-drops-faults, links/partition-leaks, links/firewall-leaks) |
| P61 | **broken** (lost/volume-in-memory, verdicts/direct-writes-atomic). Held for 38 correct protocols in 604 seeds |
| P62 | **broken** (digests/written-chaos-differs). Its limits held in 600 scenarios |
| P63 | **broken** (verdicts/stopped-mid-instruction, linux/counted-fault-flags) |
| P64 | **broken** (hangs/allocating-spin-silent, hangs/spin-not-parked) |
| P65 | **broken** (crashes/sparse-file-swallowed, crashes/closed-sockets-queue) |
| P66 | **broken** (tools/pcap-phantom-packets, tools/report-false-figures, tools/trace-false-values) |
| P67 | **broken** (tools/like-calls-fixed, tools/explain-stops-early, tools/shrink-drops-remedy) |
| P68 | **broken** (tools/import-drops-silently, tools/path-placeholder-literal, verdicts/absent-flag-ignored) |
| P69 | **broken** (trust/cluster-overwrites) |
| P70 | **broken** (tools/doctor-dies-silently). The README's two commands held |
| P71 | **broken** (trust/store-index-bomb, trust/layout-link-escapes, trust/forged-output-lines) |
| P72 | **broken** (trust/bundle-poses-as-own, trust/checker-swapped, trust/empty-cache-variable) |
| P73 | **broken** (trust/image-uploads-file, trust/bind-uploads-unread, trust/shrink-result-unconfined) |
| P74 | **broken** (trust/reader-key-writes). TLS held |
| P75 | **broken** (crashes/raw-mapped-bind, hangs/history-search-stalls) |
