package sim

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

const (
	sharedBranch = bkv.DefaultBranch
	sharedRef    = backend.BranchPrefix + sharedBranch
)

// mergeOptions accept unrelated histories, which clients of an empty remote start.
var mergeOptions = bkv.MergeOptions{AllowUnrelated: true}

// A step is one call of the public API, with the checks of its result.
type step func(*process, *bkv.Repository) error

// startCommand runs steps in a new process on c, until one fails. It clones first if c has no clone.
func (w *world) startCommand(c *client, name string, steps ...step) *process {
	isCloned := c.isCloned
	return w.startProcess(c, name, func(p *process) error {
		repository, err := openOrClone(p, isCloned)
		if err != nil {
			return err
		}
		for _, next := range steps {
			if err = next(p, repository); err != nil {
				break
			}
		}
		return errors.Join(err, repository.Close())
	})
}

// runCommand is startCommand for a command that must succeed, and waits for it.
func (w *world) runCommand(c *client, name string, steps ...step) *process {
	return w.requireSuccess(w.startCommand(c, name, steps...))
}

func openOrClone(p *process, isCloned bool) (*bkv.Repository, error) {
	if isCloned {
		return bkv.Open(repositoryDirectory, p.options)
	}
	repository, _, err := bkv.Clone(p.ctx, p.client.urls, repositoryDirectory, bkv.CloneOptions{Options: p.options, Lazy: p.client.isLazy})
	if errors.Is(err, bkv.ErrExists) {
		// The previous clone was killed after its last write.
		p.addCheck(func() { p.client.isCloned = true })
		return bkv.Open(repositoryDirectory, p.options)
	} else if err := p.acceptPartial(err); err != nil {
		return nil, err
	}
	p.addCheck(func() {
		p.client.isCloned = true
		p.world.countEvent(fmt.Sprintf("command: clone (lazy: %t)", p.client.isLazy))
	})
	return repository, reportFetched(p, repository, "")
}

// acceptPartial returns err, the error of a read of heads, unless that only says that one server was not read.
func (p *process) acceptPartial(err error) error {
	p.partialURL = ""
	var partial *bkv.PartialError
	if !errors.As(err, &partial) {
		return err
	}
	p.partialURL = partial.CompletedURL
	p.addCheck(func() { p.world.countEvent("command: read (partial)") })
	return nil
}

// reportFetched has the remote branches and tags whose full names begin with prefix checked.
func reportFetched(p *process, r *bkv.Repository, prefix string) error {
	branches, branchesErr := r.ListRemoteBranches()
	tags, tagsErr := r.ListTags()
	if err := errors.Join(branchesErr, tagsErr); err != nil {
		return err
	}
	var heads []savedHead
	for _, branch := range branches {
		name, isSplit := strings.CutSuffix(strings.TrimPrefix(branch.Name, bkv.DefaultRemote+"/"), ":2")
		if heads = append(heads, savedHead{backend.BranchPrefix + name, branch.Commit}); isSplit {
			p.addCheck(func() { p.world.countEvent("protocol: split heads fetched") })
		}
	}
	read := readResult{prefix: prefix, partialURL: p.partialURL, lostTags: p.lostTags}
	read.heads = slices.Concat(heads, getHeads(backend.TagPrefix, tags))
	p.addCheck(func() {
		read.ownTags = p.client.ownTags
		p.world.checkRead(p, read)
	})
	return nil
}

func getHeads(namespace string, refs []bkv.Ref) (heads []savedHead) {
	for _, ref := range refs {
		heads = append(heads, savedHead{namespace + ref.Name, ref.Commit})
	}
	return heads
}

// switchTo makes branch current, and creates it at the current commit if necessary.
func switchTo(branch string) step {
	return func(p *process, r *bkv.Repository) error {
		if current, err := r.GetCurrentBranch(); err != nil || current.Name == branch {
			return err
		}
		_, err := r.Switch(p.ctx, branch)
		if errors.Is(err, bkv.ErrNotFound) {
			_, err = r.SwitchToNewBranch(p.ctx, branch, "HEAD")
		}
		return err
	}
}

