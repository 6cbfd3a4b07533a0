# A NAT test left a moved router's old address reachable

- **Found by:** CI.
- **Symptom:** `TestNetworkBehindForwardedPortsRecoversFromRestart` sometimes timed out waiting for the new addresses.
- **Cause:** the test removed the old address from the router's interface only. The other routers' ARP entries still delivered
  packets to it, and the port forwarding rule matched any destination. A node whose dial-back peers had all connected to its old
  address saw only that address, confirmed it, and kept it. That behaviour is [a bug of its own](old-address-confirmed-by-one-member.md), with its own test.
- **Fix:** `replacePublicIP` also drops all packets to the old address. Assertions and timeouts are unchanged.
- **Test:** with 30 parallel copies on 8 cores, 4 of 30 runs failed before the fix, and 0 of 60 after it.
- **Review:** a model that did not write the change found the test as strict as before.
- **Cost:** none; the product is unchanged.
