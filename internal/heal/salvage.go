package heal

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// salvage handles the slices that have no intact copy on any server. The closure check of m names the objects that it lacks. Those
// that the clone or a damaged file still has go into a substitute, which a new move of each broken ref reaches. Once nothing is missing,
// or the operator has accepted the rest, the slices are listed as replaced. A head moves only if its own commit is lost.
func (t *task) salvage(ctx context.Context, m *replica.Member, c *catchup.Copier, broken []brokenRef) error {
	if len(broken) == 0 && t.request.Mode != backend.RepairFull && !t.request.AcceptsLoss {
		return nil
	}
	records, err := listRecords(ctx, m)
	if err != nil {
		return err
	} else if len(broken) == 0 {
		if isNeeded, err := t.needsClosureCheck(ctx, m, c, records); err != nil || !isNeeded {
			return err
		}
	}
	s := t.newSubstitute(m, records)
	defer s.cache.Close()
	check, err := t.checkServer(ctx, m, t.request.TemporaryDirectory, s.restoreObject)
	if err != nil {
		return err
	}
	defer check.objects.Remove()
	links, err := s.finish(ctx, broken)
	if err != nil {
		return err
	}
	gaps := slices.DeleteFunc(slices.Clone(check.gaps), func(next gap) bool { return c.Absent.HasValue(next.hash) })
	isSettled := len(gaps) == 0 || t.request.AcceptsLoss
	for _, next := range gaps {
		if isSettled {
			m.Warnf("object %.12s of commit %.12s is lost", next.hash, next.commit)
		} else {
			t.addProblem(m, "", next.hash, "commit %.12s needs object %s, which has no intact copy; "+
				"run `bkv repair` in a clone that has it, or give it up with --accept-loss", next.commit, next.hash)
		}
	}
	if isSettled {
		entries, err := describeLosses(ctx, m, check, broken)
		if err = cmp.Or(err, c.Absent.Append(ctx, m, entries, "", nil)); err != nil {
			return err
		}
	}
	for index, record := range records {
		isBroken := slices.ContainsFunc(broken, func(ref brokenRef) bool { return ref.Ref == record.Ref })
		// Without a broken ref, the object index leads to the substitute.
		if err := t.moveToSubstitute(ctx, c, check, record, links, isBroken || (len(broken) == 0 && index == 0), isSettled); err != nil {
			return err
		}
	}
	if !isSettled || len(broken) == 0 {
		return nil
	}
	clear(t.broken[m])
	t.hasVoidedEvidence = t.hasVoidedEvidence || !isStale(m)
	return c.Absent.Append(ctx, m, nil, catchup.Replaced, broken[0].lost)
}

