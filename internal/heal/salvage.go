package heal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// A salvage handles the slices that have no intact copy on any server. The closure check of one member names the objects that it lacks.
// Those of which any copy is left go into a substitute (salvage_objects.go), which a new move of each broken ref reaches. Once no object
// is missing, or the operator has accepted the rest (salvage_history.go), the slices are listed as replaced.
type salvage struct {
	*task
	member     *replica.Member
	copier     *catchup.Copier
	check      *serverCheck
	cache      *objectcache.Overlay
	downloader *download.Downloader
	// commits has those that the check has visited, with nil for a lost one.
	commits map[object.Hash]*object.Commit

	// mutex guards the fields below while the check runs.
	mutex sync.Mutex
	// uploads has the intact slices with each commit. links has a link to each slice that another one names, and parts the parts of each.
	uploads map[object.Hash][]slice.Address
	links   map[slice.Address]slice.Link
	parts   map[slice.Address][]slice.Address
	damaged map[slice.Address]*damagedSlice
	// roots has a link to each intact slice that no other one had named when it was read.
	roots map[slice.Address]slice.Link
	// unreached has, for each of their objects, the slices on either member that the check has not met.
	unreached map[object.Hash][]slice.Address
	// unreachedCommits are the commits of those that a lost header may have led to.
	unreachedCommits []object.Hash
	// isDelta has the objects of the deltas in intact slices.
	isDelta map[object.Hash]bool
	// isRestored has the result of each search for an object.
	isRestored map[object.Hash]bool
	// substitute are the written slices, and pending the records of the next one.
	substitute  []slice.Link
	pending     []slice.Record
	pendingSize int
	// substituteMove is the first move that reaches the substitute of a settled salvage.
	substituteMove slice.Link
}

// salvage gives each of broken a complete head on m, or reports the objects that it lacks.
func (t *task) salvage(ctx context.Context, m *replica.Member, c *catchup.Copier, broken []brokenRef) (err error) {
	if len(broken) > 0 {
		if broken, err = t.copySalvagedHeads(ctx, m, c, broken); err == nil && len(broken) > 0 {
			_, err = t.runSalvage(ctx, m, broken, nil)
		}
		return err
	} else if t.isChecked == nil || t.isChecked[m] {
		return nil
	}
	t.isChecked[m] = true
	var requested []backend.Head
	isNeeded, err := t.needsClosureCheck(ctx, m, c)
	if err == nil && t.request.Mode == backend.RepairFull {
		requested, err = readDerivedFile[[]backend.Head](ctx, m, requestedHeadsFileName)
	}
	if err != nil || (!isNeeded && len(requested) == 0) {
		return err
	}
	incomplete, err := t.runSalvage(ctx, m, nil, requested)
	if err != nil || len(incomplete) == len(requested) {
		return err
	}
	return writeDerivedFile(ctx, m, requestedHeadsFileName, incomplete)
}

// checkSubstitutes enforces I11 on members, which have the same moves. It also checks their closure if none of them is in service and a
// slice is listed as replaced, since a loss can have removed the move to its substitute and the line that names that move.
func (t *task) checkSubstitutes(ctx context.Context, members []*replica.Member) error {
	for index := 0; index < len(members) && len(t.problems) == 0; index++ {
		if err := t.runOn(ctx, members[index:index+1], func(ctx context.Context, m *replica.Member) error {
			return t.reachSubstitutes(ctx, m, true)
		}); err != nil {
			return err
		}
	}
	if len(members) < 2 || !isStale(members[0]) || !isStale(members[1]) || len(t.problems) > 0 {
		return nil
	}
	return t.runOn(ctx, members[:1], func(ctx context.Context, m *replica.Member) error {
		c, err := t.getCopier(ctx, m)
		if err != nil || len(c.Absent.ListAddresses(catchup.Replaced)) == 0 {
			return err
		}
		return t.checkClosureWithoutSubstitute(ctx, m)
	})
}

// requestedHeadsFileName is the file with the incomplete heads that keep no member out of service: the lost ones of a member in service,
// and the unsaved ones that a return to service has replaced. Each full repair adds the objects of those that its clone has.
const requestedHeadsFileName = "requested-heads"

