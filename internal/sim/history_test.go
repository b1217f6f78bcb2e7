package sim

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/tree"
)

// objectSet has the bit history.getIndex(hash) set for each of its objects.
type objectSet = big.Int

func isSubset(subset, superset *objectSet) bool {
	return new(objectSet).AndNot(subset, superset).Sign() == 0
}

// savedHead is a commit under a full ref name.
type savedHead struct {
	name   string
	commit object.Hash
}

// history is what has happened in a run, as the checks need it.
type history struct {
	// objects are all those that any server has ever committed.
	objects  object.Memory
	indexes  map[object.Hash]int
	closures map[object.Hash]*objectSet
	// merges maps the parents of each merge commit to its hash.
	merges map[string]object.Hash

	// saved are the heads that a push has reported as saved, in that order.
	saved []savedHead
	// committed are the local commits that have been acknowledged, and values their keys.
	committed []savedHead
	values    map[object.Hash]map[string][]byte
}

func newHistory() *history {
	return &history{
		indexes: map[object.Hash]int{}, closures: map[object.Hash]*objectSet{},
		merges: map[string]object.Hash{}, values: map[object.Hash]map[string][]byte{},
	}
}

func (h *history) getIndex(hash object.Hash) int {
	index, found := h.indexes[hash]
	if !found {
		index = len(h.indexes)
		h.indexes[hash] = index
	}
	return index
}

// addRecords adds the objects of an append to a data file, for a server without an auditor.
func (h *history) addRecords(appended []byte) {
	const markerSize = 8
	for rest := appended[markerSize:]; len(rest) > 0; {
		var record []byte
		if record, rest, _ = pack.SplitRecord(rest); record != nil {
			_ = pack.CopyRecord(&h.objects, record) // an undecodable record is no object
		}
	}
}

// getClosure returns every object that commit leads to. It fails if no server has had one of them.
func (h *history) getClosure(commit object.Hash) (*objectSet, error) {
	if closure := h.closures[commit]; closure != nil {
		return closure, nil
	}
	decoded, err := object.ReadCommit(context.Background(), &h.objects, commit)
	if err != nil {
		return nil, err
	}
	closure := new(objectSet)
	closure.SetBit(closure, h.getIndex(commit), 1)
	for _, parent := range decoded.Parents {
		inherited, err := h.getClosure(parent)
		if err != nil {
			return nil, err
		}
		closure.Or(closure, inherited)
	}
	err = tree.WalkAdded(context.Background(), &h.objects, decoded.Tree, nil, func(hash object.Hash, _ object.Kind) error {
		closure.SetBit(closure, h.getIndex(hash), 1)
		return nil
	})
	if err == nil {
		h.closures[commit] = closure
	}
	return closure, err
}

// containsCommit reports whether head equals commit or descends from it.
func (h *history) containsCommit(head, commit object.Hash) bool {
	closure, err := h.getClosure(head)
	return err == nil && closure.Bit(h.getIndex(commit)) == 1
}

// checkMerge checks that a merge commit is the only one with its parents (promise 5).
func (w *world) checkMerge(commit object.Hash, parents []object.Hash) {
	if len(parents) < 2 {
		return
	}
	key := fmt.Sprint(slices.SortedFunc(slices.Values(parents), object.Hash.Compare))
	if previous, found := w.history.merges[key]; found && previous != commit {
		w.failf("promise 5: the parents %s were merged as %s and as %s", key, previous, commit)
	}
	w.history.merges[key] = commit
}

// countHolders returns the number of servers that durably hold head, or that have lost data.
func (w *world) countHolders(head savedHead) (holderCount int) {
	for _, s := range w.servers {
		if s.hasLostData || s.holdsHead(head) {
			holderCount++
		}
	}
	return holderCount
}

// requireHolders checks a head that was reported as being on expectedCount servers (promise 1, I4, I8).
func (w *world) requireHolders(head savedHead, holderCount, expectedCount int) {
	if holderCount < expectedCount {
		w.failf("promise 1: %s at %.8s was reported as saved on %d servers, and is durable on %d", head.name, head.commit, expectedCount, holderCount)
	}
}

// checkSavedHeads checks that every server still holds every head that was reported as saved.
func (w *world) checkSavedHeads() {
	for _, head := range w.history.saved {
		w.requireHolders(head, w.countHolders(head), len(w.servers))
	}
}

// checkFetchedHeads checks that heads, which p has read for the refs that begin with prefix, contain
// whatever was saved before p started (promise 1).
func (w *world) checkFetchedHeads(p *process, prefix string, heads []savedHead) {
	for _, head := range heads {
		if _, err := w.history.getClosure(head.commit); err != nil && strings.HasPrefix(head.name, lengthlog.BranchPrefix) {
			w.failf("promise 2: %s read %s at %.8s, which no server has had in full: %v", p.name, head.name, head.commit, err)
		}
	}
	if w.hasLostData() && !w.hasUsedIntactServer(p) {
		return // two faults at once: only a silently restored server was reachable
	}
	for _, saved := range w.history.saved[:p.savedCount] {
		if strings.HasPrefix(saved.name, prefix) && !slices.ContainsFunc(heads, func(head savedHead) bool {
			return head.name == saved.name && w.history.containsCommit(head.commit, saved.commit)
		}) {
			w.failf("promise 1: %s did not see %s at %.8s, which was saved before it started", p.name, saved.name, saved.commit)
		}
	}
}

func (w *world) hasUsedIntactServer(p *process) bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool {
		return !s.hasLostData && slices.Contains(p.client.urls, s.url) &&
			!slices.ContainsFunc(p.warnings, func(warning string) bool { return strings.HasPrefix(warning, s.url+": not used") })
	})
}

// checkValues checks what p has read at head against the commits that head contains (promise 2).
// values has every listed key, with a nil value if that was not read.
func (w *world) checkValues(p *process, head object.Hash, values map[string][]byte) {
	for _, committed := range w.history.committed {
		if !w.history.containsCommit(head, committed.commit) {
			continue
		}
		for key, expected := range w.history.values[committed.commit] {
			if value, found := values[key]; !found || (value != nil && !slices.Equal(value, expected)) {
				w.failf("promise 2: %s read a wrong or no value for a key of commit %.8s at %.8s", p.name, committed.commit, head)
			}
		}
	}
}
