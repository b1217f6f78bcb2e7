package bkv

import (
	"cmp"
	"context"
	"os"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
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

// ParseRules reads a rules file, as docs/merging.md describes it. A malformed one is ErrInvalid.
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

// Resolution settles a conflicting key. Exactly one of Take, Prefer, Value, ValuePath and Delete must be set.
type Resolution struct {
	Key string
	// Take names the side whose whole value is kept.
	Take string
	// Prefer names the side that wins the cells or fields in conflict, while the key's rule merges the
	// rest. It requires that only two heads changed the key.
	Prefer string
	// Value is the new value, unless it is nil.
	Value []byte
	// ValuePath names a file that holds the new value.
	ValuePath string
	Delete    bool
	// ConflictID, if not empty, is the Conflict.ID that this answers. If a branch has changed the key
	// since, the key stays a conflict, and that change is not overwritten.
	ConflictID string
}

func (r *Repository) convertMergeOptions(ctx context.Context, options MergeOptions) (merge.Options, error) {
	converted := merge.Options{AllowUnrelated: options.AllowUnrelated, DryRun: options.DryRun, IsLazy: r.isLazy(), Resolutions: map[string]merge.Resolution{}}
	if options.Rules != nil {
		converted.Rules = append(rules.Set{}, options.Rules.set...)
	}
	for _, resolution := range options.Resolutions {
		ref, err := r.storeResolvedValue(ctx, resolution)
		if err != nil {
			return merge.Options{}, err
		}
		converted.Resolutions[resolution.Key] = merge.Resolution{
			Take: cmp.Or(resolution.Take, resolution.Prefer), IsPartial: resolution.Prefer != "", Value: ref, ConflictID: resolution.ConflictID,
		}
	}
	return converted, nil
}

// storeResolvedValue validates resolution, and stores the value that it supplies, if any.
func (r *Repository) storeResolvedValue(ctx context.Context, resolution Resolution) (value.Ref, error) {
	if err := tree.ValidateKey([]byte(resolution.Key)); err != nil {
		return value.Ref{}, err
	}
	choiceCount := 0
	for _, isSet := range []bool{resolution.Take != "", resolution.Prefer != "", resolution.Value != nil, resolution.ValuePath != "", resolution.Delete} {
		if isSet {
			choiceCount++
		}
	}
	switch {
	case choiceCount != 1:
		return value.Ref{}, failure.Errorf(ErrInvalid, "the resolution of key %q has %d choices; expected one side to take or prefer, one value, one file, or a deletion", resolution.Key, choiceCount)
	case resolution.Value != nil:
		return value.WriteBytes(r.objects, resolution.Value)
	case resolution.ValuePath == "":
		return value.Ref{}, nil
	}
	file, err := os.Open(resolution.ValuePath)
	if err != nil {
		return value.Ref{}, failure.Errorf(ErrInvalid, "the resolution of key %q: %w", resolution.Key, err)
	}
	defer file.Close()
	return value.Write(r.objects, pipeline.NewContextReader(ctx, file))
}
