# Public files through `import`

An independent test of import tried files from public repositories. Charts were rendered by Helm 4.2 with default values (10 that didn't render are left out).
Each folder of kubernetes/examples with a pod is one input. Every image was a BusyBox stand-in, given the users and programs that the
importer asked for, with `--pull never`. So this counts imports, not working systems. "Flags" are the `--without` or `--in-main-image` that a refusal suggests.

| source (commit) | inputs | `f1768f9`: as is / flags / refused | `07d2c80` |
|---|---|---|---|
| bitnami/charts (5165628ae0) | 116 | 45 / 67 / 4 | 92 / 20 / 4 |
| prometheus-community/helm-charts (5acbf1d21) | 42 | 30 / 10 / 2 | 35 / 5 / 2 |
| nats-io/k8s (d6d0dcf) | 6 | 4 / 1 / 1 | 4 / 1 / 1 |
| CloudPirates-io/helm-charts (46d76555) | 17 | 15 / 2 / 0 | 16 / 1 / 0 |
| groundhog2k/helm-charts (e74b9b30) | 13 | 6 / 7 / 0 | 10 / 3 / 0 |
| DandyDeveloper/charts (7e86f78) | 2 | 2 / 0 / 0 | 2 / 0 / 0 |
| kubernetes/examples (22934a04) | 63 | 29 / 26 / 8 | 32 / 23 / 8 |
| docker/awesome-compose (2fee7d3) | 39 | 39 / 0 / 0 | 39 / 0 / 0 |
| Haxxnet/Compose-Examples (73a65a3) | 157 | 157 / 0 / 0 | 157 / 0 / 0 |
| all | 455 | 327 / 113 / 15 | 387 / 53 / 15 |

Both refuse the same 15: a missing Secret (5), unfilled placeholders (5), no workload (4), a mount of no volume (1). These were judged by their messages only.
One chart, Cilium, newly needs `--without`, for probes that name a `host`.
All 196 Compose files give the same scenario as their `docker compose config` output does.

## Debian's servers in the images

Of 8 chart configurations, 5 passed a plain run (Redis alone, two with Sentinel, Redis Cluster, PostgreSQL). The other 3 failed by the stand-ins
(no locale, nginx's temporary paths, a test that needs another image). Under chaos, 16 seeds each, with no client load: Redis Cluster 0 failed; one Sentinel chart 1
(a bad config file); the other 5 (its init script exits with 1 on purpose); PostgreSQL 7 (an empty postmaster.pid; one also a bad config file). Those were not traced further.
The charts were not broken field by field.

## Two loopback registries, one with TLS and a password

- No login or a wrong one: exit 2. The second registry asked for credentials and got none of the first's in 9 requests. None are in the output. Loopback certificates aren't verified, so verification is untested.
- A pin holds after the tag moves, after the archive is deleted, and offline. `--pull always` moves it. Five imports at once keep five pins.
- Of 9 indexes, 6 gave plain linux/amd64. One with only arm64 is refused, and so are 2 whose amd64 is only v2 or v3.
- A cut or altered layer, SIGINT, SIGTERM and SIGKILL leave no archive or pin, and the next import succeeds and clears the draft.
- Bugs: a relative `DOCKER_CONFIG` is lost, and an archive with a damaged layer isn't pulled again.