func createTag(p *process, r *bkv.Repository) error {
	_, err := r.CreateTag(p.ctx, "by-"+p.name, "HEAD")
	return err
}

// pushContestedTag gives the tag name to the current commit, unless c has that tag, and pushes only the tag.
func pushContestedTag(c *client, name string) step {
	c.ownTags = append(c.ownTags, backend.TagPrefix+name)
	return func(p *process, r *bkv.Repository) error {
		_, err := r.Resolve(p.ctx, name)
		if errors.Is(err, bkv.ErrNotFound) {
			_, err = r.CreateTag(p.ctx, name, "HEAD")
		}
		if err != nil {
			return err
		}
		return pushRefs(p, r, bkv.PushOptions{Branches: []string{name}})
	}
}

func pushBranch(p *process, r *bkv.Repository) error { return pushRefs(p, r, bkv.PushOptions{}) }

func pushIfCommitted(p *process, r *bkv.Repository) error {
	if current, err := r.GetCurrentBranch(); err != nil || current.Commit.IsZero() {
		return err
	}
	return pushBranch(p, r)
}

func pushEverything(p *process, r *bkv.Repository) error {
	return pushRefs(p, r, bkv.PushOptions{Branches: []string{"*"}, Tags: true})
}

// listPushedTags returns the tags that a push with options selects.
func listPushedTags(r *bkv.Repository, options bkv.PushOptions) ([]bkv.Ref, error) {
	tags, err := r.ListTags()
	isOmitted := func(tag bkv.Ref) bool { return !options.Tags && !slices.Contains(options.Branches, tag.Name) }
	return slices.DeleteFunc(tags, isOmitted), err
}

func pushRefs(p *process, r *bkv.Repository, options bkv.PushOptions) error {
	tags, err := listPushedTags(r, options)
	if err != nil {
		return err
	}
	result, err := r.Push(p.ctx, options)
	if p.overlapsFetch {
		// That fetch can delete a provisional tag before Push selects the tags.
		remaining, listErr := listPushedTags(r, options)
		if listErr != nil {
			return listErr
		}
		tags = slices.DeleteFunc(tags, func(tag bkv.Ref) bool { return !slices.Contains(remaining, tag) })
	}
	heads := append(getHeads(backend.BranchPrefix, result.Branches), getHeads(backend.TagPrefix, tags)...)
	reportPushed(p, "push", result.Status, heads)
	for _, head := range heads {
		status := result.Status
		if index := slices.IndexFunc(result.Refs, func(ref bkv.PushedRef) bool { return ref.Name == head.name }); index >= 0 {
			status = result.Refs[index].Status
		}
		p.addCheck(func() {
			for _, s := range p.world.servers {
				s.auditor.checkRefStatus(p, head, status)
			}
		})
	}
	return err
}

// reportPushed has the status of a push checked. It must be the last step of its process.
func reportPushed(p *process, command string, status bkv.PushStatus, heads []savedHead) {
	p.status = status
	p.addCheck(func() {
		w := p.world
		w.countEvent(fmt.Sprintf("command: %s (%s)", command, status))
		for _, head := range heads {
			switch status {
			case bkv.PushSaved, bkv.PushUpToDate:
				w.recordSave(p, head)
			case bkv.PushPartial:
				w.requireHolders(head, w.countPushHolders(p, head), 1)
			}
		}
	})
}

// recordSave checks and records that p has reported head as saved.
func (w *world) recordSave(p *process, head savedHead) {
	w.requireHolders(head, w.countPushHolders(p, head), len(w.servers))
	w.checkMarked(p, head)
	w.history.addSaved(p, head)
	p.client.savedHeads = append(p.client.savedHeads, head)
}

