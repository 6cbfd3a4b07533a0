package logaudit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// markerKind is what a mirror knows about the end of a node's log.
type markerKind string

const (
	// markerPending: the node is present, or has left and the mirror lacks a part of its log.
	markerPending markerKind = ".pending"
	// markerExcluded: the node was evicted or revoked, and handed no log over.
	markerExcluded markerKind = ".excluded"
	// markerFinal: the mirror has all of a leaver's log, so the expiry of the kept copies is no loss.
	markerFinal markerKind = ".final"
)

// marker is an empty file that records a node's state at the last fetch, because a gateway lists only recent departures.
type marker struct {
	kind        markerKind
	position    placement.Position
	incarnation uint64
}

func (k marker) formatName() string {
	return fmt.Sprintf("%s-%s-%d", k.kind, k.position, k.incarnation)
}

func parseMarker(name string) (parsed marker, ok bool) {
	fields := strings.Split(name, "-")
	if len(fields) != 3 {
		return marker{}, false
	}
	incarnation, err := strconv.ParseUint(fields[2], 10, 64)
	parsed = marker{kind: markerKind(fields[0]), incarnation: incarnation}
	err = cmp.Or(err, parsed.position.UnmarshalText([]byte(fields[1])))
	return parsed, err == nil && slices.Contains([]markerKind{markerPending, markerExcluded, markerFinal}, parsed.kind)
}

// getMarker returns the marker of position with the highest incarnation, or else a pending one.
func (m *Mirror) getMarker(position placement.Position) marker {
	if len(m.markers[position]) == 0 {
		return marker{kind: markerPending, position: position}
	}
	return slices.MaxFunc(m.markers[position], func(a, b marker) int { return cmp.Compare(a.incarnation, b.incarnation) })
}

// saveMarker replaces the markers of the node of next.
func (m *Mirror) saveMarker(next marker) error {
	earlier := m.markers[next.position]
	if !slices.Contains(earlier, next) {
		if err := os.WriteFile(filepath.Join(m.directory, next.formatName()), nil, 0o644); err != nil {
			return err
		}
	}
	for _, other := range earlier {
		if other == next {
			continue
		}
		if err := os.Remove(filepath.Join(m.directory, other.formatName())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
