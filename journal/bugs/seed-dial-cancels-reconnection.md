# A reconnecting client closed its own connections in a loop

- **Found by:** an independent test that checked its record of a fleet under faults.
- **Symptom:** A client with a round trip over 100 ms that had lost all connections had no picture for 5 to over 25 s beside a
  healthy gateway. Release 0.2.0 does the same.
- **Cause:** It dialled that gateway by its id and by a seed address. At the gateway, the second `Hello` replaced the first
  connection, whose `Welcome` cancelled the second at the client.
- **Fix:** A `Welcome` cancels no connection whose `Hello` was sent at the same time or later. The gateway chooses between them.
- **Cost:** A second seed's connection stays until it is released, if its `Hello` was sent before the first `Welcome`.
- **Test:** `DistantEndTest.ClientResumesIfItDialsOneGatewayByItsIdAndByASeedAddress`.
- **Rejected:** Comparing the addresses, because a seed can be another name of the gateway.
