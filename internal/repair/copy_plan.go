package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// errPlanTooLarge means that a plan exceeds Sizes.CopyPlan. One for the entries after a valid replication cursor does not.
var errPlanTooLarge = errors.New("too many slices are missing before the position of the copy")

// reference is a commit of which the target needs the closure.
type reference struct {
	// Link.Commit identifies the commit. Link.Slice is a slice on server that probably holds it. server may be nil.
	remote.Link
	server *replica
	// hash is the whole hash of the commit, or zero if that is unknown.
	hash object.Hash
}

func newReference(server *replica, slice lengthlog.Slice, commit object.Hash) reference {
	return reference{Link: remote.NewLink(slice, commit), server: server, hash: commit}
}

// getReference returns the reference to the head of update, which is in server's record.
func getReference(server *replica, update lengthlog.Update) reference {
	needed := newReference(server, update.Slice, update.Head)
	if remote.IsLabel(update) {
		needed.hash = object.Hash{}
	}
	return needed
}

func listCommitIDs(references []reference) []lengthlog.ID {
	commits := make([]lengthlog.ID, len(references))
	for index, next := range references {
		commits[index] = next.Commit
	}
	return commits
}

// sourceSlice is a slice on a server.
type sourceSlice struct {
	source *replica
	slice  lengthlog.Slice
}

// planNode is a closure slice on source that is to be copied with its parts.
type planNode struct {
	source *replica
	info   *download.SliceInfo
	// commits are those for which it is needed.
	commits []lengthlog.ID
	// copied is the copy on the target. It is nil until that is written.
	copied *closureSlice
}

// copyPlan says how a target obtains the closures of some commits.
type copyPlan struct {
	target    *replica
	startTime time.Time
	// Each commit that the plan has reached is in one of held, nodes and unavailable.
	held        map[lengthlog.ID]*closureSlice
	nodes       map[lengthlog.ID]*planNode
	unavailable []reference
	bySlice     map[sourceSlice]*planNode
}

// newCopyPlan follows the links from roots until it reaches commits that target holds.
func newCopyPlan(ctx context.Context, target *replica, roots []reference) (*copyPlan, error) {
	p := &copyPlan{
		target: target, startTime: time.Now(), held: map[lengthlog.ID]*closureSlice{},
		nodes: map[lengthlog.ID]*planNode{}, bySlice: map[sourceSlice]*planNode{},
	}
	// A link may name the slice of a descendant of its commit. So each other link to an unavailable commit is tried too.
	isTried := map[reference]bool{}
	hashes := map[lengthlog.ID]object.Hash{}
	for pending := slices.Clone(roots); len(pending) > 0; {
		var postponed []reference
		isPending := map[lengthlog.ID]bool{}
		pending = slices.DeleteFunc(pending, func(next reference) bool {
			hashes[next.Commit] = cmp.Or(hashes[next.Commit], next.hash)
			if isTried[next] || p.held[next.Commit] != nil || p.nodes[next.Commit] != nil {
				return true
			} else if isPending[next.Commit] {
				postponed = append(postponed, next)
				return true
			}
			isTried[next], isPending[next.Commit] = true, true
			return false
		})
		held, err := target.findClosureSlices(ctx, listCommitIDs(pending))
		if err != nil {
			return nil, err
		}
		maps.Copy(p.held, held)
		pending = slices.DeleteFunc(pending, func(next reference) bool { return held[next.Commit] != nil })
		added, err := p.addSources(ctx, pending)
		if err != nil {
			return nil, err
		}
		pending = postponed
		for _, node := range added {
			pending = append(pending, listReferences(node.source, node.info)...)
		}
	}
	isListed := map[lengthlog.ID]bool{}
	p.unavailable = slices.DeleteFunc(p.unavailable, func(next reference) bool {
		wasListed := isListed[next.Commit]
		isListed[next.Commit] = true
		return wasListed || p.nodes[next.Commit] != nil
	})
	if len(p.unavailable) > 0 {
		// A label has only a prefix, and every client rebuilds such a commit once the servers have its lost objects again.
		for _, hash := range target.step.lossList.ListIncompleteCommits() {
			hashes[remote.GetCommitID(hash)] = hash
		}
	}
	for index := range p.unavailable {
		p.unavailable[index].hash = hashes[p.unavailable[index].Commit]
	}
	return p, nil
}

// listReferences returns the commits that the slice of info, which is on server, depends on.
func listReferences(server *replica, info *download.SliceInfo) (references []reference) {
	parents := map[lengthlog.ID]object.Hash{}
	for _, parent := range info.ListOuterParents() {
		parents[remote.GetCommitID(parent)] = parent
	}
	for _, link := range info.Header.ListCommitLinks() {
		references = append(references, reference{link, server, parents[link.Commit]})
	}
	return references
}

