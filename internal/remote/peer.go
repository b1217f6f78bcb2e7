package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// Each length record of a pair stores a durable position of the other server, and the latest epoch in which that server
// lost data. Clients detect a restore by them (I9), and a repair chooses an unused epoch by them.

// appendPeerEntry appends entry until the durable summary includes its Peer and PeerEpoch.
func (s *Server) appendPeerEntry(ctx context.Context, entry lengthlog.Entry) error {
	return s.appendUntil(ctx, entry, func() (bool, error) {
		summary := s.GetDurableSummary()
		return summary.Peer.Compare(entry.Peer) >= 0 && summary.PeerStaleEpoch >= entry.PeerEpoch, nil
	})
}

// AppendPeerPosition appends an entry whose only effect is to record peer, a durable position of the other server.
func (s *Server) AppendPeerPosition(ctx context.Context, peer lengthlog.Position) error {
	if err := s.ProbeStorage(ctx); err != nil {
		return err
	}
	return s.appendPeerEntry(ctx, lengthlog.Entry{Kind: lengthlog.KindSeal, Peer: peer})
}

// RecordPeerPosition records position, a durable position of the other server, whose format is peerFormat. It reads
// this server's state into a view of its own, so it is safe for concurrent use.
func (s *Server) RecordPeerPosition(ctx context.Context, peerFormat Format, position lengthlog.Position) error {
	session := s.ForkSession(&ServerState{Format: peerFormat.GetPeerFormat()})
	if err := session.Load(ctx, lengthlog.Selection{}); err != nil {
		return err
	}
	return session.appendPeerEntry(ctx, lengthlog.Entry{Kind: lengthlog.KindSeal, Peer: position})
}

// RecordPeerEpoch records that the other server has the durable position peer, and lost data in the
// epochs before. Clients then distrust a disk from before that position.
func (s *Server) RecordPeerEpoch(ctx context.Context, peer lengthlog.Position) error {
	if err := s.ProbeStorage(ctx); err != nil {
		return err
	}
	return s.appendPeerEntry(ctx, lengthlog.Entry{Kind: lengthlog.KindPeerStale, PeerEpoch: peer.Epoch - 1, Peer: peer})
}

// SetPeerStaleFlag records on this server that the other server has lost data in epoch.
func (s *Server) SetPeerStaleFlag(ctx context.Context, epoch int64) error {
	if s.GetSummary().PeerStaleEpoch >= epoch {
		return nil
	}
	return s.appendPeerEntry(ctx, lengthlog.Entry{Kind: lengthlog.KindPeerStale, PeerEpoch: epoch})
}

// An AncestryCheck reports whether each key of descendants has, on server, every commit of its value as an ancestor.
type AncestryCheck func(ctx context.Context, server *Server, descendants map[object.Hash][]object.Hash) (bool, error)

// gapTracker follows the bytes between the entries of a length record. Such a gap is a torn append or a corrupt entry.
// It is confirmed as the former once an entry quotes a position behind it, with the running hash of this replay.
type gapTracker struct {
	endOffset int64
	// laterPositions has the positions behind the last gap, until that is confirmed.
	laterPositions map[lengthlog.Position]bool
}

func (g *gapTracker) hasUnconfirmedGap() bool { return g.laterPositions != nil }

// addRecord must be called for each record from offset 0 on.
func (g *gapTracker) addRecord(record *lengthlog.Record) {
	if record.Start != g.endOffset {
		g.laterPositions = map[lengthlog.Position]bool{}
	} else if g.laterPositions[record.Durable] {
		g.laterPositions = nil
	}
	if g.hasUnconfirmedGap() {
		g.laterPositions[record.After.Position] = true
	}
	g.endOffset = record.Start + int64(record.CopyCount)*(record.End-record.Start)
}

// checkSupersededPosition returns a *LossError if the record lacks peer.Peer, a position of an earlier epoch, and a head of
// peerServer. The later epoch may have started on a copy of this server, unless peerServer has recorded a loss before it.
func (s *Server) checkSupersededPosition(ctx context.Context, peerServer *Server, peer lengthlog.Summary, checkAncestry AncestryCheck) error {
	if peer.Peer.Epoch >= s.GetSummary().Position.Epoch || peer.PeerStaleEpoch >= peer.Peer.Epoch || s.IsStale() {
		return nil
	}
	if hasPosition, err := s.HasPosition(ctx, peer.Peer); err != nil || hasPosition {
		return err
	}
	if isRetired, err := s.IsRetired(ctx, peerServer); err != nil {
		return err
	} else if isRetired {
		return &LossError{Cause: ErrRetired, IsVisibleToAll: true}
	}
	// If peerServer has been restored to before the repair of this server, that repair has copied all of its heads.
	peerTables, ownTables := lengthlog.NewTables(), lengthlog.NewTables()
	mayHideHeads, gaps := peer.DamageOffset != 0, gapTracker{}
	err := peerServer.ScanRecords(ctx, lengthlog.Position{}, peer.Position.Offset, func(record *lengthlog.Record) error {
		peerTables.Apply(record)
		gaps.addRecord(record)
		// An entry was in transit during a restore if its Durable exceeds its own offset, or if no bytes before it can have
		// been a corrupt entry.
		isDecoded := record.Epoch > 0
		if record.End == peer.DamageOffset && (record.Durable.Offset > record.Start || (isDecoded && !gaps.hasUnconfirmedGap())) {
			mayHideHeads = false
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = s.ScanRecords(ctx, lengthlog.Position{}, -1, func(record *lengthlog.Record) error {
		isAccepted := ownTables.Apply(record) == lengthlog.Accepted
		for _, update := range record.Updates {
			if isAccepted && peerTables.Refs[update.Name].Head == update.Head {
				delete(peerTables.Refs, update.Name)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A later push, or the repair of an earlier release, may have brought a head only as an ancestor.
	descendants, hasHeads := map[object.Hash][]object.Hash{}, !mayHideHeads
	for name, ref := range peerTables.Refs {
		current, hasRef := ownTables.Refs[name]
		hasHeads = hasHeads && hasRef && !lengthlog.IsTag(name)
		descendants[current.Head] = append(descendants[current.Head], ref.Head)
	}
	if hasHeads && len(descendants) > 0 {
		hasHeads, err = checkAncestry(ctx, s, descendants)
	}
	if err != nil || hasHeads {
		return err
	}
	return NewLossError("%q lacks heads that the other server had in epoch %d", LengthsPath, peer.Peer.Epoch)
}
