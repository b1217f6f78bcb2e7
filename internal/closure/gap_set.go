package closure

import "github.com/cuvela/bkv/internal/object"

// gapSet indexes gaps by their objects. Several commits may need one object, and a delta may satisfy only some of them.
type gapSet struct {
	gaps []Gap
	// lastPositions and previousPositions form a linked list of the gaps of each object. A position is an index plus 1.
	lastPositions     map[object.Hash]int
	previousPositions []int
	isRemoved         []bool
	// count is the number of gaps that remain.
	count int
}

func newGapSet(gaps []Gap) *gapSet {
	count := len(gaps)
	set := &gapSet{gaps, make(map[object.Hash]int, count), make([]int, count), make([]bool, count), count}
	for index, gap := range gaps {
		set.previousPositions[index] = set.lastPositions[gap.Hash]
		set.lastPositions[gap.Hash] = index + 1
	}
	return set
}

// removeSatisfied removes the gaps of the object of entry whose commits inherit its base, if it has one.
func (s *gapSet) removeSatisfied(entry Entry) {
	for index := s.lastPositions[entry.Hash] - 1; index >= 0; index = s.previousPositions[index] - 1 {
		if !s.isRemoved[index] && s.gaps[index].replaced.PermitsBase(entry.Base) {
			s.isRemoved[index] = true
			s.count--
		}
	}
}

func (s *gapSet) listRemaining() (remaining []Gap) {
	for index, gap := range s.gaps {
		if !s.isRemoved[index] {
			remaining = append(remaining, gap)
		}
	}
	return remaining
}
