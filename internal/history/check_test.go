package history

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var (
	pair    = []int{0, 1}
	server0 = []int{0}
	server1 = []int{1}
)

// record builds a history of consecutive operations, each one second long.
type record struct{ operations []*Operation }

func (r *record) add(id string, operation Operation) *Operation {
	operation.ID, operation.Start = id, time.Unix(int64(1000+10*len(r.operations)), 0)
	operation.End = operation.Start.Add(time.Second)
	operation.AllowsPartial = len(operation.Servers) == 1
	r.operations = append(r.operations, &operation)
	return &operation
}

func (r *record) get(id string) *Operation {
	return r.operations[slices.IndexFunc(r.operations, func(operation *Operation) bool { return operation.ID == id })]
}

func (r *record) addCommit(client, hash, parent, key string) {
	r.add("commit "+hash, Operation{
		Kind: KindCommit, Client: client, Branch: "main", Before: parent, After: hash, Message: hash, Edits: map[string]string{key: hash},
		Commits: []Commit{{Hash: hash, Message: hash, Parents: slices.DeleteFunc([]string{parent}, func(hash string) bool { return hash == "" })}},
	})
}

// addDiskLoss adds a data loss of server 0 that overlaps only the operation id.
func (r *record) addDiskLoss(kind Kind, id string) {
	loss := r.add("loss", Operation{Kind: kind, Servers: server0})
	loss.Start, loss.End = r.get(id).Start, r.get(id).End
}

// makeStaleFetch makes a fetch from the pair skip server 1, and get an old head from the restored server 0.
func (r *record) makeStaleFetch() *Operation {
	fetch := r.get("fetch merge")
	fetch.Received = onMain("a")
	fetch.SkippedServers = server1
	r.addDiskLoss(KindOldDisk, fetch.ID)
	return fetch
}

// loseSaveInProgress makes server 0 lose its disk during "push a", and lack that commit afterwards.
func (r *record) loseSaveInProgress() {
	r.get("list a").Received = onMain("root")
	r.addDiskLoss(KindOldDisk, "push a")
}

// fetchLostHead makes server 0 lose the unsaved commit c, which client A has fetched. A fetch by client
// then reports c, and a later listing does not.
func (r *record) fetchLostHead(client string) {
	fetch := Operation{Kind: KindFetch, Client: "A", Servers: server0, Branches: []string{"main"}, Received: onMain("c")}
	r.add("fetch c", fetch)
	r.add("loss", Operation{Kind: KindOldDisk, Servers: server0})
	fetch.Client = client
	r.add("fetch c again", fetch)
	r.add("list merge", Operation{Kind: KindList, Servers: server0, Received: onMain("merge")})
}

// fetchBehindServer makes client A fetch the lost head c once more, after server 0 has served its child d.
func (r *record) fetchBehindServer() {
	r.fetchLostHead("A")
	r.add("list d", Operation{Kind: KindList, Servers: server0, Received: onMain("d")})
	r.add("fetch c after d", *r.get("fetch c"))
}

// reportStaleServer makes a fetch from the pair report server as stale, during a loss of kind on server 0.
func (r *record) reportStaleServer(server int, kind Kind) *Operation {
	fetch := r.get("fetch merge")
	fetch.StaleServers = []int{server}
	r.addDiskLoss(kind, fetch.ID)
	r.get("loss").Start = fetch.Start.Add(-time.Second)
	return fetch
}

// addTag saves tag v1 at commit a, and lists it on server 0.
func (r *record) addTag() {
	tagged := []Head{{TagPrefix + "v1", "a"}}
	r.add("push tag", Operation{Kind: KindPush, Servers: pair, Sent: tagged, Status: "saved"})
	r.add("push moved tag", Operation{Kind: KindPush, Servers: pair, Sent: []Head{{TagPrefix + "v1", "c"}}, ExitCode: exitRefused, Status: "refused"})
	r.add("list tags", Operation{Kind: KindList, Servers: server0, ListsTags: true, Received: tagged})
}

