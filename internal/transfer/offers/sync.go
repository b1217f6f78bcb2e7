// Package offers combines the syncs of one branch on a remote, so that a fleet's commits cost few entries.
//
// A sync uploads its commit, and appends an offer to the branch's offers file on the first usable server. The author of the oldest
// pending offer, the leader, merges them all and makes an ordinary push. The others wait for its receipt, and take over if it is
// silent. Any number of leaders is safe. The order of claims and cancellations in the file decides whether a sync with a conflict may
// report that nothing has changed. docs/format/remote.md gives the rules.
package offers

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// Each rank adds pollIntervalPerRank, so that a server's load grows only with the logarithm of the queue's length.
	minPollInterval     = 10 * time.Millisecond
	pollIntervalPerRank = 100 * time.Microsecond
	// A receipt follows its claim by at least minPushRequestCount round trips, so the polls before a claim can be that far apart.
	minPushRequestCount = 3
	// A leader may be silent for minTakeoverDelay and takeoverRequestCount round trips.
	minTakeoverDelay     = 500 * time.Millisecond
	takeoverRequestCount = 6
	// slowLeaderFactor times that delay is how long a leader may work without a receipt, since another may have a faster link.
	// The second sync of the queue waits only for firstRivalFactor times the delay.
	slowLeaderFactor, firstRivalFactor = 20, 4
	// crowdedGrowth is about ten offers. Once that many have followed a clone's last sync, its next one begins with an offer.
	crowdedGrowth = 1 << 10
	// probePath is a derived file, which each measurement of the server's clock empties.
	probePath = replica.BucketDirectory + "/clock"
	// minCrowdCount simultaneous offers make a crowd.
	minCrowdCount = 3
	// maxGatherCount bounds the polls for which a leader waits for further offers.
	maxGatherCount = 3
	// maxOfferCount bounds the offers that one wait sends, if they keep vanishing.
	maxOfferCount = 4
)

// Sync implements backend.BranchSync.
type Sync struct {
	session     *replica.Session
	pusher      *push.Pusher
	name        string
	rules       rules.Set
	rulesDigest codec.ID
	// fileName is that of the offers file in the store directory.
	fileName string

	queues map[*replica.Member]*queue
	// previous is what this clone's last sync of the branch has stored, and stored is what the next one will read.
	previous, stored storedState
	encodedState     []byte
	// isSaved is set once a server has the clone's branch, so that earlier offers can publish nothing new.
	isSaved bool
	// hasFetched is set by Fetch. isShared is set once the branch has shown another writer, and isCrowded once a race is likely.
	hasFetched, isShared, isCrowded bool
	// From PrepareOffer until the next Fetch, continuesFetch is set if a server is unusable, and lacksHead if the clone has not fetched a head.
	continuesFetch, lacksHead bool
	// hasMissedCrowd is set if a push before the first fetch has found crowdedGrowth. The winner of a burst has met no offer.
	hasMissedCrowd atomic.Bool

	// copyDurations is push.Request.SyncCopyDurations.
	copyDurations [2]time.Duration

	// upload is that of the offered commit, under scope. sent are all offers of this sync, of which the last is current.
	upload push.Uploaded
	scope  codec.ID
	sent   []sentOffer
	// merged is the receipt for the commit of upload, or nil.
	merged *commitlog.Item
	// uploadTime is when scope was last known to be current.
	uploadTime time.Time
	// reservation is nil except between ReserveBranch and ReleaseBranch.
	reservation *reservation

	tasks             sync.WaitGroup
	stopProbe         context.CancelFunc
	hasServerReturned atomic.Bool
}

var _ backend.BranchSync = (*Sync)(nil)

// storedState is what a clone remembers of the syncs of a branch. It gets no fsync.
type storedState struct {
	// Sizes are those of the offers files, in commit order. PushSizes are the same for the last push outside a sync.
	Sizes, PushSizes [2]int64
	// WasCrowded is set if the last sync that made an offer has met several others.
	WasCrowded bool
	// Offers may be pending although their syncs have ended, as after a kill.
	Offers []storedOffer `json:",omitempty"`
}

