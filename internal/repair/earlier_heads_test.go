package repair

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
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

func TestMergeableEntriesAfterAGap(t *testing.T) {
	newCommit := func(head byte, isMergeable bool) lengthlog.Entry {
		update := lengthlog.Update{Name: "heads/main", Expected: lengthlog.ID{100, head}, Head: object.Hash{head}}
		if !isMergeable { // a cancellation has a random token of its own
			update.Expected[0]++
		}
		return lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{head}, Mergeable: isMergeable, Updates: []lengthlog.Update{update}}
	}
	for name, test := range map[string]struct {
		last     lengthlog.Entry
		expected []byte
	}{
		"no receipt":   {lengthlog.Entry{Kind: lengthlog.KindBarrier}, []byte{1, 2}},
		"receipt":      {remote.NewReceipt(lengthlog.ID{2}, remote.ReceiptSaved), []byte{2}},
		"cancellation": {newCommit(1, false), []byte{2}},
		"later push":   {newCommit(3, false), []byte{3, 1, 2}},
	} {
		replay := newLenientReplay(lengthlog.NewTables())
		for index, entry := range []lengthlog.Entry{newCommit(1, true), newCommit(2, true), test.last} {
			record := lengthlog.Record{Entry: &entry, Start: int64(index + 1), End: int64(index + 2)}
			record.After.Position.Offset = record.End
			if err := replay.applyRecord(&record); err != nil {
				t.Fatal(err)
			}
		}
		var heads []byte
		for _, refs := range replay.listRefTables() {
			for _, ref := range refs {
				heads = append(heads, ref.Head[0])
			}
		}
		if !bytes.Equal(heads, test.expected) {
			t.Errorf("%s: salvaged the heads %v, expected %v", name, heads, test.expected)
		}
	}
}

// The entry with the token 2 is missing. Entry 3 was accepted, and entry 4 refused.
func TestRefusedPushDoesNotReplaceASalvagedHead(t *testing.T) {
	for _, isMergeable := range []bool{false, true} {
		for _, staleToken := range []byte{1, 2} {
			replay := newLenientReplay(lengthlog.NewTables())
			for _, tokens := range [][2]byte{{0, 1}, {2, 3}, {staleToken, 4}} {
				update := lengthlog.Update{Name: "heads/main", Expected: lengthlog.ID{tokens[0]}, Head: object.Hash{tokens[1]}}
				entry := lengthlog.Entry{
					Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{tokens[1]}, Mergeable: isMergeable && tokens[1] == 3, Updates: []lengthlog.Update{update},
				}
				if err := replay.applyRecord(&lengthlog.Record{Entry: &entry, Start: int64(tokens[1]), End: int64(tokens[1]) + 1}); err != nil {
					t.Fatal(err)
				}
			}
			hasSavedHead := func(refs map[string]lengthlog.Ref) bool { return refs["heads/main"].Head == object.Hash{3} }
			if !slices.ContainsFunc(replay.listRefTables(), hasSavedHead) {
				t.Errorf("isMergeable = %t, staleToken = %d: the saved head is not salvaged", isMergeable, staleToken)
			}
		}
	}
}

// The entries with the tokens 1 and 2 are missing. Entries 3 and 5 were accepted, and entry 4 refused.
func TestLateRefusedPushDoesNotHideSavedOnes(t *testing.T) {
	for _, hasReceipts := range []bool{false, true} {
		replay, offset := newLenientReplay(lengthlog.NewTables()), int64(1)
		applyEntry := func(entry lengthlog.Entry) {
			record := lengthlog.Record{Entry: &entry, Start: offset, End: offset + 1}
			offset, record.After.Position.Offset = record.End, record.End
			if err := replay.applyRecord(&record); err != nil {
				t.Fatal(err)
			}
		}
		for _, tokens := range [][2]byte{{2, 3}, {1, 4}, {3, 5}} {
			update := lengthlog.Update{Name: "heads/main", Expected: lengthlog.ID{tokens[0]}, Head: object.Hash{tokens[1]}}
			applyEntry(lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{tokens[1]}, Updates: []lengthlog.Update{update}})
			if hasReceipts && tokens[1] != 4 {
				applyEntry(remote.NewReceipt(lengthlog.ID{tokens[1]}, remote.ReceiptSaved))
			}
		}
		if tables := replay.listRefTables(); tables[0]["heads/main"].Head == (object.Hash{4}) || replay.refs["heads/main"].Head != (object.Hash{5}) {
			t.Errorf("hasReceipts = %t: salvaged %v, expected head 5", hasReceipts, tables)
		}
	}
}
