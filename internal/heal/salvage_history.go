package heal

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// history chooses the heads after an accepted loss. A commit is lost if its object has no copy, and incomplete if it adds such an object.
//
//  1. A branch moves back to its nearest usable ancestor, and the intact values of its old head go to a recovered/ branch.
//  2. Every usable commit that no ref then reaches through readable commits gets such a branch too.
//  3. A tag stays if its commit is then reached, and otherwise gets the commit without keys.
//
// A lost or incomplete ancestor stays, since a merge with a clone of the original would apply the changes of a rewritten commit twice.
// The choices depend only on what is readable, so a repeated repair makes the same ones.
type history struct {
	salvage *salvage
	// refs are those of the member, followed by the new ones.
	refs []*salvagedRef
	// gaps has what is certain of each lost commit, and missing the objects without a copy that each other commit adds.
	gaps    map[object.Hash]*loss.Entry
	missing map[object.Hash][]object.Hash
	// firstNeed has the lowest generation of a commit that adds each missing object. gapCount gaps of the check are in these maps.
	firstNeed map[object.Hash]int64
	gapCount  int
	// omitsIncomplete is set if the lost objects were never saved. The other server is then complete, and must stay so.
	omitsIncomplete bool
	// isDiscarded has the commits that an earlier acceptance has removed from a ref, and isOmitted the results of isOmittedCommit.
	isDiscarded, isOmitted map[object.Hash]bool
	// discarded are the new entries of that kind.
	discarded []loss.Entry
	hasLoss   bool
}

// salvagedRef is a ref with its next head. record is empty for a new one.
type salvagedRef struct {
	name        string
	record      replica.Record
	head        object.Hash
	isMovedBack bool
	// omitted are the unusable commits that the ref has left, newest first.
	omitted []object.Hash
}

func (s *salvage) newHistory(records []replica.Record) *history {
	h := &history{
		salvage: s, gaps: map[object.Hash]*loss.Entry{}, missing: map[object.Hash][]object.Hash{}, firstNeed: map[object.Hash]int64{},
		isDiscarded: map[object.Hash]bool{}, isOmitted: map[object.Hash]bool{},
	}
	for _, record := range records {
		h.refs = append(h.refs, &salvagedRef{name: record.Name, record: record, head: record.GetMove().Head})
	}
	entries, peer := s.copier.Absent.ListEntries(), getSource(s.member)
	for _, entry := range entries {
		h.isDiscarded[entry.Commit] = h.isDiscarded[entry.Commit] || entry.Ref != ""
	}
	h.omitsIncomplete = len(s.damaged) > 0 && len(entries) == 0 && peer != nil && !isStale(peer) &&
		!slices.Contains(slices.Collect(maps.Values(s.broken[peer])), true)
	h.addGaps()
	return h
}

// addGaps adds the gaps that the check has found since the last call.
func (h *history) addGaps() {
	for _, next := range h.salvage.check.gaps[h.gapCount:] {
		if next.commit == next.hash {
			h.gaps[next.hash] = new(h.salvage.check.findListedGap(next.hash))
			h.gaps[next.hash].Object = next.hash
			continue
		}
		generation := h.salvage.commits[next.commit].Generation
		h.missing[next.commit] = append(h.missing[next.commit], next.hash)
		h.firstNeed[next.hash] = min(generation, cmp.Or(h.firstNeed[next.hash], generation))
	}
	h.gapCount = len(h.salvage.check.gaps)
}

func (h *history) visitCommits(ctx context.Context, commits []object.Hash) error {
	defer h.addGaps()
	return h.salvage.check.findGaps(ctx, commits)
}

// getParents returns the certain ancestors for a lost commit.
func (h *history) getParents(hash object.Hash) []object.Hash {
	if commit := h.salvage.commits[hash]; commit != nil {
		return commit.Parents
	} else if gap := h.gaps[hash]; gap != nil {
		return gap.Ancestors
	}
	return nil
}