type sentOffer struct {
	queue *queue
	id    codec.ID
}

// New starts the sync of the branch name. It sends no request. Syncs with other mergeRules take turns with it, and do not merge its commit.
func New(session *replica.Session, pusher *push.Pusher, name string, mergeRules rules.Set) *Sync {
	s := &Sync{
		session: session, pusher: pusher, name: name, rules: mergeRules, fileName: path.Join(replica.OfferDirectory, commitlog.GetRefID(name).Digest.String()),
		queues: map[*replica.Member]*queue{},
	}
	if mergeRules != nil {
		digest := mergeRules.ComputeDigest()
		s.rulesDigest = codec.ComputeDigest(digest[:])
	}
	if stored, err := session.Config.Files.ReadFile(s.getStateName()); err == nil {
		_ = json.Unmarshal(stored, &s.previous) // a wrong state only costs time
	}
	s.isCrowded, s.stored = s.previous.WasCrowded, s.previous
	s.encodedState, _ = json.Marshal(s.previous) // no field can fail
	return s
}

func (s *Sync) getStateName() string {
	return fmt.Sprint("offers-", codec.ComputeDigest([]byte(s.session.Config.Name+"\x00"+s.fileName)))
}

// getScope returns the digest of what makes the acknowledgement of an upload expire.
func getScope(snapshot commitlog.Snapshot) codec.ID {
	encoded := codec.AppendInt(nil, snapshot.CollectionCount)
	for _, member := range snapshot.Members {
		encoded = append(encoded, member.Epoch[:]...)
	}
	return codec.ComputeDigest(encoded)
}

// hasCachedRecord reports whether one of members is known to have a record of the branch that isSelected accepts.
func (s *Sync) hasCachedRecord(members []*replica.Member, isSelected func(replica.Record) bool) bool {
	return slices.ContainsFunc(members, func(m *replica.Member) bool { return isSelected(m.GetCachedRecord(commitlog.GetRefID(s.name))) })
}

// IsOnlyWriter implements backend.BranchSync.
func (s *Sync) IsOnlyWriter(commit object.Hash) bool {
	return !s.isCrowded && !s.hasCachedRecord(s.session.Members, func(record replica.Record) bool {
		return !record.IsOwn || record.IsRepeat || record.GetMove().Head == commit
	})
}

// HasMovedTo implements backend.BranchSync.
func (s *Sync) HasMovedTo(commit object.Hash) bool {
	return !s.hasCachedRecord(s.session.ListUsable(), func(record replica.Record) bool { return record.GetMove().Head != commit })
}

// Fetch implements backend.BranchSync. It reads the end of each offers file beside the fetch, if the clone knows where that is.
func (s *Sync) Fetch(ctx context.Context, fetch func(context.Context) error) error {
	if s.continuesFetch {
		ctx = replica.WithContinuation(ctx, s.session) // a silent server has had its timeout
	}
	s.continuesFetch, s.lacksHead = false, false
	var reads sync.WaitGroup
	opened, cancels := make([]*queue, len(s.session.Members)), make([]context.CancelFunc, len(s.session.Members))
	for position, m := range s.session.Members {
		readContext, cancel := context.WithCancel(ctx)
		defer cancel()
		cancels[position] = cancel
		if index := m.GetIndex(); index >= 0 && !s.hasFetched {
			reads.Go(func() {
				if q, err := openQueue(readContext, m, s.fileName); err == nil && (q.initialSize == s.previous.Sizes[index] || s.updateQueue(readContext, q, nil) == nil) {
					opened[position] = q
				}
			})
		}
	}
	err := fetch(replica.WithEntryCheck(ctx, commitlog.GetRefID(s.name))) // ConfirmSaved relies on this read
	// Those requests take up to two round trips, and a fetch may take one. A sync that misses a pending offer races its leader.
	for position, m := range s.session.Members {
		if err != nil || m.GetError() != nil {
			cancels[position]()
		}
		defer time.AfterFunc(2*m.Client.GetTiming().GetRoundTripTime(), cancels[position]).Stop()
	}
	reads.Wait()
	for _, q := range opened {
		if q != nil && q.path == q.member.Files.GetPath(s.fileName) && q.member.GetIndex() >= 0 {
			s.queues[q.member] = q
			s.isCrowded = s.isCrowded || q.initialSize > s.previous.Sizes[q.member.GetIndex()]+crowdedGrowth || len(q.listPending(getScope(s.session.GetSnapshot()))) > 0
		}
	}
	s.hasFetched = true
	s.isShared = s.isShared || s.isCrowded || s.hasCachedRecord(s.session.ListUsable(), func(record replica.Record) bool { return record.Name != "" && !record.IsOwn })
	return err
}

