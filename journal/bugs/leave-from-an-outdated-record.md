# A leave on a replaced disk was undone

- **Found by** a tester, a model that did not write the code, at f30fe8d.
- **Cause.** The node signed `leaving` on top of the record in the network file, and the network's later record superseded that. A restored snapshot has the same effect.
- **Fix.** A leave waits up to 5 s for the first lease of the process, and is refused without one.
- **Rejected.** Repeating the leave on the adopted record: an old disk cannot tell whether its leave was cancelled since.
- **Test.** `TestLeaveIsRefusedUntilTheNodeKnowsItsRecord`.
- **Cost.** A node that starts behind a partition cannot begin a leave before the heal.
