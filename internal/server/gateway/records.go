package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	recordPathPrefix = "/v1/records/"
	absentKeyHint    = "A file above 256 KiB that was imported or deposited on the page is stored in parts, which its SHA-256 cannot find. Use /ipfs/CID."
)

func parseKey(r *http.Request) (record.Key, error) {
	key, err := record.ParseKey(strings.TrimPrefix(r.URL.Path, recordPathPrefix))
	if err != nil {
		return key, newError(schema.CodeBadRequest, "%v", err)
	}
	return key, nil
}

// checkPlainBody refuses a body that header declares as a wrapped, encoded or partial file. A record is permanent,
// and without a key nothing shows that the client intends to store those bytes.
func checkPlainBody(header http.Header) error {
	var name string
	switch encoding := header.Get("Content-Encoding"); {
	case strings.HasPrefix(strings.ToLower(header.Get("Content-Type")), "multipart/"):
		name = "Content-Type"
	case encoding != "" && !strings.EqualFold(encoding, "identity"):
		name = "Content-Encoding"
	case header.Get("Content-Range") != "":
		name = "Content-Range"
	default:
		return nil
	}
	return newError(schema.CodeUnsupportedMediaType, "%s is %.100q, expected the file's own bytes, as from \"curl --data-binary @FILE\"; "+
		"to store this body as it is, PUT it to /v1/records/{key}", name, header.Get(name))
}

func (g *Gateway) writeRecord(w http.ResponseWriter, r *http.Request) (err error) {
	defer observeDuration(g.metrics.writeDuration, time.Now())
	var expectedKey record.Key
	hasKey := r.Method == http.MethodPut
	if hasKey {
		expectedKey, err = parseKey(r)
	} else {
		err = checkPlainBody(r.Header)
	}
	needsReceipt, flagErr := parseFlag(r, "receipt")
	if err = cmp.Or(err, flagErr); err != nil {
		discardBody(w, r)
		return err
	}
	return g.consumeUpload(w, r, record.MaxSize, func(body []byte) error {
		item := record.New(body)
		if hasKey && item.Key != expectedKey {
			return newError(schema.CodeHashMismatch, "body of %d bytes has SHA-256 %s, expected %s", len(body), item.Key, expectedKey)
		}
		if needsReceipt {
			if err := g.chargeRequest(r, g.limiters.receipts, 1); err != nil {
				return err
			}
		}
		deadline := time.Now().Add(api.RequestTimeout)
		result, err := g.saveRecord(r, item)
		response := schema.WriteResponse{WriteResult: result}
		if err == nil && needsReceipt {
			response.Receipt, err = g.collectUploadReceipt(item.Key, deadline)
		}
		if err != nil {
			return err
		}
		if !hasKey {
			w.Header().Set("Location", "records/"+item.Key.String()) // It is relative, to keep a proxy's path prefix.
		}
		return writeJSON(w, http.StatusCreated, response)
	})
}

func (g *Gateway) readRecord(w http.ResponseWriter, r *http.Request) error {
	key, err := parseKey(r)
	if err != nil {
		return err
	}
	response, err := g.readBudget.startDownload(w)
	if err != nil {
		return err
	}
	defer response.finish()
	return g.serveRecord(response, r, key, binaryType)
}

func (g *Gateway) serveRecord(w *download, r *http.Request, key record.Key, contentType []string) error {
	defer observeDuration(g.metrics.readDuration, time.Now())
	data, err := g.node.ReadRecord(key, w.reserve)
	if err != nil {
		return err
	}
	header := w.Header()
	setContentHeaders(header, contentType)
	values := []string{formatETag(key), formatDigest(key), strconv.Itoa(len(data))}
	header["Etag"], header["Repr-Digest"] = values[0:1:1], values[1:2:2]
	if r.Header["Range"] != nil || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil {
		return serveContent(w, r, bytes.NewReader(data))
	}
	header["Accept-Ranges"], header["Content-Length"] = byteRanges, values[2:]
	writeCoalesced(w, r, data)
	return nil
}

// setContentHeaders marks a response as stored content: immutable, and in an opaque origin without scripts.
func setContentHeaders(header http.Header, contentType []string) {
	header["Content-Type"], header["Cache-Control"], header["Content-Security-Policy"] = contentType, immutableCaching, sandboxPolicy
}

func formatETag(key record.Key) string {
	text := append(make([]byte, 0, 2*record.KeySize+2), '"')
	return string(append(hex.AppendEncode(text, key[:]), '"'))
}

// formatDigest returns the Repr-Digest value (RFC 9530) of the record with key.
func formatDigest(key record.Key) string {
	text := append(make([]byte, 0, 2*record.KeySize), "sha-256=:"...)
	return string(append(base64.StdEncoding.AppendEncode(text, key[:]), ':'))
}
