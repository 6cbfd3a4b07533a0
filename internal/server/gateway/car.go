package gateway

import (
	"cmp"
	"fmt"
	"hash/crc64"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// parseCAROptions reads the parameters of the IPFS Trustless Gateway specification. Those in the query override those of the media type.
func parseCAROptions(r *http.Request, mediaParameters map[string]string) (tree.CAROptions, error) {
	query := r.URL.Query()
	getParameter := func(name string) string { return cmp.Or(query.Get("car-"+name), mediaParameters[name]) }
	options := tree.CAROptions{Scope: tree.ScopeAll, Range: tree.WholeFile, HasDuplicates: getParameter("dups") == "y", HasPathBlocks: true}
	if query.Has("entity-bytes") {
		var err error
		if options.Range, err = parseEntityBytes(query.Get("entity-bytes")); err != nil {
			return options, err
		}
		options.Scope = tree.ScopeEntity
	}
	options.Scope = cmp.Or(tree.Scope(query.Get("dag-scope")), options.Scope)
	for _, parameter := range []struct {
		name, value string
		allowed     []string
	}{
		{"dag-scope", string(options.Scope), []string{string(tree.ScopeAll), string(tree.ScopeEntity), string(tree.ScopeBlock)}},
		{"version", getParameter("version"), []string{"1"}},
		{"order", getParameter("order"), []string{"dfs", "unk"}},
		{"dups", getParameter("dups"), []string{"y", "n"}},
	} {
		if parameter.value != "" && !slices.Contains(parameter.allowed, parameter.value) {
			return options, newError(schema.CodeBadRequest, "%s is %.100q, expected one of %q", parameter.name, parameter.value, parameter.allowed)
		}
	}
	return options, nil
}

func parseEntityBytes(text string) (tree.ByteRange, error) {
	firstText, lastText, _ := strings.Cut(text, ":")
	if lastText == "*" {
		lastText = strconv.Itoa(math.MaxInt64)
	}
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first > last && (first < 0) == (last < 0) {
		return tree.ByteRange{}, newError(schema.CodeBadRequest, "entity-bytes is %.100q, expected FROM:TO or FROM:*, with FROM at most TO", text)
	}
	return tree.ByteRange{First: first, Last: last}, nil
}

// serveCAR streams the blocks that lead from w.root to w.names, and those below. A later block that cannot be read aborts the response.
func (g *Gateway) serveCAR(w *treeResponse, r *http.Request, mediaParameters map[string]string) error {
	options, err := parseCAROptions(r, mediaParameters)
	if err != nil {
		return err
	}
	if err := g.chargeRequest(r, g.limiters.cars, 1); err != nil {
		return err
	}
	if err := w.admitStream(); err != nil {
		return err
	}
	body, hasBody := &replayWriter{destination: w}, false
	err = w.runAttempts(func() error {
		file, err := w.newEntrySource().OpenCAR(r.Context(), w.root, w.names, options)
		if err != nil {
			return err
		}
		if !w.hasStarted {
			hasBody = writeCARHeader(w, r, file.GetRoot(), options)
		}
		if !hasBody {
			return nil
		}
		w.isCommitted.Store(true)
		body.offset = 0
		return file.Write(r.Context(), body)
	})
	if err != nil && w.hasStarted {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // The client then sees a truncated body, and does not repeat the request.
		panic(http.ErrAbortHandler)
	}
	return err
}

// writeCARHeader starts the response with the CAR file of the entry id.
func writeCARHeader(w *treeResponse, r *http.Request, id cid.Cid, options tree.CAROptions) (hasBody bool) {
	duplicates := "n"
	if options.HasDuplicates {
		duplicates = "y"
	}
	header, variant := w.Header(), crc64.Checksum(fmt.Append(nil, w.names, options), crc64.MakeTable(crc64.ECMA))
	setContentHeaders(header, []string{carType + "; version=1; order=dfs; dups=" + duplicates})
	etag := fmt.Sprintf(`"%s.car.%x"`, w.root, variant)
	header.Set("Etag", "W/"+etag)
	header.Set("Content-Disposition", `attachment; filename="`+id.String()+`.car"`)
	header.Set("Accept-Ranges", "none")
	if strings.Contains(r.Header.Get("If-None-Match"), etag) {
		w.WriteHeader(http.StatusNotModified)
		return false
	}
	w.WriteHeader(http.StatusOK)
	return r.Method != http.MethodHead
}
