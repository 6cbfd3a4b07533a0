package cleanstop

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// The model has a subject whose panel is the members 1 to 3: a lease needs 2 of them, and so does a confirmation.
// Two such quorums share one member, so only member 1 has faults. The subject and that member run real trackers on disks
// that can be copied and restored. Every lease adds a record to the subject's disk.

var searchDepth = flag.Int("cleanstop.depth", 6, "number of actions in each history of TestEveryHistory")

const (
	subjectIndex, faultyIndex = 0, 1
	// The members from firstNewcomerIndex on are not on the first panel.
	firstNewcomerIndex, memberCount = 4, 7
)

var firstPanel = []int{1, 2, 3}

type modelDisk struct {
	// records has a bit for each process that has voted with this store.
	records uint64
	seal    *Seal
}

type modelMember struct {
	disk, backup modelDisk
	processID    uint64
	incarnation  uint64
	hasLease     bool
	tracker      Tracker
	// isUnawareOfEviction is set while the member is off the panel and does not know it.
	isUnawareOfEviction bool
	// lastLeasedID is the latest process that the member's own panel has heard, whatever its disk.
	lastLeasedID uint64
	// lacksBootMarker applies to the next start. Other restores keep the marker, as after a process on another machine.
	lacksBootMarker bool
}

type model struct {
	members       [memberCount]modelMember
	panel         []int
	lastProcessID uint64
	// votes has the records of every process of the subject.
	votes     uint64
	violation string
}

func getPosition(index int) placement.Position { return placement.Position{byte(index)} }

func (m *model) getMemberID(index int) lease.MemberID {
	return lease.MemberID{Position: getPosition(index), Incarnation: m.members[index].incarnation}
}

func digestRecords(records uint64) KeyDigest {
	if records == 0 {
		return sha256.Sum256(nil)
	}
	return sha256.Sum256(fmt.Append(nil, records))
}

// getSequence returns processID, or zero for that of a first seal.
func getSequence(processID uint64) uint64 { return processID % firstStartID }

// newModel returns a network after its first start. The founders' backups are from before it.
func newModel() *model {
	m := &model{panel: firstPanel}
	panel := []lease.MemberID{m.getMemberID(1), m.getMemberID(2), m.getMemberID(3)}
	for index := range m.members {
		if index < firstNewcomerIndex {
			m.members[index].disk.seal = new(NewFirstSeal(panel, []placement.Position{getPosition(subjectIndex)}))
			m.members[index].backup = m.members[index].disk
		}
		m.start(index)
	}
	for index := faultyIndex; index < memberCount; index++ {
		m.acquireLease(index)
	}
	m.sendHeartbeats(firstPanel...)
	return m
}

func (m *model) clone() *model {
	cloned := *m
	for index := range cloned.members {
		tracker := &cloned.members[index].tracker
		tracker.confirmers, tracker.witness.Subjects = slices.Clone(tracker.confirmers), slices.Clone(tracker.witness.Subjects)
		for subjectIndex := range tracker.witness.Subjects {
			subject := &tracker.witness.Subjects[subjectIndex]
			subject.ProcessIDs = slices.Clone(subject.ProcessIDs)
		}
	}
	return &cloned
}

// digestState is equal only for models that give the same testimonies and confirmations.
func (m *model) digestState() [sha256.Size]byte {
	state := *m
	state.lastProcessID = 0
	for index := range state.members {
		tracker := &state.members[index].tracker
		tracker.leasedRoundCount = min(tracker.leasedRoundCount, 1)
	}
	return sha256.Sum256(appendValue(make([]byte, 0, 4096), reflect.ValueOf(&state).Elem()))
}

// appendValue appends an encoding of every field of value, which must be addressable. fmt would take nine tenths of the search.
func appendValue(encoded []byte, value reflect.Value) []byte {
	switch value.Kind() {
	case reflect.Bool, reflect.Pointer, reflect.String: // The only string is violation, which ends the search.
		if value.IsZero() {
			return append(encoded, 0)
		}
		if encoded = append(encoded, 1); value.Kind() == reflect.Pointer {
			encoded = appendValue(encoded, value.Elem())
		}
	case reflect.Struct:
		for index := range value.NumField() {
			encoded = appendValue(encoded, value.Field(index))
		}
	case reflect.Array, reflect.Slice:
		if encoded = binary.AppendUvarint(encoded, uint64(value.Len())); value.Type().Elem().Kind() == reflect.Uint8 {
			return append(encoded, value.Bytes()...)
		}
		for index := range value.Len() {
			encoded = appendValue(encoded, value.Index(index))
		}
	case reflect.Int:
		encoded = binary.AppendVarint(encoded, value.Int())
	default:
		encoded = binary.AppendUvarint(encoded, value.Uint())
	}
	return encoded
}

