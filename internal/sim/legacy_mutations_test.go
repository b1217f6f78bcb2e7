package sim

import "testing"

func listLegacyMainMutations() []mutation {
	return []mutation{
		{"I2: truncate without a seal", "^I2: .* not durably sealed",
			"internal/remote/rollback.go", "sealed, err := s.sealPacks(", `state, _ := s.ResolveDurablePrefix(ctx, lengthlog.Selection{AllPacks: true})
			return ForEach(ctx, batch, func(ctx context.Context, pack AbandonedPack) error {
				return IgnoreAbsence(s.Client.Truncate(ctx, GetDataPath(pack.ID), state.Packs[pack.ID].Data))
			})`},
		{"I2: truncate to the rollback copy", "^I2: .* whose committed length is",
			"internal/remote/rollback.go", "for _, file := range pack.truncations",
			"if pack.stored.Epoch != 0 { pack.truncations = []FileRange{{Path: GetDataPath(pack.ID), Length: pack.stored.Data}} }"},
		{"I3: trust an acknowledged append", "^I3: ",
			"internal/remote/upload/pack_writer.go", "hasMarker := func(", "return durable, nil"},
		{"I3: trust a size without an acknowledgement", "^I3: ",
			"internal/remote/upload/pack_writer.go", "isInterrupted := reliable.", "err = nil"},
		{"I4: report an unsynced head as saved", "^promise 1: ",
			"internal/remote/view.go", "return ref.End <= s.view.getDurableSummary().Position.Offset", "return true"},
		{"I4: take every record read as durable", "^I[24]: ",
			"internal/remote/view.go", "s.State.Durable = lengthlog.SelectLater(", "s.view.durableCount = len(records)"},
		{"I5: leave objects out without a confirmation", "^I5: ",
			"internal/remote/upload/plan.go", "isConfirmed := make(", "return true, nil"},
		{"I5: send a delta without its base", "^I5: ",
			"internal/remote/upload/send_deltas.go", "if base = pack.GetDeltaBase(record);", "return record, object.Hash{}"},
		{"I5: omit an object to which no reuse path leads", "^I5: ",
			"internal/reuse/finder.go", "if s.oldBytes >= minCandidateBytes {", `isReused = map[object.Hash]bool{}
			for hash, added := range s.candidates { isReused[hash] = added.isOld && added.isUnmatched }
			return nil, isReused, err`},
		{"I6: move a local ref without checking its trees", "^I6: ",
			"internal/objectcache/closures.go", "group.Go(func() error { return objectwalk.DownloadRemaining(", "continue"},
		{"I6: do not push a lost head back", "^I6: .* has not pushed it back",
			"internal/tracking/recovery.go", "return fetched.IsCompared &&", "return false"},
		{"I7: trust a damaged checkpoint bucket", "^(I7|promise [12]): ",
			"internal/lengthlog/checkpoint.go", "if ComputeDigest(data) != c.Buckets[index].Digest",
			"c.Buckets[index].Digest = ComputeDigest(data)"},
		{"I8: report one copy as saved", "^promise 1: .* is durable on 1",
			"internal/push/result.go", "result.Status = Partial", "return Result{Status: Saved}, nil"},
		{"I8: leave each head of a split on one server", "is split, and only one server has a ref",
			"internal/repair/restore_heads.go", "own := remote.Head{", "if !target.server.IsStale() { return nil }"},
		{"I9: return to service without a closure check", "^I9: .* verify fails|has not healed: .* missing object",
			"internal/closure/check.go", "capacity := semaphore.NewWeighted(", "return nil"},
		{"I9: keep a stale server's diverged head", "^I9: .* is in service",
			"internal/repair/restore_heads.go", "plan.getLastEntry().Author = replacementAuthor",
			"entry := plan.getLastEntry(); entry.Updates = entry.Updates[:len(entry.Updates)-1]; " +
				"delete(plan.updates, head.Name); plan.addRecoveredBranch(head, held)"},
		{"promise 3: push a diverged head", "^promise 3: ",
			"internal/remote/download/history.go", "return HeadsDiverge, nil", "return CommitIsNewer, nil"},
	}
}

// listLegacyMutations returns the mutations of formats 1 and 2, by the first seed of their schedules.
func listLegacyMutations() map[uint64][]mutation {
	return map[uint64][]mutation{
		0: listLegacyMainMutations(),
		firstFailedSyncSeed: {
			{"I4: leave a failed fsync to the caller", "^I4: .* since an fsync failed",
				"internal/remote/sync_failure.go", "if s.hasSyncFailure.Swap(true)", "return"},
			{"I4: heal a server before its remount", "^I4: .* since an fsync failed",
				"internal/remote/sync_failure.go", "_, err := reliable.Run(",
				"_ = session.Load(ctx, lengthlog.Selection{}); _ = session.SetStaleFlag(ctx); return"},
			{"I4: do not repeat an unacknowledged append", "^I9: .* marks an intact server",
				"internal/remote/append_record.go", "if a.unacknowledged != nil", "a.unacknowledged = nil"},
		},
		firstLastCopySeed: {
			{"last copy: roll back after a loss", "^last copy: a command has removed",
				"internal/remote/retained_packs.go", "packInfos, _, err := s.ListPackFiles(", "return nil"},
			{"accepted loss: discard the descendants of an incomplete commit", "^accepted loss: .* intact commit",
				"internal/repair/head_selector.go", "ancestors, err := h.listInferredAncestors(ctx, heads)", "h.omitsIncomplete, intactHeads = true, nil"},
		},
		firstCorruptRecordSeed: {
			{"corrupt record: take its replay as evidence", "^promise 3: .* has the refused commit",
				"internal/repair/refused_heads.go", "if previous := f.previous[name];", "f.replay.unprovenHeads = nil"},
		},
		firstRestoreReportSeed: {
			{"report: trust the refs of an earlier epoch", "^report: the status .* is saved",
				"internal/mirror/unconfirmed_refs.go", "for name, known := range state.Refs", "return false"},
		},
		firstReportSeed: {
			{"report: let a new epoch excuse a saved head", "^report: .* no server has that",
				"internal/fetch/known_heads.go", "lost, err := ListLostHeads(", "return nil, nil"},
			{"report: store no loss in a reading command", "^report: the status .* is saved",
				"internal/mirror/loss_flag.go", "m.knownLossFlag = fmt.Append(",
				"if _, isReadOnly := s.config.Files.(ReadOnlyFiles); isReadOnly { return nil }"},
			{"report: take a provisional head as saved", "^report: the status .* is saved",
				"internal/remote/confirmed_refs.go", "return (r.IsDurable() || r.IsReportedDurable)", "r.IsReportedDurable = true"},
			{"report: never clear a loss", "^report: after a sync",
				"internal/mirror/loss_flag.go", "return files.WriteFile(m.fileName+lossFlagSuffix, nil, true)", "return nil"},
		},
	}
}

func TestChecksCatchEachMutation(t *testing.T) { runMutations(t, listLegacyMutations()) }
