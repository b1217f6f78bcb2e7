package catchup

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/slice"
)

// Walk follows the links of slices level by level, so that each level takes one round of requests.
type Walk struct {
	// SelectLinks returns those of links at which the walk continues. Their addresses are distinct, and new to the walk.
	SelectLinks func(ctx context.Context, links []slice.Link) ([]slice.Link, error)
	// Visit returns the header of each of addresses, or nil for a slice that is lost. addresses are sorted by location.
	Visit func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error)
}

// Closure has the slices that a Walk has met. The value is zero for a complete slice, and otherwise a lost slice that it reaches.
type Closure map[slice.Address]slice.Address

// IsComplete reports whether address reaches no lost slice.
func (c Closure) IsComplete(address slice.Address) bool { return c[address].IsZero() }

// ListLost returns the lost slices, sorted by location.
func (c Closure) ListLost() (lost []slice.Address) {
	for address, cause := range c {
		if address == cause {
			lost = append(lost, address)
		}
	}
	slices.SortFunc(lost, CompareLocations)
	return lost
}

// Run visits roots and the slices that they reach.
func (w Walk) Run(ctx context.Context, roots []slice.Link) (Closure, error) {
	closure, dependents := Closure{}, map[slice.Address][]slice.Address{}
	var lost []slice.Address
	for links := slices.Clone(roots); len(links) > 0; {
		links = slices.DeleteFunc(links, func(link slice.Link) bool {
			_, isMet := closure[link.Address]
			closure[link.Address] = slice.Address{}
			return isMet
		})
		selected, err := w.SelectLinks(ctx, links)
		if err != nil {
			return nil, err
		}
		addresses := make([]slice.Address, len(selected))
		for index, link := range selected {
			addresses[index] = link.Address
		}
		slices.SortFunc(addresses, CompareLocations)
		headers, err := w.Visit(ctx, addresses)
		if err != nil {
			return nil, err
		}
		links = nil
		for index, header := range headers {
			if header == nil {
				lost = append(lost, addresses[index])
				continue
			}
			for _, link := range header.Links {
				links, dependents[link.Address] = append(links, link), append(dependents[link.Address], addresses[index])
			}
		}
	}
	for _, address := range lost {
		for stack := []slice.Address{address}; len(stack) > 0; {
			next := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; closure.IsComplete(next) {
				closure[next], stack = address, append(stack, dependents[next]...)
			}
		}
	}
	return closure, nil
}

// CompareLocations orders addresses by pack and offset.
func CompareLocations(a, b slice.Address) int {
	return cmp.Or(slices.Compare(a.Pack[:], b.Pack[:]), cmp.Compare(a.Offset, b.Offset), slices.Compare(a.Digest[:], b.Digest[:]))
}

// maxRunSize bounds the length of a run of several slices, and so that of a range file.
const maxRunSize = 2 << 20

// Run is consecutive slices of one pack, at Index of the list that they come from.
type Run struct {
	Index     int
	Addresses []slice.Address
}

// GetLength returns the total length of the slices.
func (r Run) GetLength() int64 {
	return r.Addresses[len(r.Addresses)-1].GetEnd() - r.Addresses[0].Offset
}

// SplitRuns divides addresses, which are sorted by location, into runs. It omits those whose index isSkipped accepts.
func SplitRuns(addresses []slice.Address, isSkipped func(index int) bool) (runs []Run) {
	for index, address := range addresses {
		if isSkipped != nil && isSkipped(index) {
			continue
		}
		if len(runs) > 0 {
			last, previous := &runs[len(runs)-1], addresses[index-1]
			isAdjacent := last.Index+len(last.Addresses) == index && previous.Pack == address.Pack && previous.GetEnd() == address.Offset
			if isAdjacent && last.GetLength()+address.Length <= maxRunSize {
				last.Addresses = addresses[last.Index : index+1]
				continue
			}
		}
		runs = append(runs, Run{index, addresses[index : index+1]})
	}
	return runs
}
