# Too many or too long `peers.advertise` entries made the node's record invalid

Found by a tester, a model that did not write the code, by reading 42cce5c.

**Cause.** The configuration was not checked against the limits of a member record, 16 addresses of 256 bytes. Peers refuse a record above them.

**Fix.** `init` and the start refuse such a configuration, and name the limits.

**Test.** `TestAdvertisedAddressesMustFitAMemberRecord`. **Cost.** None.
