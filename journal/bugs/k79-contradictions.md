# K79: the documents contradicted each other in 13 places

- **Found by** a tester, a model that did not write the code, at 42cce5c. They are C1 to C13 of its list of promises.
- **Cause.** Pages were edited separately.
- **Fix.**
  - C1: `promises.md` points to the known issues. C2: `capacity` names what may exceed it. C3: `storage.md` gives worst cases, and says that the checks require less.
  - C4: a leaver's unreadable data is named in both places. C5: `ErrNotFound` says what the votes show. C6: `ok` needs `saved`. C7: a gateway off loopback needs a token, and only writes send it.
  - C8: a small capacity is a warning. C9: evictions and revocations keep 7 members. C10: only a disk fault loses both outcome and copy. C11: a second chain is valid alone.
  - C12: `verify` has no default gateway. C13: P6 names the simulator's 2 minutes.
- **Test.** None. A model that wrote none of them reviewed the changes to `promises.md`.
- **Cost.** None.