// listNewestFirst returns the visited commits, each readable one before its parents.
func (h *history) listNewestFirst() []object.Hash {
	getGeneration := func(hash object.Hash) int64 { return cmp.Or(h.salvage.commits[hash], &object.Commit{}).Generation }
	return slices.SortedFunc(maps.Keys(h.salvage.commits), func(a, b object.Hash) int {
		return cmp.Or(cmp.Compare(getGeneration(b), getGeneration(a)), a.Compare(b))
	})
}

// walkAncestors visits commits and their ancestors once each, nearest first, and continues behind those for which visit returns true.
func (h *history) walkAncestors(commits []object.Hash, visit func(object.Hash) bool) {
	isVisited := map[object.Hash]bool{}
	for queue := slices.Clone(commits); len(queue) > 0; queue = queue[1:] {
		if hash := queue[0]; !isVisited[hash] {
			if isVisited[hash] = true; visit(hash) {
				queue = append(queue, h.getParents(hash)...)
			}
		}
	}
}

func (h *history) isAncestor(ancestor, descendant object.Hash) (found bool) {
	minGeneration := cmp.Or(h.salvage.commits[ancestor], &object.Commit{}).Generation
	h.walkAncestors([]object.Hash{descendant}, func(hash object.Hash) bool {
		found = found || hash == ancestor
		return !found && (h.salvage.commits[hash] == nil || h.salvage.commits[hash].Generation > minGeneration)
	})
	return found
}

func (h *history) listHeads() []object.Hash {
	return sliceutil.Map(h.refs, func(ref *salvagedRef) object.Hash { return ref.head })
}

// listNewLosses returns the gaps in the history of heads whose loss has not been accepted. What only a restored object leads to was
// given up with that object, unless a slice has been damaged since.
func (h *history) listNewLosses(heads []object.Hash) (gaps []gap) {
	listed := loss.NewSet(h.salvage.copier.Absent.ListEntries()...)
	h.walkAncestors(heads, func(commit object.Hash) bool {
		wasGivenUp := len(h.salvage.damaged) == 0 && listed.IsIncomplete(commit)
		hashes := h.missing[commit]
		if h.salvage.commits[commit] == nil {
			hashes = []object.Hash{commit}
		}
		for _, hash := range hashes {
			if !wasGivenUp && (!h.salvage.copier.Absent.HasValue(hash) || h.salvage.mayBeLostAgain(hash)) {
				gaps = append(gaps, gap{commit, hash})
			}
		}
		return true
	})
	return gaps
}

// mayBeLostAgain reports whether a slice that was damaged after the last acceptance of a loss has had hash, or may have. A clone has then
// restored that object in the meantime.
func (s *salvage) mayBeLostAgain(hash object.Hash) bool {
	for address, damaged := range s.damaged {
		if !s.copier.Absent.HasFact(catchup.Accepted, address) && (!damaged.hasTable || slices.Contains(damaged.hashes, hash)) {
			return true
		}
	}
	return false
}

// reportNewLosses adds a problem for each new loss of the refs, and reports whether there is none.
func (h *history) reportNewLosses() (isComplete bool) {
	gaps := h.listNewLosses(h.listHeads())
	for _, next := range gaps {
		h.salvage.addProblem(h.salvage.member, "", next.hash, "commit %.12s needs object %s, which has no intact copy; "+
			"run `bkv repair` in a clone that has it, or give it up with --accept-loss", next.commit, next.hash)
	}
	return len(gaps) == 0
}

// isUsable reports whether a ref may have hash as its head: its root node and every object that it adds itself have a copy.
func (h *history) isUsable(hash object.Hash) bool {
	commit := h.salvage.commits[hash]
	if commit == nil || h.firstNeed[commit.Tree] > 0 || h.isOmittedCommit(hash) {
		return false
	} else if commit.Author == backend.LossAuthor {
		return true // It adds only intact values.
	}
	// Behind a lost parent or tree node, the check also counts what the commit inherits. An intact upload shows that it adds none of that.
	return !slices.ContainsFunc(h.missing[hash], func(missing object.Hash) bool { return h.firstNeed[missing] == commit.Generation }) ||
		slices.ContainsFunc(h.salvage.uploads[hash], func(address slice.Address) bool {
			link, isLinked := h.salvage.links[address]
			return (!isLinked || !link.IsPart()) && h.isIntactUpload(address)
		})
}

