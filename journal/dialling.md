# Dialling: DNS, address races and proxies

At 350dc1b, a dial called `getaddrinfo` on Asio's one resolver thread, and tried the results in sequence with no timeout.
With the first A and AAAA queries dropped, the first frame came after 5.14 s. The same test now requires under 1 s.

## The resolver

| Option | Why not |
| --- | --- |
| c-ares | It bypasses the system's name service, so split DNS of a VPN and NSS modules stop working. It is also one more library to ship on Windows. |
| `RES_OPTIONS=timeout:1` | It changes the application's resolver, still waits 1 s, and is specific to glibc. |
| Gateways advertise IP addresses | Proxies and firewalls allow gateways by name. |

So each IP version has its own `getaddrinfo` call on a detached thread, repeated in parallel while it is unanswered. The
threads only write to a cache, and the dial polls that every 5 ms. A callback would save up to 5 ms once for each name,
but would tie a thread that cannot be cancelled to the lifetime of an event loop.

Addresses never expire, because the handshake authenticates the gateway and a stale address costs only one failed attempt.
A cache alone does not cover a failover to a gateway that the session never dialled, so the fleet's names are prefetched.

The race covers the TLS handshake, not only TCP's. A path that passes a SYN and drops larger packets then loses too. The
price is a second ClientHello on paths whose two round trips exceed 250 ms. The loser is closed when the winner completes.

## Saying why

A failure at 2 s would also end handshakes that are merely slow, as at a shift start. So the dial reports the step that it
is stuck at after 1.8 s, and continues.

## Proxies

Only clients read `HTTPS_PROXY`. Cloud desktops often have it set for the Internet, and would have sent their video to it
after an upgrade. A proxied client tunnels from its first datagram, which skips the 550 ms that it otherwise gives UDP. It
does not fall back to a direct connection, which would bypass the administrator's setting.
