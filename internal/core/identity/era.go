package identity

// EraLength is the number of incarnations between the floors of consecutive membership snapshots.
const EraLength = 1 << 16

// The kinds of statement that package retirement interprets.
const (
	// KindAcceptedLoss has a zero subject, and the time of issue as its sequence.
	KindAcceptedLoss StatementKind = 16
	// KindSnapshot has the signing registrar as its subject, or zero for the authority, and the floor as its sequence.
	KindSnapshot = FirstDelegatedKind
)