// stopCleanly seals a member, which has run for leasedRoundCount rounds with a lease.
func (m *model) stopCleanly(index, leasedRoundCount int) {
	member := &m.members[index]
	member.tracker.leasedRoundCount = leasedRoundCount
	var panel []lease.MemberID
	for _, witnessIndex := range m.panel {
		panel = append(panel, m.getMemberID(witnessIndex))
	}
	member.disk.seal = new(member.tracker.BuildSeal(member.processID, digestRecords(member.disk.records), panel))
}

// start replaces the process of a member, as a crash does.
func (m *model) start(index int) {
	member := &m.members[index]
	m.lastProcessID++
	member.processID, member.tracker, member.hasLease = m.lastProcessID, Tracker{}, false
	if seal := member.disk.seal; seal != nil {
		member.tracker.OpenSeal(*seal, digestRecords(member.disk.records), !member.lacksBootMarker)
	}
	member.disk.seal, member.lacksBootMarker = nil, false
	m.updatePanels(index)
}

func (m *model) updatePanels(index int) {
	member := &m.members[index]
	isOnPanel := slices.Contains(m.panel, index) || member.isUnawareOfEviction
	member.tracker.UpdatePanels(len(m.panel), func(placement.Position) bool { return isOnPanel })
}

func (m *model) setPanel(panel ...int) {
	m.panel = panel
	for index := range m.members {
		m.updatePanels(index)
	}
}

// sendHeartbeats runs a round of the subject that reaches the members with indexes.
func (m *model) sendHeartbeats(indexes ...int) {
	subject, grantCount := &m.members[subjectIndex], 0
	for _, index := range indexes {
		witness := &m.members[index]
		if slices.Contains(m.panel, index) {
			grantCount++
		} else if !witness.isUnawareOfEviction {
			continue
		}
		testimony := witness.tracker.AddHeartbeat(getPosition(subjectIndex), subject.processID, subject.tracker.GetClaim(), witness.hasLease)
		subject.tracker.AddTestimony(m.getMemberID(index), testimony)
	}
	subject.hasLease = subject.hasLease || grantCount >= quorum.OverOneThird(len(m.panel))
	// A process that was not confirmed has sealed its suspicion or passed on its claim, so only the records since the claimed process matter.
	isConfirmed := subject.tracker.FinishRound(subject.hasLease)
	if isConfirmed && (m.votes&^subject.disk.records)>>getSequence(subject.tracker.GetClaim().PredecessorID) != 0 {
		m.violation = fmt.Sprintf("process %d is confirmed with the records %b, expected %b", subject.processID, subject.disk.records, m.votes)
	}
	if subject.hasLease {
		subject.disk.records, m.votes = subject.disk.records|1<<subject.processID, m.votes|1<<subject.processID
	}
}

// acquireLease runs a round of a witness. Its own panel is correct, and so refutes a claim that skips a process.
func (m *model) acquireLease(index int) {
	member := &m.members[index]
	if member.isUnawareOfEviction {
		return
	}
	if predecessorID := member.tracker.GetClaim().PredecessorID; member.tracker.IsPending() {
		testimony := TestimonyConfirms
		if getSequence(predecessorID) < member.lastLeasedID && member.lastLeasedID != member.processID {
			testimony = TestimonyRefutes
		}
		for _, id := range member.tracker.claim.Panel {
			member.tracker.AddTestimony(id, testimony)
		}
	}
	member.hasLease, member.lastLeasedID = true, member.processID
	member.tracker.FinishRound(true)
}

type modelAction struct {
	name  string
	apply func(*model)
}

func restartCleanly(index int) func(*model) { return restartAfterRounds(index, maxAwaitedRoundCount) }

// restartEarly passes on a pending claim.
func restartEarly(index int) func(*model) { return restartAfterRounds(index, 0) }

func restartAfterRounds(index, leasedRoundCount int) func(*model) {
	return func(m *model) {
		m.stopCleanly(index, leasedRoundCount)
		m.members[index].backup = m.members[index].disk
		m.start(index)
	}
}

func restoreBackup(index int) func(*model) {
	return func(m *model) {
		// A process of the witness that its own panel has never heard is outside the fault model.
		if member := &m.members[index]; index == faultyIndex {
			member.lastLeasedID = member.processID
		}
		m.members[index].disk = m.members[index].backup
		m.start(index)
	}
}