func (s *Sync) updateQueue(ctx context.Context, q *queue, item *commitlog.Item) error {
	return q.update(ctx, item, s.session.Config.Environment.Now())
}

// sendItem is updateQueue under the failure monitor. A server that does not answer fails for the rest of the round.
func (s *Sync) sendItem(ctx context.Context, q *queue, item *commitlog.Item) error {
	err := q.member.RunMonitored(ctx, func(ctx context.Context, _ *replica.Member) error { return s.updateQueue(ctx, q, item) })
	if errors.Is(err, failure.ErrUnreachable) {
		q.member.SetError(err)
	}
	return err
}

// ConfirmSaved implements backend.BranchSync.
func (s *Sync) ConfirmSaved(_ context.Context, commit object.Hash) bool {
	state := &s.session.State
	if state.SavedHeads[s.name] != commit || len(state.SentCommits) > 0 || !s.session.IsEveryServerUsable() || !s.HasMovedTo(commit) ||
		len(replica.ListCorruptions(s.session.Config)) > 0 {
		return false
	}
	state.SavedAt = s.session.Config.Environment.Now()
	return s.session.SaveState(false) == nil
}

// Push implements backend.BranchSync.
func (s *Sync) Push(ctx context.Context, request backend.PushRequest) (pushed backend.PushResult, _ error) {
	defer func() { s.isSaved = s.isSaved || pushed.Status.IsAccepted() }()
	head, mayOffer := request.Heads[0], request.MayOffer && s.reservation == nil
	if receipt := s.findReceipt(ctx, head.Commit, mayOffer); receipt != nil && len(replica.ListCorruptions(s.session.Config)) == 0 {
		if result, err := s.acceptReceipt(ctx, head, receipt); result.Status != "" {
			return result, err
		}
	}
	if len(s.sent) > 0 && s.session.State.SavedHeads[s.name] == head.Commit {
		// A fetch has found the offer in both heads, which does not show that they are durable.
		delete(s.session.State.SavedHeads, s.name)
		s.session.State.CommonHeads[s.name] = head.Commit
	}
	request.MayOffer, s.merged = false, nil
	// A server whose head cannot be fetched still answers, so its refusal must keep the branch from diverging.
	for _, m := range s.session.Members {
		if m.HasFailed() && errors.Is(m.GetError(), failure.ErrCorrupt) && !m.HasSyncFailure() {
			m.ClearError()
		}
	}
	plain := push.Request{PushRequest: request, SkipsFailed: s.isShared, SyncCopyDurations: &s.copyDurations}
	if s.isShared {
		s.startProbe(ctx)
	}
	// Of the entries of simultaneous syncs, all but one would be void. An offer costs a lone sync three more round trips.
	isNew := s.hasCachedRecord(s.session.ListUsable(), func(record replica.Record) bool { return record.GetMove().Head != head.Commit })
	isOffered := mayOffer && isNew && (s.isCrowded || len(s.sent) > 0)
	if !isOffered {
		if plain.PrecedesPull = !s.hasFetched; plain.PrecedesPull {
			plain.FirstStep, plain.MayCommit = s.newOfferCheck()
		} else if mayOffer && isNew {
			plain.MayCommit = func() bool {
				return !slices.ContainsFunc(s.session.ListUsable(), func(m *replica.Member) bool { return m.IsContended(commitlog.GetRefID(s.name)) })
			}
		}
		result, err := s.pusher.Run(ctx, plain)
		if s.isShared = s.isShared || result.WasRefused; !mayOffer || !result.WasRefused || ctx.Err() != nil {
			return result.PushResult, err
		} else if result.Status != backend.Refused {
			s.upload = push.Uploaded{} // WaitForMerge leads to another fetch
			return result.PushResult, err
		}
	}
	plain.IsUploadOnly, plain.SkipsFailed, plain.FirstStep, plain.MayCommit = true, true, nil, nil
	result, err := s.pusher.Run(ctx, plain)
	if err != nil {
		return result.PushResult, err
	}
	s.upload, s.scope, s.uploadTime = result.Uploads[0], getScope(s.session.GetSnapshot()), time.Now()
	if state := &s.session.State; !slices.Contains(state.SentCommits, head.Commit) {
		state.SentCommits = append(state.SentCommits, head.Commit)
		_ = s.session.SaveState(false) // the upload has warned of a failure
	}
	if !s.sendOffer(ctx) {
		plain.IsUploadOnly, s.upload = false, push.Uploaded{}
		result, err = s.pusher.Run(ctx, plain)
		return result.PushResult, err
	}
	return backend.PushResult{Status: backend.Refused, WasRefused: true}, failure.Errorf(failure.ErrRefused, "push refused: other syncs are moving the branch")
}

