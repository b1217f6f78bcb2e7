package repair

import (
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// lenientReplay replays a length record from which entries are missing. An update expects only a token that its author
// has read from the ref, except in an offer, its cancellation or a label. So the first entry that expects a token was
// accepted, even if the entry that set the token is missing.
type lenientReplay struct {
	packs lengthlog.Tables
	refs  map[string]lengthlog.Ref
	// seen has the nonces of entries, replaced the tokens that an update has expected, and offered the
	// heads of mergeable entries.
	seen     recentSet[lengthlog.ID]
	replaced recentSet[refToken]
	offered  recentSet[remote.Head]
	// undecided has, by name, the entries after the confirmed one that may have been saved: those that an update with another expected
	// token has replaced, and mergeable ones that may expect a missing token. If such a one is an offer, its author permits a merge.
	undecided map[string][]lengthlog.Ref
	// cancellationAuthors has, by token, the authors of the cancellations in undecided.
	cancellationAuthors map[lengthlog.ID]string
	// receipts has the entries of refs and undecided by the nonces of their receipts, and confirmed the last refs of confirmEntry.
	receipts  map[lengthlog.ID][]refToken
	confirmed map[string]lengthlog.Ref
	// unprovenHeads has, by token, the heads of each entry whose race a missing one may have won, and that nothing shows to be
	// accepted. unprovenByReceipt has those tokens by the nonces of their receipts.
	unprovenHeads     map[lengthlog.ID][]object.Hash
	unprovenByReceipt map[lengthlog.ID]lengthlog.ID
	// offset is the end of the last record, and gapEnd that of the last bytes that are no entry.
	offset, gapEnd int64
}

type refToken struct {
	name  string
	token lengthlog.ID
}

func newLenientReplay(packs lengthlog.Tables) *lenientReplay {
	return &lenientReplay{
		packs: packs, refs: map[string]lengthlog.Ref{}, undecided: map[string][]lengthlog.Ref{},
		receipts: map[lengthlog.ID][]refToken{}, confirmed: map[string]lengthlog.Ref{}, cancellationAuthors: map[lengthlog.ID]string{},
		unprovenHeads: map[lengthlog.ID][]object.Hash{}, unprovenByReceipt: map[lengthlog.ID]lengthlog.ID{},
	}
}

// listRefTables returns the refs to salvage, the most certain first. Of diverged heads, the first gets the branch.
func (l *lenientReplay) listRefTables() []map[string]lengthlog.Ref {
	confirmed := maps.Clone(l.confirmed)
	maps.DeleteFunc(confirmed, func(name string, ref lengthlog.Ref) bool { return ref == l.refs[name] })
	tables := []map[string]lengthlog.Ref{confirmed, l.refs}
	for _, name := range slices.Sorted(maps.Keys(l.undecided)) {
		for _, ref := range l.undecided[name] {
			tables = append(tables, map[string]lengthlog.Ref{name: ref})
		}
	}
	return slices.DeleteFunc(tables, func(refs map[string]lengthlog.Ref) bool { return len(refs) == 0 })
}

// confirmEntry takes the proof that entry was accepted: its receipt, or an update that expects its token.
func (l *lenientReplay) confirmEntry(entry refToken) {
	for _, ref := range append(slices.Clip(l.undecided[entry.name]), l.refs[entry.name]) {
		if ref.Token == entry.token && ref.End > l.confirmed[entry.name].End {
			l.confirmed[entry.name] = ref
			l.undecided[entry.name] = slices.DeleteFunc(l.undecided[entry.name], func(other lengthlog.Ref) bool { return other.End <= ref.End })
		}
	}
}

func (l *lenientReplay) expectReceipt(entry refToken) {
	for _, nonce := range remote.ListReceiptNonces(entry.token, remote.ReceiptSaved) {
		l.receipts[nonce] = append(l.receipts[nonce], entry)
	}
}

func (l *lenientReplay) setRef(name string, ref lengthlog.Ref) {
	for _, nonce := range remote.ListReceiptNonces(l.refs[name].Token, remote.ReceiptSaved) {
		delete(l.receipts, nonce)
	}
	l.expectReceipt(refToken{name, ref.Token})
	l.refs[name] = ref
}

// addUndecided takes an update of an offered head that expects an unknown token. It replaces or cancels the earlier ones of that head.
func (l *lenientReplay) addUndecided(record *lengthlog.Record, update lengthlog.Update) {
	refs := slices.DeleteFunc(l.undecided[update.Name], func(ref lengthlog.Ref) bool { return ref.Head == update.Head })
	if record.Mergeable && !lengthlog.IsTag(update.Name) && l.gapEnd > l.confirmed[update.Name].End {
		refs = append(refs, record.GetRef(update))
		l.expectReceipt(refToken{update.Name, record.Nonce})
	}
	l.undecided[update.Name] = refs
	l.replaced.add(refToken{update.Name, update.Expected})
}

// addCancellation ends the offer of update.Head. If the offer is missing, its merge may be too, so the head stays undecided.
// The name of an offer with explicit rules is a tag that must never exist.
func (l *lenientReplay) addCancellation(record *lengthlog.Record, update lengthlog.Update) {
	if l.offered.contains(remote.Head{Name: update.Name, Commit: update.Head}) || lengthlog.IsTag(update.Name) {
		l.addUndecided(record, update)
		return
	}
	l.undecided[update.Name] = append(l.undecided[update.Name], record.GetRef(update))
	l.cancellationAuthors[record.Nonce] = record.Author
}

// dropCancelledHeads takes an update of the ref name that has no slices. If it follows a cancellation by the same author, it replaces the
// token, which shows that no leader had merged the head. A missing entry between the two could be such a merge.
func (l *lenientReplay) dropCancelledHeads(name, author string) {
	l.undecided[name] = slices.DeleteFunc(l.undecided[name], func(ref lengthlog.Ref) bool {
		cancellationAuthor, isCancellation := l.cancellationAuthors[ref.Token]
		return isCancellation && cancellationAuthor == author && ref.Start >= l.gapEnd
	})
}

func listAllReceiptNonces(token lengthlog.ID) []lengthlog.ID {
	return append(remote.ListReceiptNonces(token, remote.ReceiptSaved), remote.NewReceipt(token, remote.ReceiptPrompt).Nonce)
}

func (l *lenientReplay) isUnproven(token lengthlog.ID) bool { return len(l.unprovenHeads[token]) > 0 }

func (l *lenientReplay) proveToken(token lengthlog.ID) {
	if l.isUnproven(token) {
		delete(l.unprovenHeads, token)
		for _, nonce := range listAllReceiptNonces(token) {
			delete(l.unprovenByReceipt, nonce)
		}
	}
}

// proveByCheckpoints takes the refs of checkpoints from before the loss.
func (l *lenientReplay) proveByCheckpoints(checkpoints []map[string]lengthlog.Ref) {
	for _, refs := range checkpoints {
		for _, ref := range refs {
			l.proveToken(ref.Token)
		}
	}
}

// updateUnproven precedes the application of record. The entry of a repair proves nothing, since it may expect the token of a
// corrupt replay. If it only gives an unproven head another slice, it is unproven too.
func (l *lenientReplay) updateUnproven(record *lengthlog.Record) {
	l.proveToken(l.unprovenByReceipt[record.Nonce])
	for _, update := range record.Updates {
		if !strings.HasPrefix(record.Author, lengthlog.CopyAuthor) {
			l.proveToken(update.Expected)
		}
		var previousEnd int64
		if previous := l.refs[update.Name]; previous.Token == update.Expected {
			previousEnd = previous.End
		}
		isDecided := l.seen.contains(record.Nonce) || l.gapEnd <= previousEnd
		if (!isDecided && remote.ExpectsReceipt(record.Nonce)) || slices.Contains(l.unprovenHeads[update.Expected], update.Head) {
			l.unprovenHeads[record.Nonce] = append(l.unprovenHeads[record.Nonce], update.Head)
			for _, nonce := range listAllReceiptNonces(record.Nonce) {
				l.unprovenByReceipt[nonce] = record.Nonce
			}
		}
	}
}

func (l *lenientReplay) applyRecord(record *lengthlog.Record) error {
	if record.Start > l.offset {
		l.gapEnd = record.Start
	}
	l.offset = record.After.Position.Offset
	l.updateUnproven(record)
	l.seen.add(record.Nonce)
	for _, entry := range l.receipts[record.Nonce] {
		l.confirmEntry(entry)
	}
	isAccepted := l.packs.HasCommitted(record) || (record.Void && record.Epoch > record.After.Position.Epoch)
	for _, update := range record.Updates {
		head := remote.Head{Name: update.Name, Commit: update.Head}
		if !l.isUnproven(update.Expected) {
			l.confirmEntry(refToken{update.Name, update.Expected})
		}
		if record.Mergeable {
			l.offered.add(head)
		}
		if update.Expected.IsZero() {
			isAccepted = isAccepted && l.refs[update.Name].Token.IsZero()
		} else if update.Expected == remote.GetCancellationToken() {
			if isAccepted {
				l.addCancellation(record, update)
			}
			isAccepted = false
		} else if l.replaced.contains(refToken{update.Name, update.Expected}) {
			isAccepted = false
		} else if isAccepted && l.offered.contains(head) && !l.seen.contains(update.Expected) && l.refs[update.Name].Token != update.Expected {
			isAccepted = false
			l.addUndecided(record, update)
		}
	}
	for _, update := range record.Updates {
		if isAccepted {
			l.replaced.add(refToken{update.Name, update.Expected})
			if current, found := l.refs[update.Name]; found && update.Expected != current.Token {
				l.undecided[update.Name] = append(l.undecided[update.Name], current)
			}
			l.setRef(update.Name, record.GetRef(update))
			if len(record.Slices) == 0 && !record.Mergeable {
				l.dropCancelledHeads(update.Name, record.Author)
			}
			if (record.Author == lossAuthor || record.Author == replacementAuthor) && update.Expected == l.confirmed[update.Name].Token {
				l.confirmEntry(refToken{update.Name, record.Nonce}) // the replaced head is no ancestor, and must not get the branch back
			}
		}
	}
	return nil
}
