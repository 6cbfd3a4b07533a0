package wire

// CompareMembers has the sender's digest of each bucket, or those of some subtrees. Package versiontree describes the comparison.
type CompareMembers struct {
	_       struct{} `cbor:",toarray"`
	Digests [BucketCount]Version
	// IsDescending asks for CompareMembersReply.Subtrees in place of the lists of the buckets.
	IsDescending bool
	// Subtrees, unless empty, replaces Digests. Each has the versions that end in BitCount bits.
	BitCount uint8
	Subtrees []Subtree
}

// Subtree has the versions that end in Suffix.
type Subtree struct {
	_      struct{} `cbor:",toarray"`
	Suffix uint32
	// Digest is the sender's, or zero to ask for a list. ReportedDigest is the receiver's, from its previous reply.
	Digest, ReportedDigest Version
}

// CompareMembersReply lists the buckets or subtrees that differ, and the replier's versions in them.
type CompareMembersReply struct {
	_       struct{} `cbor:",toarray"`
	Buckets []uint8
	// Versions also has each version that is the only difference of a subtree, which Subtrees then omits.
	Versions []Version
	// IsDescending is that of the request, and false from a node of 216cdb68.
	IsDescending bool
	Subtrees     []SubtreeAnswer
	// HasChanged reports that the replier no longer knows the versions of some Subtree.ReportedDigest. The other fields are then empty.
	HasChanged bool
}

// SubtreeAnswer describes the requested subtree or bucket at Index. Without ChildDigests, all of its versions are in the reply.
type SubtreeAnswer struct {
	_            struct{} `cbor:",toarray"`
	Index        uint16
	ChildDigests []Version
}
