package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func listSalvageFiles(filesystem vfs.FS) []string {
	names, err := catalog.ListDirectory(filesystem)
	panicOnError(err)
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, recovery.SalvagePrefix) || strings.HasSuffix(name, disk.TemporarySuffix)
	})
}

// measureSalvageFiles returns their allocated bytes, without calling the interceptor of filesystem.
func measureSalvageFiles(filesystem *memfs.FS) (allocatedBytes int64) {
	clone := filesystem.Clone()
	for _, name := range listSalvageFiles(clone) {
		info, err := clone.Stat(name)
		panicOnError(err)
		allocatedBytes += info.AllocatedBytes
	}
	return allocatedBytes
}

// assembleSegment returns sizeBytes that consist of what remains of the segment name, and of its salvage files.
func (f *fixture) assembleSegment(name string, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	remainder, err := vfs.ReadFile(f.fs, name)
	if copy(content, remainder); !errors.Is(err, fs.ErrNotExist) {
		f.check(err)
	}
	owner, _, _ := segment.ParseName(name)
	for _, salvageName := range listSalvageFiles(f.fs) {
		for encoded := f.readFile(salvageName); len(encoded) > 0 && strings.Contains(salvageName, fmt.Sprintf("-%016x-", owner)); {
			offset, length := binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:])
			copy(content[offset:], encoded[8:8+length])
			encoded = encoded[8+length:]
		}
	}
	return content
}

// damagedSegment is a segment without a footer, in which one byte of the header of records[0] has changed.
type damagedSegment struct {
	*fixture
	name      string
	sizeBytes int
	records   []record.Record
}

func rejectHoles(operation memfs.Operation, _ string) error {
	if operation == memfs.OperationPunchHole {
		return syscall.EOPNOTSUPP
	}
	return nil
}

func runWithDamagedSegment(t *testing.T, body func(damagedSegment)) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 200_000)
		f.putEach(records)
		f.check(f.FlushCatalog())
		f.kill()
		name := f.listSegments()[0]
		f.flipByte(name, 0)
		f.check(f.open())
		f.checkLoss("damaged header", true)
		f.AcknowledgeLosses()
		f.sleep(settleTime)
		body(damagedSegment{f, name, len(f.readFile(name)), records})
	})
}

func (d damagedSegment) checkLostData(stage string) {
	if d.t.Helper(); !bytes.Contains(d.assembleSegment(d.name, d.sizeBytes), d.records[0].Data) {
		d.t.Errorf("%s: no file has the data of the lost gap", stage)
	}
}

func TestLostGapKeepsOnlyItsOwnBytes(t *testing.T) {
	for name, interceptor := range map[string]memfs.Interceptor{"holes": nil, "no holes": rejectHoles} {
		t.Run(name, func(t *testing.T) {
			runWithDamagedSegment(t, func(d damagedSegment) {
				d.fs.SetInterceptor(interceptor)
				d.remove(d.records[3:])
				d.sleep(settleTime)
				d.checkContent(d.records[1:3])
				checkSpaceBytes := func(recordCount int64) {
					if actual, limit := measureStore(t, d.fs), recordCount*200_000+8*vfs.BlockSize; actual > limit || d.GetStats().UnreclaimedBytes > 0 {
						t.Errorf("the store allocates %d bytes, of which %d are unreclaimed, expected at most %d and 0", actual, d.GetStats().UnreclaimedBytes, limit)
					}
				}
				checkSpaceBytes(3)
				if d.remove(d.records); d.GetStats().UnreclaimedBytes == 0 {
					t.Error("UnreclaimedBytes = 0 directly after the last removal")
				}
				d.sleep(settleTime)
				checkSpaceBytes(1)
				d.restart()
				d.checkLoss("unlinked segment", false)
				if d.checkLostData("unlinked segment"); len(d.listSegments()) > 0 {
					t.Errorf("the segments %q remain, expected none", d.listSegments())
				}
			})
		})
	}
}

