package history

import (
	"fmt"
	"slices"
	"time"
)

// Promise names one property that Check tests. Promises describes each.
type Promise string

// The properties that Check tests.
const (
	PromiseSaved       Promise = "saved"
	PromiseReadable    Promise = "readable"
	PromiseFastForward Promise = "fast-forward"
	PromiseLateWrites  Promise = "late-writes"
	PromiseMerge       Promise = "merge"
	PromiseRefusal     Promise = "refusal"
	PromiseAtomic      Promise = "atomic"
	PromisePair        Promise = "pair"
	PromiseLocal       Promise = "local"
	PromiseExitCode    Promise = "exit-code"
	PromiseRecovery    Promise = "recovery"
	PromiseDate        Promise = "date"
	PromiseCopy        Promise = "copy"
	PromiseComplete    Promise = "complete"
)

// Promises lists every Promise with its statement.
var Promises = []struct {
	Name      Promise
	Statement string
}{
	{PromiseSaved, "every read that starts after a saved push sees it, from the pair or from either server"},
	{PromiseReadable, "every head that is served is complete, and holds exactly the committed values"},
	{PromiseFastForward, "each server's branch heads are linearizable, and only ever gain commits; a tag never moves"},
	{PromiseLateWrites, "after all paused writers and stalled requests have resumed, each server verifies"},
	{PromiseMerge, "equal parents give an equal merge commit; a conflict is real and changes nothing"},
	{PromiseRefusal, "a push is refused only if it would drop a commit, and a refused commit is not published"},
	{PromiseAtomic, "a push of several branches is all or nothing on each server, unless each has its own result"},
	{PromisePair, "a push or read with one server of a pair is partial, and a partial push is on at least one server"},
	{PromiseLocal, "a local branch never loses a commit, whatever kills the process or the machine"},
	{PromiseExitCode, "exit codes and statuses are the documented ones, and corruption is not reported falsely"},
	{PromiseRecovery, "once the faults stop every command succeeds, and a further push removes all stale locks"},
	{PromiseDate, "BRANCH@{DATE} has every commit that was saved 2 s before DATE, and none that was first sent 2 s after it"},
	{PromiseCopy, "a copy that exits 0 has every push that was saved before it began, and only commits that were sent"},
	{PromiseComplete, "the record has a saved push, and ends with a clone, a verify and a lock listing of each server"},
}

// Exit codes of bkv.
const (
	exitKilled      = -1
	exitOK          = 0
	exitFailure     = 1
	exitInvalid     = 2
	exitRefused     = 3
	exitConflict    = 4
	exitPartial     = 5
	exitUnreachable = 6
	exitNotFound    = 7
	exitCorrupt     = 8
)

// Options describe the conditions under which a record was made.
type Options struct {
	// ClockSkew is the largest difference between the clocks of two recorders.
	ClockSkew time.Duration
	// PowerLoss means that servers lost unsynced writes. A reader may then have seen a head that was
	// never saved and later disappeared, so only saved heads bind later reads.
	PowerLoss bool
}

// Violation is one contradiction of a promise.
type Violation struct {
	Promise     Promise
	Description string
}

// Verdict is the result of Check.
type Verdict struct {
	// CheckCounts holds the number of assertions that were evaluated for each promise.
	CheckCounts map[Promise]int
	Violations  []Violation
}

type checker struct {
	Options
	Verdict
	operations  []*Operation
	graph       *commitGraph
	serverCount int
	diskLosses  []*Operation
	// reads lists the operations that report a server's heads.
	reads []*Operation
	// firstReads is the result of findFirstReads.
	firstReads map[Head]*Operation
	// submissions and saves list, for each branch, the heads that were sent and that were confirmed
	// on every server.
	submissions, saves map[string][]headEvent
}

// headEvent is a head that an operation sent or saved.
type headEvent struct {
	*Operation
	commit string
}

// Check tests operations against every promise. Its memory is quadratic in the number of commits:
// about 160 MB for 50,000.
func Check(operations []*Operation, options Options) Verdict {
	operations = isolateTags(splitPushes(operations))
	c := &checker{
		Options: options, Verdict: Verdict{CheckCounts: map[Promise]int{}},
		operations: slices.SortedStableFunc(slices.Values(operations), compareStarts), graph: newCommitGraph(operations),
		submissions: map[string][]headEvent{}, saves: map[string][]headEvent{},
	}
	for _, operation := range c.operations {
		c.indexOperation(operation)
	}
	c.firstReads = c.findFirstReads()
	c.checkSavedHeads()
	c.checkDatesAndCopies()
	c.checkLinearizability()
	c.checkProvenance()
	c.checkRecoveredListings()
	c.checkPushes()
	c.checkContent()
	c.checkMerges()
	c.checkLocalBranches()
	c.checkExitCodes()
	c.checkStaleServers()
	c.checkAudit()
	return c.Verdict
}