func (h *history) isIntactUpload(address slice.Address) bool {
	return h.salvage.damaged[address] == nil && !h.salvage.copier.Absent.IsReplaced(slice.Link{Address: address}) &&
		!slices.ContainsFunc(h.salvage.parts[address], func(part slice.Address) bool { return !h.isIntactUpload(part) })
}

// isOmittedCommit reports whether hash is unsaved or discarded, and an object of its history is missing for that reason.
func (h *history) isOmittedCommit(hash object.Hash) bool {
	isOmitted, isKnown := h.isOmitted[hash]
	if !isKnown && (h.omitsIncomplete || h.isDiscarded[hash]) {
		isOmitted = h.salvage.commits[hash] == nil || len(h.missing[hash]) > 0 || slices.ContainsFunc(h.getParents(hash), h.isOmittedCommit)
		h.isOmitted[hash] = isOmitted
	}
	return isOmitted
}

// selectHead returns the nearest usable ancestor of head, or zero, and the commits before it. Of the sides of a merge, it prefers that
// with previous, the newest usable one of the ref's earlier heads.
func (h *history) selectHead(head, previous object.Hash) (selected object.Hash, omitted []object.Hash) {
	selected = previous
	h.walkAncestors([]object.Hash{head}, func(hash object.Hash) bool {
		if !h.isUsable(hash) {
			omitted = append(omitted, hash)
			return true
		} else if selected.IsZero() || h.isAncestor(selected, hash) {
			selected = hash
		}
		return false
	})
	return selected, omitted
}

// chooseHeads applies rule 1 to the refs of the member.
func (h *history) chooseHeads(ctx context.Context, broken []brokenRef) error {
	isAffected := map[string]bool{}
	for _, ref := range broken {
		isAffected[ref.Name] = true
	}
	// An earlier acceptance has kept a tag whose commit is readable.
	isUnusable := func(ref *salvagedRef) bool {
		return h.salvage.commits[ref.head] == nil || (!ref.record.Ref.IsTag && !h.isUsable(ref.head) && h.mayMoveBack(ref.head, isAffected[ref.name]))
	}
	if h.hasLoss = (h.gapCount > 0 && len(broken) > 0) || slices.ContainsFunc(h.refs, isUnusable); !h.hasLoss {
		return nil
	}
	moves, commits := map[*salvagedRef][]commitlog.Move{}, slices.Concat(slices.Collect(maps.Keys(h.salvage.uploads)), h.salvage.unreachedCommits)
	for _, damaged := range h.salvage.damaged {
		commits = append(commits, damaged.commits...)
	}
	for _, ref := range h.refs {
		for move, err := range h.salvage.member.IterateMoves(ctx, ref.record.Ref, ref.record.GetMove().Sequence) {
			if err != nil {
				return err
			} else if !isAffected[ref.name] && !isUnusable(ref) {
				break
			}
			moves[ref], commits = append(moves[ref], move), append(commits, move.Head)
		}
	}
	if err := h.visitCommits(ctx, commits); err != nil {
		return err
	}
	h.inferAncestors(moves)
	for _, ref := range h.refs {
		if !ref.record.Ref.IsTag && isUnusable(ref) {
			var previous object.Hash
			if index := slices.IndexFunc(moves[ref], func(move commitlog.Move) bool { return h.isUsable(move.Head) }); index >= 0 {
				previous = moves[ref][index].Head
			}
			ref.isMovedBack = true
			ref.head, ref.omitted = h.selectHead(ref.head, previous)
		}
	}
	return nil
}

// mayMoveBack reports whether a branch may leave head, which is incomplete. Only the acceptance of a loss permits that, so a head that a
// later push or repair has set stays. Any repair completes an acceptance that has left a broken ref at a discarded head.
func (h *history) mayMoveBack(head object.Hash, isBroken bool) bool {
	if !h.salvage.request.AcceptsLoss {
		return isBroken && h.isDiscarded[head]
	}
	return isBroken || h.isDiscarded[head] || len(h.listNewLosses([]object.Hash{head})) > 0
}

