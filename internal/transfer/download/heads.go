package download

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxUnreferencedCount bounds the heads that AddUnreferenced keeps.
const maxUnreferencedCount = 1 << 14

// ListSeenHeads returns the slices of the seen moves of members, newest first. It is safe for concurrent use.
func ListSeenHeads(members ...*replica.Member) []Target {
	var heads []Target
	for _, m := range members {
		for name, seen := range m.ListSeenMoves() {
			heads = append(heads, NewTarget(commitlog.GetRefID(name), seen.Move))
		}
	}
	slices.SortFunc(heads, func(a, b Target) int {
		return cmp.Or(cmp.Compare(b.time, a.time), a.GetRef().Compare(b.GetRef()), cmp.Compare(b.Sequence, a.Sequence), a.Head.Compare(b.Head))
	})
	return slices.CompactFunc(heads, func(a, b Target) bool { return a.Address == b.Address && a.Head == b.Head })
}

// newHeadCache returns a function that lists first, and then the seen heads of session. Until those change, it returns one read-only slice.
func newHeadCache(session *replica.Session, first []Target) func() []Target {
	var mutex sync.Mutex
	var heads []Target
	listedCount := int64(-1)
	return func() []Target {
		mutex.Lock()
		defer mutex.Unlock()
		if changeCount := session.SeenChangeCount.Load(); changeCount != listedCount {
			heads, listedCount = slices.Concat(first, ListSeenHeads(session.Members...)), changeCount
		}
		return heads
	}
}

// newSequenceFinder returns a function that gives the sequence of the seen move of a ref. For any other ref, of which the clone may have
// any part through merges, the result exceeds every sequence.
func newSequenceFinder(session *replica.Session) func(commitlog.RefID) int64 {
	getSequences := sync.OnceValue(func() map[commitlog.RefID]int64 {
		sequences := map[commitlog.RefID]int64{}
		for _, head := range ListSeenHeads(session.Members...) {
			sequences[head.GetRef()] = max(sequences[head.GetRef()], head.Sequence)
		}
		return sequences
	})
	return func(ref commitlog.RefID) int64 { return cmp.Or(getSequences()[ref], codec.MaxInt) }
}

func getUnreferencedFileName(session *replica.Session) string {
	return fmt.Sprintf("unreferenced-%s", codec.ComputeDigest([]byte(session.Config.Name)))
}

// AddUnreferenced stores the slices of seen heads that their refs no longer contain, as after a power loss of the server. Those
// slices are durable, but no index and no record leads to them.
func AddUnreferenced(session *replica.Session, heads []Target) error {
	getLink := func(t Target) slice.Link { return t.Link }
	links := sliceutil.RemoveDuplicates(sliceutil.Map(slices.Concat(heads, listUnreferenced(session)), getLink))
	var encoded []byte
	for _, link := range links[:min(len(links), maxUnreferencedCount)] {
		encoded = slice.AppendLink(encoded, link)
	}
	return session.Config.Files.WriteFile(getUnreferencedFileName(session), encoded, true)
}

func listUnreferenced(session *replica.Session) (heads []Target) {
	if session.Config.Files == nil {
		return nil
	}
	encoded, _ := session.Config.Files.ReadFile(getUnreferencedFileName(session)) // Without it, those heads cannot be pushed back.
	for decoder := codec.NewDecoder(encoded); decoder.Len() > 0 && !decoder.HasFailed(); {
		heads = append(heads, Target{Link: slice.ReadLink(decoder)})
	}
	return heads
}
