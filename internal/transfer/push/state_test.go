package push

import (
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

func TestOldUploadIsKeptWhileAnEntryOrOfferMayReachIt(t *testing.T) {
	offered, deleted := object.Hash{1}, object.Hash{2}
	for _, test := range []struct {
		upload upload.Upload
		isKept bool
	}{
		{upload.Upload{IsReported: true}, true}, {upload.Upload{MayBeNamed: true}, true}, {upload.Upload{Head: offered}, true},
		{upload.Upload{}, false}, {upload.Upload{IsReported: true, Head: deleted}, false},
	} {
		for laterCount, unixTime := range map[int]int64{4096: 0, 1: 31 * 24 * 3600} {
			s := &state{State: upload.State{Unsaved: []*upload.Upload{&test.upload}}}
			for range laterCount {
				s.Unsaved = append(s.Unsaved, &upload.Upload{IsReported: true, UnixTime: unixTime})
			}
			s.deleteOldUploads(unixTime, []object.Hash{offered}, func(head object.Hash) bool { return head != deleted })
			if isKept := len(s.Unsaved) > laterCount; isKept != test.isKept {
				t.Errorf("before %d later uploads, isKept is %t for %+v, expected %t", laterCount, isKept, test.upload, test.isKept)
			}
		}
	}
}
