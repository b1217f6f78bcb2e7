package catchup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// Fact is a line of an Absent list that says what a salvage has done with a slice. It has no space, since a reader takes any marker
// that follows one for that of a slice which may be missing.
type Fact struct {
	Kind FactKind
	// Link has only an address, except for a Substitute.
	Link slice.Link
}

// FactKind is the first field of the line of a Fact.
type FactKind string

const (
	// Accepted is a damaged slice whose lost objects the operator has given up. Those of any other damaged slice are new losses.
	Accepted FactKind = "accepted"
	// Substitute is a move that reaches what a salvage has restored. Every member needs a move that reaches its slice.
	Substitute FactKind = "substitute"
	// Reached is the slice of a Substitute that this server no longer needs, as one of its moves reaches it or the same objects.
	Reached FactKind = "reached"
)

const factFieldsFormat = "%x %s %t %d"

func (f Fact) encode() string {
	fields := fmt.Sprintf(factFieldsFormat, slice.EncodeMarker(f.Link.Address), f.Link.Ref, f.Link.IsTag, f.Link.Sequence)
	return string(f.Kind) + ":" + strings.ReplaceAll(fields, " ", ":") + "."
}

// decodeFact rejects a line that is torn, or that is no Fact.
func decodeFact(line string) (f Fact, isValid bool) {
	kind, fields, _ := strings.Cut(line, ":")
	var marker []byte
	var ref string
	_, _ = fmt.Sscanf(strings.ReplaceAll(fields, ":", " "), factFieldsFormat, &marker, &ref, &f.Link.IsTag, &f.Link.Sequence) // The last comparison shows any error.
	f.Kind = FactKind(kind)
	f.Link.Ref, _ = codec.ParseID(ref)
	f.Link.Address, isValid = slice.DecodeMarker(marker)
	return f, isValid && f.encode() == line
}

// NewFact returns a Fact of kind about the slice at address.
func NewFact(kind FactKind, address slice.Address) Fact {
	return Fact{kind, slice.Link{Address: address}}
}

// addFacts returns the lines of those of facts that are new.
func (a *Absent) addFacts(facts []Fact) (data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, fact := range facts {
		if fact.Link.Commit = (codec.ID{}); !a.isListed[fact] {
			a.isListed[fact], a.facts, data = true, append(a.facts, fact), append(data, "\n"+fact.encode()...)
		}
	}
	return data
}

func (a *Absent) listFacts() []Fact {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.facts)
}

// HasFact reports whether a lists the slice at address as Accepted or Reached.
func (a *Absent) HasFact(kind FactKind, address slice.Address) bool {
	return a.has(NewFact(kind, address))
}

// ListSubstitutes returns the links of the facts of the kind Substitute.
func (a *Absent) ListSubstitutes() (links []slice.Link) {
	for _, fact := range a.listFacts() {
		if fact.Kind == Substitute {
			links = append(links, fact.Link)
		}
	}
	return links
}

// AppendFacts durably adds facts and entries, and then replaced as Replaced, to a, which is the list of m.
func (a *Absent) AppendFacts(ctx context.Context, m *replica.Member, facts []Fact, entries []loss.Entry, replaced []slice.Address) error {
	return appendLines(ctx, m, append(a.addFacts(facts), a.add(entries, Replaced, replaced)...))
}

// AppendShared adds the lines of other, the list of the other member, that hold for every server.
func (a *Absent) AppendShared(ctx context.Context, m *replica.Member, other *Absent) error {
	facts := slices.DeleteFunc(other.listFacts(), func(fact Fact) bool { return fact.Kind == Reached })
	return a.AppendFacts(ctx, m, facts, other.ListEntries(), other.ListAddresses(Replaced))
}
