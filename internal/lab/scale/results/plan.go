package results

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// Sizes names a distribution of record sizes.
type Sizes string

// The distributions of docs/benchmark-method.md.
const (
	SizesMixed Sizes = "mixed"
	SizesFull  Sizes = "full"
)

// Set implements pflag.Value.
func (s *Sizes) Set(text string) error {
	if *s = Sizes(text); *s != SizesMixed && *s != SizesFull {
		return fmt.Errorf("expected %q or %q", SizesMixed, SizesFull)
	}
	return nil
}

func (s *Sizes) String() string { return string(*s) }

// Type implements pflag.Value.
func (*Sizes) Type() string { return "sizes" }

// Plan is what all machines do in one run. Its rates and counts are totals over the machines.
type Plan struct {
	// StartAt is a Unix time in seconds. It identifies the run.
	StartAt  int64         `json:"start_at"`
	Duration time.Duration `json:"duration"`
	Seed     uint64        `json:"seed"`
	// Spread, unless zero, is the time over which a host starts its stopped nodes at the beginning.
	Spread time.Duration `json:"spread,omitempty"`

	ReadRate    float64 `json:"read_rate"`
	UploadRate  float64 `json:"upload_rate"`
	MissingRate float64 `json:"missing_rate"`
	// EntryCount nodes of each host, its first, get its requests. Only the loss of a domain stops them.
	EntryCount int `json:"entry_count"`

	PausedFraction float64       `json:"paused_fraction"`
	MaxPause       time.Duration `json:"max_pause"`
	// ChurnFraction of the nodes departs in each scaled hour, and ReturningFraction of those returns.
	ChurnFraction     float64 `json:"churn_fraction"`
	ReturningFraction float64 `json:"returning_fraction"`
	Events            []Event `json:"events"`
}

// EventKind is a kind of Event.
type EventKind string

// The kinds of event.
const (
	// EventLoss kills the nodes of Domain, or Fraction of the founders if that is positive, and restarts them after Duration.
	EventLoss EventKind = "loss"
	// EventJoin starts Count spares.
	EventJoin EventKind = "join"
	// EventBurst adds Rate uploads per second for Duration.
	EventBurst EventKind = "burst"
)

// Event begins At after the start of a run.
type Event struct {
	Kind     EventKind     `json:"kind"`
	At       time.Duration `json:"at"`
	Duration time.Duration `json:"duration,omitempty"`
	Domain   int           `json:"domain,omitempty"`
	Fraction float64       `json:"fraction,omitempty"`
	Count    int           `json:"count,omitempty"`
	Rate     float64       `json:"rate,omitempty"`
}

// ParseEvent parses settings such as "at=30s,for=200s,domain=3".
func ParseEvent(kind EventKind, text string) (Event, error) {
	event, settings := Event{Kind: kind}, pflag.NewFlagSet("", pflag.ContinueOnError)
	settings.DurationVar(&event.At, "at", 0, "")
	switch kind {
	case EventLoss:
		settings.DurationVar(&event.Duration, "for", 0, "")
		settings.IntVar(&event.Domain, "domain", 0, "")
		settings.Float64Var(&event.Fraction, "fraction", 0, "")
	case EventJoin:
		settings.IntVar(&event.Count, "count", 0, "")
	case EventBurst:
		settings.DurationVar(&event.Duration, "for", 0, "")
		settings.Float64Var(&event.Rate, "rate", 0, "")
	}
	for setting := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(setting), "=")
		if settings.Lookup(name) == nil {
			return event, fmt.Errorf("a %s has no setting %q", kind, name)
		} else if settings.Set(name, value) != nil {
			return event, fmt.Errorf("setting %q has the invalid value %q", name, value)
		}
	}
	switch {
	case !settings.Changed("at") || event.At < 0:
		return event, errors.New(`expected the setting "at" with a duration such as 30s`)
	case kind != EventJoin && event.Duration <= 0:
		return event, errors.New(`expected the setting "for" with a positive duration`)
	case kind == EventLoss && (settings.Changed("domain") == settings.Changed("fraction") || settings.Changed("fraction") && !(event.Fraction > 0 && event.Fraction <= 0.5)):
		return event, errors.New(`expected either the setting "domain" with a number, or "fraction" above 0 and at most 0.5`)
	case kind == EventJoin && event.Count <= 0 || kind == EventBurst && !(event.Rate > 0):
		return event, errors.New(`expected a positive "count" for a join, or "rate" for a burst`)
	}
	return event, nil
}

// GetStartTime returns StartAt.
func (p *Plan) GetStartTime() time.Time { return time.Unix(p.StartAt, 0) }
