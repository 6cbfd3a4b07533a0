package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/core/blocklinks"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ErrAbridgedNetwork reports a network file that cannot decide which signatures count.
var ErrAbridgedNetwork = errors.New("the network file is from an invitation, and lacks stolen keys and void certificates; use the file that the authority publishes")

// ErrMissingParent reports a receipt that covers only new blocks, without that of one of its ancestors.
var ErrMissingParent = errors.New("it needs the receipt of its ancestor")

// File is a verified receipt without its signatures.
type File struct {
	Records []VerifiedRecord
	// Trees has an element for each root, and is empty for the receipt of a list of records.
	Trees []Tree

	// indexByKey prefers a record with a block, because one key can be both a raw block and one with links, and then the earliest.
	indexByKey map[record.Key]int
}

// VerifiedRecord is a record whose signatures are valid.
type VerifiedRecord struct {
	Verdict
	Key   record.Key
	Size  uint32
	Name  string
	block []byte
}

// Tree is a root whose blocks all have valid signatures.
type Tree struct {
	// Verdict has the latest time and the lowest counts of the blocks.
	Verdict
	Root      cid.Cid
	Blocks    map[cid.Cid]bool
	ByteCount int64
}

// VerifyFile is the only verifier of whole receipts. It checks every certificate and signature of documents, and that each tree has
// all its blocks. If a valid receipt has a record without a countersignature that counts, it returns both the file and ErrNotNotarized.
func VerifyFile(network *identity.Network, documents iter.Seq2[*Document, error]) (*File, error) {
	if network.IsAbridged {
		return nil, ErrAbridgedNetwork
	}
	file, verifier, isFirst := &File{indexByKey: map[record.Key]int{}}, NewVerifier(network), true
	var roots []string
	parentByRoot, hasParent := map[string]string{}, false
	for document, err := range documents {
		if err != nil {
			return nil, err
		}
		if document.Root != "" || len(document.OtherRoots) > 0 {
			if isFirst {
				roots, hasParent = append([]string{document.Root}, document.OtherRoots...), document.Parent != ""
			} else if !hasParent {
				return nil, fmt.Errorf("%w: a later document has the root %.100q, expected a CID in the first document only", ErrInvalid, document.Root)
			}
			// A tree that has not changed is its own parent, and still needs its earlier receipt.
			if _, isListed := parentByRoot[document.Root]; !isListed && document.Parent != document.Root {
				parentByRoot[document.Root] = document.Parent
			}
		}
		if err := file.addDocument(verifier, document); err != nil {
			return nil, err
		}
		isFirst = false
	}
	if len(file.Records) == 0 {
		return nil, fmt.Errorf("%w: it has no records", ErrInvalid)
	}
	for _, root := range roots {
		tree, err := file.verifyTree(root)
		if ancestor := findMissingAncestor(parentByRoot, root); err != nil && hasParent && ancestor != "" {
			return nil, fmt.Errorf("%w: tree %.100s: %w: %w %.100q", ErrInvalid, root, err, ErrMissingParent, ancestor)
		} else if err != nil {
			return nil, fmt.Errorf("%w: tree %.100s: %w", ErrInvalid, root, err)
		}
		file.Trees = append(file.Trees, tree)
	}
	if index := slices.IndexFunc(file.Records, func(item VerifiedRecord) bool { return item.NotaryCount == 0 }); index >= 0 {
		return file, fmt.Errorf("%w: its signatures are valid, but no notary of this network file states that the signers of record %s "+
			"were its close group, so any 5 past or present members could have made it", ErrNotNotarized, file.Records[index].Key)
	}
	return file, nil
}

// findMissingAncestor returns the first of root and its ancestors that has no receipt, or "".
func findMissingAncestor(parentByRoot map[string]string, root string) string {
	for range len(parentByRoot) + 1 { // The parents may form a cycle.
		parent, hasReceipt := parentByRoot[root]
		if !hasReceipt {
			return root
		}
		root = parent
	}
	return ""
}

