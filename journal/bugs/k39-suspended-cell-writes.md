# K39: a restarted successor refused receipts for the rest of its deferral

- **Found by** a tester, a model that did not write the code, at 42cce5c. `suspended_cell_writes.py`: two stopped members then stopped the writes of a group.
- **Cause.** A refused proof ended a suspension, but a refused receipt did not.
- **Fix.** Both do. Not chosen: receipts from a suspended cell, against P7; and copying only once a write has failed, which would stop writes for as long as the copy takes.
- **Test.** `TestRefusedReceiptEndsASuspension`. It takes over the assertion of the refused receipt from `TestDeadlineSurvivesARestart`, whose write would now end the deferral.
- **Cost.** A successor that restarts copies each deferred cell at its first write there, so under load a restart ends its deferrals. Until the copy is done it gives no receipt in that cell.