func TestSalvageSurvivesCrashAtEveryOperation(t *testing.T) {
	runWithDamagedSegment(t, func(d damagedSegment) {
		var snapshots []*memfs.FS
		d.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			snapshots = append(snapshots, d.fs.Clone())
			return rejectHoles(operation, name)
		})
		d.remove(d.records[3:])
		d.sleep(settleTime)
		for index, snapshot := range snapshots {
			d.kill()
			d.fs = snapshot
			d.fs.SetInterceptor(rejectHoles)
			d.restart()
			stage := fmt.Sprint("crash at operation ", index)
			if d.checkLoss(stage, false); d.countReadable(d.records[1:3]) != 2 {
				t.Errorf("%s: a live record is unreadable", stage)
			}
			d.remove(d.records)
			d.sleep(settleTime)
			if d.checkLostData(stage); len(d.listSegments()) > 0 || len(listSalvageFiles(d.fs)) != 1 {
				t.Errorf("%s: the files are %q and %q, expected no segment and one salvage file", stage, d.listSegments(), listSalvageFiles(d.fs))
			}
		}
	})
}

func TestFailedSalvageKeepsTheSegmentAndIsRetried(t *testing.T) {
	for name, setFault := range map[string]func(d damagedSegment, isActive bool){
		"read error": func(d damagedSegment, isActive bool) {
			d.fs.SetBlockUnreadable(d.name, 100_000, isActive)
			d.fs.DropPageCache()
		},
		"no room": func(d damagedSegment, isActive bool) {
			if d.fs.SetLimit(math.MaxInt64); isActive {
				d.fs.SetLimit(d.fs.GetAllocatedBytes() + 100_000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDamagedSegment(t, func(d damagedSegment) {
				d.fs.SetInterceptor(rejectHoles)
				setFault(d, true)
				d.remove(d.records)
				d.sleep(time.Minute)
				if stats := d.GetStats(); len(d.listSegments()) != 1 || stats.UnreclaimedBytes > 0 || stats.Failure != nil {
					t.Errorf("the segments are %q and stats = %+v, expected one, nothing unreclaimed and no failure", d.listSegments(), stats)
				}
				setFault(d, false)
				d.sleep(2 * time.Minute)
				if d.checkLostData("after the fault"); len(d.listSegments()) > 0 {
					t.Errorf("the segments %q remain, expected none", d.listSegments())
				}
			})
		})
	}
}

func TestTornTailOfVersion1IsFreed(t *testing.T) {
	for name, isDamaged := range map[string]bool{"torn entry": false, "damaged entry": true} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records, owner := f.loadVersion1(), segment.Salt(1)
				var content []byte
				for _, stored := range makeEqualRecords(2, 2, 10_000) {
					content, records = append(owner.AppendEntryHeader(content, uint32(len(content)), stored), stored.Data...), append(records, stored)
				}
				if content[len(content)-1] ^= 1; !isDamaged {
					content = content[:len(content)-1000]
				}
				f.check(vfs.ReplaceFile(f.fs, segment.FormatName(owner, segment.KindArrival), content))
				f.check(f.open())
				f.checkLoss("upgrade", isDamaged)
				f.checkContent(records[:len(records)-1])
				f.remove(records)
				f.sleep(settleTime)
				if names := listSalvageFiles(f.fs); len(f.listSegments()) > 0 || len(names) > 0 != isDamaged {
					t.Errorf("the files %q and %q remain, expected no segment, and a salvage file: %t", f.listSegments(), names, isDamaged)
				}
			})
		})
	}
}