var subjectActions = []modelAction{
	{"stop the subject, back it up and start it", restartCleanly(subjectIndex)},
	{"restore the subject", restoreBackup(subjectIndex)},
	{"heartbeats to 1 and 2", func(m *model) { m.sendHeartbeats(1, 2) }},
	{"heartbeats to 1 and 3", func(m *model) { m.sendHeartbeats(1, 3) }},
	{"heartbeats to 3", func(m *model) { m.sendHeartbeats(3) }},
}

var earlyStopActions = []modelAction{
	{"stop the subject early, back it up and start it", restartEarly(subjectIndex)},
	{"stop 1 early, back it up and start it", restartEarly(faultyIndex)},
}

var faultActions = map[string][]modelAction{
	"subject": {
		{"crash the subject", func(m *model) { m.start(subjectIndex) }},
		{"stop the subject, restore only its store and start it", func(m *model) {
			m.stopCleanly(subjectIndex, maxAwaitedRoundCount)
			m.members[subjectIndex].disk.records = m.members[subjectIndex].backup.records
			m.start(subjectIndex)
		}},
	},
	"witness": {
		{"stop 1, back it up and start it", restartCleanly(faultyIndex)},
		{"restore 1", restoreBackup(faultyIndex)},
		{"crash 1", func(m *model) { m.start(faultyIndex) }},
		{"1 gets a lease", func(m *model) { m.acquireLease(faultyIndex) }},
		{"1 gets a lease before its round has ended", func(m *model) { m.members[faultyIndex].hasLease = true }},
	},
	"restarting witness": { // The shortest counterexample of its guard has 6 actions.
		{"stop 1 early, back it up and start it", restartEarly(faultyIndex)},
		{"restore 1", restoreBackup(faultyIndex)},
		{"1 gets a lease", func(m *model) { m.acquireLease(faultyIndex) }},
	},
	"snapshots": {
		{"stop 1, back it up and start it", restartCleanly(faultyIndex)},
		{"restore 1 together with its own panel", func(m *model) {
			member := &m.members[faultyIndex]
			member.disk, member.lastLeasedID, member.lacksBootMarker = member.backup, 0, true
			m.start(faultyIndex)
		}},
		{"1 gets a lease", func(m *model) { m.acquireLease(faultyIndex) }},
	},
	"panel": {
		{"4 displaces 1", func(m *model) { m.setPanel(4, 2, 3) }},
		{"4 to 6 join the panel", func(m *model) { m.setPanel(1, 2, 3, 4, 5, 6) }},
		{"the newcomers leave", func(m *model) { m.setPanel(firstPanel...) }},
		{"heartbeats to 2 and the newcomers", func(m *model) { m.sendHeartbeats(2, 4, 5, 6) }},
	},
	"eviction": {
		{"evict 1", func(m *model) {
			m.members[faultyIndex].isUnawareOfEviction, m.members[faultyIndex].hasLease = true, false
			m.setPanel(4, 2, 3)
		}},
		{"1 returns", func(m *model) {
			if member := &m.members[faultyIndex]; member.isUnawareOfEviction {
				member.isUnawareOfEviction, member.hasLease = false, true
				member.incarnation++
				m.setPanel(firstPanel...)
			}
		}},
		{"heartbeats to 2 and 4", func(m *model) { m.sendHeartbeats(2, 4) }},
	},
}

type searchNode struct {
	*model
	history []string
}

// searchHistories checks every sequence of up to depth actions, shortest first, and returns the number of distinct states.
// It starts from a running network, and from one whose subject and faulty member have just been stopped, backed up and started.
func searchHistories(t *testing.T, actions []modelAction, depth int) int {
	restarted := newModel()
	restartCleanly(subjectIndex)(restarted)
	restartCleanly(faultyIndex)(restarted)
	frontier := []searchNode{{model: newModel()}, {restarted, []string{"stop, back up and start the subject and 1"}}}
	isVisited := map[[sha256.Size]byte]bool{}
	for range depth {
		var successors []searchNode
		for _, node := range frontier {
			for _, action := range actions {
				next := searchNode{node.clone(), append(slices.Clip(node.history), action.name)}
				if action.apply(next.model); next.violation != "" {
					t.Fatalf("%s, after %q", next.violation, next.history)
				}
				if state := next.digestState(); !isVisited[state] {
					isVisited[state], successors = true, append(successors, next)
				}
			}
		}
		frontier = successors
	}
	return len(isVisited)
}

