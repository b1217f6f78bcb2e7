package repair

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

func TestRetractedOfferIsNotSalvaged(t *testing.T) {
	saved, offered := object.Hash{1}, object.Hash{2}
	newCommit := func(expected byte, head object.Hash, isMergeable bool) lengthlog.Entry {
		update := lengthlog.Update{Name: "heads/main", Expected: lengthlog.ID{expected}, Head: head}
		return lengthlog.Entry{Kind: lengthlog.KindCommit, Mergeable: isMergeable, Updates: []lengthlog.Update{update}}
	}
	replay := newLenientReplay(lengthlog.NewTables())
	for index, entry := range []lengthlog.Entry{
		newCommit(100, saved, false), // the entry with the token that it expects has been lost
		newCommit(101, offered, true),
		newCommit(102, offered, false), // the cancellation
	} {
		entry.Nonce = lengthlog.ID{byte(index + 1)}
		if err := replay.applyRecord(&lengthlog.Record{Entry: &entry}); err != nil {
			t.Fatal(err)
		}
	}
	if head := replay.refs["heads/main"].Head; head != saved {
		t.Errorf("salvaged %s, expected commit %s", head, saved)
	}
}
