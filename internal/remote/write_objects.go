package remote

import "context"

// WriteObjects commits records as a slice without links, in which readers find them by hash. No ref moves.
//
// It writes a new pack, which it does not add to Memory. The packs in Memory would need a claim (see claimPacks).
func (s *Server) WriteObjects(ctx context.Context, records []ObjectRecord) error {
	memory := s.Memory
	epoch, packs, parts := memory.PackEpoch, memory.Packs, memory.Parts
	defer func() { memory.PackEpoch, memory.Packs, memory.Parts = epoch, packs, parts }()
	memory.Packs, memory.Parts = nil, nil
	_, err := s.WriteCopies(ctx, []SliceCopy{{Records: records}})
	return err
}
