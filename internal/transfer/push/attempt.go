package push

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// attempt is a push under one snapshot. It ends with replica.ErrChanged if the snapshot changes, or if its plan has failed.
type attempt struct {
	*push
	local backend.Local
	// ctx is that of the whole attempt, which a transfer that serves both servers needs.
	ctx    context.Context
	cancel context.CancelFunc
	refs   []*ref
	// servers are the members that were usable at the start, in commit order.
	servers []*server
	// isVetoed is set once Request.MayCommit has returned false.
	isVetoed bool
	hasClock atomic.Bool
	// needsRoom makes round trip 1 read the free space, for an upload above smallPushSize.
	needsRoom bool

	uploader *upload.Uploader
	// early is the upload of round trip 1, or nil. sending is the latest one.
	early, sending *sending
	// mutex guards push.outcomes, push.excluded, push.found, push.restored and push.restartCause.
	mutex sync.Mutex
}

// ref is one head of the push.
type ref struct {
	backend.Head
	index      int
	generation int64
	// mayCreate is set for a tag once no member in service can have another value.
	mayCreate bool
	// resent are commits of the head whose upload has lost bytes or expired. The ref then needs a new move, even if it has the head.
	resent []object.Hash
	// found are values whose loss has been accepted. They need a new move too. restored is push.restored at the start of the attempt.
	found, restored []object.Reference
}

// server is the progress of an attempt on one member. Only one step uses it at a time.
type server struct {
	*replica.Member
	index int
	// refs has an element for each of attempt.refs.
	refs []serverRef
	// hasClosures is set once the server has all that its entries will reach. unchecked are the slices that checkSlices must then find.
	hasClosures bool
	unchecked   []slice.Address
	// room is the bytes that an upload may add, or 0 until readRoom has run.
	room int64
}

// run is the push. An ordinary one takes the three round trips that are numbered.
func (a *attempt) run(ctx context.Context) error {
	// Round trip 1, on both servers: take a base in each record, read the snapshot, and send a small upload.
	if err := a.startEarlyUpload(ctx); err != nil {
		return err
	}
	slog.Debug("push planned")
	if a.early != nil && len(a.refs) == 1 && !a.IsUploadOnly {
		a.session.PresumeUnchanged(commitlog.GetRefID(a.refs[0].Name), a.state.StateEnds)
	}
	if err := a.session.RefreshForPush(ctx, func(members []*replica.Member) replica.Step {
		servers := slices.DeleteFunc(slices.Clone(a.servers), func(s *server) bool { return !slices.Contains(members, s.Member) })
		return a.bypassStalls(servers, a.beginOn, bypassesStall)
	}, a.early != nil); err != nil {
		return err
	} else if a.session.GetSnapshot().IsUnfinishedRebuild() {
		return replica.ErrUnfinishedRebuild
	}
	slog.Debug("records read")
	if err := a.refuseLostTags(ctx); err != nil {
		return err
	}
	a.compareTags(ctx)
	a.recordUnpublished(ctx)
	if err := a.assignFoundValues(ctx); err != nil {
		return err
	}
	if err := a.moveRefs(ctx, a.servers); err != nil {
		return err
	} else if a.IsUploadOnly {
		return nil
	} else if err := a.session.CheckPresumptions(ctx); err != nil {
		return err
	} else if err := a.repeatRefusedHeads(ctx); err != nil {
		return err
	}
	// The checks for a loss have usually run beside the entries. The witness of recordVerdicts needs no reply.
	hasVerdict := false
	for _, s := range a.servers {
		hasVerdict = hasVerdict || s.hasClosures
		for _, r := range a.refs {
			if current := s.refs[r.index]; current.isDone && a.holdsRefusedHead(s, r) {
				hasVerdict, s.unchecked = true, append(s.unchecked, current.record.GetMove().Slice)
			}
		}
	}
	if hasVerdict {
		if a.HealServer != nil && len(replica.ListCorruptions(a.session.Config)) > 0 {
			if err := a.session.RunAll(ctx, a.HealServer); err != nil {
				return err
			}
		}
		if err := a.runRound(ctx, a.servers, checkSlices, waitsForPeer); err != nil {
			return err
		}
		if err := a.runRound(ctx, a.servers, a.checkResent, waitsForPeer); err != nil {
			return err
		}
		if err := a.session.CheckLosses(ctx); err != nil {
			return err
		}
	}
	a.sendReceipts(ctx)
	a.recordVerdicts(ctx)
	a.uploader.UpdateState(func(*upload.State) { a.state.StateEnds = a.session.ListStateEnds() })
	return nil
}