// listRecoveredHead lists commit as a recovered head of main, after a data loss if hasLoss is set.
func (r *record) listRecoveredHead(commit string, hasLoss bool) {
	if hasLoss {
		r.add("loss", Operation{Kind: KindOldDisk, Servers: server0})
	}
	recovered := Head{"recovered/main-" + commit, commit}
	r.add("list recovered", Operation{Kind: KindList, Servers: server0, Received: append(onMain("c"), recovered)})
}

// listRecoveredTag lists commit as a recovered head of tag v1, after a data loss.
func (r *record) listRecoveredTag(commit string) {
	r.listRecoveredHead(commit, true)
	r.get("list recovered").Received[1].Branch = "recovered/v1-" + commit
}

func (r *record) pushDivergedHead() {
	r.add("push x", Operation{Kind: KindPush, Servers: pair, Sent: onMain("x"), ExitCode: exitUnreachable, Status: "unknown"})
}

// splitAfterRestore makes server 0 lose the saved commit d, accept x instead, and keep d on a recovered branch.
func (r *record) splitAfterRestore() {
	r.add("save d", Operation{Kind: KindPush, Servers: pair, Sent: onMain("d"), Status: "saved"})
	r.add("loss", Operation{Kind: KindOldDisk, Servers: server0})
	r.pushDivergedHead()
	r.add("list split", Operation{Kind: KindList, Servers: server0, Received: []Head{{"main", "x"}, {"recovered/main-d", "d"}}})
	r.addAudit(r.get("list split").Received, []Head{{"twin", "d"}, {"main", "d"}})
}

// listHalfOfSavedPush makes the restored server 0 list twin without the main of the same saved push.
func (r *record) listHalfOfSavedPush() {
	push := r.get("push d")
	push.Servers, push.ExitCode, push.Status = pair, exitOK, "saved"
	r.get("final ls-remote 0").Received, r.get("final clone 0").Received = []Head{{"twin", "d"}, {"main", "c"}}, push.Sent
	r.addDiskLoss(KindOldDisk, "final ls-remote 0")
}

// listOnlyMainOfPush makes server 0 list the main of a partial push without its twin.
func (r *record) listOnlyMainOfPush() {
	r.get("final ls-remote 0").Received, r.get("final clone 0").Received = onMain("d"), onMain("d")
}

// refuseMainOfPush makes the push of twin and main lose a race for main, after both were checked.
func (r *record) refuseMainOfPush() {
	push := r.get("push d")
	push.MovesRefsSeparately, push.ExitCode, push.Status = true, exitRefused, "refused"
	push.RefStatuses = []RefStatus{{"heads/twin", "partial"}, {"heads/main", "refused"}}
	r.pushDivergedHead()
	r.get("push x").Start = push.Start
	r.addAudit(onMain("c"), []Head{{"twin", "d"}, {"main", "c"}})
}

// publishMergeWithoutSync makes the servers hold the merge of a and b, although clients have sent only its parents.
func (r *record) publishMergeWithoutSync() {
	sync := r.get("sync merge")
	sync.Kind, sync.Sent, sync.ExitCode = KindPush, onMain("b"), exitUnreachable
}

// refuseCollection makes a last gc of client B exit 8, after a loss during the operation id.
func (r *record) refuseCollection(id string) {
	r.addDiskLoss(KindOldDisk, id)
	r.add("gc", Operation{Kind: KindCollect, Client: "B", Servers: pair, ExitCode: exitCorrupt})
}

func onMain(commit string) []Head { return []Head{{"main", commit}} }

