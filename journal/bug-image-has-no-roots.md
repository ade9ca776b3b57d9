# The image could verify no `https` server

**Found by** a model tester, reading 5e0f9c8c. The image holds only the program, so an `https` bucket or operator failed unless the host's root certificates were mounted.

**Fix.** The program imports Go's fallback roots. They count only where the machine has none, so a mounted or private set still decides alone. They grow stale with the release, so `compose.yaml` keeps its mount.

**Test.** `TestAMachineWithNoRootCertificatesCanVerifyServers`. Docker has still not run the image.

**Left.** `SHA256SUMS` is unsigned. The project has no key that all operators trust, so they compare reproducible builds.
