package history

import (
	"fmt"
	"maps"
	"slices"
)

// getPermittedExitCodes returns the exit codes that the faults during operation can explain.
func (c *checker) getPermittedExitCodes(operation *Operation) []int {
	codes := []int{exitOK}
	if len(operation.Servers) > 0 || operation.Lazy {
		codes = append(codes, exitUnreachable)
	}
	if operation.Fault == FaultKilled {
		codes = append(codes, exitKilled)
	}
	isWrite := slices.Contains([]Kind{KindPush, KindSync, KindRepair, KindAdmit, KindMaintain, KindCollect, KindCopy}, operation.Kind)
	if c.serverCount > 1 && (isWrite || operation.isRead() && !operation.acceptsPartialRead()) {
		codes = append(codes, exitPartial)
	}
	switch operation.Kind {
	case KindPush, KindCopy:
		codes = append(codes, exitRefused)
	case KindSync:
		codes = append(codes, exitRefused, exitConflict)
	case KindPull:
		codes = append(codes, exitConflict, exitNotFound)
	case KindMerge:
		codes = append(codes, exitConflict)
	case KindFetch, KindClone:
		codes = append(codes, exitNotFound)
	case KindDate:
		codes = append(codes, exitNotFound, exitInvalid)
	}
	// The fence of an upgrade refuses every earlier release.
	if operation.OldRelease != "" && slices.ContainsFunc(c.operations, func(upgrade *Operation) bool {
		return upgrade.Kind == KindUpgrade && upgrade.Start.Before(operation.End)
	}) {
		codes = append(codes, exitFailure)
	}
	// A lazy clone may read from any server, and the first release also refuses the intact one during a repair.
	lossServers := operation.Servers
	if operation.Lazy || operation.isFirstRelease() && len(operation.Servers) > 0 {
		lossServers = []int{0, 1}
	}
	if c.overlapsDiskLoss(operation, lossServers, KindEmptyDisk, KindOldDisk, KindBitRot) || operation.Kind == KindCollect && c.mayRememberLoss(operation) {
		codes = append(codes, exitCorrupt)
	}
	// To a client that was given only that server and has never used it, an empty disk can look like a wrong URL.
	if len(operation.Servers) == 1 && c.overlapsDiskLoss(operation, operation.Servers, KindEmptyDisk) && !c.hasFetchedBefore(operation) {
		codes = append(codes, exitInvalid)
	}
	return codes
}

// mayRememberLoss reports whether the client of gc has a remote that it has not read since a server of that remote lost data.
func (c *checker) mayRememberLoss(gc *Operation) bool {
	lastReads := map[string]*Operation{fmt.Sprint(gc.Servers): {Servers: gc.Servers}}
	for _, operation := range c.operations {
		if operation.Client != gc.Client || !slices.Contains([]Kind{KindSync, KindFetch, KindPush}, operation.Kind) || c.precedes(gc, operation) {
			continue
		}
		remote := fmt.Sprint(operation.Servers)
		hasRead := operation.Kind == KindSync && operation.hasExited(exitOK) || len(operation.Servers) == 1 && operation.hasReadHeads()
		if hasRead && c.precedes(operation, gc) {
			lastReads[remote] = operation
		} else if lastReads[remote] == nil {
			lastReads[remote] = &Operation{Servers: operation.Servers}
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(lastReads)), func(read *Operation) bool {
		return c.overlapsDiskLoss(&Operation{Start: read.Start, End: gc.End}, read.Servers, KindEmptyDisk, KindOldDisk, KindBitRot)
	})
}

// hasFetchedBefore reports whether operation uses a remote from which its client has already fetched.
// A listing of one server is given a URL, and no remote.
func (c *checker) hasFetchedBefore(operation *Operation) bool {
	return operation.Kind != KindList && slices.ContainsFunc(c.reads, func(read *Operation) bool {
		return read.Kind == KindFetch && read.Client == operation.Client && slices.Equal(read.Servers, operation.Servers) && c.precedes(read, operation)
	})
}

