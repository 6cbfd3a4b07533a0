package gateway

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const maxBatchBodyBytes = api.MaxWriteBatchBytes + api.MaxBatchCount*schema.FrameHeaderSize

// writeBatch serves POST /v1/batch. A malformed body stores nothing.
func (g *Gateway) writeBatch(w http.ResponseWriter, r *http.Request) error {
	if needsReceipt, err := parseFlag(r, "receipt"); err != nil || needsReceipt {
		discardBody(w, r)
		return newError(schema.CodeBadRequest, "a batch gives no receipt: omit \"receipt\", and then send its keys to POST /v1/receipts")
	}
	return g.consumeUpload(w, r, maxBatchBodyBytes, func(body []byte) error {
		items, err := decodeBatch(body)
		if err != nil {
			return err
		}
		if err := g.chargeRequest(r, g.limiters.keys, len(items)); err != nil {
			return err
		}
		// Each record may become a write of its own, so it counts like one.
		cost := int64(len(items)-1) * minRequestBytes
		if !g.uploadBudget.TryAcquire(cost) {
			return newError(schema.CodeBusy, "uploads in progress fill the budget of %d bytes", budgetBytes)
		}
		defer g.uploadBudget.Release(cost)
		response := schema.BatchWriteResponse{Results: make([]schema.BatchWriteResult, len(items))}
		for index, outcome := range g.saveRecords(r, items) {
			result := schema.BatchWriteResult{Key: items[index].Key, Size: len(items[index].Data), Status: http.StatusCreated}
			if outcome.Err != nil {
				failure := g.describeBatchError(outcome.Err)
				result.Status, result.Code, result.Message, result.AwaitedMembers = failure.Status, failure.Code, failure.Message, failure.AwaitedMembers
			}
			response.Results[index] = result
		}
		return writeJSON(w, http.StatusOK, response)
	})
}

func decodeBatch(body []byte) ([]record.Record, error) {
	frames, err := schema.DecodeFrames(body)
	if err != nil {
		return nil, newError(schema.CodeBadRequest, "%v", err)
	}
	if len(frames) == 0 {
		return nil, newError(schema.CodeBadRequest, "body is empty, expected 1 to %d frames", api.MaxBatchCount)
	}
	items := make([]record.Record, len(frames))
	for index, frame := range frames {
		switch items[index] = record.New(frame.Payload); {
		case frame.IsError || len(frame.Payload) > api.MaxBatchRecordSize:
			return nil, newError(schema.CodeTooLarge, "frame %d has a length above the limit of %d bytes", index, api.MaxBatchRecordSize)
		case items[index].Key != frame.Key:
			return nil, newError(schema.CodeHashMismatch, "frame %d has SHA-256 %s, expected %s", index, items[index].Key, frame.Key)
		}
	}
	return items, nil
}

// saveRecords is saveRecord for each of items.
func (g *Gateway) saveRecords(r *http.Request, items []record.Record) []api.WriteOutcome {
	outcomes := make([]api.WriteOutcome, len(items))
	var admitted []record.Record
	var finishers []func(api.WriteOutcome)
	for index, item := range items {
		reportResult, err := g.admitUpload(r, item.Key, len(item.Data))
		if outcomes[index].Err = err; err == nil {
			admitted = append(admitted, item)
			finishers = append(finishers, func(outcome api.WriteOutcome) {
				outcomes[index] = outcome
				reportResult(outcome.Err)
			})
		}
	}
	for index, outcome := range g.node.WriteRecords(admitted) {
		finishers[index](outcome)
	}
	return outcomes
}

func (g *Gateway) describeBatchError(err error) schema.BatchError {
	code := classifyError(err)
	if code != schema.CodeTooLarge {
		g.metrics.errors.WithLabelValues(string(code)).Inc()
	}
	return schema.BatchError{Status: statusByCode[code], Error: schema.Error{Code: code, Message: err.Error(), AwaitedMembers: api.ListAwaitedMembers(err)}}
}

// readBatch serves GET /v1/batch.
func (g *Gateway) readBatch(w http.ResponseWriter, r *http.Request) error {
	texts := strings.Split(strings.Join(r.URL.Query()["keys"], ","), ",")
	if len(texts) > schema.MaxBatchReadCount {
		return newError(schema.CodeBadRequest, "\"keys\" has %d elements, expected 1 to %d", len(texts), schema.MaxBatchReadCount)
	}
	keys := make([]record.Key, len(texts))
	for index, text := range texts {
		var err error
		if keys[index], err = record.ParseKey(text); err != nil {
			return newError(schema.CodeBadRequest, "element %d of \"keys\": %v", index, err)
		}
	}
	if err := g.chargeRequest(r, g.limiters.keys, len(keys)); err != nil {
		return err
	}
	return g.readBudget.serveWithin(w, len(keys)*api.MaxBatchRecordSize, func(w http.ResponseWriter) error {
		frames, byteCount := make([]schema.Frame, len(keys)), 0
		for index, outcome := range g.node.ReadRecords(keys) {
			frame := schema.Frame{Key: keys[index], IsError: outcome.Err != nil, Payload: outcome.Data}
			if frame.IsError {
				frame.Payload, _ = encodeJSON(g.describeBatchError(outcome.Err)) // A number and strings always encode.
			}
			frames[index], byteCount = frame, byteCount+schema.FrameHeaderSize+len(frame.Payload)
		}
		w.Header().Set("Content-Length", strconv.Itoa(byteCount))
		w.Header()["Content-Security-Policy"] = sandboxPolicy
		writeBody(w, http.StatusOK, binaryType, nil)
		var buffer []byte
		for index, frame := range frames {
			if buffer = schema.AppendFrame(buffer, frame); len(buffer) >= streamBufferBytes || index == len(frames)-1 {
				_, _ = w.Write(buffer) // The client has gone.
				buffer = buffer[:0]
			}
		}
		return nil
	})
}

// confirmRecords serves POST /v1/confirm.
func (g *Gateway) confirmRecords(w http.ResponseWriter, r *http.Request) error {
	return g.consumeKeys(w, r, api.MaxBatchCount, func(keys []record.Key) error {
		if err := g.chargeRequest(r, g.limiters.keys, len(keys)); err != nil {
			return err
		}
		if !g.checkBudget.TryAcquire(1) {
			return newError(schema.CodeBusy, "%d checks are in progress, which is the limit", maxConcurrentChecks)
		}
		defer g.checkBudget.Release(1)
		return writeJSON(w, http.StatusOK, schema.ConfirmResponse{Saved: g.node.ConfirmRecords(keys)})
	})
}
