package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
)

const (
	// streamBytes is what a streamed response takes from the document budget: its buffers, and a pointer to each of 40,000 members.
	streamBytes       = 512 << 10
	streamBufferBytes = 64 << 10
)

// serveWithin runs serve with a reservation of byteCount, and with a writer that lasts while the client reads.
func (b *readBudget) serveWithin(w http.ResponseWriter, byteCount int, serve func(http.ResponseWriter) error) error {
	response, err := b.startDownload(w)
	if err != nil {
		return err
	}
	defer response.finish()
	if err := response.reserve(byteCount); err != nil {
		return err
	}
	return serve(response)
}

// limitStream counts the response of serve, which may have any length, against the budget.
func (b *readBudget) limitStream(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		return b.serveWithin(w, streamBytes, func(w http.ResponseWriter) error { return serve(w, r) })
	}
}

// writeDocument is writeJSON with status 200, for a document that may be large.
func (b *readBudget) writeDocument(w http.ResponseWriter, document any) error {
	body, err := encodeJSON(document)
	if err != nil {
		return err
	}
	return b.writeEncodedDocument(w, body)
}

// writeEncodedDocument never refuses a small body, so that an overloaded gateway still reports its status.
func (b *readBudget) writeEncodedDocument(w http.ResponseWriter, body []byte) error {
	write := func(w http.ResponseWriter) error {
		writeBody(w, http.StatusOK, jsonType, body)
		return nil
	}
	if len(body) <= minRequestBytes {
		return write(w)
	}
	return b.serveWithin(w, len(body), write)
}

func encodeJSON(document any) ([]byte, error) {
	body, err := json.Marshal(document)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", document, err)
	}
	return append(body, '\n'), nil
}