// newOfferCheck returns the FirstStep and MayCommit of a push that precedes the fetch. That push yields if another sync has made an
// offer since this clone's last one. A sync on a slow link would otherwise lose every race.
func (s *Sync) newOfferCheck() (replica.Step, func() bool) {
	var hasNewItems atomic.Bool
	return func(ctx context.Context, m *replica.Member) error {
		q, err := openQueue(ctx, m, s.fileName)
		if index := m.GetIndex(); index >= 0 && err == nil && q.initialSize != s.previous.Sizes[index] {
			hasNewItems.Store(true)
			s.hasMissedCrowd.CompareAndSwap(false, q.initialSize > s.previous.Sizes[index]+crowdedGrowth)
		}
		return err
	}, func() bool { return !hasNewItems.Load() }
}

// acceptReceipt returns the verdict of a receipt, or a zero result if a push could do better.
func (s *Sync) acceptReceipt(ctx context.Context, head backend.Head, receipt *commitlog.Item) (backend.PushResult, error) {
	usable, snapshot := s.session.ListUsable(), s.session.GetSnapshot()
	isSaved := !slices.Contains(receipt.Servers[:len(snapshot.Members)], false)
	if receipt.Scope != getScope(snapshot) || len(usable) == 0 || (!isSaved && (len(usable) != 1 || !receipt.Servers[usable[0].GetIndex()])) {
		return backend.PushResult{}, nil
	}
	// After a pause, the receipt may be from before a repair.
	if time.Since(s.uploadTime) > s.session.Config.Environment.LockTimeout &&
		s.session.RunOn(ctx, usable, func(ctx context.Context, m *replica.Member) error { return m.CheckSnapshot(ctx) }) != nil {
		return backend.PushResult{}, nil
	}
	if !s.pusher.CheckMerged(ctx, s.upload) {
		return backend.PushResult{}, nil
	}
	// A sync that has read only one server is partial, wherever the leader has saved its commit.
	if s.pusher.RecordMerged(ctx, head, isSaved); isSaved && s.session.IsEveryServerUsable() {
		return backend.PushResult{Status: backend.UpToDate}, nil
	}
	partial := s.session.NewPartialError(usable[0], "synced with %s only", usable[0].URL)
	partial.Message += "; sync again to complete it"
	return backend.PushResult{Status: backend.Partial}, partial
}

