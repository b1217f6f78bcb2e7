package packs

import (
	"fmt"
	"testing"
)

func (p packScope) getName() string {
	if p.mutation != "" {
		return string(p.mutation)
	}
	name := fmt.Sprintf("pushes=%d", p.pushCount)
	for _, bound := range []struct {
		name  string
		count uint8
	}{
		{"initial", p.initialPushCount}, {"rollbacks", p.rollbackCount}, {"healers", p.healerCount},
		{"timeouts", p.limits.timeouts}, {"outages", p.limits.outages}, {"failedWritebacks", p.limits.failedWritebacks},
		{"powerLosses", p.limits.powerLosses}, {"corruptions", p.limits.corruptions}, {"restores", p.limits.restores},
		{"killedAdmissions", p.limits.killedAdmissions},
	} {
		if bound.count > 0 {
			name += fmt.Sprintf(",%s=%d", bound.name, bound.count)
		}
	}
	if p.hasCopiedClone {
		name += ",copiedClone"
	}
	if p.readsTrailer {
		name += ",readsTrailer"
	}
	if p.restoreSteps != [2]uint8{} {
		name += ",timedRestore"
	}
	if p.renamesStore {
		name += ",renamesStore"
	}
	if p.usesRangeFiles {
		name += ",usesRangeFiles"
	}
	if p.isOneWay {
		name += ",oneWay"
	}
	if p.reusesFailedPack {
		name += ",reusesFailedPack"
	}
	return name
}

// Each scope is searched with the protocol, and then with each mutation that must violate the property in it.
func TestReferencedSlicesStayDurable(t *testing.T) {
	var cases []searchCase
	for _, group := range []struct {
		scope     packScope
		mutations []mutation
		isLarge   bool // the mutations of a large scope are still searched by default
	}{
		{
			scope:     packScope{pushCount: 2, rollbackCount: 1, limits: faultCounts{timeouts: 1, failedWritebacks: 1, powerLosses: 1}},
			mutations: []mutation{omitsSealCheck, ignoresSyncError, continuesAppend, omitsDirectorySync, readsBeforeSeal},
		},
		{
			scope:     packScope{pushCount: 1, hasCopiedClone: true, rollbackCount: 1, limits: faultCounts{failedWritebacks: 1}},
			mutations: []mutation{omitsEndCheck, omitsSizeCheck},
		},
		{
			scope:     packScope{pushCount: 1, hasCopiedClone: true, readsTrailer: true, rollbackCount: 1, limits: faultCounts{failedWritebacks: 1}},
			mutations: []mutation{omitsNonce},
		},
		{
			scope:     packScope{pushCount: 1, rollbackCount: 2, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, corruptions: 1}},
			mutations: []mutation{searchesTrailer, replacesData, trustsVisibleData},
		},
		{
			scope:     packScope{pushCount: 1, healerCount: 2, limits: faultCounts{outages: 1, powerLosses: 1}},
			mutations: []mutation{syncsAfterReconnect, trustsVisibleName},
		},
		{
			scope:     packScope{pushCount: 1, rollbackCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}},
			mutations: []mutation{forbidsProgress, keepsPackAfterRestore, omitsFence, trustsLastEntry, trustsOldMirror, backsUpPacksFirst, omitsClosureCheck, seedsDataFiles},
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 1, healerCount: 2, limits: faultCounts{timeouts: 1, outages: 1}},
			mutations: []mutation{omitsSourceSeal, copiesSideFileIntoCopy},
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 2, healerCount: 2, isOneWay: true, limits: faultCounts{outages: 1, corruptions: 1}},
			mutations: []mutation{omitsUnreadableSlice},
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 2, healerCount: 2, isOneWay: true, limits: faultCounts{outages: 1, restores: 1}},
			mutations: []mutation{omitsCheckAfterWrite},
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 2, healerCount: 2, restoreSteps: [2]uint8{healerReplace, healerReadTargetData}, limits: faultCounts{outages: 1, restores: 1}},
			mutations: []mutation{omitsCheckAfterRead},
			isLarge:   true,
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 2, healerCount: 2, limits: faultCounts{outages: 1, corruptions: 1}},
			mutations: []mutation{deletesData},
			isLarge:   true,
		},
		{
			scope:     packScope{pushCount: 1, initialPushCount: 1, hasCopiedClone: true, healerCount: 2, limits: faultCounts{outages: 2}},
			mutations: []mutation{copiesOneOfConflict},
			isLarge:   true,
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 1, healerCount: 2, isOneWay: true, restoreSteps: [2]uint8{healerReplace, healerBegin}, limits: faultCounts{outages: 1, restores: 1}},
			mutations: []mutation{copiesLastEntryIntoCopy},
			isLarge:   true,
		},
		{
			scope:     packScope{pushCount: 2, initialPushCount: 2, healerCount: 2, isOneWay: true, limits: faultCounts{timeouts: 1, outages: 1, corruptions: 1}},
			mutations: []mutation{ignoresCorruptSideFile},
		},
		{scope: packScope{renamesStore: true, usesRangeFiles: true, pushCount: 1, rollbackCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{renamesStore: true, usesRangeFiles: true, pushCount: 2, rollbackCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{renamesStore: true, usesRangeFiles: true, pushCount: 2, initialPushCount: 1, healerCount: 2, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{usesRangeFiles: true, pushCount: 2, initialPushCount: 1, rollbackCount: 1, healerCount: 2, limits: faultCounts{timeouts: 1, outages: 1, corruptions: 1}}},
		{isLarge: true, scope: packScope{usesRangeFiles: true, pushCount: 2, initialPushCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{pushCount: 2, initialPushCount: 2, healerCount: 2, isOneWay: true, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{scope: packScope{renamesStore: true, pushCount: 1, rollbackCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{renamesStore: true, pushCount: 2, rollbackCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{renamesStore: true, pushCount: 2, initialPushCount: 1, healerCount: 2, limits: faultCounts{outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{pushCount: 2, initialPushCount: 1, healerCount: 2, isOneWay: true, limits: faultCounts{outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{pushCount: 1, rollbackCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{pushCount: 2, rollbackCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 1}}},
		{isLarge: true, scope: packScope{pushCount: 2, rollbackCount: 1, healerCount: 1, reusesFailedPack: true, limits: faultCounts{timeouts: 1, outages: 1}}},
		{isLarge: true, scope: packScope{pushCount: 2, rollbackCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1, failedWritebacks: 1, powerLosses: 1}}},
		{isLarge: true, scope: packScope{pushCount: 2, initialPushCount: 2, rollbackCount: 1, healerCount: 2, limits: faultCounts{timeouts: 1, outages: 1, corruptions: 1}}},
		{isLarge: true, scope: packScope{pushCount: 1, hasCopiedClone: true, rollbackCount: 1, healerCount: 1, limits: faultCounts{timeouts: 1, outages: 1}}},
		{isLarge: true, scope: packScope{pushCount: 1, rollbackCount: 1, limits: faultCounts{timeouts: 1, outages: 1, powerLosses: 1, restores: 1, killedAdmissions: 1}}},
		{isLarge: true, scope: packScope{pushCount: 1, rollbackCount: 1, limits: faultCounts{timeouts: 1, outages: 1, restores: 2}}},
	} {
		cases = append(cases, searchCase{name: group.scope.getName(), search: group.scope.search, isLarge: group.isLarge})
		for _, group.scope.mutation = range group.mutations {
			cases = append(cases, searchCase{name: group.scope.getName(), search: group.scope.search, expectsViolation: true})
		}
	}
	runSearchCases(t, cases)
}