func TestEveryHistory(t *testing.T) {
	for name, actions := range faultActions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Logf("%d states", searchHistories(t, slices.Concat(subjectActions, actions), *searchDepth))
		})
		t.Run("early stops and "+name, func(t *testing.T) { // At the full depth they triple the duration.
			t.Parallel()
			t.Logf("%d states", searchHistories(t, slices.Concat(subjectActions, actions, earlyStopActions), *searchDepth-1))
		})
	}
}

func TestRestartOfEveryMemberIsConfirmed(t *testing.T) {
	m := newModel()
	for range 2 * maxProcessCount {
		for index := range firstNewcomerIndex {
			restartCleanly(index)(m)
		}
		subject := &m.members[subjectIndex].tracker
		if m.sendHeartbeats(1, 2); !subject.IsPending() {
			t.Fatal("IsPending() = false before any witness has a lease, expected true")
		}
		for _, index := range firstPanel {
			m.acquireLease(index)
		}
		if m.sendHeartbeats(1, 2); !subject.isConfirmed || m.violation != "" {
			t.Fatalf("isConfirmed = %t with the violation %q, expected true and none", subject.isConfirmed, m.violation)
		}
	}
}

func TestClaimOutlastsEarlyStops(t *testing.T) {
	for _, stopCount := range []int{1, maxIntermediateCount, maxIntermediateCount + 1} {
		m := newModel()
		subject := &m.members[subjectIndex]
		sealedID := subject.processID
		restartCleanly(subjectIndex)(m)
		for range stopCount {
			m.sendHeartbeats(1)
			restartEarly(subjectIndex)(m)
		}
		m.sendHeartbeats(1, 2)
		actual, expected := subject.tracker.isConfirmed && subject.tracker.GetClaim().PredecessorID == sealedID, stopCount <= maxIntermediateCount
		if actual != expected {
			t.Errorf("after %d early stops, the confirmation of the first claim is %t, expected %t", stopCount, actual, expected)
		}
	}
}

func TestWitnessThatMissedOneProcessConfirms(t *testing.T) {
	m := newModel()
	for _, reached := range [][]int{{1, 2}, {1, 3}} {
		restartCleanly(subjectIndex)(m)
		if m.sendHeartbeats(reached...); !m.members[subjectIndex].tracker.isConfirmed {
			t.Errorf("isConfirmed = false after heartbeats to %v, expected true", reached)
		}
	}
}

// Member 1 lies, so only member 2 can expose the restore.
func TestOneRefutationOutweighsAQuorum(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		m := newModel()
		restartCleanly(subjectIndex)(m)
		m.sendHeartbeats(1, 2)
		restoreBackup(subjectIndex)(m)
		subject := &m.members[subjectIndex]
		subject.tracker.AddTestimony(m.getMemberID(1), TestimonyConfirms)
		subject.tracker.AddTestimony(m.getMemberID(3), TestimonyConfirms)
		if isLate {
			subject.tracker.FinishRound(true)
		}
		testimony := m.members[2].tracker.AddHeartbeat(getPosition(subjectIndex), subject.processID, subject.tracker.GetClaim(), false)
		isRetracted := subject.tracker.AddTestimony(m.getMemberID(2), testimony)
		if isConfirmed := subject.tracker.FinishRound(true); isConfirmed || isRetracted != isLate {
			t.Errorf("with isLate = %t, isConfirmed = %t and isRetracted = %t, expected false and %[1]t", isLate, isConfirmed, isRetracted)
		}
	}
}

// A second process with the subject's key started before the sealed one, and outlived it.
func TestProcessThatOutlivesTheSealedOneRefutes(t *testing.T) {
	var witness Witness
	for _, processID := range []uint64{1, 2, 1} {
		witness.addHeartbeat(getPosition(subjectIndex), processID, Claim{})
	}
	if actual := witness.addHeartbeat(getPosition(subjectIndex), 3, Claim{PredecessorID: 2, EarlierID: 1}); actual != TestimonyRefutes {
		t.Errorf("the testimony is %d, expected %d", actual, TestimonyRefutes)
	}
}

// The witness has crashed since the first start of the network, and so has no first seal.
func TestAnyEarlierProcessRefutesAFirstStart(t *testing.T) {
	var witness Witness
	for index, expected := range []Testimony{TestimonyNone, TestimonyRefutes} {
		if actual := witness.addHeartbeat(getPosition(subjectIndex), uint64(index+1), Claim{PredecessorID: firstStartID}); actual != expected {
			t.Errorf("the testimony about process %d is %d, expected %d", index+1, actual, expected)
		}
	}
}