// listHosts returns the usable servers in the order in which their offers files are tried. A sync that reaches only the second server
// would lose every race against those that use the first one's file. So they join its queue, unless a sync that reaches only the first
// has waited longer.
func (s *Sync) listHosts() []*replica.Member {
	hosts, oldestTimes := s.session.ListUsable(), [2]int64{math.MaxInt64, math.MaxInt64}
	for index, m := range hosts {
		if q := s.queues[m]; q != nil {
			for _, o := range q.listPending(s.scope) {
				if !o.Servers[1-index] {
					oldestTimes[index] = min(oldestTimes[index], o.UnixTime)
				}
			}
		}
	}
	if oldestTimes[1] < oldestTimes[0] {
		slices.Reverse(hosts)
	}
	return hosts
}

// sendOffer offers s.upload on the first host that answers, and reports whether it may have done so.
func (s *Sync) sendOffer(ctx context.Context) bool {
	for _, m := range s.listHosts() {
		if q := s.queues[m]; q == nil || q.path != m.Files.GetPath(s.fileName) {
			if s.session.RunOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) (err error) {
				s.queues[m], err = openQueue(ctx, m, s.fileName)
				return err
			}) != nil || m.GetError() != nil {
				delete(s.queues, m)
				continue
			}
		}
		now := s.session.EstimateTime()
		item := commitlog.Item{
			Kind: commitlog.ItemOffer, ID: m.Random.GenerateID(), Servers: s.upload.Servers, Scope: s.scope,
			Head: s.upload.Head, Address: s.upload.Address, Rules: s.rulesDigest,
			UnixTime: max(0, now), RoundTripMilliseconds: m.Client.GetTiming().GetRoundTripTime().Milliseconds(),
		}
		s.sent = append(s.sent, sentOffer{s.queues[m], item.ID})
		s.stored.Offers = append(slices.Clone(s.stored.Offers), storedOffer{s.queues[m].path, s.queues[m].extent.GetEnd(), item.ID})
		s.saveState()
		// After a lost reply, the next read shows whether the offer has arrived.
		if err := s.sendItem(ctx, s.queues[m], &item); !reliable.IsDefinite(err) && m.GetError() == nil {
			return true
		} else if reliable.IsDefinite(err) && s.sendItem(ctx, s.queues[m], nil) == nil && s.queues[m].byID[item.ID] == nil {
			s.sent = s.sent[:len(s.sent)-1] // the server has answered that append, so it cannot arrive later
		}
	}
	return false
}

func getTakeoverDelay(m *replica.Member) time.Duration {
	return minTakeoverDelay + takeoverRequestCount*m.Client.GetTiming().GetRoundTripTime()
}

// WaitForMerge implements backend.BranchSync.
func (s *Sync) WaitForMerge(ctx context.Context, commit object.Hash) (isMerged bool, _ error) {
	if commit != s.upload.Head || s.reservation != nil {
		return false, nil
	}
	var activityCount, receiptCount, offerCount, gatherCount int
	lastActivity, lastReceipt := time.Now(), time.Now()
	for sentCount, wasMissing := len(s.sent), false; ; {
		q := s.sent[len(s.sent)-1].queue
		own := q.byID[s.sent[len(s.sent)-1].id]
		if q.activityCount != activityCount {
			activityCount, lastActivity = q.activityCount, time.Now()
		}
		if q.receiptCount != receiptCount {
			receiptCount, lastReceipt = q.receiptCount, time.Now()
		}
		pending := q.listPending(s.scope)
		rank, delay := slices.Index(pending, own), getTakeoverDelay(q.member)
		if rank > 0 && pending[0].Rules != s.rulesDigest {
			// This sync cannot merge that offer, so a takeover would only make its slower author lose the race.
			delay += takeoverRequestCount * time.Duration(min(pending[0].RoundTripMilliseconds, 10_000)) * time.Millisecond
		}
		// The next sync in the queue takes over first, and its heartbeat makes the others wait again.
		if rank > 0 || !q.hasLeader() {
			delay = time.Duration(float64(delay) * math.Log2(float64(1+max(rank, 0))))
		}
		maxLeadTime := slowLeaderFactor * delay
		if rank == 1 && pending[0].Rules == s.rulesDigest {
			maxLeadTime = firstRivalFactor * delay
		}
		switch {
		case own != nil && own.receipt != nil:
			s.merged = own.receipt
			return true, nil
		case q.member.GetError() != nil || (own == nil && wasMissing):
			if wasMissing = false; len(s.sent) >= sentCount+maxOfferCount || !s.sendOffer(ctx) {
				return false, context.Cause(ctx)
			}
			continue
		case own == nil:
			wasMissing = true
		case rank < 0:
			return false, nil // a leader has found a conflict
		case s.isCrowded && gatherCount < maxGatherCount && q.newOfferCount != offerCount:
			// Offers are still arriving. A leader of their own would take several more round trips.
			gatherCount, offerCount = gatherCount+1, q.newOfferCount
		case time.Since(lastActivity) >= delay || time.Since(lastReceipt) >= maxLeadTime:
			if isDone, err := s.lead(ctx, q, own); isDone || err != nil {
				return s.merged != nil, err
			}
			continue
		}
		interval := minPollInterval + time.Duration(max(rank, 0))*pollIntervalPerRank
		if rank >= minBulkCount && !q.hasPushingLeader() {
			interval += min(minPushRequestCount*q.member.Client.GetTiming().GetRoundTripTime(), minTakeoverDelay)
		}
		if err := reliable.Sleep(ctx, interval); err != nil {
			return false, err
		}
		if err := s.sendItem(ctx, q, nil); err != nil && q.member.GetError() == nil {
			return false, context.Cause(ctx)
		} else if len(s.session.ListUsable()) == 0 {
			return false, s.session.GetFailure(ctx)
		}
	}
}