// checkResumption damages segments, hides some of that behind read errors, runs the store, and then restores only the damaged bytes.
func (r *restorationRun) checkResumption() {
	r.fs.SetInterceptor(r.interceptOperation)
	for range 1 + r.random.IntN(3) {
		r.addRecords()
		r.sleep(time.Duration(r.random.IntN(2)) * settleTime)
		r.removeRecords()
		r.sleep(time.Duration(r.random.IntN(2)) * settleTime)
	}
	r.check(r.FlushCatalog())
	r.stopStore()
	r.fs.SetInterceptor(nil)
	var damages []fileDamage
	for _, name := range r.listSegments() {
		size := int64(len(r.readFile(name)))
		if size == 0 || r.random.IntN(3) == 0 {
			continue
		}
		start := r.random.Int64N(size)
		if r.random.IntN(2) == 0 { // The previous process knows the boundaries of the entries.
			r.catalog.ScanIndex(record.FullRange, func(entry *segment.Entry) bool {
				if r.catalog.GetSegment(entry.Segment).Name == name {
					start = int64(entry.Offset)
				}
				return r.random.IntN(10) > 0
			})
		}
		damages = append(damages, r.applyDamage(fileDamage{kind: damageKind(r.random.IntN(int(damageMissingFile))), name: name, start: start, end: start + 1 + r.random.Int64N(size-start)}))
	}
	for range 1 + r.random.IntN(3) {
		var failingNames []string
		for _, damage := range damages {
			if draw := r.random.IntN(4); draw == 0 {
				r.unopenableNames = append(r.unopenableNames, damage.name)
			} else if draw == 1 {
				failingNames = append(failingNames, damage.name)
			}
		}
		r.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationRead && slices.Contains(failingNames, name) && r.random.IntN(4) > 0 {
				return syscall.EIO
			}
			return r.interceptOperation(operation, name)
		})
		r.runDamagedStore()
		r.unopenableNames = nil
	}
	r.fs.SetInterceptor(r.interceptOperation)
	for _, damage := range damages {
		size := len(damage.original)
		if info, err := r.fs.Stat(damage.name); err == nil && damage.kind == damageTruncation && info.Size > damage.start {
			damage.start = min(info.Size, damage.end) // A resumed copy only appends.
		}
		content := r.assembleSegment(damage.name, size)
		copy(content[damage.start:], damage.original[damage.start:damage.end])
		r.check(vfs.ReplaceFile(r.fs, damage.name, content))
	}
	for start := range 2 {
		// Without holes, a compaction can cut off the footer that lists a damaged copy.
		hadDamagedCopy := r.GetStats().DamagedCount > 0
		if r.check(r.open()); start > 0 && !hadDamagedCopy {
			r.checkLoss("second start", false)
		}
		r.AcknowledgeLosses()
		r.sleep(settleTime)
		if count := r.countReadable(r.required); count != len(r.required) {
			r.t.Errorf("start %d after the resumption: %d records are readable, expected %d", start, count, len(r.required))
		}
		r.stopStore()
	}
	r.check(r.open())
	r.check(r.Remove(r.listAllKeys()).Commit())
	if r.sleep(settleTime); len(r.listSegments()) > 0 {
		r.t.Errorf("the segments %q remain after the last removal, expected none", r.listSegments())
	}
}

func (f *fixture) listAllKeys() []record.Key {
	keys, _ := record.TakeBatch(f.AppendEntries(nil, record.FullRange, math.MaxInt32), math.MaxInt32)
	return keys
}

func TestResumedCopiesKeepEveryRecordAndNoSegment(t *testing.T) {
	const seedsPerModelSeed = 5
	for offset := range uint64(seedsPerModelSeed * *seedCount) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			options := Options{ArrivalOrder: random.IntN(3) == 0, SegmentBytes: minSegmentBytes << random.IntN(8)}
			runWithStore(t, options, testCapacityBytes, func(f *fixture) {
				(&restorationRun{fixture: f, random: random, isPunchUnsupported: random.IntN(3) == 0}).checkResumption()
			})
		})
	}
}

func TestUnreadableGapFailsTheScan(t *testing.T) {
	runWithDamagedSegment(t, func(d damagedSegment) {
		d.fs.SetBlockUnreadable(d.name, 100_000, true)
		d.fs.DropPageCache()
		if err := d.recovery.CheckLostData(d.catalog.GetSegments()[0]); !errors.Is(err, recovery.ErrUnreadableGap) {
			t.Errorf("the scan returned %v, expected %v", err, recovery.ErrUnreadableGap)
		}
	})
}
