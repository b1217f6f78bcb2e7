package rules

// editSearch finds a shortest edit script by searching from both ends of an area, and splitting the area
// where the two searches meet.
type editSearch struct {
	oldIDs, newIDs    []int32
	forward, backward frontier
	stepCount         int
	edits             []hunk
}

// frontier is the state of a search from one corner of an area. A path that has consumed x old and y new
// elements is on diagonal x-y.
type frontier struct {
	// reach holds the largest x on each diagonal. Diagonal 0 is in its middle.
	reach []int
	// The paths with the current number of edits end on every second diagonal from low to high.
	low, high int
	// direction is 1 or -1, and oldOrigin and newOrigin are the indexes of the first elements to consume.
	direction, oldOrigin, newOrigin int
}

func newEditSearch(oldIDs, newIDs []int32) *editSearch {
	diagonalCount := 2*min(len(oldIDs)+len(newIDs), maxSearchDepth) + 1
	return &editSearch{
		oldIDs: oldIDs, newIDs: newIDs,
		forward:  frontier{reach: make([]int, diagonalCount), direction: 1},
		backward: frontier{reach: make([]int, diagonalCount), direction: -1},
	}
}

func (f *frontier) getReach(diagonal int) int { return f.reach[len(f.reach)/2+diagonal] }

func (f *frontier) restartAt(oldOrigin, newOrigin int) {
	f.oldOrigin, f.newOrigin = oldOrigin, newOrigin
	f.low, f.high = 0, 0
	f.reach[len(f.reach)/2] = 0
}

// getSplit returns the indexes at which the path on diagonal divides area.
func (f *frontier) getSplit(diagonal int, area hunk) (oldIndex, newIndex int) {
	x := f.getReach(diagonal)
	if f.direction > 0 {
		return area.oldStart + x, area.newStart + x - diagonal
	}
	return area.oldEnd - x, area.newEnd - x + diagonal
}

// findFurthest returns the diagonal whose path has consumed the most elements, and their number.
func (f *frontier) findFurthest() (furthest, elementCount int) {
	for diagonal := f.low; diagonal <= f.high; diagonal += 2 {
		if count := 2*f.getReach(diagonal) - diagonal; count > elementCount {
			furthest, elementCount = diagonal, count
		}
	}
	return furthest, elementCount
}

// findEdits appends the edits within area to s.edits.
func (s *editSearch) findEdits(area hunk) error {
	area = trimCommonEnds(s.oldIDs, s.newIDs, area)
	if area.getOldCount() == 0 || area.getNewCount() == 0 {
		s.edits = append(s.edits, area)
		return nil
	}
	oldIndex, newIndex := s.findSplit(area)
	if s.stepCount > maxDiffStepCount {
		return errTooDifferent
	}
	if err := s.findEdits(hunk{area.oldStart, oldIndex, area.newStart, newIndex}); err != nil {
		return err
	}
	return s.findEdits(hunk{oldIndex, area.oldEnd, newIndex, area.newEnd})
}

// findSplit returns a point on a shortest path through area or, past a limit, the furthest point reached.
func (s *editSearch) findSplit(area hunk) (oldIndex, newIndex int) {
	s.forward.restartAt(area.oldStart, area.newStart)
	s.backward.restartAt(area.oldEnd-1, area.newEnd-1)
	for depth := 0; depth < maxSearchDepth && s.stepCount <= maxDiffStepCount; depth++ {
		if diagonal, hasMet := s.advanceFrontier(&s.forward, &s.backward, area); hasMet {
			return s.forward.getSplit(diagonal, area)
		}
		if diagonal, hasMet := s.advanceFrontier(&s.backward, &s.forward, area); hasMet {
			return s.backward.getSplit(diagonal, area)
		}
	}
	forwardDiagonal, forwardCount := s.forward.findFurthest()
	backwardDiagonal, backwardCount := s.backward.findFurthest()
	if forwardCount >= backwardCount {
		return s.forward.getSplit(forwardDiagonal, area)
	}
	return s.backward.getSplit(backwardDiagonal, area)
}

// advanceFrontier extends the paths of f by one edit, and stops at a diagonal on which one meets opposite.
func (s *editSearch) advanceFrontier(f, opposite *frontier, area hunk) (diagonal int, hasMet bool) {
	oldCount, newCount := area.getOldCount(), area.getNewCount()
	previousLow, previousHigh := f.low, f.high
	f.low, f.high = f.low-1, f.high+1
	if f.low < -newCount {
		f.low += 2
	}
	if f.high > oldCount {
		f.high -= 2
	}
	// Both directions first try the path that deletes earliest.
	diagonal = f.high
	if f.direction < 0 {
		diagonal = f.low
	}
	for ; f.low <= diagonal && diagonal <= f.high; diagonal -= 2 * f.direction {
		x := 0
		if diagonal > previousLow {
			x = f.getReach(diagonal-1) + 1
		}
		if diagonal < previousHigh {
			x = max(x, f.getReach(diagonal+1))
		}
		limit := min(oldCount, newCount+diagonal)
		x = min(x, limit)
		start := x
		for x < limit && s.oldIDs[f.oldOrigin+f.direction*x] == s.newIDs[f.newOrigin+f.direction*(x-diagonal)] {
			x++
		}
		s.stepCount += 1 + x - start
		f.reach[len(f.reach)/2+diagonal] = x

		mirrored := oldCount - newCount - diagonal
		isShared := opposite.low <= mirrored && mirrored <= opposite.high && (mirrored-opposite.low)%2 == 0
		if isShared && x+opposite.getReach(mirrored) >= oldCount {
			return diagonal, true
		}
	}
	return 0, false
}
