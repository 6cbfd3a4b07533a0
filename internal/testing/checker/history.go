package checker

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const historyVersion = 1

// endOfTime ends an interval that never ended.
var endOfTime = time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC)

// Interval is a closed span of wall-clock time.
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

func (i Interval) overlaps(other Interval) bool {
	return !i.Start.After(other.End) && !other.Start.After(i.End)
}

func (i Interval) contains(other Interval) bool {
	return !i.Start.After(other.Start) && !i.End.Before(other.End)
}

func (i Interval) widen(before, after time.Duration) Interval {
	return Interval{i.Start.Add(-before), i.End.Add(after)}
}

// String returns both ends as UTC times of day.
func (i Interval) String() string { return formatTime(i.Start) + ".." + formatTime(i.End) }

func formatTime(t time.Time) string {
	if !t.Before(endOfTime) {
		return "end"
	}
	return t.UTC().Format("15:04:05.000")
}

// Header is the first event of a history.
type Header struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	// Hour is the network's hour setting, which scales its policy timers.
	Hour time.Duration `json:"hour_ns"`
	// External is true if the checker did not inject the faults, so that only status samples tell which nodes were down.
	External bool `json:"external,omitempty"`
	// FullSize selects the corpus of full-size records.
	FullSize bool `json:"full_size,omitempty"`
}

func (h Header) getDepartureTimeout() time.Duration { return h.Hour / 6 }
func (h Header) getLeaseDuration() time.Duration    { return h.getDepartureTimeout() / 2 }
func (h Header) getReclaimTimeout() time.Duration   { return h.Hour / 2 }
func (h Header) getProofLifetime() time.Duration    { return max(h.Hour/60, 2*time.Second) }

// Node introduces a member. JoinedAt is zero for one that was a member when the history began.
type Node struct {
	Position Hash `json:"position"`
	// RingPositions has nil for each ring that the node is not on. If it is empty, there is one ring, and the node is at Position.
	RingPositions []*Hash   `json:"ring_positions,omitempty"`
	Name          string    `json:"name"`
	JoinedAt      time.Time `json:"joined_at,omitzero"`
}

// Operation is one client request and its reply.
type Operation struct {
	Interval
	Method  string `json:"method"`
	Gateway Hash   `json:"gateway"`
	Key     Hash   `json:"key"`
	// Index identifies the record's bytes in the corpus of the history's seed.
	Index uint64 `json:"index"`
	// Offset is the first byte that a GET asked for. Zero means the whole record.
	Offset int `json:"offset,omitempty"`
	// Status is zero if no complete reply arrived.
	Status int `json:"status"`
	// BodyHash is the SHA-256 of the body of a successful GET.
	BodyHash Hash   `json:"body_hash,omitzero"`
	Replicas []Hash `json:"replicas,omitempty"`
	Error    string `json:"error,omitempty"`
}

func (o Operation) isWrite() bool   { return o.Method == "PUT" || o.Method == "POST" }
func (o Operation) isSuccess() bool { return o.Status >= 200 && o.Status < 300 }

// Effect is what a fault does to its nodes.
type Effect string

// The effects that the verdicts tell apart.
const (
	EffectStopped     Effect = "stopped"
	EffectPaused      Effect = "paused"
	EffectPartitioned Effect = "partitioned" // no traffic in either direction between Nodes and the rest
	EffectDegraded    Effect = "degraded"    // a hung disk, a power loss, or a one-way or pairwise cut
	EffectDiskFailed  Effect = "disk-failed" // every write to the device fails, so that any receipt or proof is false
	EffectFilesLost   Effect = "files-lost"  // the running node may list records whose files are gone
	EffectFull        Effect = "full"        // may be unable to store records, but does not count as down
	EffectDataLost    Effect = "data-lost"   // Keys, or any records if Keys is empty, were destroyed
	EffectDeparted    Effect = "departed"    // left or was destroyed, and never returns
)

// Fault is one entry of the fault timeline.
type Fault struct {
	// Interval covers all of the time in which the fault may have been in effect.
	Interval
	// Certain is the time in which it was in effect for certain.
	Certain Interval `json:"certain,omitzero"`
	Kind    string   `json:"kind"`
	Effect  Effect   `json:"effect"`
	Nodes   []Hash   `json:"nodes"`
	Keys    []Hash   `json:"keys,omitempty"`
}

// Sample is a node's answer to one status request.
type Sample struct {
	Time   time.Time `json:"time"`
	Node   Hash      `json:"node"`
	Voting bool      `json:"voting"`
	// Reason is the node's explanation of why it does not vote, or the request's error. It is only for diagnosis.
	Reason string `json:"reason,omitempty"`
}

// Source says how an Inventory was taken.
type Source string

// The sources of inventories.
const (
	SourceGateway Source = "gateway" // the keys that a running node lists and did not list the time before
	SourceReturn  Source = "return"  // all keys that a returned node lists when it first reports that it votes
	SourceDisk    Source = "disk"    // all intact records on a stopped node's disk
)

