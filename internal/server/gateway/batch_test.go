package gateway

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestBatchHasAResultForEachRecord(t *testing.T) {
	node, largest := fakenode.New(), generateBytes(api.MaxBatchRecordSize)
	records := [][]byte{largest, nil, []byte("refused")}
	keys := []record.Key{record.ComputeKey(largest), record.ComputeKey(nil), record.ComputeKey(records[2]), node.Store(append(largest, 0), 7)}
	node.BeforeWrite = func(key record.Key) error {
		if key == keys[2] {
			return api.ErrGroupFull
		}
		return nil
	}
	server := httptest.NewServer(New(Config{Node: node, TrustsLocalUsers: true}))
	defer server.Close()
	connection := must(client.New(server.URL, client.WithRetries(0)))
	for index, outcome := range must(connection.PutBatch(t.Context(), records)) {
		if expected := []error{nil, nil, client.ErrGroupFull}[index]; !errors.Is(outcome.Err, expected) || outcome.Key != keys[index] {
			t.Errorf("write %d returned %+v, expected the error %v", index, outcome, expected)
		}
	}
	for index, outcome := range must(connection.GetBatch(t.Context(), keys)) {
		expected := []error{nil, nil, client.ErrNotFound, client.ErrTooLarge}[index]
		if !errors.Is(outcome.Err, expected) || expected == nil && !bytes.Equal(outcome.Data, records[index]) {
			t.Errorf("read %d returned %d bytes and %v, expected the error %v", index, len(outcome.Data), outcome.Err, expected)
		}
	}
	if actual, expected := must(connection.ConfirmSaved(t.Context(), keys)), []bool{true, true, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("ConfirmSaved returned %v, expected %v", actual, expected)
	}
}

func TestBatchRefusesARequestForAReceipt(t *testing.T) {
	node, response := fakenode.New(), httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1/v1/batch?receipt=true", bytes.NewReader(encodeFrame(nil)))
	request.RemoteAddr = "127.0.0.1:1"
	New(Config{Node: node}).ServeHTTP(response, request)
	if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), "/v1/receipts") || node.GetWriteCount() > 0 {
		t.Errorf("the response is %d %s after %d writes, expected 400 and none", response.Code, response.Body, node.GetWriteCount())
	}
}

func encodeFrame(data []byte) []byte {
	return schema.AppendFrame(nil, schema.Frame{Key: record.ComputeKey(data), Payload: data})
}

func TestMalformedBatchStoresNothing(t *testing.T) {
	node, valid := fakenode.New(), encodeFrame([]byte("valid"))
	g := New(Config{Node: node})
	for _, testCase := range []struct {
		suffix         []byte
		expectedStatus int
	}{
		{valid[:len(valid)-1], 400}, {valid[:10], 400}, {bytes.Repeat(valid, api.MaxBatchCount), 400},
		{schema.AppendFrame(nil, schema.Frame{Payload: []byte("other key")}), 400},
		{encodeFrame(generateBytes(api.MaxBatchRecordSize + 1)), 413}, {bytes.Repeat(encodeFrame(generateBytes(60_000)), 10), 413},
	} {
		expectStatus(t, g, newRequest("POST", "/v1/batch", slices.Concat(valid, testCase.suffix)), testCase.expectedStatus)
	}
	expectStatus(t, g, newRequest("POST", "/v1/batch", nil), 400)
	key := record.Key{}.String()
	for _, keys := range []string{"", "xyz", key + ",", strings.Repeat(key+",", schema.MaxBatchReadCount) + key} {
		expectStatus(t, g, newRequest("GET", "/v1/batch?keys="+keys, nil), 400)
	}
	if node.GetWriteCount() > 0 {
		t.Errorf("%d records were written, expected none", node.GetWriteCount())
	}
}

func FuzzDecodeFrames(f *testing.F) {
	f.Add(slices.Concat(encodeFrame([]byte("a")), schema.AppendFrame(nil, schema.Frame{IsError: true})))
	f.Fuzz(func(t *testing.T, body []byte) {
		frames, err := schema.DecodeFrames(body)
		var encoded []byte
		for _, frame := range frames {
			encoded = schema.AppendFrame(encoded, frame)
		}
		if err == nil && !bytes.Equal(encoded, body) {
			t.Errorf("%x is encoded again as %x", body, encoded)
		}
	})
}