// newValidRecord returns a correct history of this graph, in which x and c conflict with each other:
//
//	root - a - merge - c - d
//	    \- b -/     \- x
func newValidRecord() *record {
	r := &record{}
	r.addCommit("A", "root", "", "README")
	r.add("push root", Operation{Kind: KindPush, Servers: pair, Sent: onMain("root"), Status: "saved"})
	r.addCommit("A", "a", "root", "key-a")
	r.addCommit("B", "b", "root", "key-b")
	r.add("push a", Operation{Kind: KindPush, Servers: pair, Sent: onMain("a"), Status: "saved"})
	r.add("push b", Operation{Kind: KindPush, Servers: pair, Sent: []Head{{"side", "b"}, {"main", "b"}}, ExitCode: exitRefused, Status: "refused"})
	r.add("list a", Operation{Kind: KindList, Servers: server0, Received: onMain("a")})
	r.add("pull a", Operation{Kind: KindPull, Servers: pair, Client: "B", Branch: "main", Before: "b", After: "merge", Commits: []Commit{{Hash: "merge", Parents: []string{"a", "b"}}}})
	r.add("sync merge", Operation{Kind: KindSync, Servers: pair, Client: "B", Branch: "main", Sent: onMain("merge"), Before: "merge", After: "merge"})
	r.add("fetch merge", Operation{Kind: KindFetch, Servers: pair, Branches: []string{"main"}, Received: onMain("merge")})
	r.add("export merge", Operation{Kind: KindExport, Revision: "merge", Digest: DigestContent(map[string]string{"README": "root", "key-a": "a", "key-b": "b"})})
	r.add("repeat merge", Operation{Kind: KindMerge, Client: "A", Branch: "main", Before: "a", Revision: "b", After: "merge"})
	r.addCommit("A", "c", "merge", "key-c")
	r.addCommit("B", "x", "merge", "key-c")
	r.add("push c", Operation{Kind: KindPush, Servers: pair, Sent: onMain("c"), ExitCode: exitKilled, Fault: FaultKilled})
	r.add("list c", Operation{Kind: KindList, Servers: server0, Received: onMain("c")})
	r.add("list c again", Operation{Kind: KindList, Servers: server0, Received: onMain("c")})
	r.add("pull c", Operation{Kind: KindPull, Servers: pair, Client: "B", Branch: "main", Before: "x", After: "x", ExitCode: exitConflict, ConflictKeys: []string{"key-c"}})
	r.addTag()
	date := r.get("list a").Start
	r.add("date a", Operation{Kind: KindDate, Servers: pair, Branches: []string{"main"}, Date: date, Received: onMain("a")})
	r.add("copy c", Operation{Kind: KindCopy, Servers: pair, Received: onMain("c")})
	r.addCommit("A", "d", "c", "key-d")
	r.add("push d", Operation{Kind: KindPush, Servers: server1, Sent: []Head{{"twin", "d"}, {"main", "d"}}, ExitCode: exitPartial, Status: "partial"})
	r.addAudit(onMain("c"), []Head{{"twin", "d"}, {"main", "d"}})
	return r
}

// addAudit adds the final reads of each server, which has the heads at its index.
func (r *record) addAudit(heads ...[]Head) {
	for server := range pair {
		for _, kind := range []Kind{KindList, KindClone, KindVerify, KindLocks} {
			r.add(fmt.Sprint("final ", kind, " ", server), Operation{Kind: kind, Servers: []int{server}, Received: heads[server], ExpectedExitCode: new(exitOK)})
		}
	}
}

func TestValidRecordExercisesEveryPromise(t *testing.T) {
	verdict := Check(newValidRecord().operations, Options{})
	if len(verdict.Violations) > 0 {
		t.Errorf("unexpected violations: %v", verdict.Violations)
	}
	for _, promise := range Promises {
		if verdict.CheckCounts[promise.Name] == 0 {
			t.Errorf("promise %s was not checked", promise.Name)
		}
	}
}

