package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// Audit is a server's state as a replay from offset 0 gives it, whether or not the server can be
// trusted. Verification and repair are built on it. Its memory use follows the number of entries and
// slices, not the number or size of the objects.
type Audit struct {
	*Server
	// Loss is the reason not to trust the server, or nil. StartAudit and CheckPeer set it.
	Loss *LossError
	// Tables is the state after the records that the last read covered.
	Tables lengthlog.Tables
	// OnRecord, if not nil, is called concurrently for each verified record that Scan finds on the
	// server, and for each that Relay writes to it.
	OnRecord func(hash object.Hash, record []byte) error

	// records are those behind Tables, and epochMark is the nonce of the one that started epoch.
	records   []lengthlog.Record
	epoch     int64
	epochMark lengthlog.ID
	// needsEpoch is set if Loss is more than the mark of an unfinished repair.
	needsEpoch bool
	// evidentEpoch is the latest epoch that anything shows the server to have had.
	evidentEpoch int64
	checkpoints  []checkpointBase
	graph        sliceGraph
}

// StartAudit reads the format, the checkpoints and the whole length record. It writes nothing.
func (s *Server) StartAudit(ctx context.Context) (*Audit, error) {
	a := &Audit{Server: s, graph: sliceGraph{nodes: map[lengthlog.Slice]*sliceNode{}, relayPushes: map[uint64]bool{}}}
	format, err := s.ReadFormat(ctx)
	if errors.As(err, &a.Loss) {
		a.needsEpoch = true
	} else if err := cmp.Or(err, s.checkFormat(format)); err != nil {
		return nil, err
	}
	s.view, s.toleratedMark = view{format: format}, lengthlog.ID{}
	// The witness and the checkpoints are read first, so that an intact record includes their positions.
	witness, err := s.readWitness(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.readCheckpoints(ctx); err != nil {
		return nil, err
	}
	if err := s.readRecords(ctx, &s.view.replay, keepEntries); err != nil {
		return nil, err
	}
	a.applyRecords(len(s.view.replay.Records))

	summary := s.GetSummary()
	if summary.Mark == a.epochMark {
		s.toleratedMark = summary.Mark
	}
	a.noteLoss(s.checkSummary())
	for _, position := range []lengthlog.Position{s.Memory.Durable, s.Memory.Witnessed, decodeWitness(witness, format.Server)} {
		a.checkPosition(position)
	}
	for _, checkpoint := range a.checkpoints {
		if format.IsZero() || checkpoint.Server == format.Server {
			a.checkPosition(checkpoint.Summary.Position)
			a.checkCheckpointRefs(checkpoint)
			// A checkpoint ends a durable prefix (I4), which Update then does not read again.
			if position := checkpoint.Summary.Position; !a.needsEpoch && position.Epoch == a.epoch {
				s.view.durableCount = max(s.view.durableCount, s.view.replay.CountRecordsBefore(position.Offset))
			}
		}
	}
	if a.Loss == nil && !summary.Mark.IsZero() {
		a.Loss = &LossError{Cause: errors.New("its repair has not finished"), IsEvident: true}
	}
	return a, nil
}

func (a *Audit) noteLoss(err error) {
	var loss *LossError
	if errors.As(err, &loss) && !a.needsEpoch {
		a.Loss, a.needsEpoch = loss, true
	}
}

func (a *Audit) checkPosition(position lengthlog.Position) {
	a.evidentEpoch = max(a.evidentEpoch, position.Epoch)
	if a.view.replay.CheckPosition(position) != lengthlog.Matched {
		a.noteLoss(newPositionError(position))
	}
}

// CheckPeer checks the server against a summary of the other server's record.
func (a *Audit) CheckPeer(ctx context.Context, peer lengthlog.Summary) error {
	isStale := func() bool { return peer.PeerStaleEpoch >= a.GetSummary().Position.Epoch }
	if !a.needsEpoch && (isStale() || a.view.replay.CheckPosition(peer.Peer) != lengthlog.Matched) {
		// The summary may be newer than the last read, and a power loss may have removed provisional
		// records even if the last bytes of that read still match.
		a.view.replay.Rewind(a.view.durableCount)
		err := a.readRecords(ctx, &a.view.replay, keepEntries)
		a.applyRecords(min(len(a.records), len(a.view.replay.Records)))
		if errors.Is(err, errAnchorMismatch) {
			a.noteLoss(&LossError{Cause: err})
		} else if err != nil {
			return err
		}
	}
	a.evidentEpoch = max(a.evidentEpoch, peer.PeerStaleEpoch)
	if a.checkPosition(peer.Peer); isStale() {
		a.noteLoss(&LossError{Cause: errors.New("the other server has it marked as stale"), Epoch: peer.PeerStaleEpoch})
	}
	return nil
}

// IsOutdated reports whether the length record no longer has the records that the audit has read. A
// power loss can remove provisional ones, whose slices are then rolled back (I4).
func (a *Audit) IsOutdated(ctx context.Context) (bool, error) {
	var replay lengthlog.Replay
	err := a.readRecords(ctx, &replay, dropEntries)
	return err == nil && replay.CheckPosition(a.GetSummary().Position) == lengthlog.Mismatched, err
}

// readCheckpoints reads the roots and refs of the intact checkpoints, newest first.
func (a *Audit) readCheckpoints(ctx context.Context) error {
	names, err := a.listCheckpoints(ctx)
	if err != nil {
		return err
	}
	for _, name := range names[:min(len(names), keptCheckpointCount)] {
		checkpoint, err := a.readCheckpoint(ctx, bucketsDirectory+"/"+name)
		if err == nil && checkpoint.Checkpoint != nil {
			err = a.loadBuckets(ctx, &checkpoint, lengthlog.Selection{AllRefs: true})
			a.checkpoints = append(a.checkpoints, checkpoint)
		}
		if err != nil && !errors.Is(err, errUnusableCheckpoint) {
			return err
		}
	}
	return nil
}

// checkCheckpointRefs compares the refs of the newest checkpoint with the replay up to its position.
func (a *Audit) checkCheckpointRefs(checkpoint checkpointBase) {
	position := checkpoint.Summary.Position
	if a.needsEpoch || position.Epoch != a.epoch || checkpoint.Checkpoint != a.checkpoints[0].Checkpoint {
		return
	}
	tables := lengthlog.NewTables()
	for index := range a.view.replay.CountRecordsBefore(position.Offset) {
		tables.Apply(&a.records[index])
	}
	for _, name := range slices.Sorted(maps.Keys(checkpoint.tables.Refs)) {
		if head := checkpoint.tables.Refs[name].Head; tables.Refs[name].Head != head {
			a.noteLoss(newLossError("%q does not give %q the head %s that %s has", lengthsPath, name, head, getCheckpointName(position)))
		}
	}
}

// applyRecords sets Tables to the state after the first recordCount records.
func (a *Audit) applyRecords(recordCount int) {
	a.records, a.Tables, a.graph.isCurrent = a.view.replay.Records[:recordCount], lengthlog.NewTables(), false
	for index := range a.records {
		record := &a.records[index]
		if a.Tables.Apply(record); record.Kind == lengthlog.KindEpoch && !record.Void {
			a.epoch, a.epochMark = record.Epoch, record.Nonce
		}
	}
}

// Update appends a barrier, and sets Tables to the durable state (I4). It returns a *LossError if the
// server has lost data or begun another epoch since the audit started.
func (a *Audit) Update(ctx context.Context) error {
	if err := a.useReserve(ctx, func() error { return a.appendBarrier(ctx) }); err != nil {
		return err
	}
	if epoch := a.GetSummary().Position.Epoch; epoch != a.epoch {
		return &LossError{Cause: fmt.Errorf("another repair has started epoch %d", epoch), IsEvident: true}
	}
	a.applyRecords(a.view.durableCount)
	return nil
}

// Candidate is a head that a ref has had, with the slice that held its closure on Source, if that is known.
type Candidate struct {
	Head
	Source *Audit
	Slice  lengthlog.Slice
}

// ListRefs returns the refs of Tables in name order.
func (a *Audit) ListRefs() []Candidate { return a.newCandidates(a.Tables.Refs) }

func (a *Audit) newCandidates(refs map[string]lengthlog.Ref) (candidates []Candidate) {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		candidates = append(candidates, Candidate{Head{name, refs[name].Head}, a, refs[name].Slice})
	}
	return candidates
}

