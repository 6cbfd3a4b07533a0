package prunelog

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// AcceptedLosses has each node whose loss the auditor has accepted.
// Nothing in the logs tells a replaced disk from a removed log, so only the auditor can accept one.
type AcceptedLosses map[placement.Position]AcceptedLoss

// AcceptedLoss bounds the loss of one node.
type AcceptedLoss struct {
	// Date is that of the last network log entry that the acceptance covers.
	Date time.Time
	// MissingCount is the number of deletions that the node may report to a fetch as missing from its log.
	MissingCount int64
}

// ParseAcceptedLosses parses lines of the form "POSITION SECONDS [COUNT]". Of several lines for one position, the greatest values apply.
func ParseAcceptedLosses(lines []string) (AcceptedLosses, error) {
	losses := AcceptedLosses{}
	for _, line := range lines {
		fields := strings.Fields(line)
		if len(fields) == 2 {
			fields = append(fields, "0")
		}
		var position placement.Position
		if len(fields) != 3 || position.UnmarshalText([]byte(fields[0])) != nil {
			return nil, fmt.Errorf("accepted loss %.100q is malformed, expected a position, seconds since the Unix epoch and optionally a count", line)
		}
		date, dateErr := parseUnixSeconds(fields[1])
		count, countErr := strconv.ParseUint(fields[2], 10, 40)
		if err := cmp.Or(dateErr, countErr); err != nil {
			return nil, fmt.Errorf("accepted loss of node %s: %w", position, err)
		}
		loss := losses[position]
		if date.After(loss.Date) {
			loss.Date = date
		}
		loss.MissingCount = max(loss.MissingCount, int64(count))
		losses[position] = loss
	}
	return losses, nil
}

func parseUnixSeconds(text string) (time.Time, error) {
	seconds, err := strconv.ParseUint(text, 10, 40)
	return time.Unix(int64(seconds), 0), err
}

// coversEntry reports whether l excuses the node at position for what an entry of a network log with date requires.
func (l AcceptedLosses) coversEntry(position placement.Position, date time.Time) bool {
	return !date.After(l[position].Date)
}

const acceptanceFormat = `; a replaced or restored disk does this too, and the line "%s %s" in --accept-losses accepts it`

// describeAcceptance returns the end of a problem that a line with position and lastDate would excuse.
func describeAcceptance(position placement.Position, lastDate time.Time) string {
	return fmt.Sprintf(acceptanceFormat, position, fmt.Sprint(lastDate.Add(time.Second-1).Unix()))
}

// DescribeCountAcceptance returns the end of a failure that a line with position and missingCount would excuse. That line excuses no head.
func DescribeCountAcceptance(position placement.Position, missingCount int64) string {
	return fmt.Sprintf(acceptanceFormat, position, fmt.Sprint("0 ", missingCount))
}