func TestCheckDetectsViolations(t *testing.T) {
	testCases := []struct {
		name     string
		expected Promise
		mutate   func(*record)
	}{
		{"stale listing", PromiseSaved, func(r *record) { r.get("list a").Received = onMain("root") }},
		{"missing branch", PromiseSaved, func(r *record) { r.get("final clone 0").Received = nil }},
		{"fetch reports a saved branch as absent", PromiseSaved, func(r *record) {
			r.get("fetch merge").Received, r.get("fetch merge").ExitCode = nil, exitNotFound
		}},
		{"pull reports a saved branch as absent", PromiseSaved, func(r *record) { r.get("pull a").ExitCode = exitNotFound }},
		{"stale pull", PromiseSaved, func(r *record) { r.get("pull a").After = "b" }},
		{"empty disk read as an empty remote", PromiseSaved, func(r *record) {
			r.get("list a").Received = nil
			r.addDiskLoss(KindEmptyDisk, "list a")
		}},
		{"old disk trusted in a pair", PromiseSaved, func(r *record) {
			r.get("fetch merge").Received = onMain("a")
			r.addDiskLoss(KindOldDisk, "fetch merge")
		}},
		{"stale read exits 0", PromiseSaved, func(r *record) { r.makeStaleFetch() }},
		{"legacy read is stale with both servers", PromiseSaved, func(r *record) {
			fetch := r.makeStaleFetch()
			fetch.OldRelease, fetch.SkippedServers = FirstRelease, nil
		}},
		{"partial read of the intact server is stale", PromiseSaved, func(r *record) {
			fetch := r.makeStaleFetch()
			fetch.ExitCode, fetch.SkippedServers = exitPartial, server0
		}},
		{"push after a restore has one copy", PromiseSaved, func(r *record) {
			r.loseSaveInProgress()
			r.get("loss").Start = r.get("commit b").Start
		}},
		{"maintenance leaves one copy", PromiseSaved, func(r *record) {
			r.loseSaveInProgress()
			maintenance := r.add("maintain", Operation{Kind: KindMaintain, Servers: pair})
			maintenance.Start, maintenance.End = r.get("push b").Start, r.get("push b").End
		}},
		{"read of one server exits 0", PromisePair, func(r *record) { r.get("list a").AllowsPartial = false }},
		{"allowed partial read exits 5", PromiseExitCode, func(r *record) { r.get("list a").ExitCode = exitPartial }},
		{"conflicted sync moves the branch", PromiseMerge, func(r *record) {
			r.get("pull c").Kind, r.get("pull c").After = KindSync, "c"
		}},
		{"old head after bit rot", PromiseSaved, func(r *record) {
			r.get("list a").Received = onMain("root")
			r.addDiskLoss(KindBitRot, "list a")
		}},
		{"saved tag is absent", PromiseSaved, func(r *record) { r.get("list tags").Received = nil }},
		{"tag advances", PromiseFastForward, func(r *record) {
			r.get("push moved tag").ExitCode, r.get("push moved tag").Status = exitOK, "saved"
			r.get("list tags").Received = r.get("push moved tag").Sent
		}},
		{"new tag refused", PromiseRefusal, func(r *record) { r.get("push tag").ExitCode = exitRefused }},
		{"known server taken for a wrong URL", PromiseExitCode, func(r *record) {
			r.get("fetch merge").Servers = server0
			r.add("fetch empty", Operation{Kind: KindFetch, Servers: server0, ExitCode: exitInvalid})
			r.addDiskLoss(KindEmptyDisk, "fetch empty")
		}},
		{"wrong value", PromiseReadable, func(r *record) {
			r.get("export merge").Digest = DigestContent(map[string]string{"README": "root", "key-a": "a", "key-b": "other"})
		}},
		{"missing object", PromiseReadable, func(r *record) { r.get("export merge").ExitCode = exitCorrupt }},
		{"unreadable head", PromiseReadable, func(r *record) { r.get("list c").Received = onMain("unknown") }},
		{"missing parent", PromiseReadable, func(r *record) { r.get("commit x").Commits[0].Parents = []string{"unknown"} }},
		{"unsaved head moves back", PromiseFastForward, func(r *record) { r.get("list c again").Received = onMain("merge") }},
		{"lost head is served again", PromiseFastForward, func(r *record) { r.fetchLostHead("B") }},
		{"lost head hides a newer one", PromiseFastForward, (*record).fetchBehindServer},
		{"lost head was only listed", PromiseFastForward, func(r *record) {
			r.fetchLostHead("A")
			r.get("fetch c").Kind = KindList
		}},
		{"lost head lacks a saved commit", PromiseSaved, func(r *record) {
			r.fetchLostHead("A")
			r.add("save d", Operation{Kind: KindPush, Servers: pair, Sent: onMain("d"), Status: "saved"})
			r.add("fetch c after d", *r.get("fetch c"))
		}},
		{"intact server reported as stale", PromiseExitCode, func(r *record) { r.reportStaleServer(1, KindOldDisk) }},
		{"empty server counted as compared", PromisePair, func(r *record) { r.reportStaleServer(0, KindEmptyDisk) }},
		{"old head beside a stale server", PromiseSaved, func(r *record) {
			r.reportStaleServer(0, KindOldDisk).Received = onMain("a")
		}},
		{"push drops a commit", PromiseFastForward, func(r *record) {
			r.get("push b").ExitCode, r.get("push b").Status, r.get("list a").Received = exitOK, "saved", onMain("b")
		}},
		{"damaged server", PromiseLateWrites, func(r *record) { r.get("final verify 1").Problems = []string{"truncated pack"} }},
		{"two merge hashes", PromiseMerge, func(r *record) {
			r.get("repeat merge").Commits = []Commit{{Hash: "other", Parents: []string{"b", "a"}}}
		}},
		{"merge drops a side", PromiseMerge, func(r *record) { r.get("repeat merge").After = "a" }},
		{"conflict moves the branch", PromiseMerge, func(r *record) { r.get("pull c").After = "c" }},
		{"false conflict", PromiseMerge, func(r *record) { r.get("pull c").ConflictKeys = []string{"key-a"} }},
		{"conflict merged silently", PromiseMerge, func(r *record) {
			r.add("export", Operation{Kind: KindExport, Revision: "silent", Commits: []Commit{{Hash: "silent", Parents: []string{"c", "x"}}}})
		}},
		{"refusal without cause", PromiseRefusal, func(r *record) { r.get("push root").ExitCode = exitRefused }},
		{"one ref is refused without cause", PromiseRefusal, func(r *record) {
			push := r.get("push d")
			push.MovesRefsSeparately, push.RefStatuses = true, []RefStatus{{"heads/twin", "refused"}}
			r.get("push b").Sent = []Head{{"other", "b"}}
			r.get("push b").ExitCode, r.get("push b").Status = exitUnreachable, "unknown"
		}},
		{"merge published without a sync or a loss", PromiseRefusal, (*record).publishMergeWithoutSync},
		{"merge published after an empty disk", PromiseRefusal, func(r *record) {
			r.publishMergeWithoutSync()
			r.addDiskLoss(KindEmptyDisk, "sync merge")
		}},
		{"merge of commits that were sent after the healing", PromiseRefusal, func(r *record) {
			r.publishMergeWithoutSync()
			r.addDiskLoss(KindOldDisk, "commit a")
		}},
		{"new branch is refused beside a saved one", PromiseRefusal, func(r *record) {
			r.pushDivergedHead()
			r.add("push both", Operation{Kind: KindPush, Servers: pair, Sent: []Head{{"new", "d"}, {"main", "d"}}, ExitCode: exitRefused, Status: "refused",
				MovesRefsSeparately: true, RefStatuses: []RefStatus{{"heads/new", "refused"}, {"heads/main", "saved"}}})
		}},
		{"gc reports a loss that precedes a sync", PromiseExitCode, func(r *record) { r.refuseCollection("commit a") }},
		{"refused head published", PromiseRefusal, func(r *record) { r.get("list a").Received = []Head{{"main", "a"}, {"side", "b"}} }},
		{"head published before it was sent", PromiseRefusal, func(r *record) { r.get("list c again").Received = onMain("d") }},
		{"head recovered without a loss", PromiseRefusal, func(r *record) { r.listRecoveredHead("c", false) }},
		{"unsent head recovered", PromiseRefusal, func(r *record) { r.listRecoveredHead("x", true) }},
		{"refused head recovered", PromiseRefusal, func(r *record) { r.listRecoveredHead("b", true) }},
		{"recovered branch names another commit", PromiseRefusal, func(r *record) {
			r.listRecoveredHead("c", true)
			r.get("list recovered").Received[1].Commit = "a"
		}},
		{"saved head is only on a recovered branch", PromiseSaved, func(r *record) {
			r.listRecoveredHead("merge", true)
			r.get("list recovered").Received[0].Commit = "a"
		}},
		{"refused tag recovered", PromiseRefusal, func(r *record) { r.listRecoveredTag("c") }},
		{"tag recovered without a loss or a split", PromiseRefusal, func(r *record) {
			r.listRecoveredTag("a")
			r.get("loss").Kind = KindOutage
		}},
		{"merged recovered head is listed", PromisePair, func(r *record) { r.listRecoveredHead("a", true) }},
		{"split keeps a saved head on one server", PromiseSaved, func(r *record) {
			r.splitAfterRestore()
			r.get("list split").Received = onMain("x")
		}},
		{"intact server takes a diverged head", PromiseSaved, func(r *record) {
			r.splitAfterRestore()
			r.get("list split").Servers = pair
		}},
		{"stale server keeps its diverged head", PromiseSaved, func(r *record) {
			r.splitAfterRestore()
			fetch := r.add("fetch", Operation{Kind: KindFetch, Servers: pair, StaleServers: server0, Received: onMain("d")})
			fetch.Start = r.get("loss").Start
		}},
		{"stale read of the second release exits 0", PromiseSaved, func(r *record) { r.makeStaleFetch().OldRelease = SecondRelease }},
		{"refused ref of a push has moved", PromiseRefusal, (*record).refuseMainOfPush},
		{"half of a push", PromiseAtomic, func(r *record) { r.get("final ls-remote 0").Received = []Head{{"twin", "d"}, {"main", "c"}} }},
		{"half of a saved push on a restored server", PromiseAtomic, (*record).listHalfOfSavedPush},
		{"other half of a partial push", PromiseAtomic, (*record).listOnlyMainOfPush},
		{"intact server reported as corrupt", PromiseExitCode, func(r *record) {
			r.get("list a").Servers, r.get("list a").Received, r.get("list a").ExitCode = server1, nil, exitCorrupt
			r.addDiskLoss(KindBitRot, "list a")
		}},
		{"saved on one server", PromisePair, func(r *record) { r.get("push d").ExitCode = exitOK }},
		{"partial on no server", PromisePair, func(r *record) { r.get("final ls-remote 1").Received = onMain("c") }},
		{"local commit lost", PromiseLocal, func(r *record) { r.get("pull c").Before = "merge" }},
		{"push moves the local branch", PromiseLocal, func(r *record) {
			r.add("push", Operation{Kind: KindPush, Client: "other", Branch: "main", Before: "root", After: "a", Status: "up-to-date"})
		}},
		{"crash", PromiseExitCode, func(r *record) { r.get("push c").Fault = "" }},
		{"false corruption", PromiseExitCode, func(r *record) { r.get("fetch merge").ExitCode = exitCorrupt }},
		{"status contradicts exit code", PromiseExitCode, func(r *record) { r.get("push a").Status = "partial" }},
		{"stale lock", PromiseRecovery, func(r *record) { r.get("final locks 0").Problems = []string{"1 lock remains"} }},
		{"failure without faults", PromiseRecovery, func(r *record) { r.get("final clone 1").ExitCode = exitUnreachable }},
		{"date gives an earlier head", PromiseDate, func(r *record) { r.get("date a").Received = onMain("root") }},
		{"date gives a later head", PromiseDate, func(r *record) { r.get("date a").Received = onMain("merge") }},
		{"date denies a saved branch", PromiseDate, func(r *record) { r.get("date a").Received, r.get("date a").ExitCode = nil, exitNotFound }},
		{"copy lacks a saved push", PromiseCopy, func(r *record) { r.get("copy c").Received = onMain("a") }},
		{"copy has a refused head", PromiseCopy, func(r *record) { r.get("copy c").Received = []Head{{"main", "c"}, {"side", "b"}} }},
		{"saved head lost with power", PromiseSaved, func(r *record) {
			r.add("outage", Operation{Kind: KindOutage, Servers: server0, Fault: FaultPowerLoss})
			r.get("list c again").Received = onMain("a")
		}},
		{"no audit", PromiseComplete, func(r *record) { r.operations = r.operations[:len(r.operations)-4] }},
		{"empty record", PromiseComplete, func(r *record) { r.operations = nil }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			r := newValidRecord()
			testCase.mutate(r)
			violations := Check(r.operations, Options{}).Violations
			if !slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Promise == testCase.expected }) {
				t.Errorf("violations = %v; expected one of promise %s", violations, testCase.expected)
			}
			if Report(io.Discard, r.operations, Options{}) == nil {
				t.Error("Report returned no error")
			}
		})
	}
}

