package results

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func writeFile(t testing.TB, directory string) []byte {
	writer, err := Create(directory, Header{Command: CommandRun, Host: "alpha"})
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(writer.WriteLine(Line{Interval: &Interval{End: 5}}), writer.WriteLine(Line{Interval: &Interval{Start: 5, End: 10}}), writer.Finish(Outcome{}))
	content, readErr := os.ReadFile(writer.file.Name())
	if err = errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	return content
}

func TestATruncatedFileKeepsItsWholeLinesAndLosesToALongerCopy(t *testing.T) {
	directory := t.TempDir()
	content, intervalCounts := writeFile(t, directory), map[int]bool{}
	for length := range content {
		file, err := parseFile(bytes.NewReader(content[:length]))
		if err != nil || file != nil && file.Outcome != nil && len(file.Intervals) < 2 {
			t.Fatalf("the first %d bytes give %+v and the error %v", length, file, err)
		} else if file != nil && file.Outcome == nil {
			intervalCounts[len(file.Intervals)] = true
			for _, name := range []string{"a", "z"} {
				if err := os.WriteFile(filepath.Join(directory, name+fileSuffix), content[:length], 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	files, err := ReadAll([]string{directory})
	if err != nil || len(intervalCounts) != 3 || len(files) != 1 || files[0].Outcome == nil {
		t.Errorf("got the files %v, the error %v and the interval counts %v, expected one finished file", files, err, intervalCounts)
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(writeFile(f, f.TempDir()))
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, _ := parseFile(bytes.NewReader(content)); file != nil && file.Version != FormatVersion {
			t.Errorf("accepted the version %d", file.Version)
		}
	})
}

func TestHistogramRoundsUpAndCountsFailuresAsInfinite(t *testing.T) {
	histogram := Histogram{}
	for milliseconds := 1; milliseconds <= 1000; milliseconds++ {
		histogram.AddRequest(time.Duration(milliseconds)*time.Millisecond, milliseconds > 990)
	}
	for quantile, expected := range map[float64]float64{0.5: 500, 0.99: 990, 0.991: math.Inf(1)} {
		if actual := histogram.ComputeLatency(quantile); actual < expected || actual > 1.05*expected {
			t.Errorf("quantile %v is %v ms, expected %v", quantile, actual, expected)
		}
	}
}

func TestParseEventRequiresEachSetting(t *testing.T) {
	if event, err := ParseEvent(EventLoss, "at=30s, for=2m,domain=0"); err != nil || event != (Event{Kind: EventLoss, At: 30 * time.Second, Duration: 2 * time.Minute}) {
		t.Errorf("got %+v and the error %v", event, err)
	}
	for kind, texts := range map[EventKind][]string{
		EventLoss:  {"", "at=30s,for=1m", "at=30,for=1m,domain=1", "for=1m,domain=1", "at=1s,domain=1", "at=1s,for=1m,domain=1,fraction=0.1", "at=1s,for=1m,fraction=10", "at=1s,for=1m,fraction=0"},
		EventJoin:  {"at=1s", "at=-1s,count=1", "at=1s,count=1,for=1s"},
		EventBurst: {"at=1s,for=1s", "at=1s,for=1s,rate=NaN"},
	} {
		for _, text := range texts {
			if event, err := ParseEvent(kind, text); err == nil {
				t.Errorf("%q gives %+v, expected an error", text, event)
			}
		}
	}
}