func syncBranch(p *process, r *bkv.Repository) error {
	var result bkv.SyncResult
	syncCount := p.client.syncCount.Add(1)
	syncErr := mergeAndResolve(p, r, func(options bkv.MergeOptions) (_ bkv.MergeResult, err error) {
		result, err = r.Sync(p.ctx, bkv.SyncOptions{Merge: options})
		return result.Merge, err
	})
	current, err := r.GetCurrentBranch()
	if errors.Is(syncErr, bkv.ErrConflict) {
		head := withdrawnHead{savedHead: savedHead{backend.BranchPrefix + current.Name, current.Commit}, process: p, syncCount: syncCount}
		if strings.Contains(syncErr.Error(), "another sync may still merge") {
			head.warningTime = time.Now()
		}
		p.addCheck(func() { p.world.history.withdrawn = append(p.world.history.withdrawn, head) })
	}
	// After a failed pull, the status is that of a push of an earlier commit.
	if err == nil && !current.Commit.IsZero() && (syncErr == nil || errors.Is(syncErr, bkv.ErrPartial)) {
		reportPushed(p, "sync", result.Status, getHeads(backend.BranchPrefix, []bkv.Ref{current}))
	}
	return errors.Join(syncErr, err)
}

// getFetchContext disables the listing of the records for half of the seeds. It would hide a fault of the feeds, on which a plain pull,
// `ls-remote` and `reflog` depend.
func (p *process) getFetchContext() context.Context {
	if bits.OnesCount64(p.world.seed)%2 == 1 {
		return backend.WithoutRecordListing(p.ctx)
	}
	return p.ctx
}

func fetchEverything(p *process, r *bkv.Repository) error {
	result, err := r.Fetch(p.getFetchContext(), bkv.FetchOptions{})
	if err := p.acceptPartial(p.acceptReusedTags(r, err)); err != nil {
		return err
	}
	p.addCheck(func() {
		p.world.countEvent("command: fetch")
		for _, branch := range result.Updated {
			if !p.client.isLazy {
				p.client.fetched = append(p.client.fetched, savedHead{backend.BranchPrefix + branch.Name, branch.Commit})
			}
		}
	})
	return reportFetched(p, r, "")
}

// reusedTagPattern matches the line with which a fetch reports that an unsaved tag of its clone has lost its name.
var reusedTagPattern = regexp.MustCompile(`^the remote has lost the unsaved tag "([^"]+)" at commit `)

// acceptReusedTags returns err, the error of a fetch into r, unless that only reports such tags. It then has each checked:
// no push may have reported it as saved, and a server that has lost data must have accepted its name for another commit.
func (p *process) acceptReusedTags(r *bkv.Repository, err error) error {
	if !errors.Is(err, bkv.ErrRefused) {
		return err
	}
	for line := range strings.Lines(err.Error()) {
		match := reusedTagPattern.FindStringSubmatch(line)
		if match == nil {
			return err
		}
		commit, resolveErr := r.Resolve(p.ctx, match[1])
		if resolveErr != nil {
			return err
		}
		p.lostTags = append(p.lostTags, backend.TagPrefix+match[1])
		p.addCheck(func() {
			w, tag := p.world, savedHead{backend.TagPrefix + match[1], commit}
			isReused := slices.ContainsFunc(w.servers, func(s *server) bool { return s.hasReusedTag(tag) })
			w.require(isReused && !slices.Contains(w.history.saved, tag), "unexpected error: %s: %v", p.name, err)
		})
	}
	return nil
}

// pullBranches merges the remote branches whose names begin with prefix into the current branch.
func pullBranches(prefix string) step {
	return func(p *process, r *bkv.Repository) error {
		var result bkv.PullResult
		var hasResolutions bool
		pullErr := mergeAndResolve(p, r, func(options bkv.MergeOptions) (_ bkv.MergeResult, err error) {
			hasResolutions = len(options.Resolutions) > 0
			result, err = r.Pull(p.getFetchContext(), bkv.PullOptions{Branch: prefix + "*", Merge: options})
			return result.MergeResult, err
		})
		err := p.acceptPartial(pullErr)
		if errors.Is(pullErr, bkv.ErrNotFound) {
			// The pull has reported that no branch matches, whatever the remote branches of the clone are.
			absence := readResult{prefix: backend.BranchPrefix + prefix, partialURL: p.partialURL}
			p.addCheck(func() { p.world.checkRead(p, absence) })
			return nil
		}
		if err != nil || result.Commit.IsZero() {
			return err
		}
		merged, err := r.ReadCommit(p.ctx, "HEAD")
		if err != nil {
			return err
		}
		p.addCheck(func() {
			p.world.countEvent(fmt.Sprintf("command: pull (%s)", result.Status))
			if _, err := p.world.history.getClosure(merged.Hash); err == nil {
				p.world.checkCommits(merged.Hash)
			} else if result.Status != bkv.MergeUpToDate && !hasResolutions {
				p.world.checkMerge(merged.Hash, merged.Parents)
			}
		})
		return reportFetched(p, r, backend.BranchPrefix+prefix)
	}
}