func TestCheckPermitsDocumentedAnomalies(t *testing.T) {
	testCases := []struct {
		name    string
		options Options
		mutate  func(*record)
	}{
		{"read concurrent with a push", Options{}, func(r *record) {
			r.get("list a").Start, r.get("list a").Received = r.get("push a").Start, onMain("root")
		}},
		{"read within the clock skew", Options{ClockSkew: 20 * time.Second}, func(r *record) { r.get("list a").Received = onMain("root") }},
		{"unsaved head lost with power", Options{PowerLoss: true}, func(r *record) { r.get("list c again").Received = onMain("merge") }},
		{"only an old disk is read", Options{}, func(r *record) {
			r.get("list a").Received = onMain("root")
			r.addDiskLoss(KindOldDisk, "list a")
		}},
		{"lost head is recovered", Options{}, func(r *record) { r.listRecoveredHead("d", true) }},
		{"head of a split is recovered without a loss", Options{}, func(r *record) {
			r.pushDivergedHead()
			r.listRecoveredHead("x", false)
			r.addAudit(onMain("c"), []Head{{"twin", "d"}, {"main", "d"}})
		}},
		{"old release lists a merged recovered head", Options{}, func(r *record) {
			r.listRecoveredHead("a", true)
			r.get("list recovered").OldRelease = SecondRelease
		}},
		{"healing publishes a merge", Options{}, func(r *record) {
			r.publishMergeWithoutSync()
			r.addDiskLoss(KindOldDisk, "sync merge")
		}},
		{"gc reports a loss that follows a sync", Options{}, func(r *record) { r.refuseCollection("commit c") }},
		{"lost tag is recovered", Options{}, func(r *record) { r.listRecoveredTag("a") }},
		{"split after an unnoticed restore", Options{}, (*record).splitAfterRestore},
		{"recovered branch stands for half of a push", Options{}, func(r *record) {
			r.listHalfOfSavedPush()
			listing := r.get("final ls-remote 0")
			listing.Received = append(listing.Received, Head{"recovered/main-d", "d"})
		}},
		{"half of a partial push is sent through another remote", Options{}, func(r *record) {
			r.listOnlyMainOfPush()
			push := r.add("push main", Operation{Kind: KindPush, Servers: server0, Sent: onMain("d"), ExitCode: exitPartial, Status: "partial"})
			push.Start, push.End = r.get("push d").End.Add(time.Second), r.get("push d").End.Add(2*time.Second)
		}},
		{"refs of a push have different results", Options{}, func(r *record) {
			r.refuseMainOfPush()
			for _, read := range r.operations {
				if index := slices.Index(read.Received, Head{"main", "d"}); index >= 0 {
					read.Received = slices.Replace(slices.Clone(read.Received), index, index+1, Head{"main", "c"})
				}
			}
		}},
		{"new branch is refused with a diverged one", Options{}, func(r *record) {
			push := r.get("push b")
			push.MovesRefsSeparately, push.ExitCode, push.Status = true, exitUnreachable, "unknown"
			push.RefStatuses = []RefStatus{{"heads/side", "refused"}, {"heads/main", "unknown"}}
		}},
		{"stale read exits 5", Options{}, func(r *record) { r.makeStaleFetch().ExitCode = exitPartial }},
		{"legacy read of a restored server", Options{}, func(r *record) { r.makeStaleFetch().OldRelease = FirstRelease }},
		{"disk lost during a push", Options{}, (*record).loseSaveInProgress},
		{"remote branch keeps a lost head", Options{}, func(r *record) { r.fetchLostHead("A") }},
		{"stale server is compared", Options{}, func(r *record) { r.reportStaleServer(0, KindOldDisk) }},
		{"admitted server is compared", Options{}, func(r *record) {
			fetch := r.reportStaleServer(0, KindEmptyDisk)
			r.add("admit", Operation{Kind: KindAdmit, Servers: pair}).Start = fetch.Start
		}},
		{"new client of an empty disk", Options{}, func(r *record) {
			r.get("list a").Received, r.get("list a").ExitCode = nil, exitInvalid
			r.addDiskLoss(KindEmptyDisk, "list a")
		}},
		{"corruption reported after bit rot", Options{}, func(r *record) {
			r.get("list a").Received, r.get("list a").ExitCode = nil, exitCorrupt
			r.addDiskLoss(KindBitRot, "list a")
		}},
		{"recorder killed during a push", Options{}, func(r *record) { r.get("push c").End, r.get("push c").ExitCode = time.Time{}, exitOK }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			r := newValidRecord()
			testCase.mutate(r)
			if violations := Check(r.operations, testCase.options).Violations; len(violations) > 0 {
				t.Errorf("unexpected violations: %v", violations)
			}
		})
	}
}

