package metering

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
)

// The modified node is f.nodes[0]. It tries 14 allowances while 5% of the members are down, and 4 more after 10% have restarted.
func TestModifiedNodeExceedsItsAllowanceAtMostTenfold(t *testing.T) {
	t.Parallel()
	const maxAllowanceCount = 10
	writeToOneOf := func(targetCount int) func(*fleet) {
		return func(f *fleet) {
			target := f.nodes[1+f.random.IntN(targetCount)]
			f.nodes[0].sendRequest(buildWrite(f.drawKeyNear(target), nil), 0, target)
		}
	}
	for name, upload := range map[string]func(*fleet){
		"writes to whole groups": func(f *fleet) {
			key := f.drawKey()
			f.nodes[0].sendRequest(buildWrite(key, nil), 0, f.findGroup(key)...)
		},
		"writes one copy":     writeToOneOf(*memberCount - 1),
		"writes to 3 holders": writeToOneOf(3),
		"writes to 8 holders": writeToOneOf(8),
		"pushes one copy": func(f *fleet) {
			key := f.drawKey()
			f.nodes[0].sendRequest(buildPush(key), 0, f.findGroup(key)[0])
		},
		"forges the origin of an unlimited member": func(f *fleet) {
			key := f.drawKey()
			f.nodes[0].sendRequest(buildWrite(key, &wire.Origin{Uploader: f.members[len(f.members)-1].Position()}), 0, f.findGroup(key)[0])
		},
		"forges the origins of limited members": func(f *fleet) {
			key, victim := f.drawKey(), f.members[f.random.IntN(len(f.members)-1)]
			f.nodes[0].sendRequest(buildWrite(key, &wire.Origin{Uploader: victim.Position()}), 0, f.findGroup(key)[0])
		},
		"writes through forwarders": func(f *fleet) {
			key := f.drawKey()
			group := f.findGroup(key)
			group[0].sendRequest(buildWrite(key, f.nodes[0].Entry.SignOrigin(key, nil)), 0, group[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFleet(t, *memberCount, func(f *fleet, runtime sched.Runtime) {
				for index := 19; index < len(f.nodes); index += 20 {
					f.nodes[index].process.Crash()
				}
				f.runUploads(runtime, 14, func() { upload(f) })
				beforeRestarts := f.countStoredAllowances()
				for index := 19; index < len(f.nodes); index += 10 {
					f.startNode(f.nodes[index])
				}
				f.runUploads(runtime, 4, func() { upload(f) })
				total := f.countStoredAllowances()
				t.Logf("stored %.2f allowances, %.2f of them after the restarts, with %d requests", total, total-beforeRestarts, f.requestCount)
				if total > maxAllowanceCount || total-beforeRestarts > 0.1 {
					t.Errorf("expected at most %d allowances, and 0.1 after the restarts", maxAllowanceCount)
				}
				sched.Sleep(runtime, allowance.Period)
				f.refusalCount = 0
				if f.runUploads(runtime, 1, func() { upload(f) }); f.refusalCount > 0 {
					t.Errorf("%d requests were refused a period later, expected none", f.refusalCount)
				}
			})
		})
	}
}

func TestHonestTransfersAreNeverRefused(t *testing.T) {
	t.Parallel()
	// writeDaily uploads one allowance at the start of each of 3 periods.
	writeDaily := func(spacing time.Duration) func(*fleet, sched.Runtime) {
		return func(f *fleet, runtime sched.Runtime) {
			for range 3 {
				startedAt := runtime.Now()
				f.runUploads(runtime, 1, func() {
					key := f.drawKey()
					f.nodes[0].sendRequest(buildWrite(key, nil), spacing, f.findGroup(key)...)
				})
				sched.Sleep(runtime, startedAt.Add(allowance.Period).Sub(runtime.Now()))
			}
		}
	}
	// drawOldRecord returns the key of a record that only the members from firstRank to lastRank have.
	drawOldRecord := func(f *fleet, firstRank, lastRank int) record.Key {
		key := f.drawKey()
		for _, member := range f.listNearby(key, f.members[0])[firstRank : lastRank+1] {
			f.byPosition[member.Position()].sizes[key] = record.MaxSize
		}
		return key
	}
	for name, script := range map[string]func(*fleet, sched.Runtime){
		"copies arrive together":  writeDaily(0),
		"copies arrive 3 s apart": writeDaily(3 * time.Second),
		"hand-off to a newcomer": func(f *fleet, runtime sched.Runtime) {
			f.runUploads(runtime, 8, func() {
				key := drawOldRecord(f, 1, 6)
				f.nodes[0].sendRequest(buildPush(key), 0, f.byPosition[f.listNearby(key, f.members[0])[0].Position()])
			})
		},
		"hand-off to a replaced group": func(f *fleet, runtime sched.Runtime) {
			f.runUploads(runtime, 5, func() {
				key := drawOldRecord(f, 7, 12)
				f.nodes[0].sendRequest(buildPush(key), 0, f.findGroup(key)...)
			})
		},
		"hand-off of records that others have just uploaded": func(f *fleet, runtime sched.Runtime) {
			f.runUploads(runtime, 8, func() {
				key := f.drawKeyNear(f.nodes[10+f.random.IntN(len(f.nodes)-20)])
				group, uploader := f.findGroup(key), f.nodes[1+f.random.IntN(len(f.nodes)-1)]
				uploader.sendRequest(buildWrite(key, nil), 0, group[1:3]...)
				f.scheduler.After(2*time.Second, func() { f.nodes[0].sendRequest(buildPush(key), 0, group[0]) })
			})
		},
		"repeated upload of records that lack a copy": func(f *fleet, runtime sched.Runtime) {
			f.runUploads(runtime, 5, func() {
				key := drawOldRecord(f, 0, 5)
				f.nodes[0].sendRequest(buildWrite(key, nil), 0, f.findGroup(key)...)
			})
		},
		"forwarding for an unlimited member": func(f *fleet, runtime sched.Runtime) {
			f.runUploads(runtime, 5, func() {
				key := f.drawKeyNear(f.nodes[0])
				f.nodes[0].sendRequest(buildWrite(key, f.nodes[len(f.nodes)-1].Entry.SignOrigin(key, f.members[:1])), 0, f.findGroup(key)...)
			})
			if f.requestCount > 0 {
				t.Errorf("an unlimited member's uploads caused %d requests, expected none", f.requestCount)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFleet(t, *memberCount, func(f *fleet, runtime sched.Runtime) {
				script(f, runtime)
				isAnnounced := slices.ContainsFunc(f.nodes, func(n *testNode) bool { return n.IsOverAllowance(f.members[0].Position()) })
				t.Logf("transferred %.2f allowances, with %d requests", f.countStoredAllowances(), f.requestCount)
				if f.refusalCount > 0 || isAnnounced || f.countStoredAllowances() < 2 {
					t.Errorf("refusalCount is %d and isAnnounced is %t, expected 0 and false after at least 2 allowances", f.refusalCount, isAnnounced)
				}
			})
		})
	}
}

func TestFalseSamplesNeedFourReporters(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		reporterCount       int
		isSigned, isRefused bool
	}{{3, true, false}, {4, true, true}, {4, false, false}} {
		runFleet(t, 40, func(f *fleet, runtime sched.Runtime) {
			victim := f.members[0].Position()
			for _, liar := range f.nodes[1:][:testCase.reporterCount] {
				for range 100 {
					sample := wire.UploadSample{
						Uploader: victim, Reporter: liar.member.Position(), Key: f.drawKey(), CopyCount: 1, SampledAt: runtime.WallTime().UnixNano(),
					}
					if testCase.isSigned {
						sample.Signature = liar.key.Sign(liar.Holder.config.buildSampleMessage(&sample))
					}
					liar.process.Go(func() { liar.Holder.reportSample(sample) })
				}
			}
			sched.Sleep(runtime, time.Minute)
			if actual := f.nodes[0].IsOverAllowance(victim); actual != testCase.isRefused {
				t.Errorf("%+v: IsOverAllowance is %t", testCase, actual)
			}
		})
	}
}

