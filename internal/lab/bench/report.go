package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// ErrLatencyBound is wrapped by the violations that depend on the machine's speed rather than on correctness.
var ErrLatencyBound = errors.New("latency bound exceeded")

// Figure is one measured value. Its name ends in the unit.
type Figure struct {
	Name  string
	Value float64
}

// Report is the outcome of one run. The run is void if there are violations.
type Report struct {
	Benchmark  string
	Seed       uint64
	Figures    []Figure
	Violations []error

	headlines []string // names of the figures to print last
}

// Add appends a figure.
func (r *Report) Add(name string, value float64) { r.Figures = append(r.Figures, Figure{name, value}) }

// AddHeadline appends a figure that the text form prints last.
func (r *Report) AddHeadline(name string, value float64) {
	r.Add(name, value)
	r.headlines = append(r.headlines, name)
}

// AddViolation makes the run void unless err is nil.
func (r *Report) AddViolation(err error) {
	if err != nil {
		r.Violations = append(r.Violations, err)
	}
}

// GetFigure returns the value of the figure with name, or NaN if there is none.
func (r *Report) GetFigure(name string) float64 {
	if index := slices.IndexFunc(r.Figures, func(figure Figure) bool { return figure.Name == name }); index >= 0 {
		return r.Figures[index].Value
	}
	return math.NaN()
}

// AddMeasurement appends the rate, latencies and error count of a loop that made requests, with names that start with prefix.
func (r *Report) AddMeasurement(prefix string, measurement *load.Measurement) {
	if measurement.GetRequestCount() == 0 {
		return
	}
	r.Add(prefix+"_per_second", measurement.ComputeRate())
	r.Add(prefix+"_p50_ms", measurement.ComputeLatency(0.5))
	r.Add(prefix+"_p99_ms", measurement.ComputeLatency(0.99))
	r.Add(prefix+"_max_ms", measurement.ComputeLatency(1))
	r.Add(prefix+"_error_count", float64(measurement.ErrorCount))
}

// promote makes headlines of figures that were already added.
func (r *Report) promote(names ...string) { r.headlines = append(r.headlines, names...) }

// checkLatency makes the run void if the figure with name exceeds boundMilliseconds, or if either is NaN because no request was measured.
func (r *Report) checkLatency(name string, boundMilliseconds float64) {
	if value := r.GetFigure(name); value > boundMilliseconds || math.IsNaN(value) || math.IsNaN(boundMilliseconds) {
		r.AddViolation(fmt.Errorf("%w: %s is %.4g, expected at most %.4g", ErrLatencyBound, name, value, boundMilliseconds))
	}
}

// WriteText writes one "name value" line per figure, then the violations, the headline figures and the verdict.
func (r *Report) WriteText(output io.Writer) error {
	var details, headlines strings.Builder
	fmt.Fprintf(&details, "benchmark %s\nseed %d\n", r.Benchmark, r.Seed)
	for _, figure := range r.Figures {
		destination := &details
		if slices.Contains(r.headlines, figure.Name) {
			destination = &headlines
		}
		fmt.Fprintf(destination, "%s %s\n", figure.Name, formatValue(figure.Value))
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&details, "violation %s\n", strings.ReplaceAll(violation.Error(), "\n", "; "))
	}
	_, err := fmt.Fprintf(output, "%s%svalid %t\n", &details, &headlines, len(r.Violations) == 0)
	return err
}

// WriteJSON writes the report as one line. A figure that is not finite, such as the latency of a failed request, is null.
func (r *Report) WriteJSON(output io.Writer, parameters map[string]string) error {
	figures := map[string]*float64{}
	for _, figure := range r.Figures {
		figures[figure.Name] = nil
		if !math.IsInf(figure.Value, 0) && !math.IsNaN(figure.Value) {
			figures[figure.Name] = &figure.Value
		}
	}
	violations := []string{}
	for _, violation := range r.Violations {
		violations = append(violations, violation.Error())
	}
	return json.NewEncoder(output).Encode(struct {
		Benchmark  string              `json:"benchmark"`
		Seed       uint64              `json:"seed,string"`
		Parameters map[string]string   `json:"parameters"`
		Figures    map[string]*float64 `json:"figures"`
		Violations []string            `json:"violations"`
		Valid      bool                `json:"valid"`
	}{r.Benchmark, r.Seed, parameters, figures, violations, len(violations) == 0})
}

func formatValue(value float64) string {
	if value == math.Trunc(value) || math.Abs(value) >= 1000 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'f', 3, 64)
}
