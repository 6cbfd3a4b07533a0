package monitor

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// RecordUpload counts a client's upload that has ended with err.
func (s *Service) RecordUpload(err error) { s.recordOutcome(&s.uploads, err) }

// RecordRead counts a client's read that has ended with err.
func (s *Service) RecordRead(err error) { s.recordOutcome(&s.reads, err) }

// recordOutcome ignores a request that the node has not admitted, which is flow control.
func (s *Service) recordOutcome(counter *health.RequestCounter, err error) {
	if err == nil || errors.Is(err, api.ErrNotFound) {
		counter.AddSuccess()
	} else if failure, ok := errors.AsType[*api.QuorumError](err); ok {
		counter.AddFailure(s.Runtime.Now(), failure.Members)
	}
}