// addSources finds a slice to copy for each of pending, and returns the new nodes. It prefers the linked
// slice on the other server, then any closure slice there. Last comes the linked slice on the target itself,
// which may be intact although the record has lost its entry.
func (p *copyPlan) addSources(ctx context.Context, pending []reference) (added []*planNode, err error) {
	tryCandidates := func(source *replica, getCandidate func(reference) (lengthlog.Slice, bool)) error {
		nodes, err := p.addNodes(ctx, source, pending, getCandidate)
		added = append(added, nodes...)
		pending = slices.DeleteFunc(pending, func(next reference) bool { return p.nodes[next.Commit] != nil })
		return err
	}
	tryLinks := func(source *replica) error {
		return tryCandidates(source, func(next reference) (lengthlog.Slice, bool) { return next.Slice, next.server == source })
	}
	if peer := p.target.peer; peer != nil {
		if err := tryLinks(peer); err != nil {
			return nil, err
		}
		closureSlices, err := peer.findClosureSlices(ctx, listCommitIDs(pending))
		if err != nil {
			return nil, err
		}
		err = tryCandidates(peer, func(next reference) (lengthlog.Slice, bool) {
			if found := closureSlices[next.Commit]; found != nil {
				return found.slice, true
			}
			return lengthlog.Slice{}, false
		})
		if err != nil {
			return nil, err
		}
	}
	err = tryLinks(p.target)
	p.unavailable = append(p.unavailable, pending...)
	return added, err
}

// addNodes adds a node for each candidate on source that is readable and holds its commit.
func (p *copyPlan) addNodes(ctx context.Context, source *replica, pending []reference,
	getCandidate func(reference) (lengthlog.Slice, bool),
) (added []*planNode, err error) {
	var candidates []lengthlog.Slice
	commits := map[lengthlog.Slice][]lengthlog.ID{}
	for _, next := range pending {
		if slice, found := getCandidate(next); found {
			candidates = append(candidates, slice)
			commits[slice] = append(commits[slice], next.Commit)
		}
	}
	infos, err := download.ReadSliceInfos(ctx, source.server, sliceutil.RemoveDuplicates(candidates))
	if err != nil {
		return nil, err
	}
	for _, info := range infos {
		if info.Header == nil || slices.ContainsFunc(info.ListSlices(), source.isUncopyable) {
			continue
		}
		if isUncopyable, err := source.step.linksToLostCommit(ctx, info); err != nil {
			return nil, err
		} else if isUncopyable {
			continue
		}
		for _, commit := range commits[info.Slice] {
			if !info.Contains(commit) {
				continue
			}
			key := sourceSlice{source, info.Slice}
			if p.bySlice[key] == nil {
				p.bySlice[key] = &planNode{source: source, info: info}
				added = append(added, p.bySlice[key])
			}
			p.nodes[commit] = p.bySlice[key]
			p.nodes[commit].commits = append(p.nodes[commit].commits, commit)
		}
	}
	if len(p.bySlice) > p.target.server.GetSizes().CopyPlan {
		return nil, errPlanTooLarge
	}
	return added, nil
}

// sortNodes returns the nodes that roots lead to, each after its dependencies. It leaves out those that
// depend on an unavailable commit.
func (p *copyPlan) sortNodes(roots []reference) (sorted []*planNode) {
	isCopyable := map[*planNode]bool{}
	var visit func(commit lengthlog.ID) bool
	visit = func(commit lengthlog.ID) bool {
		node := p.nodes[commit]
		if node == nil {
			return p.held[commit] != nil
		}
		if result, isVisited := isCopyable[node]; isVisited {
			return result
		}
		isCopyable[node] = false
		result := true
		for _, link := range node.info.Header.ListCommitLinks() {
			result = visit(link.Commit) && result
		}
		isCopyable[node] = result
		if result {
			sorted = append(sorted, node)
		}
		return result
	}
	for _, root := range roots {
		visit(root.Commit)
	}
	return sorted
}

// getClosureSlice returns the target's closure slice of commit, or nil if there is none yet.
func (p *copyPlan) getClosureSlice(commit lengthlog.ID) *closureSlice {
	if node := p.nodes[commit]; node != nil {
		return node.copied
	}
	return p.held[commit]
}

// listSeparableCommits follows the copy. It returns the needed commits whose uploads were not copied, although the plan
// lacks none of their ancestors. Such an upload also holds other commits, which depend on an unavailable one.
func (p *copyPlan) listSeparableCommits() (separable []reference) {
	isLacked := map[lengthlog.ID]bool{}
	for _, next := range p.unavailable {
		isLacked[next.Commit] = true
	}
	var uncopied []lengthlog.ID
	for commit, node := range p.nodes {
		if node.copied == nil {
			isLacked[commit] = true
			uncopied = append(uncopied, commit)
		}
	}
	slices.SortFunc(uncopied, lengthlog.ID.Compare)
	isLackedHash := func(hash object.Hash) bool { return isLacked[remote.GetCommitID(hash)] }
	for _, commit := range uncopied {
		if node := p.nodes[commit]; !slices.ContainsFunc(node.info.ListOuterAncestors(commit), isLackedHash) {
			hash := node.info.FindCommits([]lengthlog.ID{commit})[0]
			separable = append(separable, newReference(node.source, node.info.Slice, hash))
		}
	}
	return separable
}
