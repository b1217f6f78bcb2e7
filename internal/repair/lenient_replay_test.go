package repair

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// Each entry is a push or a sync with the current or an outdated token, or an offer. A quarter of them are missing.
func TestSalvageKeepsTheLastSavedHead(t *testing.T) {
	const name = "heads/main"
	for seed := range uint64(5000) {
		random, hasReceipts := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		replay, tokens, offset := newLenientReplay(lengthlog.NewTables()), []lengthlog.ID{{}}, int64(0)
		var saved object.Hash
		parents := map[byte]byte{} // a head descends from that of the token that its entry expects
		for number := byte(1); number <= 12; number++ {
			update := lengthlog.Update{Name: name, Expected: tokens[len(tokens)-1], Head: object.Hash{number}}
			entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{number}, Mergeable: random.IntN(2) == 0}
			switch random.IntN(4) {
			case 0:
				update.Expected = tokens[random.IntN(len(tokens))]
			case 1:
				update.Expected, entry.Mergeable = lengthlog.ID{0, number}, true
			}
			entry.Updates, parents[number] = []lengthlog.Update{update}, update.Expected[0]
			entries, isMissing := []lengthlog.Entry{entry}, random.IntN(4) == 0
			if update.Expected == tokens[len(tokens)-1] {
				if tokens = append(tokens, entry.Nonce); hasReceipts || random.IntN(2) == 0 {
					entries = append(entries, remote.NewReceipt(entry.Nonce, remote.ReceiptSaved))
				}
				if !isMissing {
					saved = update.Head
				}
			}
			for _, entry := range entries {
				record := lengthlog.Record{Entry: &entry, Start: offset, End: offset + 1}
				if offset, record.After.Position.Offset = record.End, record.End; isMissing {
					continue
				}
				if err := replay.applyRecord(&record); err != nil {
					t.Fatal(err)
				}
			}
		}
		index := slices.IndexFunc(replay.listRefTables(), func(refs map[string]lengthlog.Ref) bool {
			number := refs[name].Head[0]
			for number > saved[0] {
				number = parents[number]
			}
			return number == saved[0]
		})
		if !saved.IsZero() && (index < 0 || (hasReceipts && index > 0)) {
			t.Fatalf("seed %d: the saved head %d is in table %d of %v", seed, saved[0], index, replay.listRefTables())
		}
	}
}

func TestSalvageDoesNotReturnAHeadThatARepairHasReplaced(t *testing.T) {
	replay := newLenientReplay(lengthlog.NewTables())
	for index, author := range []string{"lab", replacementAuthor} {
		number := byte(index + 1)
		update := lengthlog.Update{Name: "heads/main", Expected: lengthlog.ID{number - 1}, Head: object.Hash{number}}
		entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{number}, Author: author, Updates: []lengthlog.Update{update}}
		if err := replay.applyRecord(&lengthlog.Record{Entry: &entry, Start: int64(index), End: int64(number)}); err != nil {
			t.Fatal(err)
		}
	}
	if tables := replay.listRefTables(); len(tables) != 1 || tables[0]["heads/main"].Head != (object.Hash{2}) {
		t.Errorf("salvaged %v, expected only head 2", tables)
	}
}

// isCancelledHeadSalvaged replays a cancellation that expects token, and whose offer is missing. After gapLength missing bytes,
// nextAuthor updates the branch to another head.
func isCancelledHeadSalvaged(t *testing.T, token lengthlog.ID, gapLength int64, nextAuthor string) bool {
	cancelled, replay := object.Hash{1}, newLenientReplay(lengthlog.NewTables())
	applyUpdate := func(start int64, author string, expected lengthlog.ID, head object.Hash) {
		update := lengthlog.Update{Name: "heads/main", Expected: expected, Head: head}
		entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{head[0]}, Author: author, Updates: []lengthlog.Update{update}}
		record := lengthlog.Record{Entry: &entry, Start: start, End: start + 1}
		record.After.Position.Offset = record.End
		if err := replay.applyRecord(&record); err != nil {
			t.Fatal(err)
		}
	}
	applyUpdate(1, "lab", token, cancelled)
	applyUpdate(2+gapLength, nextAuthor, lengthlog.ID{100}, object.Hash{2})
	return slices.ContainsFunc(replay.listRefTables(), func(refs map[string]lengthlog.Ref) bool { return refs["heads/main"].Head == cancelled })
}

func TestCancelledHeadIsSalvagedOnlyIfItMayHaveBeenMerged(t *testing.T) {
	token := remote.GetCancellationToken()
	if isCancelledHeadSalvaged(t, token, 0, "lab") {
		t.Error("the head of a confirmed cancellation is salvaged")
	}
	if !isCancelledHeadSalvaged(t, token, 1, "lab") || !isCancelledHeadSalvaged(t, token, 0, "other") {
		t.Error("a head that a missing entry may have merged is not salvaged")
	}
}

func TestCancellationWithExplicitRulesIsNotSalvagedAsATag(t *testing.T) {
	replay := newLenientReplay(lengthlog.NewTables())
	update := lengthlog.Update{Name: "tags/offers/ref/rules", Expected: remote.GetCancellationToken(), Head: object.Hash{1}}
	entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{1}, Updates: []lengthlog.Update{update}}
	if err := replay.applyRecord(&lengthlog.Record{Entry: &entry, Start: 1, End: 2}); err != nil || len(replay.listRefTables()) > 0 {
		t.Errorf("applyRecord = %v with the tables %v, expected none", err, replay.listRefTables())
	}
}

// The cancellation of an earlier release expects a random token, and so has the same fields as a push that needs no upload.
func TestKnownIssueCancellationWithoutItsOfferIsSalvaged(t *testing.T) {
	var failure error
	if isCancelledHeadSalvaged(t, lengthlog.ID{101}, 0, "lab") {
		failure = errors.New("the cancelled head is salvaged")
	}
	knownissue.ExpectFailure(t, "XS3", "the cancelled head is salvaged", failure)
}
