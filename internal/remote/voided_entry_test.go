package remote

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// createLocalServer returns a loaded session on a new server, the first of serverCount.
func createLocalServer(t *testing.T, serverCount int) *Server {
	server := openLocalServer(t)
	MustSucceed(t, server.Create(t.Context(), NewFormat(LatestVersion, lengthlog.ID{1}, 0, serverCount), 1))
	return loadNewSession(t, server)
}

// loadNewSession returns the session of a new client of server, whose view is durable.
func loadNewSession(t *testing.T, server *Server) *Server {
	session := server.ForkSession(&ServerState{})
	MustSucceed(t, session.Load(t.Context(), lengthlog.Selection{}))
	MustSucceed(t, session.AppendBarrier(t.Context()))
	return session
}

func TestEntryIsRepeatedIfAFenceHasVoidedIt(t *testing.T) {
	ctx, peer, pack := t.Context(), lengthlog.Position{Epoch: 3, Offset: 100}, lengthlog.ID{7}
	hasPosition := func(s *Server) bool { return s.GetSummary().Peer == peer }
	hasPeerFlag := func(s *Server) bool { return s.GetSummary().PeerStaleEpoch == 2 }
	hasSeal := func(s *Server) bool {
		state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
		return err == nil && state.Packs[pack].SealOffset != 0
	}
	for name, test := range map[string]struct {
		appendEntry func(*Server) error
		isApplied   func(*Server) bool
	}{
		"RecordPeerEpoch":    {func(s *Server) error { return s.RecordPeerEpoch(ctx, peer) }, hasPeerFlag},
		"SetPeerStaleFlag":   {func(s *Server) error { return s.SetPeerStaleFlag(ctx, 2) }, hasPeerFlag},
		"AppendPeerPosition": {func(s *Server) error { return s.AppendPeerPosition(ctx, peer) }, hasPosition},
		"RecordPeerPosition": {func(s *Server) error { return s.RecordPeerPosition(ctx, s.GetFormat().GetPeerFormat(), peer) }, hasPosition},
		"SetStaleFlag":       {func(s *Server) error { return s.SetStaleFlag(ctx) }, (*Server).IsStale},
		"RollBack":           {func(s *Server) error { return s.RollBack(ctx, []AbandonedPack{{ID: pack}}) }, hasSeal},
	} {
		t.Run(name, func(t *testing.T) {
			server := createLocalServer(t, 2)
			MustSucceed(t, loadNewSession(t, server).Fence(ctx, nil))
			MustSucceed(t, test.appendEntry(server))

			reader := server.ForkSession(&ServerState{})
			if err := reader.Load(ctx, lengthlog.Selection{}); !test.isApplied(reader) {
				t.Errorf("the entry had no effect: Load returned %v and the summary %+v", err, reader.GetSummary())
			}
		})
	}
}

func TestStaleFlagIsNotRepeatedAfterACompletedRepair(t *testing.T) {
	ctx, server := t.Context(), createLocalServer(t, 2)
	repairer := loadNewSession(t, server)
	defer repairer.BeginRepair()()
	MustSucceed(t, repairer.StartEpoch(ctx, repairer.GetFormat(), 1, nil, true))
	MustSucceed(t, repairer.ClearStaleFlag(ctx, 2, lengthlog.Position{}))

	MustSucceed(t, server.SetStaleFlag(ctx))
	MustSucceed(t, server.ForkSession(&ServerState{}).Load(ctx, lengthlog.Selection{}))
}
