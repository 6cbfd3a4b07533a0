package wire

import "strconv"

var methodNames = map[Method]string{
	MethodPing: "ping", MethodHeartbeat: "heartbeat", MethodGossip: "gossip", MethodCompareMembers: "compare_members",
	MethodCompareTombstones: "compare_tombstones", MethodEvict: "evict", MethodExcludeLeases: "exclude_leases", MethodConfirmSilence: "confirm_silence",
	MethodGetMissedRemovals: "get_missed_removals",
	MethodWrite:             "write", MethodWritePart: "write_part", MethodGatherPart: "gather_part", MethodAwaitProver: "await_prover",
	MethodCollectMisses: "collect_misses", MethodSignMiss: "sign_miss",
	MethodRead: "read", MethodReadPart: "read_part", MethodReadFirstPart: "read_first_part", MethodDigestParts: "digest_parts",
	MethodWriteBatch: "write_batch", MethodReadBatch: "read_batch", MethodProveCopies: "prove_copies",
	MethodSummarize: "summarize", MethodList: "list", MethodFetch: "fetch", MethodFetchPart: "fetch_part",
	MethodReleaseBatch: "release_batch", MethodReadClock: "read_clock", MethodHintRepair: "hint_repair",
	MethodVerifyCheckpoints: "verify_checkpoints", MethodOfferRecords: "offer_records", MethodHandOverRecord: "hand_over_record",
	MethodFetchStatements: "fetch_statements", MethodAnnounceStatements: "announce_statements",
	MethodRedeemInvitation: "redeem_invitation", MethodGetFounders: "get_founders", MethodAttest: "attest", MethodCountersign: "countersign",
	MethodPush: "push", MethodChallenge: "challenge", MethodQueryProver: "query_prover",
	MethodReserveExit: "reserve_exit", MethodConfirmRetirement: "confirm_retirement", MethodListUncoveredKeys: "list_uncovered_keys",
	MethodGetSnapshot: "get_snapshot", MethodProbeProcess: "probe_process",
	MethodRecordHeads: "record_heads", MethodRelayHead: "relay_head", MethodHoldHead: "hold_head", MethodAnnounceCheckpoint: "announce_checkpoint",
	MethodGetReport: "get_report", MethodSurvey: "survey", MethodProbe: "probe",
	MethodFindCopies: "find_copies", MethodReportSample: "report_sample", MethodShareVerdict: "share_verdict",
	MethodAnnounceExcess: "announce_excess", MethodListExcesses: "list_excesses",
	MethodListLog: "list_log", MethodReadLog: "read_log", MethodKeepLog: "keep_log", MethodOfferLog: "offer_log",
}

// String returns the label of m in metrics, such as "read_part", or "method_99" if methodNames lacks it.
func (m Method) String() string {
	if name, isNamed := methodNames[m]; isNamed {
		return name
	}
	return "method_" + strconv.Itoa(int(m))
}
