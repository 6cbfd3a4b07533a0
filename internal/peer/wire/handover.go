package wire

// The only methods beyond the open ones that a revoked member may call, with their request and reply headers.
const (
	MethodOfferRecords   Method = iota + 48 // KeyList, a proof.Bitmap of the keys that the receiver lacks
	MethodHandOverRecord                    // a body, none
)
