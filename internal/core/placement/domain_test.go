package placement

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var domainMemberCount = flag.Int("domain-members", 0, "print how well this many members keep the rule for failure domains")

// admitResidents adds one member for each of domains.
func admitResidents(random *rand.Rand, ringCount int, residents []Resident, domains []string) []Resident {
	layout := NewLayout(ringCount, residents, GapShare{})
	for _, domain := range domains {
		newcomer := Newcomer{PublicKey: drawKey(random, 0), Domain: domain, RingCount: ringCount}
		var resident Resident
		if ringCount == 1 {
			resident = layout.PlaceNewcomer(newcomer)
		} else { // The identity has no effect on groups, and its choice would take most of the time.
			resident = Resident{Position: newcomer.PublicKey, Domain: domain}
			resident.Prefixes = layout.planner.choosePrefixes(resident.Position, ringCount, layout.prepareChoice(domain))
		}
		layout.AddResident(resident)
		residents = append(residents, resident)
	}
	return residents
}

// dealDomains returns count names of domainCount domains, in turn.
func dealDomains(count, domainCount int) []string {
	domains := make([]string, count)
	for index := range domains {
		domains[index] = fmt.Sprint(index % domainCount)
	}
	return domains
}

// measureDomains returns the share of keys by the most members that one domain has in their group, and the highest
// share of a member relative to the mean.
func measureDomains(residents []Resident) (shares [quorum.GroupSize + 1]float64, fullestRatio float64) {
	holders, domains, loads := make([]Holder, len(residents)), map[Position]string{}, map[Position]float64{}
	for index, resident := range residents {
		holders[index], domains[resident.Position] = Holder{Position: resident.Position, Prefixes: resident.Prefixes}, resident.Domain
	}
	for cell := range NewRings(residents[0].Prefixes.GetRingCount(), holders).SplitCells(record.RangeSet{record.FullRange}) {
		share := float64(toUint256(cell.Range.Last).subtract(toUint256(cell.Range.First)).w3) / (1 << 64)
		counts, maxCount := map[string]int{}, 0
		for _, position := range cell.Group {
			counts[domains[position]]++
			maxCount, loads[position] = max(maxCount, counts[domains[position]]), loads[position]+share
			fullestRatio = max(fullestRatio, loads[position]*float64(len(residents))/quorum.GroupSize)
		}
		shares[maxCount] += share
	}
	return shares, fullestRatio
}

func sumShares(shares []float64) (total float64) {
	for _, share := range shares {
		total += share
	}
	return total
}

// drawSurvivors shuffles residents, and splits off the share that departs.
func drawSurvivors(random *rand.Rand, residents []Resident, departedShare float64) (survivors, departed []Resident) {
	residents = slices.Clone(residents)
	random.Shuffle(len(residents), func(a, b int) { residents[a], residents[b] = residents[b], residents[a] })
	count := int(departedShare * float64(len(residents)))
	return residents[count:], residents[:count]
}

func listDomains(residents []Resident) (domains []string) {
	for _, resident := range residents {
		domains = append(domains, resident.Domain)
	}
	return domains
}

func TestCompareDomainCounts(t *testing.T) {
	if *domainMemberCount == 0 {
		t.Skip("needs -domain-members")
	}
	const ringCount = 2
	for _, domainCount := range []int{4, 5, 10, 100} {
		t.Run(fmt.Sprint(domainCount, " domains"), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(domainCount)))
			logShares := func(stage string, residents []Resident) {
				shares, fullestRatio := measureDomains(residents)
				survivors, _ := drawSurvivors(random, residents, 0.08)
				evicted, _ := measureDomains(survivors)
				t.Logf("%3d domains, %-8s fullest %.2f, over 2 in %.4f%% of keys; with 8%% evicted, over 2 in %.4f%% and over 4 in %.5f%%",
					domainCount, stage, fullestRatio, 100*sumShares(shares[3:]), 100*sumShares(evicted[3:]), 100*sumShares(evicted[5:]))
			}
			domains := dealDomains(*domainMemberCount, domainCount)
			random.Shuffle(len(domains), func(a, b int) { domains[a], domains[b] = domains[b], domains[a] })
			residents := admitResidents(random, ringCount, nil, domains)
			logShares("grown:", residents)
			for range 50 {
				survivors, departed := drawSurvivors(random, residents, 0.02)
				domains = listDomains(departed)
				random.Shuffle(len(domains), func(a, b int) { domains[a], domains[b] = domains[b], domains[a] })
				residents = admitResidents(random, ringCount, survivors, domains)
			}
			logShares("churned:", residents)
		})
	}
}

