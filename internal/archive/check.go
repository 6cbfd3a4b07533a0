package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/manifest"
)

// verdict classifies the copies of a record.
type verdict string

const (
	verdictOK verdict = "ok"
	// verdictLow is a readable record with fewer proved copies than CheckOptions.MinCopies.
	verdictLow     verdict = "low"
	verdictMissing verdict = "missing"
	// verdictUnknown is a record that the gateway could neither read nor show to be absent.
	verdictUnknown verdict = "unknown"
)

// CheckOptions configures Check.
type CheckOptions struct {
	// MinCopies is the fewest proved copies that pass, from 1 to client.GroupSize.
	MinCopies int
	// JSON prints one JSON object per record instead of a text line.
	JSON bool
}

type checkResult struct {
	client.CopyCheck
	Name      string  `json:"name"`
	Verdict   verdict `json:"verdict"`
	CopyCount int     `json:"copies"`
}

func newCheckResult(name string, check client.CopyCheck, minCopies int) checkResult {
	result := checkResult{CopyCheck: check, Name: name, Verdict: verdictOK, CopyCount: len(check.Provers)}
	switch {
	case check.NotFound:
		result.Verdict = verdictMissing
	case check.Error != "":
		result.Verdict = verdictUnknown
	case result.CopyCount < minCopies:
		result.Verdict = verdictLow
	}
	return result
}

func (r checkResult) print(progress *progress, asJSON bool) error {
	if asJSON {
		line, err := json.Marshal(r)
		if err != nil {
			return err
		}
		return progress.printResult(string(line))
	}
	if r.Error != "" {
		progress.printMessage("%s: %s", r.Key, r.Error)
	}
	return progress.printResult(fmt.Sprintf("%-7s %d/%d  %s  %s", r.Verdict, r.CopyCount, client.GroupSize, r.Key, quoteUnprintable(r.Name)))
}

// quoteUnprintable keeps a name's control characters from reaching a terminal or starting a new line.
func quoteUnprintable(name string) string {
	if utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl) {
		return name
	}
	return strconv.Quote(name)
}

// checkCopies asks again for the keys without an answer while their number falls, because a gateway limits the time of
// a request, and large records on a slow link may not fit in one.
func checkCopies(ctx context.Context, gateway *client.Client, keys []client.Key) ([]client.CopyCheck, error) {
	checks, err := gateway.CheckCopies(ctx, keys)
	var unansweredKeys []client.Key
	for _, check := range checks {
		if check.Error != "" {
			unansweredKeys = append(unansweredKeys, check.Key)
		}
	}
	if len(unansweredKeys) == 0 || len(unansweredKeys) == len(keys) {
		return checks, err
	}
	repeated, err := checkCopies(ctx, gateway, unansweredKeys)
	if err != nil {
		return nil, err
	}
	for index := range checks {
		if checks[index].Error != "" {
			checks[index], repeated = repeated[0], repeated[1:]
		}
	}
	return checks, nil
}

func readManifest(path string, visit func(manifest.Entry) error) error {
	if path == stdinPath {
		return manifest.Read(os.Stdin, "stdin", visit)
	}
	return manifest.ReadFile(path, visit)
}

// Check prints the number of freshly proved copies of each record in the manifest at path, in the manifest's order.
// It returns an error unless every record has options.MinCopies.
func Check(ctx context.Context, gateway *client.Client, console Console, path string, options CheckOptions) error {
	if options.MinCopies < 1 || options.MinCopies > client.GroupSize {
		return fmt.Errorf("minimum number of copies is %d, expected 1 to %d", options.MinCopies, client.GroupSize)
	}
	progress := startProgress(console, "check", false, func() int64 { return -1 })
	pipeline := newPipeline(ctx)
	counts := map[verdict]int{}
	var pendingKeys []client.Key
	var pendingNames []string
	submitPending := func() error {
		keys, names := pendingKeys, pendingNames
		pendingKeys, pendingNames = nil, nil
		var checks []client.CopyCheck
		return pipeline.submit(func(ctx context.Context) (err error) {
			checks, err = checkCopies(ctx, gateway, keys)
			return err
		}, func() error {
			for index, check := range checks {
				result := newCheckResult(names[index], check, options.MinCopies)
				counts[result.Verdict]++
				if err := result.print(progress, options.JSON); err != nil {
					return err
				}
			}
			progress.advance(len(checks))
			return nil
		})
	}
	addEntry := func(entry manifest.Entry) error {
		pendingKeys, pendingNames = append(pendingKeys, entry.Key), append(pendingNames, entry.Name)
		if len(pendingKeys) < maxBatchCount {
			return nil
		}
		return submitPending()
	}

	err := readManifest(path, addEntry)
	if err == nil {
		err = submitPending()
	}
	err = cmp.Or(err, pipeline.wait())
	progress.finish(fmt.Sprintf("%d ok, %d low, %d missing, %d unknown,", counts[verdictOK], counts[verdictLow], counts[verdictMissing], counts[verdictUnknown]))
	if failedCount := counts[verdictLow] + counts[verdictMissing] + counts[verdictUnknown]; err == nil && failedCount > 0 {
		return fmt.Errorf("%d of %d records have fewer than %d proved copies", failedCount, failedCount+counts[verdictOK], options.MinCopies)
	}
	return err
}
