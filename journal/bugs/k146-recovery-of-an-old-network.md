# K146: the recovery of an old network

- **Found by** a model that did not write the code, with `recovery_of_old_network_blocks_revocations.py`.
- **Cause.** A recovery needs one revocation of 1 kB for every member that ever left. From 33,500 on, they exceeded one request, and every later `revoke` sent them again. From 60,500 on, the network file exceeded the 64 MiB that its readers accept.
- **Fixed.** Revocations are sent in pages of 4,096, the named ones first. No JSON file is written above the size that its reader accepts, so `revoke` fails and changes nothing.
- **Second fix.** That left the limit of 60,000, and 30,000 kept the nodes busy for minutes. `network accept-loss --silent` now signs one statement (kind 17) with a bit for each position of the recovery's snapshot.
  It ends the wait for those members, and for their tenures from before the generation. It changes no member record, so it needs no feature level: a node of aa26e3ce relays it, and goes on answering 503.
- **Safety.** It accepts the same loss as a revocation, and excludes nobody. The command leaves out the members in the gateway's table, and refuses a gateway of another generation. A member that starts later joins, and its new tenure counts like any other. Each statement has its own subject, so a restored authority undoes none.
- **Measured.** 10 processes on 4 cores, `hour` = 1m, 1,048,577 silent members on 32 rings, one run. `network recover` took 17 s, and the declaration 2.5 s. From then on, 4,202 uploads and 4,202 reads all succeeded, the slowest pair in 0.06 s.
  A declared member then started and became active. The network file had 14 kB, and a later `revoke` took 6 s.
- **Cost.** A node keeps 33 bytes for each listed member until tombstones are first retired. In that run, nodes had 112 to 182 MB in place of 40. The next recovery lists the members again, and a snapshot holds about 1.9 million.
- **Tests.** `TestSilentLossEndsTheWaitAndExcludesNobody`, `TestOneStatementDeclaresTheFormerMembersOfAnOldNetworkLost`, `TestRecoverAfterTheLossOfEveryTable`, `TestRevocationsAreSentInPages`, `TestUnreadableNetworkFileIsNotWritten`, and three mutations.
