package prunelog

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The test keys are on ring 0 of twoRingNetwork, at points below 0x80.
var twoRingNetwork = &identity.Network{Version: identity.SelectNetworkVersion(2), Authority: testNetwork.Authority, Hour: identity.Duration(time.Hour), RingCount: 2}

func assignRings(certificate identity.Certificate, prefixes ...uint32) identity.Certificate {
	return certificate.AssignRings(testAuthority, placement.NewRingPrefixes(prefixes))
}

func newTwoRingIntent(seed int) Intent {
	intent := newIntent(seed, draftKeyCount)
	assignGroup(&intent)
	return intent
}

func assignGroup(intent *Intent) {
	for index, member := range intent.Group {
		intent.Group[index] = assignRings(member, 0x40000000+uint32(index), 1)
	}
}

func openTwoRingLog(root string) *Log {
	fs := must(vfs.NewOS(root))
	return must(Open(sched.System{}, fs, must(quota.Open(fs, 1<<24)), testNetwork.Authority, testPruner.key, assignRings(testPruner.certificate, 0xc0000000, 0)))
}

func TestEachFileStatesAnAssignmentOncePerRun(t *testing.T) {
	root := t.TempDir()
	log := openTwoRingLog(root)
	for seed := range 6 {
		switch seed {
		case 2:
			requireNoError(t, log.StartNextFile())
		case 4:
			log = openTwoRingLog(root)
		}
		requireNoError(t, logBatch(log, newTwoRingIntent(seed)))
	}
	signature := newTwoRingIntent(0).Group[3].RingSignature
	for index, expectedCount := range []int{1, 2} {
		path := listFiles(filepath.Join(root, Directory))[index]
		report, err := Verify(t.Context(), []string{path}, VerifyOptions{Network: twoRingNetwork})
		if count := bytes.Count(must(os.ReadFile(path)), signature[:]); err != nil || count != expectedCount || report.BatchCount != int64(2*expectedCount) {
			t.Errorf("file %d states the assignment %d times, expected %d; Verify() = %+v, %v", index, count, expectedCount, report, err)
		}
	}
}

func TestVerifiersCheckRings(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		alter               func(*Intent)
		network             *identity.Network
		expectedReason      string
		expectedNoticeCount int
	}{
		{"valid", func(*Intent) {}, twoRingNetwork, "", 0},
		{"pruner nearer on the ring", func(i *Intent) { i.Group[2] = assignRings(i.Group[2], 0xc1000000, 1) }, twoRingNetwork, "", 1},
		{"network with one ring", func(*Intent) {}, testNetwork, "has ring_count 1", 0},
		{"missing assignment", func(i *Intent) { i.Group[2] = i.Group[2].WithoutRings() }, twoRingNetwork, "has the ring assignment of", 0},
		{"altered prefixes", func(i *Intent) { i.Group[2].RingPrefixes = i.Group[3].RingPrefixes }, twoRingNetwork, "ring prefixes of position", 0},
		{"another ring count", func(i *Intent) { i.Group[2] = assignRings(i.Group[2], 1, 1, 1, 1) }, twoRingNetwork, "for a ring count of 4", 0},
		{"member of another ring", func(i *Intent) { i.Group[2] = assignRings(i.Group[2], 0, 1) }, twoRingNetwork, "is not on ring 0", 0},
		{"keys on two rings", func(i *Intent) {
			i.Keys[draftKeyCount-1] = record.Key{0x80}
			setGroup(i, testPruner, testGroup)
			assignGroup(i)
		}, twoRingNetwork, "rings 0 to 1", 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			root, intent := t.TempDir(), newTwoRingIntent(0)
			testCase.alter(&intent)
			requireNoError(t, logBatch(openTwoRingLog(root), intent))
			directory, isValid := filepath.Join(root, Directory), testCase.expectedReason == ""
			report, err := Verify(t.Context(), []string{directory}, VerifyOptions{Network: testCase.network})
			if (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), testCase.expectedReason) || len(report.Notices) != testCase.expectedNoticeCount {
				t.Errorf("Verify() = %v with notices %v, expected %q and %d notices", err, report.Notices, testCase.expectedReason, testCase.expectedNoticeCount)
			}
			checkSecondVerifier(t, testCase.network, directory, isValid)
		})
	}
}
