package repair

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

func TestHeadThatMayHaveBeenSavedHasNoSavedRival(t *testing.T) {
	const name = "heads/main"
	objects := &object.Memory{}
	// Without a parent, the head has diverged from every other.
	newMove := func(number, expected byte, author string, parents ...object.Hash) lengthlog.Entry {
		commit := object.Commit{Parents: parents, Generation: 1 + int64(len(parents)), Message: fmt.Sprint(number)}
		head, err := objects.Write(object.KindCommit, commit.Encode())
		if err != nil {
			t.Fatal(err)
		}
		update := lengthlog.Update{Name: name, Expected: lengthlog.ID{expected}, Head: head}
		return lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{number}, Author: author, Updates: []lengthlog.Update{update}}
	}
	newEpoch := func(epoch int64, nonce lengthlog.ID) lengthlog.Entry {
		return lengthlog.Entry{Kind: lengthlog.KindEpoch, Nonce: nonce, Epoch: epoch}
	}
	current, saved := newMove(1, 0, "lab"), newMove(2, 100, "lab")
	receipt, ownReceipt := remote.NewReceipt(saved.Nonce, remote.ReceiptSaved), remote.NewReceipt(current.Nonce, remote.ReceiptSaved)
	earlierRepair, fence := newEpoch(2, lengthlog.ID{101}), newEpoch(2, lengthlog.GetFenceNonce(2))
	restored := lengthlog.Entry{Kind: lengthlog.KindRestored, Nonce: lengthlog.ID{4}, Epoch: 2, Mark: earlierRepair.Nonce}
	missing := lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: lengthlog.ID{5}}
	barrier := lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: lengthlog.ID{6}}
	// A repair that leaves the branch at current keeps the saved head on a recovered branch.
	descendant, kept := newMove(2, 100, "lab", current.Updates[0].Head), newMove(7, 0, "lab")
	kept.Updates[0].Head = saved.Updates[0].Head
	kept.Updates[0].Name = remote.GetRecoveredName(remote.Head{Name: name, Commit: kept.Updates[0].Head})
	for description, test := range map[string]struct {
		entries  []lengthlog.Entry
		hasRival bool
	}{
		"refused before the saved push": {[]lengthlog.Entry{current, saved, receipt}, true},
		"refused after the saved push":  {[]lengthlog.Entry{saved, receipt, current}, true},
		"fence":                         {[]lengthlog.Entry{current, saved, receipt, fence}, true},
		"no receipt":                    {[]lengthlog.Entry{current, saved, newMove(3, 2, "lab")}, false},
		"own receipt":                   {[]lengthlog.Entry{current, ownReceipt, descendant, receipt}, false},
		"earlier repair":                {[]lengthlog.Entry{current, saved, receipt, kept, earlierRepair, restored}, false},
		"unfinished repair":             {[]lengthlog.Entry{current, saved, receipt, earlierRepair}, true},
		"missing end of a repair":       {[]lengthlog.Entry{current, saved, receipt, kept, earlierRepair, missing}, false},
		"receipt after a repair":        {[]lengthlog.Entry{current, saved, kept, earlierRepair, restored, receipt}, false},
		"missing epoch":                 {[]lengthlog.Entry{current, saved, receipt, kept, {Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{3}, Epoch: 2}}, false},
		"accepted loss":                 {[]lengthlog.Entry{current, saved, receipt, newMove(3, 2, lossAuthor)}, false},
	} {
		var replay lengthlog.Replay
		for _, entry := range append(test.entries, newEpoch(3, lengthlog.ID{102}), missing, barrier) { // as if an append were torn
			data, err := entry.Encode()
			if err != nil {
				t.Fatal(err)
			}
			if entry.Nonce == missing.Nonce {
				clear(data)
			}
			replay.Feed(data)
		}
		tables := lengthlog.NewTables()
		for index := range replay.Records {
			tables.Apply(&replay.Records[index])
		}
		search := newRefusedHeadSearch(tables)
		for index := range replay.Records {
			if err := search.applyRecord(&replay.Records[index]); err != nil {
				t.Fatal(err)
			}
		}
		rivals, err := search.listRivals(t.Context(), history{graph.New(objects)}, tables.Refs, name)
		if err != nil || (len(rivals) > 0) != test.hasRival {
			t.Errorf("%s: rivals = %v, %v; expected one: %t", description, rivals, err, test.hasRival)
		}
	}
}
