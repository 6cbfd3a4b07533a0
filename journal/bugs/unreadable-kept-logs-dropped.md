# A leaver dropped unreadable kept logs without an alarm

- **Found by** a model that read the code. Real processes confirmed it.
- **Symptom.** One keeper of a log could not list `kept-logs/`, and the other had a damaged manifest. `fenwick leave` gave no warning for either, and only the second node logged one.
- **Cause.** Once the retries had ended, only a failure of the node's own log raised an alarm.
- **Fix.** A failed listing, a copy that no member accepts and an unreadable file each raise an alarm that says to keep `kept-logs/`. `leave` prints it.
- **Test.** `TestLeaverReportsAnUnreadableKeptLog` in the simulator.
- **Cost.** None. The node still departs, because a bad sector would otherwise prevent its leave for good.
