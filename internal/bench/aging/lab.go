package aging

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// startTime is the time of the first commit, in Unix seconds. Each lab then commits once an hour.
const startTime = 1_700_000_000

// recentObjects holds a lab's commits, and the trees of the last two. Its keys ascend, so neither the
// next commit nor its push reads any other.
type recentObjects struct {
	*object.Memory
	commits object.Memory
}

// startCommit discards the trees of all commits but the last.
func (o *recentObjects) startCommit() {
	o.Base = &o.commits
	o.Memory = &object.Memory{Base: o.Memory}
}

func (o *recentObjects) Has(hash object.Hash) (bool, error) {
	_, _, err := o.Read(context.Background(), hash)
	return err == nil, nil
}

func (o *recentObjects) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	kind, body, err := o.Read(context.Background(), hash)
	return pack.AppendRecord(buffer, kind, body), err
}

func (o *recentObjects) ReadDelta(object.Hash) []byte { return nil }

func (o *recentObjects) WriteRecord(_ object.Hash, record []byte) error {
	return pack.CopyRecord(o, record)
}

func (o *recentObjects) Flush() error { return nil }

// lab is one client with its branch.
type lab struct {
	Description
	index   int
	objects *recentObjects
	graph   *graph.Graph
	session *mirror.Session

	head     object.Commit
	headHash object.Hash
}

// newLab returns a lab whose head is the root commit that all labs share.
func newLab(ctx context.Context, description Description, servers []*fastDirectory, index int) (l *lab, err error) {
	l = &lab{Description: description, index: index, objects: &recentObjects{Memory: &object.Memory{}}, head: object.Commit{Tree: tree.EmptyRoot}}
	l.graph = graph.New(l.objects)
	l.session, err = mirror.Open(mirror.Config{
		URLs:  []string{servers[0].root, servers[1].root},
		Local: remote.Local{Store: l.objects, Graph: l.graph, Reader: l.objects},
		Environment: remote.Environment{
			Author: fmt.Sprintf("lab@machine-%03d", index),
			// Every push fits in one part, and a smaller buffer is quicker to allocate.
			Sizes: remote.Sizes{Part: 48 << 10},
			Dial: func(root string, _ func(int)) (transport.Transport, error) {
				return servers[slices.IndexFunc(servers, func(server *fastDirectory) bool { return server.root == root })], nil
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return l, l.commitKeys(ctx, "", []string{rootKey})
}

func (l *lab) commitKeys(ctx context.Context, author string, keys []string) error {
	l.objects.startCommit()
	root, err := tree.Apply(ctx, l.objects, l.head.Tree, func(yield func(tree.Entry, error) bool) {
		for _, key := range keys {
			ref, err := value.WriteBytes(l.objects, []byte(l.GetValue(key)))
			if !yield(tree.Entry{Key: []byte(key), Value: ref}, err) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	next := object.Commit{Tree: root, Generation: l.head.Generation + 1, Author: author, Time: startTime + 3600*l.head.Generation, Message: "add " + keys[0]}
	if !l.headHash.IsZero() {
		next.Parents = []object.Hash{l.headHash}
	}
	if l.headHash, err = l.objects.commits.Write(object.KindCommit, next.Encode()); err != nil {
		return err
	}
	l.head = next
	return l.graph.Add(ctx, l.headHash)
}

// pushNextCommit commits the lab's next keys and pushes them. It reports whether upkeep is due.
func (l *lab) pushNextCommit(ctx context.Context) (isUpkeepDue bool, err error) {
	keys := make([]string, ValuesPerPush)
	for offset := range keys {
		keys[offset] = GetKey(l.index, int(l.head.Generation-1)*ValuesPerPush+offset)
	}
	branch := GetBranch(l.index)
	if err := l.commitKeys(ctx, branch, keys); err != nil {
		return false, err
	}
	_, err = push.Run(ctx, l.session, push.Request{Heads: []remote.Head{{Name: lengthlog.BranchPrefix + branch, Commit: l.headHash}}})
	if err != nil {
		return false, fmt.Errorf("push commit %d of %s: %w", l.head.Generation, branch, err)
	}
	return l.session.TakeMaintenanceNeed().IsDue, nil
}