// inferAncestors gives each lost commit the ancestors that moves, newest first, and its damaged upload prove. Clients follow those as parents.
func (h *history) inferAncestors(moves map[*salvagedRef][]commitlog.Move) {
	addAncestor := func(lost, ancestor object.Hash) {
		if gap := h.gaps[lost]; !h.salvage.check.findListedGap(lost).IsGap() && !slices.Contains(gap.Ancestors, ancestor) {
			gap.Ancestors = append(gap.Ancestors, ancestor)
		}
	}
	fullHashes := map[codec.ID]object.Hash{}
	for hash := range h.salvage.commits {
		fullHashes[slice.Abbreviate(hash)] = hash
	}
	pushes, heads := map[object.Hash][]commitlog.Move{}, map[slice.Address][]object.Hash{}
	for _, ref := range h.refs {
		for _, move := range moves[ref] {
			if heads[move.Slice] = append(heads[move.Slice], move.Head); move.Kind == commitlog.MovePush {
				pushes[move.Head] = append(pushes[move.Head], move)
			}
		}
	}
	var unproven []object.Hash
	for _, address := range slices.SortedFunc(maps.Keys(h.salvage.damaged), catchup.CompareLocations) {
		lost, parents, witness := h.inferParents(address, heads[address], fullHashes, pushes)
		if !lost.IsZero() && !h.gaps[lost].IsGap() && (!witness.IsZero() || h.gaps[lost].Witness.IsZero()) {
			if h.gaps[lost].Ancestors, h.gaps[lost].Witness = parents, witness; len(heads[address]) == 0 {
				unproven = append(unproven, lost)
			}
		}
	}
	// Without a move, a resent commit can pass for the head of its upload. A cycle does not show which of its parents is wrong.
	for _, lost := range slices.DeleteFunc(unproven, func(lost object.Hash) bool { return !h.isOwnAncestor(lost) }) {
		h.gaps[lost].Ancestors, h.gaps[lost].Witness = nil, object.Hash{}
	}
	// A push is a fast-forward. If only one lost commit can lie between its two heads, the earlier head is an ancestor of that one.
	for _, ref := range h.refs {
		for index, move := range moves[ref][:max(len(moves[ref])-1, 0)] {
			previous := moves[ref][index+1]
			if move.Kind != commitlog.MovePush || previous.Kind == commitlog.MoveRemoval || move.Previous != slice.Abbreviate(previous.Head) {
				continue
			}
			var lost []object.Hash
			isReached := false
			h.walkAncestors([]object.Hash{move.Head}, func(hash object.Hash) bool {
				commit := h.salvage.commits[hash]
				if isReached = isReached || hash == previous.Head; commit == nil {
					lost = append(lost, hash)
				}
				return commit != nil && commit.Generation > previous.Generation
			})
			if !isReached && len(lost) == 1 {
				addAncestor(lost[0], previous.Head)
			}
			for _, hash := range h.listLinearCommits(move, previous) {
				if gap := h.gaps[hash]; gap != nil && len(gap.Ancestors) == 0 {
					addAncestor(hash, previous.Head)
				}
			}
		}
	}
}

func (h *history) isOwnAncestor(hash object.Hash) (found bool) {
	h.walkAncestors(h.getParents(hash), func(ancestor object.Hash) bool {
		found = found || ancestor == hash
		return !found
	})
	return found
}

// listLinearCommits returns the commits of the damaged upload of move if each of them descends from the head of previous. That is so if
// the upload links only to that head, and has one commit for each generation between the two: the longest path then needs them all.
func (h *history) listLinearCommits(move, previous commitlog.Move) []object.Hash {
	damaged := h.salvage.damaged[move.Slice]
	if damaged == nil || !damaged.hasTable || !slices.Contains(damaged.commits, move.Head) || int64(len(damaged.commits)) != move.Generation-previous.Generation ||
		slices.ContainsFunc(damaged.header.Links, func(link slice.Link) bool {
			return link.Commit != slice.Abbreviate(previous.Head) && (!link.IsPart() || link.Address.CommitLength > 0)
		}) {
		return nil
	}
	return damaged.commits
}