// Inventory lists records of one node.
type Inventory struct {
	Interval
	Node   Hash   `json:"node"`
	Source Source `json:"source"`
	Keys   []Hash `json:"keys"`
	// ReturnedAt is a time at which the node was still away, for SourceReturn.
	ReturnedAt time.Time `json:"returned_at,omitzero"`
	// Deferred has the ranges in which the node reported that it had not copied the older records, for SourceReturn.
	Deferred []KeyRange `json:"deferred,omitempty"`
	// Final marks the node's last disk inventory.
	Final bool `json:"final,omitempty"`
	// Scan is set if the checker also searched the store's files.
	Scan *DiskScan `json:"scan,omitempty"`
}

// KeyRange is the keys from First to Last, both included.
type KeyRange struct {
	First Hash `json:"first"`
	Last  Hash `json:"last"`
}

func (r KeyRange) contains(key Hash) bool {
	return bytes.Compare(r.First[:], key[:]) <= 0 && bytes.Compare(key[:], r.Last[:]) <= 0
}

// Settlement states that the final inventories were taken after the network had converged or had used up the time that P6 allows.
type Settlement struct {
	// Interval runs from the end of the last fault to the final inventories.
	Interval
	// Members are the nodes that had neither left nor been destroyed.
	Members []Hash `json:"members"`
	// NotVoting are the members that did not vote by then.
	NotVoting []Hash `json:"not_voting,omitempty"`
}

// Incident is a failure outside the seven promises, such as a node process that exited by itself.
type Incident struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// event is one line of a history file. Exactly one field is set.
type event struct {
	Header     *Header     `json:"header,omitempty"`
	Node       *Node       `json:"node,omitempty"`
	Operation  *Operation  `json:"operation,omitempty"`
	Fault      *Fault      `json:"fault,omitempty"`
	Eviction   *Eviction   `json:"eviction,omitempty"`
	Sample     *Sample     `json:"sample,omitempty"`
	Inventory  *Inventory  `json:"inventory,omitempty"`
	Settlement *Settlement `json:"settlement,omitempty"`
	Incident   *Incident   `json:"incident,omitempty"`
	GroupAudit *GroupAudit `json:"group_audit,omitempty"`
}

// History is everything that one run recorded.
type History struct {
	Header      Header
	Nodes       []Node
	Operations  []Operation
	Faults      []Fault
	Evictions   []Eviction
	Samples     []Sample
	Inventories []Inventory
	Settlement  *Settlement
	Incidents   []Incident
	GroupAudit  *GroupAudit
}

// ReadHistory reads a history file. It ignores an incomplete last line, which a killed recorder leaves.
func ReadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history := &History{}
	decoder := json.NewDecoder(bufio.NewReader(file))
	for line := 1; ; line++ {
		var next event
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("read history %s, line %d: %w", path, line, err)
		}
		history.addEvent(next)
	}
	if history.Header.Version != historyVersion {
		return nil, fmt.Errorf("read history %s: format version %d, expected %d", path, history.Header.Version, historyVersion)
	}
	slices.SortStableFunc(history.Faults, func(a, b Fault) int { return a.Start.Compare(b.Start) })
	return history, nil
}

func (h *History) addEvent(next event) {
	switch {
	case next.Header != nil:
		h.Header = *next.Header
	case next.Node != nil:
		h.Nodes = append(h.Nodes, *next.Node)
	case next.Operation != nil:
		h.Operations = append(h.Operations, *next.Operation)
	case next.Fault != nil:
		h.Faults = append(h.Faults, *next.Fault)
	case next.Eviction != nil:
		h.Evictions = append(h.Evictions, *next.Eviction)
	case next.Sample != nil:
		h.Samples = append(h.Samples, *next.Sample)
	case next.Inventory != nil:
		h.Inventories = append(h.Inventories, *next.Inventory)
	case next.Settlement != nil:
		h.Settlement = next.Settlement
	case next.GroupAudit != nil:
		h.GroupAudit = next.GroupAudit
	case next.Incident != nil:
		h.Incidents = append(h.Incidents, *next.Incident)
	}
}

// recorder appends events to a history file. It is safe for concurrent use.
type recorder struct {
	mutex   sync.Mutex // protects all fields
	file    *os.File
	encoder *json.Encoder
	err     error
}

// createRecorder refuses to overwrite an existing file.
func createRecorder(path string, header Header) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	header.Version = historyVersion
	r := &recorder{file: file, encoder: json.NewEncoder(file)}
	r.appendEvent(event{Header: &header})
	return r, nil
}

func (r *recorder) appendEvent(next event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = r.encoder.Encode(next)
	}
}

// Close returns the first write error, since an incomplete history cannot be judged.
func (r *recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Sync(), r.file.Close())
}
