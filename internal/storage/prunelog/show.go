package prunelog

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"slices"
)

// WriteDeletions writes one JSON line to output for each deletion in paths that isSelected accepts, and returns
// the number of lines. Its errors are those of ReadDeletions.
func WriteDeletions(ctx context.Context, output io.Writer, paths []string, isSelected func(*Deletion) bool) (int64, error) {
	writer := bufio.NewWriterSize(output, 256<<10)
	var lineCount int64
	// Consecutive deletions usually share their Audit, which is nine tenths of a line, so it is encoded once.
	var current Deletion
	var encodedAudit Audit
	var auditJSON []byte
	err := ReadDeletions(paths, func(deletion Deletion) (err error) {
		if current = deletion; !isSelected(&current) {
			return ctx.Err()
		}
		if deletion.File != encodedAudit.File || deletion.Entry != encodedAudit.Entry || deletion.Nonce != encodedAudit.Nonce ||
			!slices.Equal(deletion.Provers, encodedAudit.Provers) || !slices.Equal(deletion.GroupAtDecision, encodedAudit.GroupAtDecision) {
			encodedAudit = deletion.Audit
			if auditJSON, err = json.Marshal(encodedAudit); err != nil {
				return err
			}
		}
		line := hex.AppendEncode(append(writer.AvailableBuffer(), `{"key":"`...), deletion.Key[:])
		line = hex.AppendEncode(append(line, `","digest":"`...), deletion.Digest[:])
		line = append(append(append(line, `",`...), auditJSON[1:]...), '\n')
		lineCount++
		if _, err := writer.Write(line); err != nil {
			return err
		}
		return ctx.Err()
	})
	if flushErr := writer.Flush(); !errors.Is(err, flushErr) && flushErr != nil {
		err = errors.Join(err, flushErr)
	}
	return lineCount, err
}
