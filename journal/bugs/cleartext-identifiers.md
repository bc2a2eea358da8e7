# Identifiers and proxy credentials are in cleartext (open)

- **Found by** the review of the security design. docs/security.md and docs/firewalls.md state both, so no promise is broken.
- **Key id, session id and role:** they are in the PSK identity, which TLS sends before any key exists. The gateway needs the key
  id to open the rest. Each client datagram also carries the session id, by which the kernel steers it to a worker. Hiding it
  needs an id for each connection, and so a new protocol version. That was not tried.
- **Proxy credentials:** basic authentication on an `http://` proxy is cleartext by definition. TLS to the proxy is not supported.
- **Tests, expected to fail:** `TlsTest.ClientHelloHidesSessionId` and `HttpProxyTest.KnownBugCredentialsCannotUseTlsToTheProxy`.
