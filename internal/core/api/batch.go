package api

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The limits of a batch.
const (
	MaxBatchCount = 256
	// MaxBatchRecordSize is the size of the largest record that a batch writes or returns.
	MaxBatchRecordSize = 64 << 10
	// MaxWriteBatchBytes bounds the total size of the records of a write.
	MaxWriteBatchBytes = 512 << 10
)

// ErrTooLargeForBatch reports a record above MaxBatchRecordSize, which has to be read on its own.
var ErrTooLargeForBatch = errors.New("record is too large for a batch")

// Batches are the calls of a Node for up to MaxBatchCount records, which share peer messages and fsyncs.
// Each returns one element per record, in order, and a record may occur twice.
type Batches interface {
	// WriteRecords is Node.WriteRecord for each of items.
	WriteRecords(items []record.Record) []WriteOutcome
	// ReadRecords is Node.ReadRecord for each of keys.
	ReadRecords(keys []record.Key) []ReadOutcome
	// ConfirmRecords returns true for a record for which a write quorum has read its own copies, and has then given receipts.
	// False says nothing about the record.
	ConfirmRecords(keys []record.Key) []bool
}

// WriteOutcome is the result of one write of a batch.
type WriteOutcome struct {
	Result WriteResult
	Err    error
}

// ReadOutcome is the result of one read of a batch.
type ReadOutcome struct {
	Data []byte
	Err  error
}
