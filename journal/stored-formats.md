# Stored formats across an upgrade, and opaque claims

## Counter slots

Slots hold raw structs, so one more enumerator changes their layout, and 350dc1b zeroes a region with another layout id. The
fixture `fleet-0.1.0` shows the loss: without its slots, a row reads `may_lack_tail`.

| Option | Cost |
| --- | --- |
| Encode each record into the slot | Over 50 varints on each send call |
| A frozen struct for each old layout | A new struct for each enumerator, and silent loss if one is forgotten |
| A layout id that holds the format version and the enumerations' sizes | One reader of about 70 lines; nothing on the send path |

The last was built. The converted file replaces the old one by rename, because converting in place loses both on a crash.

Two more losses would have followed from record format 3. A state file's checksum includes the format version, so old files would
have read as empty. A client's checkpoint is signed over its encoding, so old ones would have failed verification.

## `unknown`

The gateway now counts unreported datagrams from its send history, and `unknown` comes from that count. Using the count of every
copy would let a desktop unbalance an account with a forged handover, so an endpoint's copy still gets the difference.

## Claims

The TLS PSK identity is cleartext. The client needs to read its own claims, and has no key that only gateways share. So the issuer
appends a sealed copy, padded to 128 bytes, which makes a token about 330 characters longer. The pre-shared key's derivation is unchanged,
so earlier tokens work. The key id, role and session id stay public: the first selects the key, the port reveals the second, and
every datagram has the third for steering.

A wrong guess: appending to the claims seemed unambiguous. The truncation test found that a token cut 32 bytes after its claims parsed
as an earlier token, and would have sent them in cleartext.

## One SQLite archive on each host

Refusing every fleet query would have been true, but leaves the documented three-gateway setup with no ledger. The command asks the
peers instead. Their queries run on threads of their own, because the peer port's one thread also delivers revocations.
