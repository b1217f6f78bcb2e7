package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// After a restore of every server, only restoredMarker may show that entries are missing. It is deleted later, so loss markers
// in the length record keep that fact.

// recordedRestoreName is the cursor file with the time of the last restoredMarker that has got its loss markers.
const recordedRestoreName = "recorded-restore"

// FindUnrecordedRestore returns the modification time of restoredMarker, in Unix seconds, unless RecordRestore has recorded it.
func (s *Server) FindUnrecordedRestore(ctx context.Context) (restoreTime int64, found bool, err error) {
	info, err := s.Client.Stat(ctx, string(restoredMarker))
	if err != nil {
		return 0, false, IgnoreAbsence(err)
	}
	var recordedTime int64
	isValid, err := s.ReadCursor(ctx, recordedRestoreName, &recordedTime)
	restoreTime = max(info.ModTime.Unix(), 0)
	return restoreTime, err == nil && (!isValid || recordedTime != restoreTime), err
}

// RecordRestore is AppendRestoreMarkers, except that it skips a stale server, whose lost entries the other one may supply.
func (s *Server) RecordRestore(ctx context.Context) (hasAppended bool, err error) {
	if s.IsStale() {
		return false, nil
	}
	return s.AppendRestoreMarkers(ctx)
}

// AppendRestoreMarkers appends the loss markers for the result of FindUnrecordedRestore.
func (s *Server) AppendRestoreMarkers(ctx context.Context) (hasAppended bool, err error) {
	restoreTime, found, err := s.FindUnrecordedRestore(ctx)
	if !found {
		return false, err
	}
	for _, author := range []string{fmt.Sprint(restoreTimePrefix, restoreTime), GapMarker} {
		startOffset := s.GetDurableSummary().Position.Offset
		isMarker := func(record lengthlog.Record) bool {
			return record.Author == author && !record.Void && record.Start >= startOffset
		}
		err := s.repeatUntilApplied(ctx, func() (bool, error) {
			err := s.useReserve(ctx, func() error { return s.MoveRefs(ctx, []lengthlog.Entry{{Author: author}}, lengthlog.Position{}) })
			return slices.ContainsFunc(s.GetRecords()[:s.view.durableCount], isMarker), err
		})
		if err != nil {
			return false, err
		}
	}
	return true, s.MarkRestoreRecorded(ctx, restoreTime)
}

// MarkRestoreRecorded keeps FindUnrecordedRestore from reporting restoreTime again.
func (s *Server) MarkRestoreRecorded(ctx context.Context, restoreTime int64) error {
	if err := s.WriteCursor(ctx, recordedRestoreName, restoreTime); !IsWriteRefused(err) {
		return err
	}
	return nil // the restore only gets further markers
}

// MayHideLostEntries reports whether a server with the same heads as this one could lack entries without a trace. That is so after
// any loss of this one, which may have been healed from the other, and after a push of a release that sets no FlagCatchUp.
// It reads the whole length record.
func (s *Server) MayHideLostEntries(ctx context.Context) (bool, error) {
	// The cursor is read first, since it is written after the loss markers.
	_, mayHide, err := s.FindUnrecordedRestore(ctx)
	if err != nil || mayHide {
		return true, err
	}
	var summary lengthlog.Summary
	err = s.ScanRecords(ctx, lengthlog.Position{}, -1, func(record *lengthlog.Record) error {
		_, isAnnotated := DecodeAnnotation(record.Push)
		mayHide = GetLossMarker(summary, record) != "" || record.After.DamageOffset != 0 || (len(record.Updates) > 0 && !isAnnotated)
		if summary = record.After; mayHide {
			return ErrEndOfRange
		}
		return nil
	})
	return mayHide || summary.IsStale(), err
}