// ListRemembered returns the heads that this client has seen to be durable on the server.
func (a *Audit) ListRemembered() []Candidate {
	refs := map[string]lengthlog.Ref{}
	for name, known := range a.Memory.Refs {
		if known.IsDurable() && !known.MayBeRefused {
			refs[name] = known.Ref
		}
	}
	return a.newCandidates(refs)
}

// ListSalvaged returns the heads that a damaged length record may no longer give: those of the
// checkpoints, and those of entries that are refused only because an earlier one is gone.
func (a *Audit) ListSalvaged() []Candidate {
	refs := map[string]lengthlog.Ref{}
	type token struct {
		name string
		id   lengthlog.ID
	}
	isSeen, isReplaced, isOffered := map[lengthlog.ID]bool{}, map[token]bool{}, map[Head]bool{}
	for index := range a.records {
		record := &a.records[index]
		isSeen[record.Nonce] = true
		// An author expects only a token that it has seen on the ref, except in a merge offer, its
		// retraction or a label. So the first entry that expects a token was accepted.
		isRefused := func(update lengthlog.Update) bool {
			if update.Expected.IsZero() {
				return !refs[update.Name].Token.IsZero()
			}
			head := Head{update.Name, update.Head}
			isOffered[head] = isOffered[head] || record.Mergeable
			return isReplaced[token{update.Name, update.Expected}] || (isOffered[head] && !isSeen[update.Expected])
		}
		isOfLostEpoch := record.Void && record.Epoch > record.After.Position.Epoch
		if (a.Tables.HasCommitted(record) || isOfLostEpoch) && !slices.ContainsFunc(record.Updates, isRefused) {
			for _, update := range record.Updates {
				isReplaced[token{update.Name, update.Expected}], refs[update.Name] = true, record.GetRef(update)
			}
		}
	}
	candidates := a.newCandidates(refs)
	for _, checkpoint := range a.checkpoints {
		if checkpoint.Server == a.view.format.Server {
			candidates = append(candidates, a.newCandidates(checkpoint.tables.Refs)...)
		}
	}
	return candidates
}

// DropAccepted returns the candidates other than those that the record accepted for their refs. As refs
// only fast-forward, the present heads include those.
func (a *Audit) DropAccepted(candidates []Candidate) []Candidate {
	isPending := map[Head]bool{}
	for _, candidate := range candidates {
		isPending[candidate.Head] = true
	}
	tables := lengthlog.NewTables()
	for index := 0; index < len(a.records) && len(isPending) > 0; index++ {
		if tables.Apply(&a.records[index]) == lengthlog.Accepted {
			for _, update := range a.records[index].Updates {
				delete(isPending, Head{update.Name, update.Head})
			}
		}
	}
	return slices.DeleteFunc(candidates, func(candidate Candidate) bool { return !isPending[candidate.Head] })
}