func listRemote(p *process, r *bkv.Repository) error {
	listing, err := r.ListRemote(p.ctx, "")
	if err := p.acceptPartial(err); err != nil {
		return err
	}
	var heads []savedHead
	for namespace, refs := range map[string][]bkv.RemoteRef{backend.BranchPrefix: listing.Branches, backend.TagPrefix: listing.Tags} {
		for _, ref := range refs {
			if heads = append(heads, savedHead{namespace + ref.Name, ref.Commit}); !ref.SplitCommit.IsZero() {
				heads = append(heads, savedHead{namespace + ref.Name, ref.SplitCommit})
			}
		}
	}
	read := readResult{heads: heads, partialURL: p.partialURL}
	p.addCheck(func() { p.world.checkRead(p, read) })
	return nil
}

// readValues lists the keys of every remote branch, and reads every stride-th value.
func readValues(stride int) step {
	return func(p *process, r *bkv.Repository) error {
		branches, err := r.ListRemoteBranches()
		if err != nil {
			return err
		}
		for _, branch := range branches {
			values, err := readSnapshot(p, r, branch.Commit, stride)
			if err != nil {
				return err
			}
			p.addCheck(func() { p.world.checkValues(p, branch.Commit, values) })
		}
		return nil
	}
}

func readSnapshot(p *process, r *bkv.Repository, commit bkv.Hash, stride int) (map[string][]byte, error) {
	snapshot, err := r.OpenSnapshot(p.ctx, commit.String())
	if err != nil {
		return nil, err
	}
	values := map[string][]byte{}
	for entry, err := range snapshot.List(p.ctx, "") {
		var value []byte
		if err == nil && len(values)%stride == 0 {
			value, err = snapshot.Get(p.ctx, entry.Key)
		}
		if values[entry.Key] = value; err != nil {
			return nil, err
		}
	}
	return values, nil
}

// verifyClone checks that the local refs have their closures (I6).
func verifyClone(p *process, r *bkv.Repository) error {
	result, err := r.Verify(p.ctx)
	if result.ProblemCount > 0 {
		p.addCheck(func() { p.world.failf("I6: the repository of %s is damaged: %v", p.name, result.Problems[0]) })
	}
	return err
}

func runUpkeepStep(p *process, r *bkv.Repository) error {
	_, err := r.PerformMaintenance(p.ctx, bkv.MaintenanceOptions{Mode: bkv.MaintenanceStep})
	return err
}

func runCompleteUpkeep(p *process, r *bkv.Repository) error {
	_, err := r.PerformMaintenance(p.ctx, bkv.MaintenanceOptions{})
	return err
}

func repairRemote(isQuick bool) step { return runRepair(bkv.RepairOptions{Quick: isQuick}) }

func runRepair(options bkv.RepairOptions) step {
	return func(p *process, r *bkv.Repository) error {
		options := options
		options.Admit = options.Admit || p.mustAdmit
		options.RolledBack = options.Admit // The schedules also restore servers under their old identities.
		_, err := r.Repair(p.ctx, options)
		return err
	}
}

func verifyRemote(p *process, r *bkv.Repository) error {
	result, err := r.VerifyRemote(p.ctx, "", bkv.VerifyRemoteOptions{})
	if result.ProblemCount > 0 {
		return fmt.Errorf("%w: %s", err, result.Problems[0].Message)
	}
	return err
}
