package checker

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// pool tracks the nodes of a local cluster, and gives each to one fault at a time. It is safe for concurrent use.
type pool struct {
	mutex     sync.Mutex // protects all fields
	processes map[Hash]process
	// founders and notaries never change.
	founders, notaries map[Hash]bool
	// reserved nodes have a fault or are recovering from one.
	reserved map[Hash]bool
	// departed nodes have left or were destroyed.
	departed map[Hash]bool
}

func newPool(founders []process) *pool {
	p := &pool{processes: map[Hash]process{}, founders: makeSet(listPositions(founders)), reserved: map[Hash]bool{}, departed: map[Hash]bool{}}
	p.notaries = makeSet(listPositions(founders[:min(len(founders), notaryCount)]))
	for _, node := range founders {
		p.processes[node.Position] = node
	}
	return p
}

// updateProcess stores the current process of a node. A new node starts reserved.
func (p *pool) updateProcess(node process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isKnown := p.processes[node.Position]; !isKnown {
		p.reserved[node.Position] = true
	}
	p.processes[node.Position] = node
}

func (p *pool) getProcess(position Hash) (process, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	node, isKnown := p.processes[position]
	return node, isKnown
}

func (p *pool) markDeparted(position Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.departed[position] = true
}

func (p *pool) releaseNode(position Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.reserved, position)
}

// listMembers returns the nodes that have not departed, in ascending order of position.
func (p *pool) listMembers() (members []process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, position := range slices.SortedFunc(maps.Keys(p.processes), compareHashes) {
		if !p.departed[position] {
			members = append(members, p.processes[position])
		}
	}
	return members
}

// reserveNode reserves a free node. With isSpread, it refuses if that could give a close group more than 2 reserved nodes.
func (p *pool) reserveNode(position Hash, isSpread bool) (process, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reserved[position] || p.departed[position] || isSpread && p.isCrowded(position) {
		return process{}, false
	}
	p.reserved[position] = true
	return p.processes[position], true
}

// isCrowded reports whether some run of 8 adjacent nodes on a ring that includes position has 2 reserved nodes already.
// The eighth is the node that takes over when one of a group is evicted.
func (p *pool) isCrowded(position Hash) bool {
	rings := buildLayout(slices.Collect(maps.Values(p.processes))).selectNodes(func(node Hash) bool { return !p.departed[node] || p.reserved[node] })
	for _, ring := range rings {
		index, length := slices.IndexFunc(ring, func(member ringMember) bool { return member.node == position }), min(groupSize+1, len(ring))
		for first := index - length + 1; index >= 0 && first <= index; first++ {
			reservedCount := 0
			for offset := range length {
				if p.reserved[ring[(first+offset+len(ring))%len(ring)].node] {
					reservedCount++
				}
			}
			if reservedCount >= maxDownCount {
				return true
			}
		}
	}
	return false
}

// reserveNodes reserves the nodes that spec selects, or none if too few are free. "adjacent" takes the free nodes nearest to point.
func (p *pool) reserveNodes(spec FaultSpec, point Hash, random *rand.Rand) (nodes []process) {
	processes := p.listMembers()
	members := listPositions(processes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := max(spec.Count, 1)
	switch spec.Select {
	case selectAll:
		count = len(members)
	case selectAdjacent:
		members = buildLayout(processes).findNearest(point, len(members), nil)
	default:
		random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	}
	isSpread := spec.Select == "" || spec.Select == selectSpread
	for _, position := range members {
		isExcluded := spec.Select == selectFounders && !p.founders[position] || spec.Select == selectNotaries && !p.notaries[position]
		if p.reserved[position] || p.departed[position] || isExcluded || isSpread && p.isCrowded(position) {
			continue
		}
		p.reserved[position] = true
		if nodes = append(nodes, p.processes[position]); len(nodes) == count {
			return nodes
		}
	}
	for _, node := range nodes {
		delete(p.reserved, node.Position)
	}
	return nil
}

// choosePoint returns the key of spec.
func choosePoint(spec FaultSpec, random *rand.Rand) (point Hash) {
	fraction := random.Float64()
	if spec.Near != nil {
		fraction = *spec.Near
	}
	binary.BigEndian.PutUint64(point[:], uint64(math.Ldexp(fraction, 64)))
	return point
}
