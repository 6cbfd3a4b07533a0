package checker

import (
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// followTimeline runs Follow without load on one node that has no gateway and an empty disk.
// Each of actions is a kind and the second in which it happens.
func followTimeline(t *testing.T, actions ...string) (*History, error) {
	t.Helper()
	directory := t.TempDir()
	networkPath := filepath.Join(directory, "input.json")
	if err := os.WriteFile(networkPath, []byte("{}"), 0o644); err != nil {
		t.Fatal(err)
	}
	var timeline strings.Builder
	for _, text := range actions {
		kind, second, _ := strings.Cut(text, " ")
		fmt.Fprintf(&timeline, `{"kind":%q,"start":"2030-01-01T00:00:%s.1Z","end":"2030-01-01T00:00:%[2]s.2Z","hour_ns":%d,"binary":"true","network":%q,`+
			`"nodes":[{"name":"node-1","position":%q,"data_dir":%q}]}`+"\n", kind, second, time.Minute, networkPath, Hash{1}.Hex(), directory)
	}
	if err := Follow(t.Context(), strings.NewReader(timeline.String()), io.Discard, 1, Load{}, directory, log.New(io.Discard, "", 0)); err != nil {
		return nil, err
	}
	return ReadHistory(filepath.Join(directory, HistoryFileName))
}

func TestFollowRecordsFaultsAndSettlement(t *testing.T) {
	history, err := followTimeline(t, "start 00", "pause 01", "return 03", "finish 04", "stop 05")
	if err != nil {
		t.Fatal(err)
	}
	if len(history.Faults) != 1 || len(history.Incidents) != 0 {
		t.Fatalf("faults are %v and incidents %v, expected one fault", history.Faults, history.Incidents)
	}
	actual := fmt.Sprint(history.Faults[0].Effect, " ", history.Faults[0].Interval, history.Faults[0].Certain, history.Settlement.Interval, len(history.Settlement.NotVoting))
	if expected := "paused 00:00:01.100..00:00:03.200 00:00:01.200..00:00:03.100 00:00:03.200..00:00:05.100 1"; actual != expected {
		t.Errorf("fault, settlement and count of members that do not vote are %q, expected %q", actual, expected)
	}
}

func TestFollowReportsLateStop(t *testing.T) {
	history, err := followTimeline(t, "start 00", "pause 01", "return 03", "finish 04", "stop 34")
	if err != nil || len(history.Incidents) != 1 {
		t.Errorf("Follow returned %v and the history %v, expected one incident", err, history)
	}
}

func TestFollowRejectsInconsistentTimeline(t *testing.T) {
	for expected, actions := range map[string][]string{
		`begins with kind "pause"`: {"pause 00"},
		`kind "return" for node-1`: {"start 00", "return 01"},
		`current fault is "kill"`:  {"start 00", "kill 01", "pause 02"},
		`before "finish": EOF`:     {"start 00"},
		`expected "stop"`:          {"start 00", "finish 01", "kill 02"},
		"that have not returned":   {"start 00", "kill 01", "finish 02", "stop 03"},
	} {
		if _, err := followTimeline(t, actions...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Follow(%q) = %v, expected an error with %q", actions, err, expected)
		}
	}
}
