package store

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// maxScatteredBytes is the size of a read whose cost is mostly that of the request, even on a fast device.
const maxScatteredBytes = 32 << 10

// ListScattered returns, in ascending order, those of the ascending keys that ReadChunks would read in small requests.
// Most are recent uploads, which a read of the keys of many ranges together covers in a few. It never blocks.
func (s *Store) ListScattered(keys []record.Key) (scattered []record.Key) {
	for unread := s.newBatchReader(keys, segment.CheckDevice).unread; len(unread) > 0; {
		next := takeSpan(unread, segment.StreamBufferSize)
		if unread = unread[len(next.items):]; next.GetLength() <= maxScatteredBytes {
			for _, item := range next.items {
				scattered = append(scattered, keys[item.KeyIndex])
			}
		}
	}
	slices.SortFunc(scattered, record.Key.Compare)
	return scattered
}