func TestPowerLossDoesNotExcuseLossOfSavedPush(t *testing.T) {
	r := newValidRecord()
	r.get("list c again").Received = onMain("a")
	var promises []Promise
	for _, violation := range Check(r.operations, Options{PowerLoss: true}).Violations {
		promises = append(promises, violation.Promise)
	}
	if expected := []Promise{PromiseSaved, PromiseFastForward}; !slices.Equal(promises, expected) {
		t.Errorf("violated promises = %v; expected %v", promises, expected)
	}
}

func TestReadFilesKeepsLastVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := OpenWriter(path)
	if err != nil {
		t.Fatal(err)
	}
	expected := newValidRecord().operations
	for _, operation := range expected {
		writer.Write(&Operation{ID: operation.ID, Kind: operation.Kind, Start: operation.Start})
		writer.Write(operation)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	operations, err := ReadFiles(path)
	if err != nil || len(operations) != len(expected) {
		t.Fatalf("ReadFiles returned %d operations, error %v; expected %d", len(operations), err, len(expected))
	}
	if err := Report(io.Discard, operations, Options{}); err != nil {
		t.Error(err)
	}
}

// Without narrowed intervals, the search would try 2^60 subsets of these pushes, and time out.
func TestCheckHandlesManyConcurrentPushes(t *testing.T) {
	r := newValidRecord()
	for index := range 60 {
		push := r.add(fmt.Sprint("slow push ", index), Operation{Kind: KindPush, Servers: pair, Sent: onMain("merge"), Status: "saved"})
		push.Start, push.End = r.get("push a").Start, r.get("sync merge").End
	}
	if violations := Check(r.operations, Options{}).Violations; len(violations) > 0 {
		t.Errorf("unexpected violations: %v", violations)
	}
}
