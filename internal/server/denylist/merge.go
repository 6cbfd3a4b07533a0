package denylist

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// mergeDenials returns a list of the denying rules of sources, except those that one of retained has. A source may be nil.
func mergeDenials(sources, retained []*List) *List {
	merged := newList()
	for _, source := range sources {
		if source == nil {
			continue
		}
		copyDenials(merged, source, retained, func(l *List) map[record.Key]decision { return l.keyRules })
		copyDenials(merged, source, retained, func(l *List) map[record.Key]decision { return l.legacyRules })
		copyDenials(merged, source, retained, func(l *List) map[string]decision { return l.hashedRules })
		for _, function := range source.hashFunctions {
			if !slices.Contains(merged.hashFunctions, function) {
				merged.hashFunctions = append(merged.hashFunctions, function)
			}
		}
		for key, rules := range source.pathRules {
			isKnown := map[pathPattern]bool{}
			for _, list := range append([]*List{merged}, retained...) {
				for _, rule := range list.pathRules[key] {
					isKnown[rule.pathPattern] = isKnown[rule.pathPattern] || rule.isDenied
				}
			}
			for _, rule := range rules {
				if rule.isDenied && !isKnown[rule.pathPattern] {
					merged.pathRules[key] = append(merged.pathRules[key], rule)
				}
			}
		}
	}
	return merged
}

func copyDenials[Subject comparable](destination, source *List, retained []*List, getRules func(*List) map[Subject]decision) {
	for subject, effect := range getRules(source) {
		if effect.isDenied && !slices.ContainsFunc(retained, func(list *List) bool { return getRules(list)[subject].isDenied }) {
			getRules(destination)[subject] = effect
		}
	}
}
