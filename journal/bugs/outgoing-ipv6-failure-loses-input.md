# A client whose outgoing IPv6 failed lost 10 s of input

- **Found by:** independent test of the C API.
- **Symptom:** The client reconnected over IPv4 after 11.5 s, and 50 of 70 events never arrived.
- **Cause:** A connection that received frames but no echo counted as congested, so its gateway was not dialled again.
- **Fix:** `StreamReplacer` dials it after 2 s without an echo, and that dial races the name's addresses.
- **Cost:** A link that drops or delays every echo for 2 s gets one handshake a second.
- **Test:** `StreamReplacementTest.RedialsConnectionsThatPassOnlyIncomingDatagrams`.
