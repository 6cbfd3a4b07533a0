package mutation

func init() {
	registerMutations("retryqueue", []mutation{
		{"a batch write waits for a stalled group", detectByTest("testing/sim", "TestStalledGroupDelaysNoOtherRecordOfItsBatch"), []edit{
			{"protocol/coordinator/writebatch.go", "if hasSavedRecord {", "if hasSavedRecord && false {"},
		}},
		{"receipts wait for a stalled group", detectByTest("testing/sim", "TestStalledGroupDelaysNoOtherRecordOfItsBatch"), []edit{
			{"protocol/attest/collector.go", "pending = slices.DeleteFunc(pending, c.isStalled)", ""},
		}},
		{"a write that is not admitted names no member", detectByTest("testing/sim", "TestStalledGroupDelaysNoOtherRecordOfItsBatch"), []edit{
			{"protocol/coordinator/write.go", `s.pollGroup(view, write.Group).newQuorumError(fmt.Errorf("%w: %w", s.classifyFailure(), err), wire.StatusOK)`, `fmt.Errorf("%w: %w", s.classifyFailure(), err)`},
		}},
		{"one other failure ends the wait for a gateway", detectByTest("../client", "TestOtherFailuresEndAWaitForTheGatewayOnlyInARow"), []edit{
			{"../client/retry.go", "otherFailureCount > retryCount", "otherFailureCount > 0"},
		}},
		{"a fallback waits for a busy gateway again", detectByTest("cli/archive", "TestBusyGatewayFailsAnUploadAfterOneRetryTimeout"), []edit{
			{"cli/archive/uploader.go", " && !errors.Is(err, client.ErrRetryTimeout)", ""},
		}},
		{"retries have slots of their own", detectByTest("cli/archive", "TestRetriesShareTheSlotsOfFirstAttempts"), []edit{
			{"../client/records.go", "item.isAttempted = true", ""},
		}},
		{"an export waits for the child in its own slot", detectByTest("cli/archive", "TestExportGoesOnBesideStalledLargeFiles"), []edit{
			{"storage/tree/export.go", "hasSlot <- x.slots.Acquire(childRunning, 1) == nil", "isAcquired := x.slots.TryAcquire(1)\nif hasSlot <- isAcquired; !isAcquired {\n<-childRunning.Done()\n}"},
		}},
		{"retries end with their count", detectByTest("../client", "TestRecordCallsOutlastAnOutageUpToTheRetryTimeout"), []edit{
			{"../client/retry.go", " && time.Since(firstFailedAt) >= c.getRetryTimeout()", ""},
		}},
		{"an unknown gateway gets the retry timeout", detectByTest("../client", "TestPermanentFailuresEndAtOnce"), []edit{
			{"../client/retry.go", " || !c.hasGatewayAnswered.Load()", ""},
		}},
		{"a slow input leaves the gateway unknown", detectByTest("cli/archive", "TestCommandOutlastsARestartBeforeItsFirstRecord"), []edit{
			{"cli/archive/waits.go", "_ = gateway.CheckReady(ctx)", ""},
		}},
		{"a missing record's receipt is retried", detectByTest("../client", "TestPermanentFailuresEndAtOnce"), []edit{
			{"../client/receipts.go", "errors.Is(outcome.Err, ErrNotFound) || ", ""},
		}},
		{"each stalled record is a probe", detectByTest("../client", "TestRecordsThatAwaitTheSameMembersShareOneProbe"), []edit{
			{"../client/retryqueue.go", `s.key == "" || len`, `s.key != "" || len`},
		}},
		{"a record whose retries end counts as saved", detectByTest("cli/archive", "TestStalledRecordFailsItsCommandAfterOneRetryTimeout"), []edit{
			{"../client/retryqueue.go", "err = q.client.wrapExhaustedError(failure.error)", "err = nil"},
		}},
		{"a stalled record keeps its window's slot", detectByTest("cli/archive", "TestCommandsGoOnBesideStalledRecordsAndOutlastARestart"), []edit{
			{"cli/archive/pipeline.go", "task.process(p.ctx, admitNext)", "task.process(p.ctx, func() {})"},
		}},
		{"retained windows have no limit", detectByTest("cli/archive", "TestRetainedWindowsAreBounded"), []edit{
			{"cli/archive/pipeline.go", "semaphore.NewWeighted(maxRetainedBytes)", "semaphore.NewWeighted(1 << 60)"},
		}},
		{"an overdue upload keeps its slots", detectByTest("cli/archive", "TestOverdueUploadsPassOnTheirSlotsUpToALimit"), []edit{
			{"cli/archive/uploadslots.go", "for len(s.active) > 0 &&", "for false &&"},
		}},
	})
}