// needsClosureCheck reports whether m, whose slices are intact, may gain from one: a head is in none of them, or the clone has an object
// whose loss was accepted.
func (t *task) needsClosureCheck(ctx context.Context, m *replica.Member, c *catchup.Copier, records []replica.Record) (bool, error) {
	for _, entry := range c.Absent.ListEntries() {
		if store := t.Config.Local.Store; store != nil {
			if found, err := store.Has(entry.Object); err != nil || found {
				return found, err
			}
		}
	}
	errDangling := errors.New("a head is dangling")
	err := replica.RunParallel(ctx, records, func(ctx context.Context, record replica.Record) error {
		found, err := catchup.HasHead(ctx, t.Session, m, record.GetMove())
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

// substitute writes objects that a server lacks into new slices. It is safe for concurrent use.
type substitute struct {
	*task
	member     *replica.Member
	cache      *objectcache.Overlay
	downloader *download.Downloader

	mutex   sync.Mutex
	isAdded map[object.Hash]bool
	records []slice.Record
	size    int
	parts   []slice.Link
}

func (t *task) newSubstitute(m *replica.Member, records []replica.Record) *substitute {
	options := download.Options{Members: t.listMembers(), IsQuiet: true}
	for _, record := range records {
		options.Heads = append(options.Heads, download.NewTarget(record.Ref, record.GetMove()))
	}
	cache := objectcache.NewOverlay(t.Config.Local.Store)
	return &substitute{task: t, member: m, cache: cache, downloader: download.NewDownloader(t.Session, cache, options), isAdded: map[object.Hash]bool{}}
}

// restoreObject is the restorer of a serverCheck.
func (s *substitute) restoreObject(ctx context.Context, hash object.Hash) ([]byte, error) {
	kind, body, err := s.downloader.Read(ctx, hash)
	if failure.IsUnavailable(err) && ctx.Err() == nil {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record := pack.AppendRecord(nil, kind, body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isAdded[hash] {
		s.isAdded[hash], s.records, s.size = true, append(s.records, slice.Record{Hash: hash, Kind: kind, Data: record}), s.size+len(record)
	}
	if s.size >= cmp.Or(s.Config.Environment.Sizes.Part, upload.DefaultPartSize) {
		err = s.flush(ctx)
	}
	return record, err
}

func (s *substitute) flush(ctx context.Context) error {
	address, err := s.writeSlice(ctx, s.member, nil, s.records)
	s.RecordSent(len(s.records), address.Length)
	s.parts, s.records, s.size = append(s.parts, slice.Link{Address: address}), nil, 0
	return err
}

// finish returns the links that stand in for those of the lost slices: to the substitute, and to the last complete move of each of broken.
func (s *substitute) finish(ctx context.Context, broken []brokenRef) (links []slice.Link, err error) {
	if len(s.records) > 0 {
		err = s.flush(ctx)
	}
	s.totals[s.member].ReplacedCount += len(s.parts)
	for _, ref := range broken {
		if !ref.fallback.Head.IsZero() && slices.ContainsFunc(ref.addresses, func(address slice.Address) bool { return slices.Contains(ref.lost, address) }) {
			links = append(links, catchup.NewLink(ref.Ref, ref.fallback))
		}
	}
	return append(links, s.parts...), err
}

// moveToSubstitute repeats the head of record in a move that also reaches links, if needsLinks is set. If its commit is missing and
// mayMoveBack is set, the move has the newest head that the server still has.
func (t *task) moveToSubstitute(ctx context.Context, c *catchup.Copier, check *serverCheck, record replica.Record, links []slice.Link, needsLinks, mayMoveBack bool) error {
	m, last := check.member, record.GetMove()
	kept, err := findIntactMove(ctx, check, record.Ref, last.Sequence)
	if err != nil || !mayMoveBack {
		kept = last
	}
	// A last move must not name a replaced slice.
	needsLinks = needsLinks && (slices.ContainsFunc(links, slice.Link.IsPart) || (mayMoveBack && t.broken[m][last.Slice]))
	if err != nil || (kept == last && !needsLinks) {
		return err
	}
	var next commitlog.Move
	if kept.Head.IsZero() || (record.Ref.IsTag && kept.Head != last.Head) {
		next, err = t.writeLostHistory(ctx, m, record)
	} else {
		next = t.newHealingMove(record, kept.Head, kept.Generation, slice.Address{})
		next.Slice, err = t.writeSlice(ctx, m, append([]slice.Link{catchup.NewLink(record.Ref, kept)}, links...), nil)
	}
	if err != nil {
		return err
	}
	return t.replaceHead(ctx, m, c, record, next)
}

// findIntactMove returns the newest move of ref up to sequence whose commit the server of check has, or zero.
func findIntactMove(ctx context.Context, check *serverCheck, ref commitlog.RefID, sequence int64) (commitlog.Move, error) {
	for move, err := range check.member.IterateMoves(ctx, ref, sequence) {
		found := false
		if err == nil {
			found, err = check.objects.Has(move.Head)
		}
		if err != nil || found {
			return move, err
		}
	}
	return commitlog.Move{}, nil
}

// describeLosses returns the entries that let every command skip the gaps of check. A lost commit that was a head continues with the
// head before it.
func describeLosses(ctx context.Context, m *replica.Member, check *serverCheck, broken []brokenRef) (entries []loss.Entry, _ error) {
	lostCommits := map[object.Hash]*loss.Entry{}
	for _, next := range check.gaps {
		if next.commit == next.hash {
			lostCommits[next.hash] = &loss.Entry{Object: next.hash, MaxGeneration: math.MaxInt32}
		}
	}
	for _, next := range check.gaps {
		if entry := lostCommits[next.hash]; entry == nil {
			entries = append(entries, loss.Entry{Object: next.hash})
		} else if child, err := object.ReadCommit(ctx, check.objects, next.commit); err == nil {
			entry.MaxGeneration = min(entry.MaxGeneration, child.Generation-1)
		}
		if next.commit != next.hash {
			entries = append(entries, loss.Entry{Commit: next.commit}, loss.Entry{Commit: next.commit, Object: next.hash})
		}
	}
	for _, ref := range broken {
		for move, err := range m.IterateMoves(ctx, ref.Ref, ref.GetMove().Sequence) {
			if entry := lostCommits[move.Head]; err == nil && entry != nil && len(entry.Ancestors) == 0 {
				var earlier commitlog.Move
				if earlier, err = findIntactMove(ctx, check, ref.Ref, move.Sequence); !earlier.Head.IsZero() {
					entry.Ancestors = []object.Hash{earlier.Head}
				}
				entry.MaxGeneration = move.Generation
			}
			if err != nil {
				return nil, err
			}
		}
	}
	for _, next := range check.gaps {
		if next.commit == next.hash {
			entries = append(entries, *lostCommits[next.hash])
		}
	}
	return entries, nil
}
