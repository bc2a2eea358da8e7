# Stream records inside TLS records

After the handshake, a record began with the byte `0x40` or `0x41`. A firewall that follows TLS framing sees an invalid
content type there.

| Option | Cost |
| --- | --- |
| `SSL_write` and `SSL_read` | OpenSSL 3.0 seals 1,400 bytes in 1,049 ns, against 162 ns with intel-ipsec-mb, and copies once more. Tunnelled datagrams would be sealed twice. |
| Our own cipher with TLS's traffic keys | A tag and a cipher start for each 16 KB. Content that is already sealed would still be sealed twice, and the lab's relay could no longer count tunnelled datagrams. No middlebox has the keys to tell the difference. |
| TLS framing around the existing records | 5 bytes for each 16 KB, or for each tunnelled datagram (0.4%). |

The last was built; the first two were not. A message is still one AEAD operation, written straight into the output buffer
and read straight from the input, with the headers skipped in between. The fragment sizes follow from the record's size, so
the reader compares each header with the expected one, and no header byte can be changed unnoticed. The last fragment may
exceed 16,384 bytes by 16, so that none is shorter than a tag and a content type, and a tag is never split.

The type and the size remain in cleartext. A classifier that looks for random-looking fragments could notice them.
