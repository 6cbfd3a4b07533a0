# Parts of the ballast stayed missing after a full disk

- **Found by** a tester, a model that did not write the code. Once a full btrfs had space again, `used_bytes` stayed 11.7 MB, or 3 parts of the ballast, above `du`. 16 further attempts did not repeat it.
- **Cause.** A restoration marked the ballast as complete although a concurrent write had unlinked parts that it had passed. The next full disk then had a smaller reserve. This race gives the symptom in a unit test; that it caused the tester's case is inferred.
- **Fix.** Uses of the ballast are counted, and a restoration covers only those before its start.
- **Test.** `TestBallastThatIsUsedDuringItsRestorationIsRestoredAgain`.
- **Cost.** None. `used_bytes` still counts missing parts until the next record restores them.
