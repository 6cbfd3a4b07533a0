# A listener stayed closed after a failed accept

Found by a tester, a model that did not write the code, by reading 42cce5c. It was not reproduced with a real shortage of buffers.

**Cause.** libp2p closes a listener for good after an accept error that Go does not call temporary, such as `ENOBUFS` or `ENOMEM`.

**Fix.** The transport opens a listener again 1 s after it has closed, until that succeeds.

**Test.** `TestClosedListenerIsOpenedAgain`. **Cost.** None.
