# Every call to a peer failed under qemu-user

**Found by.** CI, on emulated arm64

**How it showed.** Four `TlsTest` cases failed with `connection_closed`.

**Cause.** The [fix for rejecting firewalls](rejecting-firewall-hides-partition.md) read the socket's error queue with no buffer, and
every such read seemed to return an error.

**Fix.** It reads into a buffer of one byte, at no cost.

**Test.** `TlsTest`, in `scripts/test-arm64`
