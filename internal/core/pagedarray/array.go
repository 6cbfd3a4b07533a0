// Package pagedarray has an immutable array whose versions share their unchanged pages.
package pagedarray

import (
	"iter"
	"slices"
)

const pageLength = 128

// Array is unbounded, and every element that was never set is zero. It is immutable, and its zero value is ready to use.
type Array[Element any] struct {
	pages []*[pageLength]Element
}

func (a Array[Element]) getPage(pageIndex int) *[pageLength]Element {
	if pageIndex < len(a.pages) {
		return a.pages[pageIndex]
	}
	return nil
}

// Get returns the element at index, which is not negative.
func (a Array[Element]) Get(index int) (element Element) {
	if page := a.getPage(int(uint(index) / pageLength)); page != nil {
		return page[uint(index)%pageLength]
	}
	return element
}

// WalkUnshared yields, in ascending order, a superset of the indexes at which a and other differ.
func (a Array[Element]) WalkUnshared(other Array[Element]) iter.Seq[int] {
	return func(yield func(int) bool) {
		for pageIndex := range max(len(a.pages), len(other.pages)) {
			if a.getPage(pageIndex) == other.getPage(pageIndex) {
				continue
			}
			for offset := range pageLength {
				if !yield(pageIndex*pageLength + offset) {
					return
				}
			}
		}
	}
}

// Editor makes the next version of an Array, and copies each page that it changes once. It must not be copied after a Set.
type Editor[Element any] struct {
	current, frozen Array[Element]
	isChanged       bool
}

// Edit returns an editor with the elements of a.
func (a Array[Element]) Edit() Editor[Element] { return Editor[Element]{current: a, frozen: a} }

// Get returns the element at index.
func (e *Editor[Element]) Get(index int) Element { return e.current.Get(index) }

// Set changes no Array that Edit has received or Freeze has returned.
func (e *Editor[Element]) Set(index int, element Element) {
	if !e.isChanged {
		e.current.pages, e.isChanged = slices.Clone(e.current.pages), true
	}
	pageIndex := index / pageLength
	for len(e.current.pages) <= pageIndex {
		e.current.pages = append(e.current.pages, nil)
	}
	page := e.current.pages[pageIndex]
	if page == nil {
		page = new([pageLength]Element)
	} else if page == e.frozen.getPage(pageIndex) {
		page = new(*page)
	}
	e.current.pages[pageIndex], page[index%pageLength] = page, element
}

// Freeze returns the current elements. The editor stays usable.
func (e *Editor[Element]) Freeze() Array[Element] {
	e.frozen, e.isChanged = e.current, false
	return e.frozen
}

// Peek returns the current elements without ending the editor's ownership of their pages. The result is valid until the next Set.
func (e *Editor[Element]) Peek() Array[Element] { return e.current }
