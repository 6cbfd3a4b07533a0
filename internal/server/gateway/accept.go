package gateway

import (
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	rawBlockType = "application/vnd.ipld.raw"
	carType      = "application/vnd.ipld.car"
)

// mediaRange is one element of an Accept header.
type mediaRange struct {
	mediaType  string
	parameters map[string]string
	weight     float64
}

// parseAccept returns the media ranges that header accepts, the preferred ones first. It ignores malformed elements.
func parseAccept(header http.Header) (ranges []mediaRange) {
	for element := range strings.SplitSeq(strings.Join(header.Values("Accept"), ","), ",") {
		mediaType, parameters, typeErr := mime.ParseMediaType(element)
		weight, weightErr := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
		if typeErr == nil && weightErr == nil && weight > 0 {
			ranges = append(ranges, mediaRange{mediaType, parameters, weight})
		}
	}
	slices.SortStableFunc(ranges, func(a, b mediaRange) int { return cmp.Compare(b.weight, a.weight) })
	return ranges
}

// selectFormat returns rawBlockType or carType with its parameters, or the zero value if r asks for an entry's content.
// The parameter "format" overrides Accept. It returns an error if r accepts only other formats of IPFS.
func selectFormat(r *http.Request) (mediaRange, error) {
	ranges := parseAccept(r.Header)
	findRange := func(isMatch func(mediaType string) bool) mediaRange {
		if index := slices.IndexFunc(ranges, func(accepted mediaRange) bool { return isMatch(accepted.mediaType) }); index >= 0 {
			return ranges[index]
		}
		return mediaRange{}
	}
	switch format := r.URL.Query().Get("format"); format {
	case "":
	case "raw":
		return mediaRange{mediaType: rawBlockType}, nil
	case "car":
		return mediaRange{mediaType: carType, parameters: findRange(func(mediaType string) bool { return mediaType == carType }).parameters}, nil
	default:
		return mediaRange{}, newError(schema.CodeBadRequest, "format is %.100q, expected \"raw\" or \"car\"", format)
	}
	format := findRange(func(mediaType string) bool { return mediaType == rawBlockType || mediaType == carType })
	content := findRange(func(mediaType string) bool {
		return !strings.HasPrefix(mediaType, "application/vnd.ipld.") && !strings.HasPrefix(mediaType, "application/vnd.ipfs.")
	})
	switch {
	case len(ranges) > 0 && format.weight == 0 && content.weight == 0:
		return format, newError(schema.CodeBadRequest, "Accept is %.200q, and the supported formats are %s and %s", r.Header.Get("Accept"), rawBlockType, carType)
	case format.weight < content.weight:
		return mediaRange{}, nil
	}
	return format, nil
}
