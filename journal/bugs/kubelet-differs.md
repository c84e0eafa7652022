# Four pods passed that fail under the kubelet

**How it showed.** An image with `USER app` passed `runAsNonRoot`. A probe's `$(PASSWORD)` saw a Secret. A probe that was redirected to a closed port of HTTPS succeeded. A claim got the room of a volume that was reserved for another.

**Found by** a review of the code, against the kubelet's source.

**Cause.** Each rule was recalled, and not read.

**Fix.** The first three follow `verifyRunAsNonRoot`, `ExpandContainerCommandOnlyStatic` and `RedirectChecker`, which were read and not run. The supervisor has no TLS, so a redirect to HTTPS is followed by the image's curl. With no curl a closed port fails the probe, and an open one stops the run with `UnsupportedProbe`: to call it a success would pass a plain server on that port. A volume with a `claimRef` fits only that claim.

**Test.** `kubelet.rs`.

**Cost.** A healthy pod that redirects its probe to HTTPS, and has no curl, used to pass and now stops.
