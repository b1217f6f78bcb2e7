package sim

import "testing"

func TestChecksCatchEachMutationOfLossesAndReports(t *testing.T) {
	const state, findings = "internal/replica/state.go", "internal/replica/loss.go"
	runMutations(t, map[uint64][]mutation{
		firstLastCopySeed: {
			{"last copy: roll back what no move reaches after a loss", "^last copy: a command has removed",
				"internal/heal/rollback.go", "func sweepLocks", `if reached, err := t.markReached(ctx, m, false); err == nil && t.request.AcceptsLoss {
					locks, _ := m.Files.GetPacks().ListLocks(ctx)
					for _, id := range locks {
						if m.Files.GetPacks().Seal(ctx, id) == nil { _ = m.Client.Truncate(ctx, m.Files.GetPacks().GetPackPath(id, ".data"), reached.ends[id]) }
					}
				}`},
			{"accepted loss: discard the commits behind a lost one", "^accepted loss: .* intact commit",
				"internal/heal/salvage_history.go", "func recoverCommits", "h.hasLoss = false"},
		},
		firstLostPushSeed: {
			{"lost push: find no missing mark", "^(lost push: .* although no server has|I10: .* ends the mark)",
				"internal/heal/marks.go", "func listMissing", "return nil, nil, nil"},
		},
		firstCorruptRecordSeed: {
			{"corrupt record: count no zeros towards the window", "^promise 3: .* has the refused commit",
				"internal/commitlog/record.go", "entry.End = entry.Start +", `if start := entry.Base.Offset - e.Offset; start >= 0 && entry.Start > entry.Base.Offset {
					entry.Start -= int64(bytes.Count(e.Data[start:entry.Start-e.Offset], []byte{0}))
				}`},
		},
		firstRestoreReportSeed: {
			{"report: let a new epoch excuse a saved head", "^report: .* no server has that",
				"internal/heal/verify.go", "func verifyExpectedHeads", "return nil"},
			{"report: trust the refs of an earlier epoch", "^report: the status .* is saved",
				findings, "if slices.EqualFunc(next.Findings, stored.Findings", "if next.SupersededEpochs = nil; isUnconfirmed { next.LostURLs = nil }"},
		},
		firstReportSeed: {
			{"report: store no loss in a reading command", "^report: the status .* is saved",
				findings, "func saveFindings", "if !s.Config.IsExclusive { return }"},
			{"report: take a provisional head as saved", "^report: the status .* is saved",
				state, "heads := maps.Clone(s.State.SavedHeads)", "for name, seen := range s.Members[0].seen { s.State.SavedHeads[name] = seen.Head }"},
			{"report: never clear a loss", "^report: after a sync",
				findings, "if slices.EqualFunc(next.Findings, stored.Findings", "if len(next.LostURLs) == 0 { next.LostURLs = stored.LostURLs }"},
		},
	})
}
