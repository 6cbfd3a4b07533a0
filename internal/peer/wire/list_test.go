package wire

import (
	"reflect"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestSplitRepliesInvertsJoinReplies(t *testing.T) {
	proof, busy := Encode(StatusOK, &ChallengeReply{Held: []byte{1}}), StatusBusy.NewReply()
	for name, testCase := range map[string]struct {
		replies        []transport.Message
		expectedStatus Status
	}{
		"one proof":          {[]transport.Message{proof}, StatusOK},
		"proof and refusal":  {[]transport.Message{busy, proof}, StatusOK},
		"different refusals": {[]transport.Message{busy, StatusNotVoting.NewReply()}, StatusOK},
		"equal refusals":     {[]transport.Message{busy, busy}, StatusBusy},
	} {
		joined := JoinReplies(testCase.replies...)
		actual := SplitReplies(joined, len(testCase.replies))
		if Status(joined.Kind) != testCase.expectedStatus || !reflect.DeepEqual(actual, testCase.replies) {
			t.Errorf("%s: status %v with %v, expected %v with %v", name, Status(joined.Kind), actual, testCase.expectedStatus, testCase.replies)
		}
	}
	for _, reply := range SplitReplies(JoinReplies(proof), 2) {
		if Status(reply.Kind) != StatusMalformed {
			t.Errorf("a reply with too few items gives status %v, expected %v", Status(reply.Kind), StatusMalformed)
		}
	}
}

func TestHandleListRefusesAnInvalidItemCount(t *testing.T) {
	for itemCount, expected := range map[int]Status{
		0: StatusMalformed, MaxListItemCount: StatusBusy, MaxListItemCount + 1: StatusMalformed,
	} {
		reply := HandleList(EncodeList(MethodQueryProver, make([]QueryProver, itemCount)...), func([]QueryProver) []transport.Message {
			return []transport.Message{StatusBusy.NewReply()}
		})
		if Status(reply.Kind) != expected {
			t.Errorf("%d items get status %v, expected %v", itemCount, Status(reply.Kind), expected)
		}
	}
}
