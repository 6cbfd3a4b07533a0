# Two filtered addresses kept a joiner with an open port joining

- **Found by** a tester, a model that did not write the code, at 6979674. Among founders without NAT traversal, 5 of 6 joiners were still joining after 70 s if two addresses that drop packets came first in `peers.advertise`.
- **Cause.** A requested dial tried the addresses in order, for 5 s each, within one timeout of 8 s.
- **Fix.** Each address has its own timeout.
- **Test.** `TestRequestedDialReachesAnAddressAfterFilteredOnes`. On processes, the joiner became active (1 run).
- **Cost.** A requested dial holds one of the 32 slots for up to 8 s per address.
