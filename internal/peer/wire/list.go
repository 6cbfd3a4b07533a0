package wire

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// MaxListItemCount bounds List.Items.
const MaxListItemCount = 256

// List is the header of a request that carries independent items for one peer. Its reply is that of JoinReplies.
type List[Item any] struct {
	_     struct{} `cbor:",toarray"`
	Items []Item
}

// itemReply is the reply to one item of a List.
type itemReply struct {
	_      struct{} `cbor:",toarray"`
	Status Status
	Header []byte
}

// EncodeList returns the request of method with items.
func EncodeList[Item any](method Method, items ...Item) transport.Message {
	return Encode(method, &List[Item]{Items: items})
}

// HandleList answers a request whose header is a List. The result of handle is parallel to its argument.
func HandleList[Item any](request transport.Message, handle func([]Item) []transport.Message) transport.Message {
	return Handle(request, func(list *List[Item]) transport.Message {
		if len(list.Items) == 0 || len(list.Items) > MaxListItemCount {
			return StatusMalformed.NewReply()
		}
		return JoinReplies(handle(list.Items)...)
	})
}

// JoinReplies returns the reply to a List, from those to its items, which have no bodies. If every item has failed with
// the same status, that is the status of the result.
func JoinReplies(replies ...transport.Message) transport.Message {
	isUniform := !slices.ContainsFunc(replies, func(reply transport.Message) bool { return reply.Kind != replies[0].Kind })
	if status := Status(replies[0].Kind); isUniform && status != StatusOK {
		return status.NewReply()
	}
	items := make([]itemReply, len(replies))
	for index, reply := range replies {
		items[index] = itemReply{Status: Status(reply.Kind), Header: reply.Header}
	}
	return Encode(StatusOK, &List[itemReply]{Items: items})
}

// SplitReplies is the inverse of JoinReplies for a List of itemCount items. If reply does not fit that, each item gets
// StatusMalformed.
func SplitReplies(reply transport.Message, itemCount int) []transport.Message {
	if status := Status(reply.Kind); status != StatusOK {
		return slices.Repeat([]transport.Message{status.NewReply()}, itemCount)
	}
	replies, err := DecodeReplies(reply)
	if err != nil || len(replies) != itemCount {
		return SplitReplies(StatusMalformed.NewReply(), itemCount)
	}
	return replies
}

// DecodeReplies returns the items of a reply to a List that has StatusOK.
func DecodeReplies(reply transport.Message) ([]transport.Message, error) {
	list, err := Decode[List[itemReply]](reply)
	if err != nil {
		return nil, err
	}
	replies := make([]transport.Message, len(list.Items))
	for index, item := range list.Items {
		replies[index] = transport.Message{Kind: uint8(item.Status), Header: item.Header}
	}
	return replies, nil
}
