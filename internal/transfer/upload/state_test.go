package upload_test

import (
	"testing"

	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// An entry can still name an expired upload, so that must not keep a link to a lost one.
func TestDependentOfADiscardedUploadIsDiscardedAfterItsExpiry(t *testing.T) {
	lost, dependentAddress, unrelatedAddress := slice.Address{Offset: 1, Length: 1}, slice.Address{Offset: 2, Length: 1}, slice.Address{Offset: 3, Length: 1}
	dependent := &upload.Upload{IsComplete: true, Slices: []*upload.WrittenSlice{{Address: dependentAddress}}, Bases: []upload.Source{{Link: slice.Link{Address: lost}}}}
	unrelated := &upload.Upload{IsComplete: true, Slices: []*upload.WrittenSlice{{Address: unrelatedAddress}}}
	state := upload.State{Unsaved: []*upload.Upload{dependent, unrelated}}
	state.Expire()
	excluded := map[slice.Address]bool{lost: true}
	state.DiscardDependents(excluded)
	if !dependent.IsDiscarded || !excluded[dependentAddress] || unrelated.IsDiscarded {
		t.Errorf("IsDiscarded is %t for the dependent and %t for the unrelated upload, and excluded is %v; expected only the dependent",
			dependent.IsDiscarded, unrelated.IsDiscarded, excluded)
	}
}