// inferParents returns the only lost commit of the damaged upload at address, with its parents and its loss.Entry.Witness. Each commit and
// link of an upload, except for its head, has a child there. If no readable commit is that child, the lost one is, unless it was sent again.
// heads are those of the moves that name address, and pushes has the moves to each head.
func (h *history) inferParents(address slice.Address, heads []object.Hash, fullHashes map[codec.ID]object.Hash, pushes map[object.Hash][]commitlog.Move,
) (lost object.Hash, parents []object.Hash, witness object.Hash) {
	damaged := h.salvage.damaged[address]
	link, isLinked := h.salvage.links[address]
	members := slices.DeleteFunc(slices.Clone(damaged.commits), func(hash object.Hash) bool { return h.salvage.commits[hash] == nil })
	if !damaged.hasTable || len(members) != len(damaged.commits)-1 || (isLinked && link.IsPart()) ||
		slices.ContainsFunc(damaged.header.Links, func(link slice.Link) bool { return link.IsPart() && link.Address.CommitLength > 0 }) {
		return lost, nil, witness
	}
	lost = damaged.commits[slices.IndexFunc(damaged.commits, func(hash object.Hash) bool { return h.salvage.commits[hash] == nil })]
	slices.SortFunc(members, func(a, b object.Hash) int {
		return cmp.Compare(h.salvage.commits[a].Generation, h.salvage.commits[b].Generation)
	})
	hasChild, isDescendant, newest, hasMerge := map[object.Hash]bool{}, map[object.Hash]bool{lost: true}, lost, false
	for _, member := range members {
		for _, parent := range h.salvage.commits[member].Parents {
			if hasChild[parent] = true; isDescendant[parent] {
				isDescendant[member], newest = true, member
			}
		}
		hasMerge = hasMerge || len(h.salvage.commits[member].Parents) > 1
	}
	// The head of an upload descends from each new commit within that upload, and no link names a new commit.
	if len(heads) == 0 && isLinked {
		heads = []object.Hash{fullHashes[link.Commit]}
	}
	if len(heads) > 0 && !slices.ContainsFunc(heads, func(head object.Hash) bool { return isDescendant[head] }) ||
		slices.ContainsFunc(damaged.header.Links, func(link slice.Link) bool { return link.Commit == slice.Abbreviate(lost) }) {
		return object.Hash{}, nil, witness
	}
	if witness = lost; hasMerge { // A parent of lost may have another child, which a walk from newest then reaches.
		witness = newest
	}
	// An upload that sends old commits again also links to newer ones, which are no parents.
	childGeneration := int64(math.MaxInt64)
	for _, commit := range h.salvage.commits {
		if commit != nil && slices.Contains(commit.Parents, lost) {
			childGeneration = min(childGeneration, commit.Generation)
		}
	}
	// getGeneration returns 0 for a lost commit that no push has named.
	getGeneration := func(hash object.Hash) int64 {
		if commit := h.salvage.commits[hash]; commit != nil {
			return commit.Generation
		} else if len(pushes[hash]) > 0 {
			return pushes[hash][0].Generation
		}
		return 0
	}
	if generation := getGeneration(lost); generation > 0 {
		childGeneration = min(childGeneration, generation+1)
	}
	isOlder := func(hash object.Hash) bool { return getGeneration(hash) < childGeneration-1 }
	isHead := func(hash object.Hash) bool {
		return slices.ContainsFunc(pushes[hash], func(move commitlog.Move) bool { return move.Slice == address })
	}
	if slices.ContainsFunc(members, func(hash object.Hash) bool { return !isOlder(hash) && !isDescendant[hash] && !hasChild[hash] }) {
		return lost, nil, object.Hash{}
	}
	for _, link := range damaged.header.Links {
		if hash, isKnown := fullHashes[link.Commit]; isKnown && (isOlder(hash) && !isHead(hash) || hasChild[hash]) {
			members = append(members, hash)
		} else if !link.IsPart() {
			witness = object.Hash{}
		}
	}
	return lost, slices.DeleteFunc(sliceutil.RemoveDuplicates(members), func(hash object.Hash) bool { return hasChild[hash] || isDescendant[hash] }), witness
}

