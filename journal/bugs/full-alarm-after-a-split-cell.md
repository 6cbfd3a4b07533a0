# The alarm "too full" outlasted the lack of space

- **Found by** a tester, a model that did not write the code. It saw the symptom once on real processes, and the cause by reading. It was reproduced in the simulator.
- **Symptom.** A member kept the alarm although its filesystem had space again. It also counted as no copy of the cell, and did not fetch the writes that it had refused there.
- **Cause.** A failed comparison was queued by the lowest state of its keys. If a newcomer had taken a part of the cell meanwhile, the complete rest went to a queue that starts no comparison of complete keys.
  The periodic check leaves out cells that have lacked space.
- **Fix.** Complete keys that have lacked space are always queued for another comparison.
- **Test.** `TestFullCellIsComparedAgainAfterASplit`, and a mutation.
- **Cost.** None beyond that comparison.