// copySalvagedHeads gives m the moves by which a salvage of the other member has followed the heads of broken. It returns the other refs.
func (t *task) copySalvagedHeads(ctx context.Context, m *replica.Member, c *catchup.Copier, broken []brokenRef) (remaining []brokenRef, _ error) {
	for _, ref := range broken {
		var other commitlog.Move
		if peer := getSource(m); peer != nil {
			record, err := peer.ReadRecord(ctx, ref.Ref)
			if other = record.GetMove(); err != nil {
				return nil, catchup.WrapSourceError(err)
			}
		}
		last, err := ref.GetMove(), catchup.ErrNoCopy
		hasUnlisted := slices.ContainsFunc(ref.lost, func(address slice.Address) bool { return !c.Absent.HasSlice(address) })
		if !hasUnlisted && other.Kind == commitlog.MoveHealing && other.Previous == slice.Abbreviate(last.Head) && other.Slice != last.Slice {
			err = c.SetHead(ctx, ref.Name, last.Head, ref.Ref, other)
		}
		if errors.Is(err, catchup.ErrNoCopy) {
			remaining = append(remaining, ref)
		} else if err != nil {
			return nil, err
		}
	}
	if len(remaining) == 0 {
		clear(t.broken[m])
	}
	return remaining, nil
}

// requestClosureCheck stores whether this clone's next repair must check the closure of m although all of its slices are intact.
func (t *task) requestClosureCheck(m *replica.Member, isRequested bool) {
	if t.session.Config.Files != nil && isRequested != t.isClosureCheckRequested(m) {
		_ = t.session.Config.Files.WriteFile(t.getClosureFileName(m), strconv.AppendBool(nil, isRequested), false) // The next verification repeats that.
	}
}

func (t *task) isClosureCheckRequested(m *replica.Member) bool {
	if t.session.Config.Files == nil {
		return false
	}
	data, _ := t.session.Config.Files.ReadFile(t.getClosureFileName(m))
	return string(data) == "true"
}

func (t *task) getClosureFileName(m *replica.Member) string {
	return t.healer.getLocalFileName(fmt.Sprint("closure", m.GetIndex()))
}

// needsClosureCheck reports whether m, whose slices are intact, may gain from one: the operator or a verification expects a missing object,
// the clone has an object whose loss was accepted, or a head is in none of the slices.
func (t *task) needsClosureCheck(ctx context.Context, m *replica.Member, c *catchup.Copier) (bool, error) {
	if t.request.AcceptsLoss || t.isClosureCheckRequested(m) {
		return true, nil
	}
	for _, entry := range c.Absent.ListEntries() {
		if store := t.session.Config.Local.Store; store != nil {
			if found, err := store.Has(entry.Object); err != nil || found {
				return found, err
			}
		}
	}
	if t.request.Mode != backend.RepairFull {
		return false, nil
	}
	records, err := listRecords(ctx, m)
	if err != nil {
		return false, err
	}
	errDangling := errors.New("a head is dangling")
	err = replica.RunParallel(ctx, records, func(ctx context.Context, record replica.Record) error {
		found, err := catchup.HasHead(ctx, t.session, m, record.GetMove())
		if errors.Is(err, catchup.ErrNoCopy) || (err == nil && !found) {
			return errDangling
		}
		return err
	})
	if errors.Is(err, errDangling) {
		return true, nil
	}
	return false, err
}

