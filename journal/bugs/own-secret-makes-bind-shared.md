# A service shared its bind with its own secret

**How it showed.** One service with `.:/app` and a secret from a file of the project stopped with `SharedVolume` after `chown -R /app`. And no power cut lost a folder that it hadn't synced, where 7 of 12 seeds had.

**Found by:** an independent test of import.

**Cause.** [Configs and secrets had come to count as mounts](shared-under-two-names.md), and met the same service's bind. In a shared mount a new folder is durable at once.

**Fix.** They meet only the mounts of other services.

**Test.** `containers.rs`: `a_service_shares_nothing_with_its_own_secret`.

**Cost.** [A service's secret misses its own write](own-secret-misses-write.md) again. A bind that holds another service's secret is still shared as a whole.
