# 10,000 nodes with the new member table and the scheduler

**Question.** At 216cdb68, none of 10,000 empty nodes on 400 cores was synchronized after 330 s ([baseline](full-size-baseline.md)).
One machine holds under a thousand nodes, and no run on it has evicted a running member, so it cannot show whether the member table,
the exchanges and the scheduler have ended that collapse. If they have: where does the time of a return go at that size?
The baseline's 100 machines of 4 cores are the smallest set-up that can be compared with it.