// addLostHeads gives each of heads, which no ref has, its own ref if that is a fast-forward, and otherwise a recovered/ branch. Without
// the operator's acceptance it returns the incomplete ones instead.
func (h *history) addLostHeads(ctx context.Context, heads []backend.Head) (incomplete []backend.Head, _ error) {
	for _, head := range heads {
		selected, omitted := h.selectHead(head.Commit, object.Hash{})
		if !h.salvage.request.AcceptsLoss && (selected != head.Commit || len(h.listNewLosses([]object.Hash{head.Commit})) > 0) {
			if !slices.ContainsFunc(h.salvage.copier.Absent.ListEntries(), func(entry loss.Entry) bool { return entry.Ref == head.Name && entry.Commit == head.Commit }) {
				incomplete = append(incomplete, head)
			}
			continue
		}
		h.hasLoss = h.hasLoss || len(omitted) > 0
		ref := h.findRef(head.Name)
		if ref == nil {
			ref = &salvagedRef{name: head.Name}
			h.refs = append(h.refs, ref)
		}
		isFree := ref.head.IsZero() || ref.record.GetMove().Kind == commitlog.MoveRemoval || backend.Head{Name: ref.name, Commit: ref.head}.IsEmptiedTag()
		switch {
		case backend.IsTag(head.Name) && isFree:
			ref.head = head.Commit // Rule 3 decides.
			continue
		case selected.IsZero() || selected == ref.head || (!backend.IsTag(head.Name) && !isFree && h.isAncestor(selected, ref.head)):
		case isFree || (!backend.IsTag(head.Name) && h.isAncestor(ref.head, selected)):
			ref.head = selected
		default:
			h.addRecovered(head.Name, selected)
		}
		if err := h.discardCommits(ctx, head.Name, selected, omitted); err != nil {
			return nil, err
		}
	}
	return incomplete, nil
}

func (h *history) findRef(name string) *salvagedRef {
	if index := slices.IndexFunc(h.refs, func(ref *salvagedRef) bool { return ref.name == name }); index >= 0 {
		return h.refs[index]
	}
	return nil
}

// addRecovered adds the recovered/ branch of the ref name for commit, unless a branch has that head.
func (h *history) addRecovered(name string, commit object.Hash) {
	recovered := backend.GetRecoveredName(backend.Head{Name: name, Commit: commit})
	isKept := slices.ContainsFunc(h.refs, func(ref *salvagedRef) bool {
		return ref.name == recovered || (ref.head == commit && h.salvage.commits[commit].Author == backend.LossAuthor)
	})
	if !isKept {
		h.salvage.member.Files.Warnf("%s keeps intact commits or values of %s", recovered, name)
		h.refs = append(h.refs, &salvagedRef{name: recovered, head: commit})
	}
}

// discardCommits lists omitted as removed from the ref name, and keeps their intact values in a child of base, which may be zero.
func (h *history) discardCommits(ctx context.Context, name string, base object.Hash, omitted []object.Hash) error {
	for _, hash := range omitted {
		h.discarded = append(h.discarded, loss.Entry{Commit: hash, Ref: name})
	}
	index := slices.IndexFunc(omitted, func(hash object.Hash) bool {
		return h.salvage.commits[hash] != nil && h.firstNeed[h.salvage.commits[hash].Tree] == 0
	})
	if index < 0 {
		return nil
	}
	commit := &object.Commit{Tree: tree.EmptyRoot, Generation: 1, Author: backend.LossAuthor, Message: fmt.Sprint("Keep the intact values of commit ", omitted[index])}
	if parent := h.salvage.commits[base]; parent != nil {
		commit.Tree, commit.Generation, commit.Parents = parent.Tree, parent.Generation+1, []object.Hash{base}
	}
	root, err := h.salvage.applyIntactValues(ctx, commit.Tree, h.salvage.commits[omitted[index]].Tree)
	if err != nil || root == commit.Tree {
		return err
	}
	commit.Tree = root
	hash, err := h.salvage.writeCommit(ctx, commit)
	if h.addGaps(); err == nil {
		h.addRecovered(name, hash)
	}
	return err
}