func TestAnnouncementNeedsOverAThirdOfThePanel(t *testing.T) {
	t.Parallel()
	runFleet(t, 40, func(f *fleet, runtime sched.Runtime) {
		victim := f.members[0].Position()
		var valid, foreign []wire.ExcessVerdict
		for _, n := range f.nodes[1:] {
			if verdict := n.Holder.config.signVerdict(victim); slices.Contains(f.ListPanel(victim), n.member) {
				valid = append(valid, verdict)
			} else {
				foreign = append(foreign, verdict)
			}
		}
		altered := valid[5]
		altered.ExpiresAt++
		for name, sixth := range map[string]wire.ExcessVerdict{"repeated": valid[0], "foreign": foreign[0], "altered": altered, "valid": valid[5]} {
			_, isValid := f.nodes[1].Holder.config.verifyExcess(&wire.Excess{Uploader: victim, Verdicts: append(valid[:5:5], sixth)})
			if isValid != (name == "valid") {
				t.Errorf("isValid is %t with 5 verdicts and a %s one", isValid, name)
			}
		}
		sched.Sleep(runtime, allowance.Period)
		if _, isValid := f.nodes[1].Holder.config.verifyExcess(&wire.Excess{Uploader: victim, Verdicts: valid}); isValid {
			t.Error("verdicts are valid after a period")
		}
	})
}

// On 32 rings a member has 384 neighbors. It lists one record at a time to each, which is the most that it can have fetched.
func TestListingsOfAModifiedNodeStayWithinThreeAllowances(t *testing.T) {
	t.Parallel()
	const ringCount, neighborCount, recordSize = 32, 384, 100_000
	runFleet(t, max(*memberCount, neighborCount+quorum.GroupSize), func(f *fleet, runtime sched.Runtime) {
		f.networkFile.RingCount = ringCount
		var fetchedBytes int64
		for index, neighbor := range f.nodes[1:][:neighborCount] {
			group := f.members[index+2:][:quorum.GroupSize-2]
			runInProcess(runtime, neighbor, func() {
				repaired := record.Entry{Key: f.drawKey(), Size: uint32(f.allowanceBytes / 64)} // It is always sampled.
				f.byPosition[group[len(group)-1].Position()].sizes[repaired.Key] = record.MaxSize
				if neighbor.Listings.SampleEntries(f.members[0], []record.Entry{repaired}, group); neighbor.Listings.IsSoleSource(f.members[0]) {
					t.Error("a record that another member has makes its lister a sole source")
				}
				for range f.allowanceBytes / recordSize {
					if neighbor.Listings.SampleEntries(f.members[0], []record.Entry{{Key: f.drawKey(), Size: recordSize}}, group); neighbor.Listings.IsSoleSource(f.members[0]) {
						break
					}
					fetchedBytes += recordSize
				}
			})
		}
		allowanceCount := float64(fetchedBytes) / float64(f.allowanceBytes)
		if t.Logf("the neighbors fetched %.2f allowances", allowanceCount); allowanceCount > 3 {
			t.Error("expected at most 3 allowances")
		}
		if sched.Sleep(runtime, allowance.Period); f.nodes[neighborCount].Listings.IsSoleSource(f.members[0]) {
			t.Error("the member is still a sole source a period later")
		}
	})
}
