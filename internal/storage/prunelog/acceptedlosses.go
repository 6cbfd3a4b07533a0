package prunelog

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// AcceptedLosses has, for each node whose loss the auditor has accepted, the date of the last network log entry that the acceptance covers.
// Nothing in the logs tells a replaced disk from a removed log, so only the auditor can accept one.
type AcceptedLosses map[placement.Position]time.Time

// ParseAcceptedLosses parses lines of the form "POSITION SECONDS". Of several lines for one position, the latest date applies.
func ParseAcceptedLosses(lines []string) (AcceptedLosses, error) {
	losses := AcceptedLosses{}
	for _, line := range lines {
		fields := strings.Fields(line)
		var position placement.Position
		if len(fields) != 2 || position.UnmarshalText([]byte(fields[0])) != nil {
			return nil, fmt.Errorf("accepted loss %.100q is malformed, expected a position and seconds since the Unix epoch", line)
		}
		date, err := parseUnixSeconds(fields[1])
		if err != nil {
			return nil, fmt.Errorf("accepted loss of node %s: %w", position, err)
		}
		if date.After(losses[position]) {
			losses[position] = date
		}
	}
	return losses, nil
}

func parseUnixSeconds(text string) (time.Time, error) {
	seconds, err := strconv.ParseUint(text, 10, 40)
	return time.Unix(int64(seconds), 0), err
}

// coversEntry reports whether l excuses the node at position for what an entry of a network log with date requires.
func (l AcceptedLosses) coversEntry(position placement.Position, date time.Time) bool {
	return !date.After(l[position])
}

// describeAcceptance returns the end of a problem that a line with position and lastDate would excuse.
func describeAcceptance(position placement.Position, lastDate time.Time) string {
	return fmt.Sprintf(`; a replaced or restored disk does this too, and the line "%s %d" in --accept-losses accepts it`, position, lastDate.Add(time.Second-1).Unix())
}
