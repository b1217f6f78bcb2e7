package commitlog

import (
	"testing"

	"github.com/cuvela/bkv/internal/codec"
)

func TestCloneAcceptsOnlyTheRemotesThatContinueItsOwn(t *testing.T) {
	newRemote := func(id byte) Snapshot {
		return Snapshot{Generation: 1, Repository: codec.ID{id}, Members: make([]Membership, 2), Settings: map[string]string{}}
	}
	copyFrom := func(destination, source Snapshot, unixTime int64) Snapshot {
		destination = destination.NewVersion(codec.ID{})
		destination.MarkAsCopy(source, unixTime)
		destination.AddUnhealedLosses(source)
		return destination
	}
	replace := func(destination, source Snapshot, unixTime int64, isComplete bool) Snapshot {
		destination = copyFrom(destination, source, unixTime-1)
		destination.MarkAsReplacement(unixTime, 0, isComplete)
		return destination
	}
	restore := func(s Snapshot, unixTime int64) Snapshot {
		s = s.NewVersion(codec.ID{})
		s.Generation++
		s.AddLoss(Loss{UnixTime: unixTime})
		return s
	}
	first := restore(newRemote(1), 50)
	offsite := copyFrom(newRemote(9), first, 60)
	moved, returned := replace(newRemote(2), first, 100, true), replace(first, offsite, 100, false)
	for name, test := range map[string]struct {
		known, candidate Snapshot
		expected         bool
	}{
		"a successor":                                 {first, moved, true},
		"a predecessor":                               {moved, first, false},
		"a restored predecessor":                      {moved, restore(first, 200), true},
		"the successor of a restored predecessor":     {moved, replace(newRemote(3), restore(first, 200), 300, true), true},
		"a restored predecessor during a return":      {moved, copyFrom(restore(first, 200), copyFrom(offsite, moved, 150), 0), true},
		"a rebuild from an older copy":                {moved, replace(newRemote(3), offsite, 300, false), false},
		"a restored rebuild from an older copy":       {moved, restore(replace(newRemote(3), offsite, 300, false), 400), false},
		"the copy after a return":                     {returned, copyFrom(offsite, returned, 200), false},
		"the copy after a return and a later restore": {returned, copyFrom(offsite, restore(returned, 200), 300), false},
		"a restored copy after a return":              {returned, restore(offsite, 200), false},
		"an admitted copy after a later restore":      {returned, copyFrom(restore(offsite, 70), restore(returned, 200), 300), false},
	} {
		if actual := test.candidate.Succeeds(test.known); actual != test.expected {
			t.Errorf("Succeeds for %s is %t, expected %t", name, actual, test.expected)
		}
	}
}
