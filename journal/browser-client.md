# The browser's client and viewer

## The core as WebAssembly

The client core is sans-I/O, so it compiles unchanged once it has no OpenSSL call. Four files called it directly, and now use
`core/protocol/crypto.h`. The module has 806 KB, or 276 KB compressed. A first build takes about 5 CPU minutes, over half of it
for Emscripten's own libraries. Debian 12's Emscripten predates C++20's library, so it comes from conda-forge.

| Library | Opening 1,400 bytes, µs (prototype) | Verdict |
| --- | --- | --- |
| WebCrypto | 7.2-7.7 | Asynchronous, so the core cannot call it |
| Mbed TLS | 11.4-11.8 | Its AES indexes tables by the key. Used only for the TLS 1.3 handshake, whose records hold no secret. |
| BearSSL | 16.6-17.5 | Bitsliced and constant-time, but without TLS 1.3. Used for everything after the handshake. |

Mbed TLS cannot send a custom ClientHello extension, which is why a dial's request ends the PSK identity.
Constant time is a property of BearSSL's source. What a browser's compiler makes of it was not examined.

Viewer input is encoded by the C++ codec too. The formats that only the page reads (cursor, clipboard, audio) have fixed
layouts, so that JavaScript needs no second codec.

## What went wrong

- **Colors.** Red (200, 30, 30) was shown as about (215, 45, 30). The stream named its matrix, but Chromium then decoded it as
  BT.709. With the primaries and the transfer function tagged too, the error is within the tests' limit of 6. The first tests
  allowed 24 and passed; a screenshot showed it.
- **Renewal.** The link first named the path for token renewal. A stranger's link could then have made the page post to any
  route of the broker with the user's cookies. The path is now fixed.
- **Paste.** Input travels ahead of channels, so Ctrl+V would overtake its own text. The viewer holds input until the
  clipboard's bytes are acknowledged, for at most 3 s.
- **Hidden tabs.** ChromeDriver turns background throttling off by default, so the tests remove those switches. The session
  survives a hidden tab, because the core's timers are in the worker. A frozen page loses its connections, and reconnects.
- **Timers.** A browser delays a timer that another timer set by at least 4 ms. The core's timer passes through a
  `MessageChannel`, which also lets the sockets' queued events go first.

Firefox 153 showed the live desktop and took typing across a gateway kill, in one manual run. Safari was not tried.
