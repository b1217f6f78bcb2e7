package repair

// recentSetSize is the number of most recent members that a recentSet is sure to have.
const recentSetSize = 100_000

// recentSet is a set that drops its oldest members. The zero value is empty.
type recentSet[T comparable] struct{ current, previous map[T]bool }

func (s *recentSet[T]) add(member T) {
	if s.current == nil || len(s.current) == recentSetSize {
		s.current, s.previous = map[T]bool{}, s.current
	}
	s.current[member] = true
}

func (s *recentSet[T]) contains(member T) bool { return s.current[member] || s.previous[member] }
