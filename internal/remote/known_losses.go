package remote

import (
	"context"
	"encoding/json"

	"github.com/cuvela/bkv/internal/lengthlog"
)

const (
	// AcceptedLossesName is the cursor file that lists the objects whose loss an administrator has accepted. Without it,
	// their commits would fail the closure check after each later data loss, until their loss was accepted again.
	AcceptedLossesName = "accepted-losses"
	// ScrubCursorName is the cursor file of the scrub. Its field Missing lists the commits that could not be restored.
	ScrubCursorName = "scrub"
)

// HasAcceptedLosses reports whether the file AcceptedLossesName exists. It is safe for concurrent use.
func (s *Server) HasAcceptedLosses(ctx context.Context) (bool, error) {
	_, err := s.Client.Read(ctx, cursorsDirectory+"/"+AcceptedLossesName, 0, 1)
	return err == nil, IgnoreAbsence(err)
}

// HasMissingCommits reports whether the file ScrubCursorName lists a missing commit. It is safe for concurrent use.
func (s *Server) HasMissingCommits(ctx context.Context) (bool, error) {
	body, err := s.Client.Read(ctx, cursorsDirectory+"/"+ScrubCursorName, int64(len(lengthlog.ID{})), maxCursorSize)
	var cursor struct{ Missing []struct{} }
	isDecoded := json.Unmarshal(body, &cursor) == nil
	return isDecoded && len(cursor.Missing) > 0, IgnoreAbsence(err)
}
