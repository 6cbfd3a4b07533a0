# Cut-off members miss their evictions after a restore of the others (open)

- **Found by** a simulator script, in the search for [other uses of a lost eviction](restored-founders-hide-a-successor.md). c80ea2a7 has it too.
- **Symptom.** 3 of a group are cut off and evicted, and their successors save a record. One holder stays stopped with its disk intact, and all other members are restored from before the evictions. The 3 reconnect, and members vote the record absent. The same happens with 4, 5 and 7.
- **Cause, by reading.** The restored panels restart the leases of the 3, which never learn of their evictions, and so are not suspect. At most 4 of the group are faulty, and rule 2 holds without the stopped holder.
- **On real processes** it is not shown. One run with paused members in place of a partition gave 503.
- **No fix was tried.** A member whose lease has lapsed for a departure timeout could be suspect unless enough of its grantors have run since. That would raise alarms after a partition beside a power loss and a destroyed member.
- **Test.** `TestKnownBugCutOffMembersMissTheirEvictions` is expected to fail.
