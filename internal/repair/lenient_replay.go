package repair

import (
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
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
	// undecided has, by branch, the mergeable entries that may expect the token of a missing entry.
	// Each is a saved sync, or an offer whose author permits its merge. Only a receipt tells them apart.
	undecided map[string][]lengthlog.Ref
	// receipts has those entries by the nonces of their receipts.
	receipts map[lengthlog.ID]refToken
	// offset is the end of the last record, and gapEnd that of the last bytes that are no entry.
	offset, gapEnd int64
}

type refToken struct {
	name  string
	token lengthlog.ID
}

func newLenientReplay(packs lengthlog.Tables) *lenientReplay {
	return &lenientReplay{
		packs: packs, refs: map[string]lengthlog.Ref{}, undecided: map[string][]lengthlog.Ref{}, receipts: map[lengthlog.ID]refToken{},
	}
}

// listRefTables returns the accepted refs, and then a table for each undecided one.
func (l *lenientReplay) listRefTables() []map[string]lengthlog.Ref {
	tables := []map[string]lengthlog.Ref{l.refs}
	for _, name := range slices.Sorted(maps.Keys(l.undecided)) {
		for _, ref := range l.undecided[name] {
			tables = append(tables, map[string]lengthlog.Ref{name: ref})
		}
	}
	return tables
}

// applyReceipt accepts the undecided entry, if any, whose receipt has nonce.
func (l *lenientReplay) applyReceipt(nonce lengthlog.ID) {
	confirmed := l.receipts[nonce]
	for _, ref := range l.undecided[confirmed.name] {
		if ref.Token == confirmed.token {
			l.setRef(confirmed.name, ref)
			delete(l.undecided, confirmed.name)
		}
	}
}

// setRef also refuses the later updates that expect the previous token, which a missing entry may have replaced.
func (l *lenientReplay) setRef(name string, ref lengthlog.Ref) {
	l.replaced.add(refToken{name, l.refs[name].Token})
	l.refs[name] = ref
}

// addUndecided takes an update of an offered head that expects an unknown token. It replaces or cancels the earlier ones of that head.
func (l *lenientReplay) addUndecided(record *lengthlog.Record, update lengthlog.Update) {
	refs := slices.DeleteFunc(l.undecided[update.Name], func(ref lengthlog.Ref) bool { return ref.Head == update.Head })
	if record.Mergeable && !lengthlog.IsTag(update.Name) && l.gapEnd > l.refs[update.Name].End {
		refs = append(refs, record.GetRef(update))
		for _, nonce := range remote.ListReceiptNonces(record.Nonce, remote.ReceiptSaved) {
			l.receipts[nonce] = refToken{update.Name, record.Nonce}
		}
	}
	l.undecided[update.Name] = refs
	l.replaced.add(refToken{update.Name, update.Expected})
}

func (l *lenientReplay) applyRecord(record *lengthlog.Record) error {
	if record.Start > l.offset {
		l.gapEnd = record.Start
	}
	l.offset = record.After.Position.Offset
	l.seen.add(record.Nonce)
	l.applyReceipt(record.Nonce)
	isAccepted := l.packs.HasCommitted(record) || (record.Void && record.Epoch > record.After.Position.Epoch)
	for _, update := range record.Updates {
		head := remote.Head{Name: update.Name, Commit: update.Head}
		if record.Mergeable {
			l.offered.add(head)
		}
		if update.Expected.IsZero() {
			isAccepted = isAccepted && l.refs[update.Name].Token.IsZero()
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
			if update.Expected != l.refs[update.Name].Token { // otherwise a missing entry may have refused this update
				delete(l.undecided, update.Name)
			}
			l.setRef(update.Name, record.GetRef(update))
		}
	}
	return nil
}
