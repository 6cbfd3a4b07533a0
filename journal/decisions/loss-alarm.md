# When the possible-loss alarm is raised

A simulator script with 40 members, about 10% paused and 24% killed per scaled hour for 2 hours, on 24 seeds, lost nothing and raised the alarm 356 times.
Most alarms counted paused members, and many came from nodes that were complete and went on voting absent, for which the text was false. Clearing was not logged.

The alarm now needs every asked member to have answered, and an incomplete cell: 161 alarms, of which 153 had cleared when the runs ended. The absent votes are unchanged.
In 10 of the 24 seeds, before and after, it lasted until a revocation. A cell with fewer than 3 complete members and 3 or more destroyed neighbours cannot recover by itself.
Trusting one complete member would end that, but it may be one of the 2 that missed a write. The 1,000-process run was not repeated.