// runSalvage runs a salvage of m. heads are further ones, which no ref has. It returns those of them that stay incomplete.
func (t *task) runSalvage(ctx context.Context, m *replica.Member, broken []brokenRef, heads []backend.Head) (incomplete []backend.Head, err error) {
	records, err := listRecords(ctx, m)
	if err != nil {
		return nil, err
	}
	s := &salvage{
		task: t, member: m, cache: objectcache.NewOverlay(t.session.Config.Local.Store), commits: map[object.Hash]*object.Commit{},
		uploads: map[object.Hash][]slice.Address{}, links: map[slice.Address]slice.Link{}, parts: map[slice.Address][]slice.Address{},
		damaged: map[slice.Address]*damagedSlice{}, unreached: map[object.Hash][]slice.Address{},
		isRestored: map[object.Hash]bool{}, isDelta: map[object.Hash]bool{}, roots: map[slice.Address]slice.Link{},
	}
	defer s.cache.Close()
	// The head of a removed ref needs no copy, and no clone has one.
	if _, err := s.cache.Write(object.KindCommit, backend.NewLostHistoryCommit().Encode()); err != nil {
		return nil, err
	}
	s.downloader = download.NewDownloader(t.session, s.cache, download.Options{Members: t.listMembers(), Heads: listTargets(records), IsQuiet: true})
	if s.copier, err = t.getCopier(ctx, m); err != nil {
		return nil, err
	}
	objects, err := store.OpenTemporary(t.request.TemporaryDirectory)
	if err != nil {
		return nil, err
	}
	defer objects.Remove()
	if s.check, err = t.checkServer(ctx, m, objects, s); err != nil {
		return nil, err
	}

	// 1. Restore what the heads need, and every other intact object of a damaged slice.
	if err := s.restoreObjects(ctx, records, heads); err != nil {
		return nil, err
	}
	if len(t.lostValues) == 0 {
		if t.lostValues, err = listLostValues(ctx, s.check); err != nil {
			return nil, err
		}
	}
	// 2. Decide on the heads.
	h := s.newHistory(records)
	isSettled := t.request.AcceptsLoss || h.reportNewLosses()
	if isSettled {
		err = h.chooseHeads(ctx, broken)
	}
	if err == nil {
		incomplete, err = h.addLostHeads(ctx, heads)
	}
	if err == nil && isSettled {
		err = h.recoverCommits(ctx)
	} else if err == nil {
		err = s.restoreHiddenCommits(ctx, broken)
	}
	if err == nil {
		err = s.flushSubstitute(ctx)
	}
	// 3. List the losses, move the refs, and only then release the slices.
	lost := slices.SortedFunc(maps.Keys(s.damaged), catchup.CompareLocations)
	if err == nil && isSettled {
		var accepted []catchup.Fact
		if t.request.AcceptsLoss {
			accepted = sliceutil.Map(lost, func(address slice.Address) catchup.Fact { return catchup.NewFact(catchup.Accepted, address) })
		}
		err = s.copier.Absent.AppendFacts(ctx, m, accepted, h.describeLosses(), nil)
	}
	if err == nil {
		err = s.moveRefs(ctx, h, broken, isSettled)
	}
	if err != nil || !isSettled {
		return incomplete, err
	}
	t.requestClosureCheck(m, false)
	clear(t.broken[m])
	t.hasVoidedEvidence = t.hasVoidedEvidence || (len(lost)+len(s.substitute) > 0 && !isStale(m))
	return incomplete, s.copier.Absent.AppendFacts(ctx, m, s.listSubstituteFacts(), nil, lost)
}

// listSubstituteFacts returns the lines that name the move of this salvage (I11). Its check has also shown that the member needs no
// other substitute.
func (s *salvage) listSubstituteFacts() (facts []catchup.Fact) {
	links := s.copier.Absent.ListSubstitutes()
	if !s.substituteMove.Address.IsZero() {
		links, facts = append(links, s.substituteMove), []catchup.Fact{{Kind: catchup.Substitute, Link: s.substituteMove}}
	}
	for _, link := range links {
		facts = append(facts, catchup.NewFact(catchup.Reached, link.Address))
	}
	return facts
}

// restoreHiddenCommits restores the earlier heads of broken, and those that the clone has seen. A lost commit hides them from the check
// of the last heads, and the clone that has it may run its repair after this one.
func (s *salvage) restoreHiddenCommits(ctx context.Context, broken []brokenRef) error {
	heads := sliceutil.Map(slices.Concat(s.request.Tracked, s.request.SavedHeads), func(head backend.Head) object.Hash { return head.Commit })
	for _, ref := range broken {
		for move, err := range s.member.IterateMoves(ctx, ref.Ref, ref.GetMove().Sequence) {
			if err != nil {
				return err
			}
			heads = append(heads, move.Head)
		}
	}
	return s.check.findGaps(ctx, heads)
}

