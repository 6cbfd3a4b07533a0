# Reads over full links took the leases of relayed nodes

Found by a tester, a model that did not write the code, in the first fix for [K71](k71-heartbeats-on-a-full-link.md). 42cce5c has it too.

**Symptom.** 9 homes behind 3 relays, all on 20 Mbit/s, served reads of 2 MB. With leases of 5 s, 3 of 12 members voted, and 117 of 130 small writes failed. With the default lease, 99 of 137 failed.

**Cause.** A circuit's bytes waited in FIFO queues of over 1 MiB at each hop, so its priorities had no effect. The relay also sent them with the priority of writes, which left them a fifth or less of a connection that carried reads.

**Fix.** A sender limits its unacknowledged bytes to a window that follows the queueing delay, so the backlog stays where the priorities apply. Relayed traffic has the priority of control messages, and a third of an upload limit.

In 2 runs all 12 then voted in every sample, none of 175 writes failed, and 445 and 457 large reads were served, against 234.

**Failed attempt.** With the window on circuits alone, 118 of 122 writes still failed: the relay's own replies kept the tunnel waiting.
A second circuit for heartbeats was rejected, because small writes would still wait, and a relay would serve half as many pairs.

**Tests.** `TestHeartbeatWaitsBehindOneWindowAtMost`, `TestSendWindowFillsThePathAndBoundsItsQueue`, `TestTunnelIsNotStarvedByReads`.

**Cost.** Two frames of 28 bytes per batch on those connections, in peer protocol 5. A circuit starts with 64 KiB per round trip instead of 256. Its fixed target [stalled it behind other traffic](circuit-behind-a-router-queue.md).