// startProbe sets hasServerReturned once a server that the pushes skip accepts a write. A sync starts at most one probe.
func (s *Sync) startProbe(ctx context.Context) {
	for _, m := range s.session.Members {
		if s.stopProbe == nil && errors.Is(m.GetError(), failure.ErrUnreachable) {
			ctx, s.stopProbe = context.WithCancel(ctx)
			s.tasks.Go(func() {
				_, err := m.Client.Stat(ctx, replica.FormatPath)
				if err == nil && m.Files.GetDirectory() != "" {
					_, err = m.Client.RunBatch(ctx, 0, transport.Request{Operation: transport.OperationAppend, Path: m.Files.GetPath(probePath), Data: []byte{0}})
				}
				s.hasServerReturned.Store(err == nil)
			})
		}
	}
}

// HasServerReturned implements backend.BranchSync.
func (s *Sync) HasServerReturned() bool { return s.hasServerReturned.Swap(false) }

// Close implements backend.BranchSync.
func (s *Sync) Close() {
	if s.stopProbe != nil {
		s.stopProbe()
	}
	s.tasks.Wait()
	for m, q := range s.queues {
		// While an offer is pending, the next sync must look at the file again.
		if m.GetIndex() >= 0 && len(q.listPending(getScope(s.session.GetSnapshot()))) == 0 {
			s.stored.Sizes[m.GetIndex()] = max(q.initialSize, q.extent.GetEnd())
		}
	}
	if len(s.sent) > 0 {
		s.stored.WasCrowded = s.sent[len(s.sent)-1].queue.newOfferCount >= minCrowdCount || s.hasMissedCrowd.Load() ||
			(s.merged != nil && len(s.merged.Offers) >= minCrowdCount)
	}
	s.forgetOffers(func(stored storedOffer) bool {
		return s.isSaved || slices.ContainsFunc(s.sent, func(sent sentOffer) bool {
			o := sent.queue.byID[stored.ID]
			return o != nil && (o.receipt != nil || (o.isCancelled && len(o.claims) == 0))
		})
	})
	s.saveState()
}

// saveState ignores a failure, since a clone whose disk fails must still be able to sync.
func (s *Sync) saveState() {
	s.stored.Offers = s.stored.Offers[max(0, len(s.stored.Offers)-maxStoredOfferCount):]
	if encoded, _ := json.Marshal(s.stored); !bytes.Equal(encoded, s.encodedState) && s.session.Config.Files.WriteFile(s.getStateName(), encoded, false) == nil {
		s.encodedState = encoded
	}
}
