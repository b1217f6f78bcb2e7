package merge

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

func TestResolutionKeepsCleanEditsBesideConflictingBases(t *testing.T) {
	f := newFixture(t)
	commitRows := func(cells string, parent object.Hash) object.Hash {
		return f.addCommit(contents{"t.csv": fmt.Sprintf("id,v\n1,%c\n2,%c\n3,%c\n", cells[0], cells[1], cells[2])}, parent)
	}
	takeSide := func(side object.Hash) Options {
		return Options{Resolutions: map[string]Resolution{"t.csv": {Take: side.String()}}}
	}
	root := commitRows("xyz", f.addCommit(contents{RulesKey: tableRules}))
	a, b, clean := commitRows("ayz", root), commitRows("byz", root), commitRows("xyc", root)
	mergeBases := func(key string) object.Hash {
		return f.mustMerge(takeSide(a), f.addCommit(contents{key: "1"}, root), a, b)
	}
	left, right := commitRows("alz", mergeBases("left")), commitRows("arz", mergeBases("right"))
	f.expectConflict(Options{}, "t.csv", "common ancestors conflict", left, right, clean)
	for name, heads := range map[string][]object.Hash{"head-1": {left, right, clean}, TakeOurs: {clean, left, right}} {
		if _, err := f.runMerge(takeSide(left), heads[0], heads[1:]...); !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), "from "+name) {
			t.Errorf("the merge returned %v, expected ErrInvalid that names %s", err, name)
		}
	}
	f.mustMerge(takeSide(left), left, right, f.addCommit(contents{"other": "1"}, root))
	f.mustMerge(takeSide(left), left, right, commitRows("xdz", root))
}

func TestResolutionKeepsCleanEditsIfAHeadDisablesTheRule(t *testing.T) {
	const disputed = "id,v\n1,b\n2,y\n"
	for name, changes := range map[string]contents{
		"removed rule":    {"t.csv": disputed, RulesKey: "# none"},
		"changed rule":    {"t.csv": disputed, RulesKey: "[[rule]]\npattern = '*'\nmerge = 'json'\n"},
		"conflict rule":   {"t.csv": disputed, RulesKey: "[[rule]]\npattern = '*'\nmerge = 'conflict'\n"},
		"malformed rules": {"t.csv": disputed, RulesKey: "[[["},
		"large value":     {"t.csv": disputed + strings.Repeat("x", rules.MaxValueSize)},
	} {
		f := newFixture(t)
		root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v\n1,x\n2,y\n"})
		ours, other, clean := f.addCommit(contents{"t.csv": "id,v\n1,a\n2,y\n"}, root), f.addCommit(changes, root), f.addCommit(contents{"t.csv": "id,v\n1,x\n2,c\n"}, root)
		for _, side := range []string{TakeOurs, "head-0"} {
			options := Options{Resolutions: map[string]Resolution{"t.csv": {Take: side}}}
			if _, err := f.runMerge(options, ours, other, clean); !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), "would discard") {
				t.Errorf("%s: taking %s returned %v, expected a refusal to discard edits", name, side, err)
			}
		}
	}
}