// recoverCommits completes rule 1, and applies rules 2 and 3.
func (h *history) recoverCommits(ctx context.Context) (err error) {
	for _, ref := range slices.Clone(h.refs) {
		err = cmp.Or(err, h.discardCommits(ctx, ref.name, ref.head, ref.omitted))
	}
	isReached := map[object.Hash]bool{}
	markReached := func(head object.Hash) {
		h.walkAncestors([]object.Hash{head}, func(hash object.Hash) bool {
			defer func() { isReached[hash] = h.salvage.commits[hash] != nil }()
			return !isReached[hash] && h.salvage.commits[hash] != nil
		})
	}
	for _, ref := range h.refs {
		if !backend.IsTag(ref.name) || h.isUsable(ref.head) {
			markReached(ref.head)
		}
	}
	for _, hash := range h.listNewestFirst() {
		if h.hasLoss && !isReached[hash] && h.isUsable(hash) && h.salvage.commits[hash].Tree != tree.EmptyRoot {
			markReached(hash)
			h.addRecovered(h.findOrigin(hash), hash)
		}
	}
	for _, ref := range slices.Clone(h.refs) {
		if backend.IsTag(ref.name) && !ref.head.IsZero() && !isReached[ref.head] {
			base, omitted := h.selectHead(ref.head, object.Hash{})
			ref.head, ref.isMovedBack, err = object.Hash{}, ref.record.Name != "", cmp.Or(err, h.discardCommits(ctx, ref.name, base, omitted))
		}
		if ref.head.IsZero() && err == nil { // A name must not become free, or a tag could name other values.
			ref.head, err = h.salvage.writeCommit(ctx, backend.NewLostHistoryCommit())
		}
	}
	return err
}

// findOrigin returns the name of a ref that has included commit, or else of one that has moved back, or else of the first.
func (h *history) findOrigin(commit object.Hash) string {
	index := slices.IndexFunc(h.refs, func(ref *salvagedRef) bool { return h.isAncestor(commit, cmp.Or(ref.record.GetMove().Head, ref.head)) })
	if index < 0 {
		index = slices.IndexFunc(h.refs, func(ref *salvagedRef) bool { return ref.isMovedBack })
	}
	return h.refs[max(index, 0)].name
}

// describeLosses returns the entries that let every command skip the missing objects, and warns of the new ones.
func (h *history) describeLosses() (entries []loss.Entry) {
	isListed := map[object.Hash]bool{}
	addObject := func(hash object.Hash) {
		if !h.salvage.copier.Absent.HasValue(hash) && !isListed[hash] {
			isListed[hash], entries = true, append(entries, loss.Entry{Object: hash})
			h.salvage.member.Files.Warnf("loss accepted: object %s", hash)
		}
	}
	var retained []object.Hash
	maxGenerations := map[object.Hash]int64{}
	h.walkAncestors(h.listHeads(), func(hash object.Hash) bool {
		retained = append(retained, hash)
		generation := cmp.Or(h.salvage.commits[hash], &object.Commit{Generation: maxGenerations[hash]}).Generation
		for _, parent := range h.getParents(hash) {
			if h.salvage.commits[parent] == nil {
				maxGenerations[parent] = max(min(generation-1, cmp.Or(maxGenerations[parent], generation)), 1)
			}
		}
		return true
	})
	for _, commit := range retained {
		if gap := h.gaps[commit]; gap != nil {
			addObject(commit)
			gap.MaxGeneration = maxGenerations[commit]
			entries = append(entries, *gap)
		}
		for _, hash := range h.missing[commit] {
			addObject(hash)
			entries = append(entries, loss.Entry{Commit: commit}, loss.Entry{Commit: commit, Object: hash})
		}
	}
	for _, entry := range h.discarded {
		if h.salvage.commits[entry.Commit] == nil {
			addObject(entry.Commit)
		}
		for _, hash := range h.missing[entry.Commit] {
			addObject(hash)
		}
	}
	// A lost tree node or chunk list hides these from the check.
	for _, address := range slices.SortedFunc(maps.Keys(h.salvage.damaged), catchup.CompareLocations) {
		for _, hash := range h.salvage.damaged[address].hashes {
			if isRestored, isSearched := h.salvage.isRestored[hash]; isSearched && !isRestored && h.hasLoss {
				addObject(hash)
			}
		}
	}
	return append(entries, h.discarded...)
}
