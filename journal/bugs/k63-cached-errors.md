# K63: a 412 was cacheable for a year, and a 416 was not JSON

- **Found by** a tester, a model that did not write the code, at 42cce5c. `precondition_failure_cached.py`.
- **Cause.** `http.ServeContent` wrote these responses itself, with the headers of the content.
- **Fix.** `serveContent` returns them as errors, with the new codes `precondition_failed` and `range_not_satisfiable`, for records, trees and log files.
- **Test.** `TestRefusedConditionIsAnUncachedError`.
- **Cost.** None.
