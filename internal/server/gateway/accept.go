package gateway

import (
	"cmp"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const rawBlockType = "application/vnd.ipld.raw"

// parseAccept returns the weight of each media range that header accepts. It ignores malformed elements.
func parseAccept(header http.Header) map[string]float64 {
	weights := map[string]float64{}
	for element := range strings.SplitSeq(strings.Join(header.Values("Accept"), ","), ",") {
		mediaType, parameters, typeErr := mime.ParseMediaType(element)
		weight, weightErr := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
		if typeErr == nil && weightErr == nil && weight > 0 {
			weights[mediaType] = weight
		}
	}
	return weights
}

// isRawBlockRequested reports whether r asks for a block instead of its content. The parameter "format" overrides Accept.
// It returns an error if r accepts only other formats of IPFS, such as CAR.
func isRawBlockRequested(r *http.Request) (bool, error) {
	if format := r.URL.Query().Get("format"); format == "raw" {
		return true, nil
	} else if format != "" {
		return false, newError(schema.CodeBadRequest, "format is %q, and only \"raw\" is supported", format)
	}
	weights, contentWeight := parseAccept(r.Header), 0.0
	for mediaType, weight := range weights {
		isFormat := strings.HasPrefix(mediaType, "application/vnd.ipld.") || strings.HasPrefix(mediaType, "application/vnd.ipfs.")
		if !isFormat {
			contentWeight = max(contentWeight, weight)
		}
	}
	rawWeight := weights[rawBlockType]
	if len(weights) > 0 && rawWeight == 0 && contentWeight == 0 {
		return false, newError(schema.CodeBadRequest, "Accept is %.200q, and the only supported format is %s", r.Header.Get("Accept"), rawBlockType)
	}
	return rawWeight > 0 && rawWeight >= contentWeight, nil
}
