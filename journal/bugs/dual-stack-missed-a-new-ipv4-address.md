# A dual-stack member never learned its router's new IPv4 address

- **Found by** a tester, a model that did not write the code, at 2442449. After each of 3 forwarded relays had one change of address, the 4 homes without IPv6 were cut off for good, and 70% of writes got 503.
- **Cause.** A node learned its address from existing connections. After such a change only those by IPv6 remain.
- **Fix.** A round whose testers see no IPv4 address asks 3 members for it on new IPv4 connections. A dual-stack node with a forwarded IPv4 port also asks every 10 s, because the change breaks nothing that it would notice.
- **Test.** `TestForwardedIPv4PortIsFoundThroughIPv6Connections`. On processes, 23 of 403 writes failed during the changes, against 24 of 388 without IPv6, and none of 179 afterwards (1 run each).
- **Cost.** Such a node makes one handshake every 10 s, and 3 more if that fails. A round takes 3 s longer where IPv4 packets are dropped.
- **Limit.** Another member must still have a working IPv4 address. If all of them change within about 10 s, one needs `peers.advertise`.
