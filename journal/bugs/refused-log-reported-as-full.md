# A leaver's large log made its neighbours report that they were full

A tester, a model that did not write the code, found it at e6934d51. A leaver offered a log that exceeded the members' share for kept logs. Each refused, and so reported `full` for 10 scaled minutes at a tenth of its capacity, and the nodes near 3 of them raised a critical `no_quorum`. No upload failed.

**Cause.** Every reply with the status "full" counted as a refused record.

**Fix.** The replies about kept logs do not.

**Test.** `TestRefusedPruneLogMakesNoMemberFull`. **Cost.** A full filesystem shows at the next refused record, and not already at a log.
