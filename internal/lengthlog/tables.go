package lengthlog

import (
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// Ref is the state of a branch or tag.
type Ref struct {
	Head  object.Hash
	Slice Slice
	// Token is the nonce of the entry that set the ref. Tokens never recur, so an update that was
	// refused once is refused however late it arrives again.
	Token ID
	// Start and End delimit that entry's frame. They are 0 once the entry is known to be durable.
	Start int64 `json:",omitzero"`
	End   int64 `json:",omitzero"`
}

// Pack is the state of a pack. The zero value is a pack that no entry has named.
type Pack struct {
	Lengths
	// Epoch is that of the pack's commits. A later epoch seals it.
	Epoch int64
	// SealOffset, if not 0, is the end of the pack's first seal entry.
	SealOffset int64
}

// IsSealed reports whether p's lengths were final at position, which p's state must include.
func (p Pack) IsSealed(position Position) bool {
	return (p.SealOffset != 0 && p.SealOffset <= position.Offset) || (p.Epoch != 0 && p.Epoch < position.Epoch)
}

// Outcome is the effect of a commit entry.
type Outcome int

// The outcomes, from the least effect to the most.
const (
	// Voided means no effect: a pack is sealed, or the entry is of another epoch.
	Voided Outcome = iota
	// Refused means that the slices were committed, and that no ref moved.
	Refused
	// Accepted means that the slices were committed, and that every ref moved.
	Accepted
)

// Tables holds refs and packs.
type Tables struct {
	Refs  map[string]Ref
	Packs map[ID]Pack
}

// NewTables returns empty tables.
func NewTables() Tables { return Tables{Refs: map[string]Ref{}, Packs: map[ID]Pack{}} }

// Apply applies a record. The outcome of any entry but a commit is Voided.
func (t Tables) Apply(record *Record) Outcome {
	if record.Void {
		return Voided
	}
	for _, id := range record.Packs {
		if pack := t.Packs[id]; pack.SealOffset == 0 {
			pack.SealOffset = record.End
			t.Packs[id] = pack
		}
	}
	if !t.HasCommitted(record) {
		return Voided
	}
	for _, slice := range record.Slices {
		t.Packs[slice.Pack] = Pack{Lengths: t.Packs[slice.Pack].Extend(slice.GetLengths()), Epoch: record.Epoch}
	}
	for _, update := range record.Updates {
		if t.Refs[update.Name].Token != update.Expected {
			return Refused
		}
	}
	for _, update := range record.Updates {
		t.Refs[update.Name] = record.GetRef(update)
	}
	return Accepted
}

// HasCommitted reports whether record commits its slices. t may be the state just before record, or
// any later one.
func (t Tables) HasCommitted(record *Record) bool {
	isSealed := func(slice Slice) bool { return t.Packs[slice.Pack].IsSealed(record.After.Position) }
	return !record.Void && record.Kind == KindCommit && !slices.ContainsFunc(record.Slices, isSealed)
}

// GetRef returns the state that one of r's updates gives its ref.
func (r *Record) GetRef(update Update) Ref {
	return Ref{Head: update.Head, Slice: update.Slice, Token: r.Nonce, Start: r.Start, End: r.End}
}

// Selection names the refs and packs that a client needs.
type Selection struct {
	AllRefs, AllPacks bool
	Refs              []string
	Packs             []ID
}

// Expand returns s with every ref and pack that its members' state after records depends on, and
// the indexes of the records that affect them.
func (s Selection) Expand(records []Record) (Selection, []int) {
	refs, packs := map[string]bool{}, map[ID]bool{}
	expanded := Selection{AllRefs: s.AllRefs, AllPacks: s.AllPacks}
	addRef := func(name string) {
		if !refs[name] {
			refs[name], expanded.Refs = true, append(expanded.Refs, name)
		}
	}
	addPack := func(id ID) {
		if !packs[id] {
			packs[id], expanded.Packs = true, append(expanded.Packs, id)
		}
	}
	for _, name := range s.Refs {
		addRef(name)
	}
	for _, id := range s.Packs {
		addPack(id)
	}
	hasRef := func(update Update) bool { return s.AllRefs || refs[update.Name] }
	hasPack := func(id ID) bool { return s.AllPacks || packs[id] }
	hasSlice := func(slice Slice) bool { return hasPack(slice.Pack) }

	// A record depends only on those before it, so one pass from the end finds every dependency.
	var indexes []int
	for index := len(records) - 1; index >= 0; index-- {
		record := &records[index]
		movesRef := slices.ContainsFunc(record.Updates, hasRef)
		if !movesRef && !slices.ContainsFunc(record.Slices, hasSlice) && !slices.ContainsFunc(record.Packs, hasPack) {
			continue
		}
		indexes = append(indexes, index)
		for _, slice := range record.Slices {
			addPack(slice.Pack)
		}
		if movesRef {
			for _, update := range record.Updates {
				addRef(update.Name)
			}
		}
	}
	slices.Reverse(indexes)
	return expanded, indexes
}