// moveRefs writes the moves that h has chosen, and those that make the substitute reachable. New refs come first, so that an
// interruption leaves no commit without one.
func (s *salvage) moveRefs(ctx context.Context, h *history, broken []brokenRef, isSettled bool) error {
	needsMove := map[string]bool{}
	for _, ref := range broken {
		needsMove[ref.Name] = isSettled || len(s.substitute) > 0
	}
	for _, ref := range h.refs {
		needsMove[ref.name] = needsMove[ref.name] || ref.head != ref.record.GetMove().Head
	}
	// One move suffices for the object index to lead to the substitute.
	if len(s.substitute) > 0 && len(h.refs) > 0 && !slices.Contains(slices.Collect(maps.Values(needsMove)), true) {
		index := slices.IndexFunc(h.refs, func(ref *salvagedRef) bool { return ref.record.GetMove().Kind != commitlog.MoveRemoval })
		needsMove[h.refs[max(index, 0)].name] = true
	}
	if !slices.Contains(slices.Collect(maps.Values(needsMove)), true) {
		return nil
	}
	shared := s.listReplacementLinks(h)
	writeFallback := sync.OnceValues(func() (slice.Address, error) { return s.writeSlice(ctx, s.member, s.listRootLinks(h), nil) })
	for _, ref := range slices.Backward(h.refs) {
		// A move cannot link to a listed slice, and without that link it would make an incomplete head look complete.
		last := ref.record.GetMove()
		if !needsMove[ref.name] || !isSettled && ref.head == last.Head && s.copier.Absent.HasSlice(last.Slice) {
			continue
		}
		// Until the salvage is settled, the fallback link can reach a lost slice. Only a new head, which may need it, then gets one.
		links := shared
		if isSettled || ref.head != last.Head {
			address, err := writeFallback()
			if links = append(slices.Clip(shared), slice.NewFallbackLink(address)); err != nil {
				return err
			}
		}
		link, err := s.moveRef(ctx, ref, links, isSettled)
		if err != nil {
			return err
		} else if isSettled && s.substituteMove.Address.IsZero() {
			s.substituteMove = link
		}
	}
	return nil
}

// listReplacementLinks returns the links that stand in for the damaged slices: their own, those to the parents of the commits that no
// intact slice has, and those to the substitute.
func (s *salvage) listReplacementLinks(h *history) (links []slice.Link) {
	for _, address := range slices.SortedFunc(maps.Keys(s.damaged), catchup.CompareLocations) {
		if header := s.damaged[address].header; header != nil {
			links = append(links, header.Links...)
		}
	}
	for _, hash := range h.listNewestFirst() {
		if len(s.uploads[hash]) == 0 {
			for _, parent := range h.getParents(hash) {
				links = append(links, s.linkCommit(parent)...)
			}
		}
	}
	return append(links, s.substitute...)
}

// listRootLinks returns links that reach every intact slice of the check. A head may depend on any of them, since the check has not
// restored an object that the slice of another ref has.
func (s *salvage) listRootLinks(h *history) (links []slice.Link) {
	for _, ref := range h.refs {
		if last := ref.record.GetMove(); !s.roots[last.Slice].Address.IsZero() {
			s.roots[last.Slice] = catchup.NewLink(ref.record.Ref, last)
		}
	}
	for _, address := range slices.SortedFunc(maps.Keys(s.roots), catchup.CompareLocations) {
		if _, isLinked := s.links[address]; !isLinked {
			links = append(links, s.roots[address])
		}
	}
	return links
}

// linkCommit returns a link to an intact slice with commit, if there is one.
func (s *salvage) linkCommit(commit object.Hash) []slice.Link {
	if len(s.uploads[commit]) == 0 {
		return nil
	}
	address := slices.MinFunc(s.uploads[commit], catchup.CompareLocations)
	link := s.links[address]
	link.Address, link.Commit = address, slice.Abbreviate(commit)
	return []slice.Link{link}
}

