package repair

import (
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
}

type refToken struct {
	name  string
	token lengthlog.ID
}

func newLenientReplay(packs lengthlog.Tables) *lenientReplay {
	return &lenientReplay{packs: packs, refs: map[string]lengthlog.Ref{}}
}

func (l *lenientReplay) applyRecord(record *lengthlog.Record) error {
	l.seen.add(record.Nonce)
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
		} else if l.offered.contains(head) {
			isAccepted = isAccepted && (l.seen.contains(update.Expected) || l.refs[update.Name].Token == update.Expected)
		}
	}
	for _, update := range record.Updates {
		if isAccepted {
			l.replaced.add(refToken{update.Name, update.Expected})
			l.refs[update.Name] = record.GetRef(update)
		}
	}
	return nil
}