func (c *checker) checkExitCodes() {
	pushStatuses := map[int][]string{
		exitOK: {"saved", "up-to-date"}, exitRefused: {"refused"}, exitPartial: {"partial"}, exitUnreachable: {"unknown", ""},
	}
	for _, operation := range c.operations {
		if operation.End.IsZero() {
			continue
		}
		promise, codes := PromiseExitCode, c.getPermittedExitCodes(operation)
		if operation.ExpectedExitCode != nil {
			promise, codes = PromiseRecovery, []int{*operation.ExpectedExitCode}
		}
		switch {
		case operation.Kind == KindVerify && len(operation.Servers) > 0:
			promise = PromiseLateWrites
		case operation.Kind == KindVerify, operation.Kind == KindExport, operation.Kind == KindLog:
			promise = PromiseReadable
		}
		c.require(promise, slices.Contains(codes, operation.ExitCode) && len(operation.Problems) == 0, operation,
			"exit code %d (expected one of %v), problems %q: %s", operation.ExitCode, codes, operation.Problems, operation.Diagnostics)
		if operation.isRead() && !operation.acceptsPartialRead() && operation.hasExited(exitOK) {
			c.require(PromisePair, len(operation.listReadServers()) == c.serverCount, operation,
				"exit code 0 although it read only servers %v: %s", operation.listReadServers(), operation.Diagnostics)
		}
		if statuses, found := pushStatuses[operation.ExitCode]; found && operation.Kind == KindPush {
			c.require(PromiseExitCode, slices.Contains(statuses, operation.Status), operation, "status %q with exit code %d", operation.Status, operation.ExitCode)
		}
	}
}

// checkStaleServers compares each report of a stale server with the faults, since such a server counts as read.
func (c *checker) checkStaleServers() {
	for _, operation := range c.operations {
		for _, server := range operation.StaleServers {
			lossServers := []int{server}
			if operation.isFirstRelease() { // It also refuses the intact server while a repair starts an epoch there.
				lossServers = []int{0, 1}
			}
			hasLoss := c.overlapsDiskLoss(operation, lossServers, KindEmptyDisk, KindOldDisk, KindBitRot)
			c.require(PromiseExitCode, hasLoss, operation, "reports a data loss on the intact server %d", server)
			if operation.isRead() && !operation.acceptsPartialRead() && operation.hasExited(exitOK) {
				c.require(PromisePair, !c.isEmptyThroughout(operation, server), operation,
					"exit code 0 although server %d was empty", server)
			}
		}
	}
}

// isEmptyThroughout reports whether server was emptied before operation, and no repair began until its end.
func (c *checker) isEmptyThroughout(operation *Operation, server int) bool {
	return slices.ContainsFunc(c.diskLosses, func(loss *Operation) bool {
		if loss.Kind != KindEmptyDisk || !loss.isOnlyOn(server) || !loss.Start.Before(operation.Start) {
			return false
		}
		return !slices.ContainsFunc(c.operations, func(repair *Operation) bool {
			isRepair := repair.Kind == KindRepair || repair.Kind == KindAdmit
			return isRepair && repair.Start.After(loss.Start) && !c.precedes(operation, repair)
		})
	})
}

// checkAudit rejects a record in which a lost push could have gone unnoticed.
func (c *checker) checkAudit() {
	var lastWrite *Operation
	for _, operation := range c.operations {
		if len(operation.Sent) > 0 && (lastWrite == nil || operation.End.After(lastWrite.End)) {
			lastWrite = operation
		}
	}
	if !c.require(PromiseComplete, len(c.saves) > 0, nil, "no push was saved") {
		return
	}
	for server := range c.serverCount {
		for _, kind := range []Kind{KindClone, KindVerify, KindLocks} {
			c.require(PromiseComplete, slices.ContainsFunc(c.operations, func(operation *Operation) bool {
				return operation.Kind == kind && operation.isOnlyOn(server) && len(operation.Branches) == 0 &&
					!operation.End.IsZero() && operation.Start.After(lastWrite.End)
			}), nil, "server %d has no %s after the last push; run the audit phase", server, kind)
		}
	}
}