func (f *File) addDocument(verifier *Verifier, document *Document) error {
	if err := verifier.AddDocument(document); err != nil {
		return err
	}
	records := make([]VerifiedRecord, len(document.Records))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, item := range document.Records {
		group.Go(func() error {
			verdict, err := verifier.VerifyRecord(&item)
			records[index] = VerifiedRecord{Verdict: verdict, Key: item.Key, Size: item.Size, Name: item.Name, block: item.Block}
			return err
		})
	}
	err := group.Wait()
	for _, item := range records {
		if index, isListed := f.indexByKey[item.Key]; !isListed ||
			cmp.Or(cmp.Compare(len(f.Records[index].block), len(item.block)), item.SavedBy.Compare(f.Records[index].SavedBy)) < 0 {
			f.indexByKey[item.Key] = len(f.Records)
		}
		f.Records = append(f.Records, item)
	}
	return err
}

// FindRecord returns the record with key, if the receipt covers it.
func (f *File) FindRecord(key record.Key) (_ VerifiedRecord, isCovered bool) {
	index, isCovered := f.indexByKey[key]
	return f.Records[index], isCovered
}

// GetBlock returns the hash-verified content of the record with key, if the receipt contains it.
func (f *File) GetBlock(key record.Key) ([]byte, error) {
	item, isCovered := f.FindRecord(key)
	if !isCovered || record.ComputeKey(item.block) != key {
		return nil, fmt.Errorf("the content of block %s is missing, so its links are unknown", key)
	}
	return item.block, nil
}

func (f *File) verifyTree(root string) (Tree, error) {
	id, err := cid.Decode(root)
	if err != nil {
		return Tree{}, err
	}
	tree := Tree{Root: id, Blocks: map[cid.Cid]bool{}}
	err = WalkBreadthFirst([]cid.Cid{id}, nil, func(ids []cid.Cid) (blocks [][]byte, _ error) {
		for _, id := range ids {
			item, err := f.findBlock(id)
			if err != nil {
				return nil, err
			}
			if len(tree.Blocks) == 0 {
				tree.Verdict = item.Verdict
			} else if item.SavedBy.After(tree.SavedBy) {
				tree.SavedBy = item.SavedBy
			}
			tree.SignerCount, tree.NotaryCount = min(tree.SignerCount, item.SignerCount), min(tree.NotaryCount, item.NotaryCount)
			tree.Blocks[id], tree.ByteCount, blocks = true, tree.ByteCount+int64(item.Size), append(blocks, item.block)
		}
		return blocks, nil
	})
	if len(tree.Blocks) == 0 {
		err = cmp.Or(err, errors.New("its CID contains the whole tree, so it has no record"))
	}
	return tree, err
}

func (f *File) findBlock(id cid.Cid) (VerifiedRecord, error) {
	key, err := blocklinks.ExtractKey(id)
	if err != nil {
		return VerifiedRecord{}, err
	}
	item, isCovered := f.FindRecord(key)
	if !isCovered {
		return VerifiedRecord{}, fmt.Errorf("block %s has no signatures", id)
	}
	if id.Type() != cid.Raw {
		_, err = f.GetBlock(key)
	}
	return item, err
}

// WalkBreadthFirst passes each distinct CID of a record at and under roots to getBlocks, in batches. The content of a raw block may be nil.
// It does not follow a link to a CID in isSkipped.
func WalkBreadthFirst(roots []cid.Cid, isSkipped map[cid.Cid]bool, getBlocks func([]cid.Cid) ([][]byte, error)) error {
	var queue []cid.Cid
	isQueued := map[cid.Cid]bool{}
	enqueue := func(ids []cid.Cid, err error) error {
		for _, id := range ids {
			if !isQueued[id] && (!isSkipped[id] || slices.Contains(roots, id)) {
				isQueued[id], queue = true, append(queue, id)
			}
		}
		return err
	}
	if err := enqueue(blocklinks.ExpandInline(roots)); err != nil {
		return err
	}
	for len(queue) > 0 {
		batch := queue[:min(len(queue), MaxKeyCount)]
		queue = queue[len(batch):]
		blocks, err := getBlocks(batch)
		for index := 0; err == nil && index < len(batch); index++ {
			err = enqueue(blocklinks.ListChildren(batch[index], blocks[index]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
