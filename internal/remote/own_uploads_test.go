package remote

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
)

func newOwnSliceAt(pack byte, offset int64) OwnSlice {
	return OwnSlice{Link: Link{Slice: lengthlog.Slice{Pack: lengthlog.ID{pack}, DataOffset: offset, IndexOffset: offset}}}
}

func TestUploadSamplesItsNewestSlicesAndTheLastOfEachPack(t *testing.T) {
	upload := OwnUpload{Slices: []OwnSlice{newOwnSliceAt(1, 1), newOwnSliceAt(1, 2)}}
	expected := upload.Slices[1].ListSamples(false)
	for offset := range int64(3 * maxSampledSliceCount) {
		slice := newOwnSliceAt(2, offset)
		if upload.Slices = append(upload.Slices, slice); offset >= 2*maxSampledSliceCount {
			expected = append(expected, slice.ListSamples(false)...)
		}
	}
	if actual := upload.ListSamples(false); !slices.Equal(actual, expected) {
		t.Errorf("ListSamples(false) = %v, expected %v", actual, expected)
	}
}

func TestEvictedUploadIsNotReused(t *testing.T) {
	var state ServerState
	state.AddUnreferenced(KnownRef{Ref: lengthlog.Ref{Slice: newOwnSliceAt(1, 0).Slice}})
	for offset := range int64(2 * maxUnreferencedCount) {
		state.AddUpload(OwnUpload{Slices: []OwnSlice{newOwnSliceAt(1, offset)}})
	}
	if len(state.UnsavedUploads) != maxUnreferencedCount+1 || len(state.Unreferenced) != 0 {
		t.Errorf("the state has %d uploads and %d unreferenced heads, expected %d and 0",
			len(state.UnsavedUploads), len(state.Unreferenced), maxUnreferencedCount+1)
	}
}