func (c *checker) indexOperation(operation *Operation) {
	for _, server := range operation.Servers {
		c.serverCount = max(c.serverCount, server+1)
	}
	switch operation.Kind {
	case KindEmptyDisk, KindOldDisk, KindBitRot:
		c.diskLosses = append(c.diskLosses, operation)
	case KindOutage:
		c.PowerLoss = c.PowerLoss || operation.Fault == FaultPowerLoss
	case KindFetch, KindList, KindClone:
		// Exit code 7 reports that the one requested branch is absent.
		if operation.hasReadHeads() || operation.hasExited(exitNotFound) && len(operation.Branches) == 1 {
			c.reads = append(c.reads, operation)
		}
	case KindPull:
		if operation.hasExited(exitNotFound) {
			absence := *operation
			absence.Branches = []string{operation.Branch}
			c.reads = append(c.reads, &absence)
		}
	}
	for _, head := range operation.Sent {
		c.submissions[head.Branch] = append(c.submissions[head.Branch], headEvent{operation, head.Commit})
		if operation.hasExited(exitOK) {
			if operation.Kind == KindSync {
				head.Commit = operation.After
			}
			c.saves[head.Branch] = append(c.saves[head.Branch], headEvent{operation, head.Commit})
		}
	}
}

// require counts one assertion, and records a violation by operation (which may be nil) if it fails.
func (c *checker) require(promise Promise, holds bool, operation *Operation, format string, args ...any) bool {
	c.CheckCounts[promise]++
	if !holds {
		description := fmt.Sprintf(format, args...)
		if operation != nil {
			description = fmt.Sprintf("%s %s (client %s, servers %v): %s", operation.Kind, operation.ID, operation.Client, operation.Servers, description)
		}
		c.Violations = append(c.Violations, Violation{promise, description})
	}
	return holds
}

// precedes reports whether first certainly ended before second started.
func (c *checker) precedes(first, second *Operation) bool {
	return !first.End.IsZero() && first.End.Add(c.ClockSkew).Before(second.Start)
}

func (c *checker) overlaps(first, second *Operation) bool {
	return !c.precedes(first, second) && !c.precedes(second, first)
}

// overlapsDiskLoss reports whether operation overlaps a data loss of one of kinds on one of servers.
func (c *checker) overlapsDiskLoss(operation *Operation, servers []int, kinds ...Kind) bool {
	return slices.ContainsFunc(c.diskLosses, func(loss *Operation) bool {
		return slices.Contains(kinds, loss.Kind) && slices.ContainsFunc(servers, loss.isOnlyOn) && c.overlaps(loss, operation)
	})
}

// mayLoseUnsavedHeads reports whether a head that was served, but never saved, may have disappeared.
func (c *checker) mayLoseUnsavedHeads() bool {
	return c.PowerLoss || slices.ContainsFunc(c.diskLosses, func(loss *Operation) bool { return loss.Kind != KindBitRot })
}

func (o *Operation) hasExited(exitCode int) bool { return !o.End.IsZero() && o.ExitCode == exitCode }

func (o *Operation) isRefusedPush() bool { return o.Kind == KindPush && o.hasExited(exitRefused) }

func (o *Operation) isRead() bool {
	return slices.Contains([]Kind{KindFetch, KindList, KindClone, KindPull, KindDate, KindCopy}, o.Kind)
}

// hasReadHeads reports whether o is a read that did its work, on all of its servers or on one.
func (o *Operation) hasReadHeads() bool {
	return o.isRead() && (o.hasExited(exitOK) || o.hasExited(exitPartial))
}

func (o *Operation) isFirstRelease() bool { return o.OldRelease == FirstRelease }

// acceptsPartialRead reports whether o exits as usual after it has read only one server of a pair.
func (o *Operation) acceptsPartialRead() bool { return o.isFirstRelease() || o.AllowsPartial }

// listReadServers returns the servers that o was given and did not report as skipped.
func (o *Operation) listReadServers() []int {
	return slices.DeleteFunc(slices.Clone(o.Servers), func(server int) bool {
		return slices.Contains(o.SkippedServers, server)
	})
}

func (o *Operation) isOnlyOn(server int) bool { return len(o.Servers) == 1 && o.Servers[0] == server }

func (o *Operation) coversBranch(branch string) bool {
	return o.ListsTags == isTag(branch) && (len(o.Branches) == 0 || slices.Contains(o.Branches, branch))
}

// getReceived returns the heads that a read reported for branch: two for a split pair, and one
// empty hash for an absent branch.
func (o *Operation) getReceived(branch string) (commits []string) {
	for _, head := range o.Received {
		if head.Branch == branch {
			commits = append(commits, head.Commit)
		}
	}
	if commits == nil {
		return []string{""}
	}
	return commits
}
