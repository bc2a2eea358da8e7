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

## The upgrade to 0.4.0

Each of 64d82c6, 350dc1b, d3f05dc and 779f3ce was built and ran 6 sessions for 135 s, with two kills, a restart and a drain. Today's programs then read its run tables, logs, SQLite archive
and a PostgreSQL archive that its own gateways had filled: before and after today's gateways had started on them, and after `archive copy`. Ten forms of query and every table were compared with the old program's answer,
about 280,000 rows for each release. All values agreed. 64d82c6 exports `sends` in another order, and a range that a killed gateway had not uploaded now exits with 3.

A fleet of three gateways of 0.3.0 with live sessions was upgraded in four ways: beside a new fleet on one database, in place, in place after a crash with etcd, and from one SQLite file for each
gateway to PostgreSQL. Totals, keys, revocations and weights carried over. While two fleets share a database, neither can ask the other's gateways to upload, so a query up to the present exits with 3,
and the old `vuora ledger` fails at the first new record. The changelog says so. Speaking both peer protocols would have kept code only for the old release.

The answers of a running 0.3.0 fleet and today's were compared by their shape: routes, status codes, fields, CSV columns, metrics, audit lines, options, tables and `summary.json`. One difference broke readers:
new columns of the session list preceded `client_address` and `gateway_id`.