// moveRef appends a move to ref.head, whose slice reaches shared and all that the last move reaches. The check has hashed those slices.
// If the salvage keeps the head, the move follows any pushes since the check. It returns a link to the move.
func (s *salvage) moveRef(ctx context.Context, ref *salvagedRef, shared []slice.Link, isSettled bool) (none slice.Link, err error) {
	m, last := s.member, ref.record.GetMove()
	links := s.linkCommit(ref.head)
	if !last.Head.IsZero() {
		links = slices.Insert(links, 0, catchup.NewLink(ref.record.Ref, last))
	}
	links = slices.DeleteFunc(sliceutil.RemoveDuplicates(append(links, shared...)), func(link slice.Link) bool {
		isUnchecked := s.copier.Absent.HasSlice(link.Address) && s.links[link.Address].Address.IsZero()
		return isUnchecked || s.copier.Absent.IsReplaced(link) || (isSettled && s.damaged[link.Address] != nil)
	})
	move := s.newHealingMove(ref.record, ref.head, last.Generation, slice.Address{})
	if commit := s.commits[ref.head]; commit != nil {
		move.Generation = commit.Generation
	}
	if last.Kind == commitlog.MoveRemoval && ref.head == last.Head {
		move.Kind = last.Kind
	}
	// The other member's salvage may have lacked an object that this one has found since. Only a higher sequence is copied there.
	if peer := getSource(m); peer != nil && isSettled {
		record, err := peer.ReadRecord(ctx, commitlog.GetRefID(ref.name))
		if other := record.GetMove(); err != nil {
			return none, catchup.WrapSourceError(err)
		} else if other.Kind == commitlog.MoveHealing && other.Head == move.Head {
			move.Sequence = max(move.Sequence, other.Sequence+1)
		}
	}
	if s.salvageMoveCount++; ref.isMovedBack {
		move.Author, s.healer.needsNewEpochs = backend.LossAuthor, true
		m.Files.Warnf("%s moves from commit %.12s, which is incomplete, to %.12s", ref.name, last.Head, ref.head)
	}
	if move.Slice, err = s.writeSlice(ctx, m, links, nil); err != nil {
		return none, err
	}
	if ref.head != last.Head {
		s.totals[m].MovedRefCount++
	}
	keepsHead, id := ref.head == last.Head, commitlog.GetRefID(ref.name)
	var update *commitlog.Update
	_, _, err = m.MoveRef(ctx, replica.Record{Ref: id}, func(current replica.Record) (_ *commitlog.Update, err error) {
		switch head := current.GetMove(); {
		case head.Slice == move.Slice:
			update = &commitlog.Update{Name: ref.name, IsRepeat: true, Moves: []commitlog.Move{head}}
			return update, nil
		case head.Head == last.Head && head.Slice == last.Slice:
		case keepsHead && head.Kind == commitlog.MovePush && head.Sequence > last.Sequence && !s.copier.Absent.HasSlice(head.Slice):
			last = head
			move, err = s.newLinkingMove(ctx, m, current, links)
		default: // Another salvage has moved the ref, or a push has built on a head that this one replaces.
			return nil, replica.ErrChanged
		}
		s.broken[m][move.Slice] = !isSettled
		update = catchup.NewUpdate(ref.name, current.GetMove().Sequence, []commitlog.Move{move})
		return update, err
	})
	if err != nil {
		return none, err
	}
	return catchup.NewLink(id, update.GetLastMove()), nil
}

// salvageHeads restores heads, which no ref of m has and which the clone cannot upload alone. It returns those that stay incomplete.
func (t *task) salvageHeads(ctx context.Context, m *replica.Member, heads []backend.Head) (incomplete []backend.Head, err error) {
	// Maintenance must not read the whole store in each step.
	if incomplete = heads; len(heads) > 0 && t.isChecked != nil {
		incomplete, err = t.runSalvage(ctx, m, nil, heads)
	}
	for _, head := range incomplete {
		t.addProblem(m, m.Files.GetRecordPath(commitlog.GetRefID(head.Name)), head.Commit, "no server has commit %.12s of %s, and this clone lacks "+
			"some of its objects; run `bkv repair` in a clone that has them, or give them up with --accept-loss", head.Commit, head.Name)
	}
	if err != nil || len(incomplete) == 0 || isStale(m) {
		return incomplete, err
	}
	return incomplete, requestHeads(ctx, m, incomplete...)
}

func requestHeads(ctx context.Context, m *replica.Member, heads ...backend.Head) error {
	requested, err := readDerivedFile[[]backend.Head](ctx, m, requestedHeadsFileName)
	if err != nil {
		return err
	}
	return writeDerivedFile(ctx, m, requestedHeadsFileName, sliceutil.RemoveDuplicates(append(requested, heads...)))
}

// startNeededEpochs starts new epochs if needsNewEpochs is set. Each clone then compares all of its heads, and pushes back a
// discarded one whose objects it has. No push is missing from the records, so the snapshot gets no loss.
func (t *task) startNeededEpochs(ctx context.Context) error {
	if !t.healer.needsNewEpochs || !t.session.IsEveryServerUsable() {
		return nil
	}
	err := t.session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
		for index := range next.Members {
			next.Members[index].Epoch, next.Members[index].EpochCount = t.session.GenerateID(), next.Members[index].EpochCount+1
		}
		return nil
	})
	t.healer.needsNewEpochs = err != nil
	return err
}
