# K21: large reads made a relay drop healthy members

Found by a tester, a model that did not write the code, at 42cce5c. With 31 members behind two relays, reads of 4 MiB records got 503.

**Cause.** yamux windows grow to 2 MiB and never shrink. They shared one budget with the windows of new streams, and yamux ends a session when it cannot accept a stream.
The initial windows of 465 circuits alone nearly filled it.

**Fix.** Growth has its own budget, whose exhaustion costs only throughput. yamux is never refused an initial window: a stream above the limit is accepted and then reset.
A relay refuses new circuits before that limit, so renewals and dial-backs still fit. Keys that are not members have a separate, small budget.

**Tests.** `TestExhaustedStreamWindowsEndNoConnection`, `TestCircuitsLeaveStreamWindowsFree`.

**Cost.** The bound on windows rises from 256 to 672 MiB. They hold memory only while a circuit's receiver is slower than its sender.
