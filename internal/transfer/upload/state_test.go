package upload_test

import (
	"encoding/json"
	"testing"

	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// An entry can still name an expired upload, so no new move may reach it, whether or not it links to a lost one.
func TestExpiryDiscardsAndExcludesEveryCompleteUpload(t *testing.T) {
	lost, dependentAddress, unrelatedAddress := slice.Address{Offset: 1, Length: 1}, slice.Address{Offset: 2, Length: 1}, slice.Address{Offset: 3, Length: 1}
	expirations := map[string]func(*upload.State){
		"new snapshot": (*upload.State).Expire,
		"state of release 0.5": func(state *upload.State) {
			if err := json.Unmarshal([]byte(`{"Unsaved": [{"IsExpired": true}, {"IsExpired": true}]}`), state); err != nil {
				t.Fatal(err)
			}
			state.ConvertExpired()
		},
	}
	for name, expire := range expirations {
		dependent := &upload.Upload{IsComplete: true, Slices: []*upload.WrittenSlice{{Address: dependentAddress}}, Bases: []upload.Source{{Link: slice.Link{Address: lost}}}}
		unrelated := &upload.Upload{IsComplete: true, Slices: []*upload.WrittenSlice{{Address: slice.Address{Offset: 4, Length: 1}}, {Address: unrelatedAddress}}}
		state := upload.State{Unsaved: []*upload.Upload{dependent, unrelated}}
		expire(&state)
		excluded := map[slice.Address]bool{lost: true}
		state.DiscardDependents(excluded)
		if !dependent.IsDiscarded || !unrelated.IsDiscarded || !excluded[dependentAddress] || !excluded[unrelatedAddress] || len(unrelated.Slices) > 0 {
			t.Errorf("%s: the uploads are %+v and %+v, and excluded is %v; expected both discarded and excluded, without parts", name, dependent, unrelated, excluded)
		}
	}
}

func TestOnlyADependentOfAnExcludedSliceIsDiscarded(t *testing.T) {
	lost, dependentAddress, unrelatedAddress := slice.Address{Offset: 1, Length: 1}, slice.Address{Offset: 2, Length: 1}, slice.Address{Offset: 3, Length: 1}
	dependent := &upload.Upload{IsComplete: true, Slices: []*upload.WrittenSlice{{Address: dependentAddress}}, Bases: []upload.Source{{Link: slice.Link{Address: lost}}}}
	unrelated := &upload.Upload{IsComplete: true, Slices: []*upload.WrittenSlice{{Address: unrelatedAddress}}}
	state := upload.State{Unsaved: []*upload.Upload{dependent, unrelated}}
	state.ConvertExpired()
	excluded := map[slice.Address]bool{lost: true}
	state.DiscardDependents(excluded)
	if !dependent.IsDiscarded || !excluded[dependentAddress] || unrelated.IsDiscarded {
		t.Errorf("IsDiscarded is %t for the dependent and %t for the unrelated upload, and excluded is %v; expected only the dependent",
			dependent.IsDiscarded, unrelated.IsDiscarded, excluded)
	}
}
