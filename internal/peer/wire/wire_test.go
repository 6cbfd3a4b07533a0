package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// checkStable checks that a header that decodes gives the same value after it is encoded again.
func checkStable[Header any](t *testing.T, message transport.Message) {
	t.Helper()
	header, err := Decode[Header](message)
	if err != nil {
		return
	}
	checkAgainstLibrary(t, header)
	encoded := Encode(StatusOK, header)
	if again, err := Decode[Header](encoded); err != nil || !bytes.Equal(Encode(StatusOK, again).Header, encoded.Header) {
		t.Errorf("%T changed from %v to %v when it was encoded again: %v", header, header, again, err)
	}
}

func FuzzDecode(f *testing.F) {
	member := identity.Member{Addresses: []string{"/ip4/127.0.0.1/tcp/1"}, State: identity.StateJoining, Reach: record.RangeSet{record.FullRange}}
	for _, message := range []transport.Message{
		Encode(MethodHeartbeat, &Heartbeat{Sender: member}), Encode(MethodGossip, &Gossip{Members: []identity.Member{member}, Requested: []Version{1}}),
		Encode(StatusViewMismatch, &GroupRecords{Changes: []MemberChange{{Reach: member.Reach}}}), Encode(MethodGossip, &Gossip{Changes: make([]MemberChange, 1)}),
		Encode(MethodChallenge, &Challenge{Keys: KeyList{{1}, {2}}}), Encode(StatusOK, &EntryList{{Key: record.Key{1}, Size: 3}}),
		Encode(MethodWrite, &Write{}), Encode(StatusOK, &SummarizeReply{Answers: []SummaryAnswer{{Parts: []Summary{{}}}}}), {Header: []byte{0, 0, 0, 1}},
	} {
		f.Add(message.Header, []byte("body"))
	}
	f.Fuzz(func(t *testing.T, header, body []byte) {
		message := transport.Message{Header: header, Body: body}
		for _, check := range []func(*testing.T, transport.Message){
			checkStable[Heartbeat], checkStable[HeartbeatReply], checkStable[Gossip], checkStable[CompareMembers], checkStable[CompareMembersReply], checkStable[GroupRecords],
			checkStable[WritePart], checkStable[GatherPart], checkStable[ReadPart], checkStable[DigestParts], checkStable[RecordSize], checkStable[StagedBatch], checkStable[FetchPart],
			checkStable[RecordHeads], checkStable[RecordHeadsReply], checkStable[RelayHead], checkStable[RelayHeadReply],
			checkStable[Evict], checkStable[Write], checkStable[ForwardReply], checkStable[Read], checkStable[Summarize], checkStable[SummarizeReply],
			checkStable[EntryList], checkStable[ListReply], checkStable[Fetch], checkStable[List[Challenge]], checkStable[List[itemReply]], checkStable[ChallengeReply], checkStable[List[QueryProver]], checkStable[AwaitProver], checkStable[AwaitProverReply], checkStable[ProverStatus],
			checkStable[[]CopySource], checkStable[ReportSample], checkStable[[]Excess],
		} {
			check(t, message)
		}
		records, _ := DecodeRecords(message)
		for _, item := range records {
			if item.Key != record.ComputeKey(item.Data) {
				t.Errorf("record %s has other bytes", item.Key)
			}
		}
	})
}

func TestDecodeRefusesMalformedLists(t *testing.T) {
	tooMany := make(KeyList, MaxListCount+1)
	for index := range tooMany {
		tooMany[index] = record.Key{byte(index >> 8), byte(index)}
	}
	for name, keys := range map[string]KeyList{"descending": {{2}, {1}}, "duplicate": {{1}, {1}}, "too many": tooMany} {
		if _, err := Decode[Challenge](Encode(MethodChallenge, &Challenge{Keys: keys})); err == nil {
			t.Errorf("%s keys were accepted", name)
		}
	}
	if _, err := Decode[Challenge](Encode(MethodChallenge, &Challenge{Keys: tooMany[1:]})); err != nil {
		t.Errorf("%d keys were refused: %v", MaxListCount, err)
	}
	hugeArray := transport.Message{Header: []byte{0x82, 0x9b, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}}
	if _, err := Decode[Gossip](hugeArray); err == nil {
		t.Error("an array of 2^63 members was accepted")
	}
}

func TestRecordBatch(t *testing.T) {
	expected := []record.Record{record.New([]byte("b")), record.New([]byte{})}
	batch := transport.Message{Header: EncodeSizes([]record.Entry{{Size: 1}, {Size: 0}}), Body: []byte("b")}
	if actual, err := DecodeRecords(batch); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("DecodeRecords() = %v, %v, expected %v", actual, err, expected)
	}
	batch.Body = nil
	if _, err := DecodeRecords(batch); err == nil {
		t.Error("a truncated batch was accepted")
	}
}

func TestByteArraysAreByteStringsOfExactLength(t *testing.T) {
	type untypedReceipt struct {
		_           struct{} `cbor:",toarray"`
		Member, Tag []byte
	}
	receipt := Receipt{Member: [32]byte{1, 31: 2}, Tag: [32]byte{3, 31: 4}}
	untyped := untypedReceipt{Member: receipt.Member[:], Tag: receipt.Tag[:]}
	message := Encode(StatusOK, &untyped)
	if decoded, err := Decode[Receipt](message); err != nil || *decoded != receipt || !bytes.Equal(Encode(StatusOK, decoded).Header, message.Header) {
		t.Errorf("receipt decoded as %v with error %v, expected %v and the same encoding", decoded, err, receipt)
	}
	untyped.Member = untyped.Member[1:]
	if _, err := Decode[Receipt](Encode(StatusOK, &untyped)); err == nil {
		t.Error("a position of 31 bytes was accepted")
	}
}
