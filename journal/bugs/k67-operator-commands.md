# K67: false statements of `status`, `leave` and the dashboard

Found by a tester, a model that did not write the code, at 42cce5c.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a leave, an open dashboard showed a red "Not responding". | Every silence counted as a failure. | It shows "Left" if the last status was a finished leave, and polls every 0.5 s during one. | `TestDashboardShowsFinishedLeave` |
| `status --data-dir` printed another node's status. | The directory selected only an address. | `status`, `network status` and `leave` compare the gateway's position with the certificate first. | `TestDataDirectoryNeverSelectsAnotherNode` |
| Two concurrent leaves failed with "expected it to be leaving". | The message named only the state. | It names the cancellation and its reason. | `TestFollowLeaveNamesCauseOfCancellation` |

Cost: one more request for a command with `--data-dir`.