// moveRefs follows round trip 1 on servers.
func (a *attempt) moveRefs(ctx context.Context, servers []*server) error {
	if a.checkRefusals(servers) {
		return nil
	}
	// An ordinary push needs no request for the next three steps.
	if lagging := a.listLagging(servers); len(lagging) > 0 {
		if err := a.runRound(ctx, servers, func(ctx context.Context, s *server) error { return a.catchUp(ctx, s, lagging[s]) }, bypassesCopy); err != nil {
			return err
		} else if a.checkRefusals(servers) {
			return nil
		}
	}
	if err := a.startUpload(ctx, selectUsable(servers)); err != nil {
		return err
	}
	if err := cmp.Or(a.runRound(ctx, servers, a.sending.waitOn, bypassesStall), a.sending.getError()); errors.Is(err, upload.ErrSkipped) {
		return a.restart(nil)
	} else if err != nil {
		return err
	}
	a.adoptUploads(selectUsable(servers))
	if err := a.runRound(ctx, servers, a.ensureClosures, bypassesCopy); err != nil {
		return err
	} else if a.IsUploadOnly {
		a.storeDurably(a.Heads)
		return nil
	}
	// Round trips 2 and 3: the entries, on one server after the other, so that racing pushes are decided on the first.
	if len(servers) == len(a.servers) { // the read-back is complete, so a later command starts its own
		a.uploader.UpdateState(func(state *upload.State) { state.ReadBack = nil })
	}
	slog.Debug("objects uploaded")
	a.hasSentEntries.Store(true)
	a.storeSentCommits(selectUsable(servers))
	for _, next := range servers {
		peerRefs := copyPeerRefs(next, servers)
		err := a.runRound(ctx, servers, func(ctx context.Context, s *server) error {
			if s != next {
				return nil
			}
			return a.commitOn(ctx, s, peerRefs)
		}, bypassesStall)
		if err != nil {
			return err
		}
		slog.Debug("entry appended on server " + strconv.Itoa(next.index))
	}
	return nil
}

// newAttempt reads the clone's state, and sends no request.
func newAttempt(ctx context.Context, p *push) (*attempt, error) {
	a := &attempt{push: p, local: p.session.Config.Local}
	environment, snapshot := p.session.Config.Environment, p.session.GetSnapshot()
	if p.state.setSnapshot(snapshot) {
		if clear(p.verified); p.hasStarted {
			p.Offers = nil
		}
	}
	p.hasStarted = true
	p.state.deleteOldUploads(environment.Now().Unix(), p.session.State.SentCommits, func(head object.Hash) bool {
		isStored, err := a.local.Store.Has(head)
		return isStored || err != nil
	})
	for index, head := range p.Heads {
		a.refs = append(a.refs, &ref{Head: head, index: index, restored: p.restored})
	}
	destinations := make([]upload.Server, max(len(snapshot.Members), 1))
	for index := range destinations {
		destinations[index].Err = errNotUsable
	}
	for _, m := range p.session.ListUsable() {
		if s := (&server{Member: m, index: m.GetIndex(), refs: make([]serverRef, len(a.refs))}); s.index >= 0 {
			a.servers = append(a.servers, s)
			destinations[s.index] = upload.Server{
				Packs: m.Files.GetPacks(), Prepare: m.Files.ProbeStorage, ListUnreadable: a.newReadBack(m), CheckSlices: m.CheckSlices,
				StartClockReading: func() func(time.Time) {
					observeClock := m.StartClockReading()
					return func(modTime time.Time) { observeClock(modTime); a.hasClock.Store(true) }
				},
			}
		}
	}
	a.ctx, a.cancel = context.WithCancel(ctx)
	a.uploader = upload.New(ctx, upload.Config{
		Servers: destinations, Local: a.local, Sizes: environment.Sizes, Now: environment.Now, GenerateID: p.session.GenerateID,
		OnProgress: environment.OnProgress, OnSent: p.session.RecordSent, OnRead: p.session.RecordHashed,
		SaveState: func(*upload.State) { p.state.save(p.session.Config) },
	}, &p.state.State, p.verified)
	if err := a.initializeRefs(ctx); err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

var errNotUsable = errors.New("the server is not usable")

// close ends the transfers of a.
func (a *attempt) close() {
	a.cancel()
	if a.sending != nil {
		<-a.sending.done
	}
	a.uploader.Close()
}
