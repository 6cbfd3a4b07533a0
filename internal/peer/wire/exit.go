package wire

// MethodReserveExit has the request ReserveExit. StatusRefused means that a ring would be short of active members.
const MethodReserveExit Method = 166

// ReserveExit announces that the sender is about to step back to joining.
type ReserveExit struct {
	_          struct{} `cbor:",toarray"`
	IsCanceled bool
}