func TestFoundersKeepDomainsApart(t *testing.T) {
	for _, ringCount := range []int{1, 4} {
		for domainCount := MinDomainCount; domainCount <= 8; domainCount++ {
			for count := quorum.GroupSize; count <= 30; count++ {
				largestCount := (count + domainCount - 1) / domainCount
				shares, _ := measureDomains(SpreadFounders(dealDomains(count, domainCount), ringCount))
				if largestCount*quorum.GroupSize <= MaxDomainMemberCount*count && sumShares(shares[3:]) > 0 {
					t.Errorf("%d founders in %d domains on %d rings: shares are %v, expected none above 2", count, domainCount, ringCount, shares)
				}
			}
		}
	}
}

func TestNewcomersKeepDomainsApartWithAMargin(t *testing.T) {
	for _, ringCount := range []int{1, 4} {
		random, domains := rand.New(rand.NewPCG(1, 1)), dealDomains(600, 10)
		random.Shuffle(len(domains[20:]), func(a, b int) { domains[20+a], domains[20+b] = domains[20+b], domains[20+a] })
		residents := admitResidents(random, ringCount, SpreadFounders(domains[:20], ringCount), domains[20:])
		shares, fullestRatio := measureDomains(residents)
		survivors, _ := drawSurvivors(random, residents, 0.08)
		evicted, _ := measureDomains(survivors)
		if sumShares(shares[3:]) > 0 || sumShares(evicted[3:]) > 0.001 || fullestRatio > 1.5 {
			t.Errorf("%d rings: shares are %v, and %v after evictions, and fullestRatio is %.2f", ringCount, shares, evicted, fullestRatio)
		}
	}
}

func TestNewcomersRepairBrokenSpans(t *testing.T) {
	for _, ringCount := range []int{1, 2} {
		founders := SpreadFounders(dealDomains(200, 200), ringCount)
		slices.SortFunc(founders, func(a, b Resident) int { // By the first ring.
			return cmp.Or(cmp.Compare(a.Prefixes, b.Prefixes), a.Position.Compare(b.Position))
		})
		for _, rank := range []int{198, 1, 3} {
			founders[rank].Domain = "broken"
		}
		before, _ := measureDomains(founders)
		after, _ := measureDomains(admitResidents(rand.New(rand.NewPCG(1, 1)), ringCount, founders, []string{"new", "newer"}))
		if sumShares(before[3:]) == 0 || sumShares(after[3:]) > 0 {
			t.Errorf("%d rings: shares are %v and then %v, expected some above 2 and then none", ringCount, before, after)
		}
	}
}

func TestBreaksDomainRuleAgreesWithGroups(t *testing.T) {
	for _, ringCount := range []int{1, 4} {
		random, outcomes := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
		for count := quorum.GroupSize; count < 60; count++ {
			founders := SpreadFounders(dealDomains(count, 8), ringCount)
			layout := NewLayout(ringCount, founders, GapShare{})
			resident := layout.PlaceNewcomer(Newcomer{Domain: "0", RingCount: ringCount, Position: new(Position(drawKey(random, 0)))})
			if count%2 == 0 { // A twin makes most spans too short.
				second := resident
				second.Position[31]++
				layout.AddResident(second)
				founders = append(founders, second)
			}
			shares, _ := measureDomains(append(founders, resident))
			expected := sumShares(shares[3:]) > 0
			if outcomes[expected]++; layout.BreaksDomainRule(resident) != expected {
				t.Errorf("%d founders on %d rings: BreaksDomainRule differs from the shares %v", count, ringCount, shares)
			}
		}
		if len(outcomes) < 2 {
			t.Errorf("outcomes are %v, expected both", outcomes)
		}
	}
}
