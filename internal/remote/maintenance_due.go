package remote

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const busySampleTime = 250 * time.Millisecond

// IsMaintenanceDue reports whether this client should run a maintenance step. It is due for the push
// whose commit entry is the first to pass a multiple of the checkpoint interval, so under contention a
// few clients are chosen without any agreement. An uncontended push also replaces a chosen client that died,
// and a leader acts for the authors of offers, who are never chosen.
func (p *Push) IsMaintenanceDue() bool {
	s := p.server
	interval := s.environment.Sizes.CheckpointInterval
	if !p.hasCommitted {
		return false
	}
	actsForOthers := p.ForeignCommitCount == 0 || p.mode == CombinedPush
	if s.hasUndecidedPushes() || (actsForOthers && s.getTailLength() > interval+interval/4) {
		return true
	}
	previousEnd := s.view.replay.Base.Position.Offset
	for _, record := range s.view.replay.Records {
		if record.Kind != lengthlog.KindCommit {
			continue
		}
		if isSamePush(record.Push, p.id) && record.End/interval != previousEnd/interval {
			return true
		}
		previousEnd = record.End
	}
	return false
}

// CountMissedSteps returns the number of earlier steps that have evidently not run, if a step is due. A
// burst of pushes skips steps on purpose, so under contention they count only if the checkpoint is old.
func (p *Push) CountMissedSteps() int64 {
	s := p.server
	records := s.view.replay.Records
	tailLength := s.getTailLength()
	for _, record := range records {
		// No step is due for the entries that save the progress of a long upload.
		if record.Kind == lengthlog.KindCommit && len(record.Updates) == 0 {
			tailLength -= record.After.Position.Offset - record.Start
		}
	}
	first := slices.IndexFunc(records, func(record lengthlog.Record) bool { return record.Kind == lengthlog.KindCommit })
	isBurst := p.ForeignCommitCount > 0 && (first < 0 || !s.isOld(&records[first]))
	if isBurst || !p.IsMaintenanceDue() {
		return 0
	}
	return tailLength / s.environment.Sizes.CheckpointInterval
}

// isOld reports whether a commit entry is older than the lock timeout, by its author's clock and this client's.
func (s *Server) isOld(record *lengthlog.Record) bool {
	return s.IsExpired(time.Unix(record.Time, 0), s.environment.Now())
}

// DescribePush reports whether the push that set ref is recent enough to be committing on the other
// server still, and whether it has stated that it did not reach that server.
func (s *Server) DescribePush(ref lengthlog.Ref) (isRecent, isSingleCopy bool) {
	count := s.view.replay.CountRecordsBefore(ref.End)
	if count == 0 {
		return false, false
	}
	record := &s.view.replay.Records[count-1]
	stamp, _ := decodeAnnotation(record.Push)
	return !s.isOld(record), stamp.flags&FlagSingleCopy != 0
}

// IsBusy reports whether the length record grows by a checkpoint interval within busySampleTime. Another
// push has then been chosen for a later step.
func (s *Server) IsBusy(ctx context.Context) (bool, error) {
	before, err := s.Client.Stat(ctx, lengthsPath)
	if err == nil {
		err = reliable.Sleep(ctx, busySampleTime)
	}
	if err != nil {
		return false, err
	}
	after, err := s.Client.Stat(ctx, lengthsPath)
	return after.Size-before.Size >= s.environment.Sizes.CheckpointInterval, err
}

// getTailLength returns the number of bytes of the length record after the loaded checkpoint.
func (s *Server) getTailLength() int64 {
	return s.GetSummary().Position.Offset - s.view.base.getSummary().Position.Offset
}
