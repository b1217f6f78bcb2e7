package remote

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
	audit := &Audit{Server: &Server{}}
	for index, entry := range []lengthlog.Entry{
		{Kind: lengthlog.KindEpoch},
		newCommit(100, saved, false), // the entry with the token that it expects has been lost
		newCommit(101, offered, true),
		newCommit(102, offered, false), // the retraction
	} {
		entry.Epoch, entry.Nonce = 1, lengthlog.ID{byte(index + 1)}
		encoded, err := entry.Encode()
		if err != nil {
			t.Fatal(err)
		}
		audit.view.replay.Feed(encoded)
	}
	audit.applyRecords(len(audit.view.replay.Records))
	if salvaged := audit.ListSalvaged(); len(salvaged) != 1 || salvaged[0].Commit != saved {
		t.Errorf("salvaged %v, expected only commit %s", salvaged, saved)
	}
}
