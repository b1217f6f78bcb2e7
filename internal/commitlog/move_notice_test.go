package commitlog

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
)

func FuzzMoveNoticeIsReversibleAndNamesNoMember(f *testing.F) {
	snapshot := Snapshot{Generation: 1, Version: 7, ID: codec.ID{1}, Members: []Membership{{Directory: "store-a"}, {Directory: "store-b"}}}
	f.Add(snapshot.Encode())
	f.Add(snapshot.NewMoveNotice().Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		snapshot, err := DecodeSnapshot(payload)
		if err != nil {
			return
		} else if _, err := DecodeSnapshot(snapshot.UndoMoveNotice().Encode()); err != nil {
			t.Fatalf("the snapshot before a notice is malformed: %v", err)
		} else if _, isNotice := snapshot.Settings[movedSetting]; isNotice {
			return
		}
		notice := snapshot.NewMoveNotice()
		if !notice.Members[0].IsRetired() || notice.Compare(snapshot) <= 0 || !bytes.Equal(notice.UndoMoveNotice().Encode(), snapshot.Encode()) {
			t.Fatalf("the notice of %+v is %+v", snapshot, notice)
		}
	})
}
