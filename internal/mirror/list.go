package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/refname"
)

// maxParallelRefCount bounds the refs whose heads are read at once.
const maxParallelRefCount = 32

// Ref is a ref of the remote as a whole.
type Ref struct {
	// Name includes lengthlog.BranchPrefix or lengthlog.TagPrefix.
	Name string
	// Head is the newest of the servers' heads. If they have diverged, Head is the first server's
	// and SplitHead the second's.
	Head, SplitHead object.Hash
}

// Patterns select refs by full name or by glob, as refname.Match defines it.
type Patterns []string

func (p Patterns) getSelection() lengthlog.Selection {
	if slices.ContainsFunc(p, refname.IsPattern) {
		return lengthlog.Selection{AllRefs: true}
	}
	return lengthlog.Selection{Refs: p}
}

// NewMatcher returns a function that reports whether p selects the ref name. Its cost grows only with the number
// of globs, since p may name each ref of a remote.
func (p Patterns) NewMatcher() func(name string) bool {
	isNamed := map[string]bool{}
	var globs []string
	for _, pattern := range p {
		if refname.IsPattern(pattern) {
			globs = append(globs, pattern)
		} else {
			isNamed[pattern] = true
		}
	}
	return func(name string) bool {
		return isNamed[name] || slices.ContainsFunc(globs, func(glob string) bool { return refname.Match(glob, name) })
	}
}

// serverRefs are the selected refs of each server.
type serverRefs map[*member]map[string]lengthlog.Ref

func (m *member) selectRefs(ctx context.Context, patterns Patterns) (map[string]lengthlog.Ref, error) {
	state, err := m.Resolve(ctx, patterns.getSelection())
	isSelected := patterns.NewMatcher()
	maps.DeleteFunc(state.Refs, func(name string, _ lengthlog.Ref) bool { return !isSelected(name) })
	return state.Refs, err
}

// loadRefs begins an operation, and returns the selected refs of the usable servers.
func (s *Session) loadRefs(ctx context.Context, patterns Patterns) (serverRefs, error) {
	if err := s.load(ctx, patterns.getSelection()); err != nil {
		return nil, err
	}
	selected := make([]map[string]lengthlog.Ref, len(s.members))
	s.runAll(ctx, func(ctx context.Context, m *member) (err error) {
		selected[slices.Index(s.members, m)], err = m.selectRefs(ctx, patterns)
		return err
	})
	refs := serverRefs{}
	for _, m := range s.listUsable() {
		refs[m] = selected[slices.Index(s.members, m)]
	}
	s.checkRemainingServer(ctx, patterns, refs)
	if len(s.listUsable()) == 0 {
		s.markLosses(ctx)
		return nil, s.getFailure(ctx)
	}
	s.recordLag(refs)
	return refs, nil
}

// pairRefs returns the refs of the usable servers in name order, with a SplitHead wherever they differ.
func (s *Session) pairRefs(refs serverRefs) []Ref {
	byName := map[string]Ref{}
	for _, m := range s.listUsable() {
		for name, ref := range refs[m] {
			if previous, found := byName[name]; !found {
				byName[name] = Ref{Name: name, Head: ref.Head}
			} else if previous.Head != ref.Head {
				byName[name] = Ref{Name: name, Head: previous.Head, SplitHead: ref.Head}
			}
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b Ref) int { return strings.Compare(a.Name, b.Name) })
}

// combineRefs returns the refs of the usable servers in name order, each with its newest head.
func (s *Session) combineRefs(ctx context.Context, refs serverRefs, history *graph.Graph) ([]Ref, error) {
	combined := s.pairRefs(refs)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRefCount)
	for index := range combined {
		ref := &combined[index]
		if ref.SplitHead.IsZero() || strings.HasPrefix(ref.Name, lengthlog.TagPrefix) {
			continue
		}
		group.Go(func() error {
			for _, pair := range [][2]object.Hash{{ref.SplitHead, ref.Head}, {ref.Head, ref.SplitHead}} {
				if isAncestor, err := history.IsAncestor(ctx, pair[0], pair[1]); err != nil {
					return err
				} else if isAncestor {
					ref.Head, ref.SplitHead = pair[1], object.Hash{}
					break
				}
			}
			return nil
		})
	}
	return combined, group.Wait()
}

