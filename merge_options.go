package bkv

import (
	"cmp"
	"context"
	"os"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/mergecommand"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// RulesKey is the key that holds the default merge rules. A merge first merges this key, and then
// applies the result, so both directions use the same rules.
const RulesKey = merge.RulesKey

// MaxRulesSize is the size of the largest rules file in bytes.
const MaxRulesSize = rules.MaxFileSize

// Rules says, by key pattern, how to merge values that two sides changed differently.
type Rules struct{ set rules.Set }

// getSet returns nil, which selects the stored rules, only if r is nil.
func (r *Rules) getSet() rules.Set {
	if r == nil {
		return nil
	}
	return append(rules.Set{}, r.set...)
}

// ParseRules reads a rules file, as docs/rules.md describes it. A malformed one is ErrInvalid.
func ParseRules(toml []byte) (*Rules, error) {
	set, err := rules.Parse(toml)
	if err != nil {
		return nil, err
	}
	return &Rules{set}, nil
}

// The sides that a Resolution can take, besides a merged revision by its name or full hash.
const (
	TakeOurs   = merge.TakeOurs
	TakeTheirs = merge.TakeTheirs
	TakeBase   = merge.TakeBase
)

// Resolution settles a conflicting key. Either exactly one of Take, Value, ValuePath and Delete is set,
// which decide the whole value, or Prefer, Cells or both, which leave the rest to the key's rule.
type Resolution struct {
	Key string
	// Take names the side whose whole value is kept. See MergeOptions.DiscardCleanEdits.
	Take string
	// Prefer names the side that wins the conflicts in which it takes part, also against a deletion of the
	// key. Each remaining conflict goes to the first side of ThenPrefer that takes part in it.
	Prefer     string
	ThenPrefer []string
	// Cells settles single conflicts, and takes precedence over Prefer.
	Cells []CellResolution
	// Value is the new value, unless it is nil.
	Value []byte
	// ValuePath names a file that holds the new value.
	ValuePath string
	Delete    bool
	// ConflictID, if not empty, is the Conflict.ID that this answers. If a branch has changed the key
	// since, the key stays a conflict, and that change is not overwritten.
	ConflictID string
}

// CellResolution settles one CellConflict. Exactly one of Take, Value and Delete must be set.
type CellResolution struct {
	CellLocation
	// Take names the side whose version is kept.
	Take string
	// Value is the new text, or for a field the new JSON, unless it is nil.
	Value *string
	// Delete removes a row, column or field, and empties a cell.
	Delete bool
}

func (r Resolution) isPartial() bool {
	return r.Prefer != "" || len(r.ThenPrefer) > 0 || len(r.Cells) > 0
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

func validateResolution(resolution Resolution) error {
	if err := tree.ValidateKey([]byte(resolution.Key)); err != nil {
		return err
	}
	choiceCount := countTrue(resolution.Take != "", resolution.isPartial(),
		resolution.Value != nil, resolution.ValuePath != "", resolution.Delete)
	if choiceCount != 1 {
		return failure.Errorf(ErrInvalid, "the resolution of key %q has %d choices; expected one side to take, "+
			"sides to prefer and cells, one value, one file, or a deletion", resolution.Key, choiceCount)
	}
	for _, cell := range resolution.Cells {
		location := rules.Location(cell.CellLocation)
		if location.IsZero() {
			return failure.Errorf(ErrInvalid, "a resolved cell of key %q has no row, column or field", resolution.Key)
		}
		if choiceCount := countTrue(cell.Take != "", cell.Value != nil, cell.Delete); choiceCount != 1 {
			return failure.Errorf(ErrInvalid, "the resolution of %s in key %q has %d choices; "+
				"expected one side to take, one value, or a deletion", location, resolution.Key, choiceCount)
		}
	}
	return nil
}

func (r *localRepository) convertMergeOptions(ctx context.Context, options MergeOptions) (mergecommand.Options, error) {
	converted := merge.Options{
		Rules:             options.Rules.getSet(),
		Resolutions:       map[string]merge.Resolution{},
		DiscardCleanEdits: options.DiscardCleanEdits,
		AllowUnrelated:    options.AllowUnrelated,
		DryRun:            options.DryRun,
		IsLazy:            r.objects.IsLazy(),
	}
	for _, resolution := range options.Resolutions {
		if err := validateResolution(resolution); err != nil {
			return mergecommand.Options{}, err
		}
		next := merge.Resolution{Take: resolution.Take, ConflictID: resolution.ConflictID}
		var err error
		if resolution.isPartial() {
			next, err = addPartialResolution(converted.Resolutions[resolution.Key], resolution)
		} else {
			next.Value, err = r.storeResolvedValue(ctx, resolution)
		}
		if err != nil {
			return mergecommand.Options{}, err
		}
		converted.Resolutions[resolution.Key] = next
	}
	return mergecommand.Options{Options: converted, FastForwardOnly: options.FastForwardOnly}, nil
}

// addPartialResolution combines resolution with the cells and preferred sides of the key's earlier one.
func addPartialResolution(earlier merge.Resolution, resolution Resolution) (merge.Resolution, error) {
	partial := &merge.PartialResolution{Prefer: slices.Concat([]string{resolution.Prefer}, resolution.ThenPrefer)}
	partial.Prefer = slices.DeleteFunc(partial.Prefer, func(side string) bool { return side == "" })
	combined := merge.Resolution{Partial: partial, ConflictID: resolution.ConflictID}
	if earlier.Partial != nil {
		partial.Prefer, partial.Cells = append(partial.Prefer, earlier.Partial.Prefer...), earlier.Partial.Cells
		combined.ConflictID = cmp.Or(resolution.ConflictID, earlier.ConflictID)
		if earlier.ConflictID != "" && earlier.ConflictID != combined.ConflictID {
			return combined, failure.Errorf(ErrInvalid, "key %q is resolved with two conflict IDs", resolution.Key)
		}
	}
	for _, cell := range resolution.Cells {
		partial.Cells = append(partial.Cells, merge.CellResolution{
			Location: rules.Location(cell.CellLocation), Take: cell.Take, Value: cell.Value,
		})
	}
	return combined, nil
}

// storeResolvedValue stores the value that resolution supplies, if any.
func (r *localRepository) storeResolvedValue(ctx context.Context, resolution Resolution) (value.Ref, error) {
	if resolution.Value != nil {
		return value.WriteBytes(r.objects, resolution.Value)
	}
	if resolution.ValuePath == "" {
		return value.Ref{}, nil
	}
	file, err := os.Open(resolution.ValuePath)
	if err != nil {
		return value.Ref{}, failure.Errorf(ErrInvalid, "the resolution of key %q: %w", resolution.Key, err)
	}
	defer file.Close()
	if err := r.worktree.ProtectInput(file); err != nil {
		return value.Ref{}, err
	}
	return value.Write(r.objects, pipeline.NewContextReader(ctx, file))
}
