# K53: requests without a token took gigabytes

- **Found by** a tester, a model that did not write the code, at 42cce5c. `index_memory.py`, `tree_block_memory.py`, `gossip_decode_memory.py`, `revocation_body_memory.py`.
- **Cause.** Each budget counted encoded bytes. A decoded link takes about 150 bytes more than its encoding, and its decoder allocates 370; an index also held all its rows and the whole page.
  `encoding/json` goes on after a wrong element, and allocated 2 GB for a list of 2 MB. Gossip expands 8 times.
- **Fix.** A tree block's links are counted and charged to the read budget before it is decoded, and an index is streamed. A revocation list stops at its first implausible element, and one is decoded at a time.
  Large requests of the methods that are open to unknown keys share a budget of decoded bytes. With 4 MiB for a file *and* its links, 48 downloads no longer fitted, so a file now reserves the 15 chunks that it can hold.
- **Test.** `TestIndexHoldsNoMoreThanItsReservation`, `TestLinksAreAdmittedBeforeTheyAreDecoded`, `TestRevocationsAllocateInProportionToBody`, `TestOpenRequestsShareDecodingBudget`.
- **Cost.** Of 48 simultaneous indexes of 50,000 files, 4 are served and the rest get 429. Requests that only members may send are still bounded by their encoded size.