// List returns the selected refs. It stores no object. It succeeds if one server can be read; see
// CheckReadComplete.
func (s *Session) List(ctx context.Context, patterns Patterns) ([]Ref, error) {
	defer s.saveMemories()
	for previous := (serverRefs{}); ; {
		refs, err := s.loadRefs(ctx, patterns)
		if err != nil {
			return nil, err
		}
		missing := s.findMissingHeads(ctx, patterns, refs, nil)
		ordered, err := s.orderIntactRefs(ctx, refs)
		// A power loss can remove a provisional head while its history is being read (I4).
		if (errors.Is(err, failure.ErrCorrupt) || refs.hasCorruptServer()) && !maps.EqualFunc(refs, previous, maps.Equal) {
			previous = refs
			continue
		}
		if len(s.listUsable()) == 0 {
			return nil, s.getFailure(ctx)
		}
		s.warnOfMissingHeads(missing)
		return s.omitMergedRecoveredRefs(ctx, patterns, refs, ordered), err
	}
}

// hasCorruptServer reports whether a server of r has failed on a corrupt or missing object.
func (r serverRefs) hasCorruptServer() bool {
	for m := range r {
		if m.hasCorruptObject() {
			return true
		}
	}
	return false
}

// excludeCorruptHistories makes a server unusable if combineRefs cannot order one of its heads, because an
// ancestor has no intact copy. The fetch of a full clone has already excluded such a server.
func (s *Session) excludeCorruptHistories(ctx context.Context, refs serverRefs, history *graph.Graph) error {
	if _, err := s.combineRefs(ctx, refs, history); !errors.Is(err, failure.ErrCorrupt) {
		return err
	}
	paired := s.pairRefs(refs)
	for _, m := range s.listUsable() {
		var heads []object.Hash
		for _, ref := range paired {
			if !ref.SplitHead.IsZero() && !isTag(ref.Name) {
				heads = append(heads, refs[m][ref.Name].Head)
			}
		}
		if err := history.Add(ctx, heads...); errors.Is(err, failure.ErrCorrupt) {
			m.setError(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// orderIntactRefs is orderRefs without the servers that excludeCorruptHistories makes unusable.
func (s *Session) orderIntactRefs(ctx context.Context, refs serverRefs) ([]Ref, error) {
	if ordered, err := s.orderRefs(ctx, refs); !errors.Is(err, failure.ErrCorrupt) {
		return ordered, err
	}
	history := graph.New(s.NewQuietDownloader(NewMemoryCache(s.local.Store)))
	if err := s.excludeCorruptHistories(ctx, refs, history); err != nil {
		return nil, err
	}
	return s.combineRefs(ctx, refs, history)
}

// orderRefs is combineRefs with a history that it reads into memory.
func (s *Session) orderRefs(ctx context.Context, refs serverRefs) ([]Ref, error) {
	downloader := s.NewDownloader(&memoryCache{Memory: object.Memory{Base: s.local.Store}})
	for _, m := range s.listUsable() {
		var differing []lengthlog.Ref
		for _, name := range slices.Sorted(maps.Keys(refs[m])) {
			if other, found := refs[s.getPeer(m)][name]; found && other.Head != refs[m][name].Head {
				differing = append(differing, refs[m][name])
			}
		}
		if err := downloader.downloadHeads(ctx, m, differing); err != nil {
			return nil, err
		}
	}
	return s.combineRefs(ctx, refs, graph.New(downloader))
}

// memoryCache is a Cache in memory.
type memoryCache struct{ object.Memory }

func (c *memoryCache) Has(hash object.Hash) (bool, error) {
	_, _, err := c.Read(context.Background(), hash)
	if errors.Is(err, object.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

func (c *memoryCache) WriteRecord(_ object.Hash, record []byte) error {
	return pack.CopyRecord(c, record)
}
