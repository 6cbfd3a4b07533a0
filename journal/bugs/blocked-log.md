# A log that nobody read could stop a node

- **Found by** a reading of 42cce5c by a tester, a model that did not write the code. Once the pipe of its standard error was full, the next log line blocked, possibly under the membership mutex. It was not reproduced on a whole node.
- **Cause.** Log lines were written synchronously.
- **Fix.** A line waits at most 250 ms. Behind it, 1,024 lines are queued, and further ones are dropped and counted.
- **Test.** `TestUnreadLogBlocksNoWriter`.
- **Cost.** Queued lines are lost if the node exits.
