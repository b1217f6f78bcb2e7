package baseline

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// An export claims each file in Record.Exporting before it replaces or deletes it, and releases only its own claims. The
// claims of an export that was killed are dropped only while none is running, by a command that knows the file's version.

// Locks shows which exports are running. Its methods are called only by the process that is changing the Index.
type Locks interface {
	LockShared(name string) (unlock func(), err error)
	IsLockedShared(name string) bool
}

func (m Mapping) getLockName() string { return "export-" + m.id }

// LockExport marks an export to mapping as running. It must precede that export's first AddClaims.
func (x *Index) LockExport(mapping Mapping) (unlock func(), err error) {
	return x.Locks.LockShared(mapping.getLockName())
}

// AddClaims records that an export may give its files the entries of the tree versions. The record of mapping exists.
func (x *Index) AddClaims(ctx context.Context, mapping Mapping, versions object.Hash) error {
	bind := func(record *Record) error {
		return x.bindDirectories(ctx, record, mapping, versions, tree.Scan(ctx, x.Objects, versions, nil))
	}
	if err := x.editRecord(ctx, mapping.id, tree.EmptyRoot, bind); err != nil {
		return err
	}
	return x.editClaims(ctx, mapping, versions, func(version value.Ref, current claim) claim {
		if current.count > 0 && current.version != version {
			version = Unknown
		}
		return claim{version, current.count + 1}
	})
}

// ReleaseClaims releases an export's claims on the tree versions. The tree written holds the versions that the export wrote. It may
// have overwritten a version that another command recorded meanwhile, so a file that lacks its recorded version becomes Unknown.
func (x *Index) ReleaseClaims(ctx context.Context, mapping Mapping, versions, written object.Hash) error {
	err := x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) error {
		files, names := record.Files, mapping.newNameMap(ctx, x.Objects, versions)
		overwritten, err := tree.Apply(ctx, x.Objects, tree.EmptyRoot, convertInGroups(ctx, tree.Scan(ctx, x.Objects, versions, nil),
			func(ctx context.Context, claimed []tree.Entry, keys []string) ([]tree.Entry, error) {
				recorded, recordedErr := tree.GetMany(ctx, x.Objects, files, keys)
				writtenVersions, writtenErr := tree.GetMany(ctx, x.Objects, written, keys)
				claimed = slices.DeleteFunc(claimed, func(entry tree.Entry) bool {
					version := recorded[string(entry.Key)]
					return writtenVersions[string(entry.Key)] != entry.Value || version == entry.Value || mapping.hasVersion(ctx, names, entry.Key, version)
				})
				return claimed, cmp.Or(recordedErr, writtenErr, names.Err(), ctx.Err())
			}))
		if err != nil {
			return err
		}
		return record.forgetVersions(ctx, x.Objects, tree.Scan(ctx, x.Objects, overwritten, nil))
	})
	if err != nil {
		return err
	}
	return x.editClaims(ctx, mapping, versions, func(_ value.Ref, current claim) claim {
		if current.count <= 1 {
			return claim{}
		}
		return claim{current.version, current.count - 1}
	})
}

// claim is the entry of one file in Record.Exporting, and the number of exports that have added it.
type claim struct {
	version value.Ref
	count   int64
}

// editClaims applies edit to the claim of each key of the tree versions.
func (x *Index) editClaims(ctx context.Context, mapping Mapping, versions object.Hash, edit func(version value.Ref, current claim) claim) error {
	if versions == tree.EmptyRoot {
		return nil
	}
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) error {
		before := *record
		listEdits := func(encode func(claim) value.Ref) iter.Seq2[tree.Entry, error] {
			return convertInGroups(ctx, tree.Scan(ctx, x.Objects, versions, nil),
				func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
					claimed, claimedErr := tree.GetMany(ctx, x.Objects, before.Exporting, keys)
					counts, countsErr := tree.GetMany(ctx, x.Objects, before.ClaimCounts, keys)
					for index, key := range keys {
						current := claim{version: claimed[key]}
						if !current.version.IsZero() {
							current.count = max(1, counts[key].Size)
						}
						group[index].Value = encode(edit(group[index].Value, current))
					}
					return group, cmp.Or(claimedErr, countsErr)
				})
		}
		var versionsErr, countsErr error
		record.Exporting, versionsErr = tree.Apply(ctx, x.Objects, before.Exporting, listEdits(func(c claim) value.Ref { return c.version }))
		record.ClaimCounts, countsErr = tree.Apply(ctx, x.Objects, before.ClaimCounts, listEdits(func(c claim) value.Ref {
			if c.count <= 1 {
				return value.Ref{}
			}
			return value.Ref{Hash: noEntry.Hash, Size: c.count}
		}))
		return cmp.Or(versionsErr, countsErr)
	})
}

// DropUnusedClaims drops the claims of killed exports on the files that have their recorded versions, and on those that are absent.
// A claim that stayed would hide the version of the next one. It stores Unknown for each absent file to which RecoverExport gives that.
func (x *Index) DropUnusedClaims(ctx context.Context, mapping Mapping) error {
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) error {
		if record.Exporting == tree.EmptyRoot || x.Locks.IsLockedShared(mapping.getLockName()) {
			return nil
		}
		files, names := record.Files, mapping.newNameMap(ctx, x.Objects, record.Exporting, record.Files)
		versions, err := tree.Apply(ctx, x.Objects, tree.EmptyRoot, convertInGroups(ctx, tree.Scan(ctx, x.Objects, record.Exporting, nil),
			func(ctx context.Context, claimed []tree.Entry, keys []string) (known []tree.Entry, _ error) {
				recorded, err := tree.GetMany(ctx, x.Objects, files, keys)
				for index, entry := range claimed {
					if version := cmp.Or(recorded[keys[index]], Absent); mapping.hasVersion(ctx, names, entry.Key, version) {
						known = append(known, tree.Entry{Key: entry.Key, Value: version})
					} else if mapping.hasVersion(ctx, names, entry.Key, Absent) {
						if entry.Value != version {
							entry.Value = Unknown
						}
						known = append(known, entry)
					}
				}
				return known, cmp.Or(err, names.Err(), ctx.Err())
			}))
		if err != nil {
			return err
		}
		deleted := pipeline.Filter(tree.Scan(ctx, x.Objects, versions, nil), func(version tree.Entry) bool { return version.Value == Unknown })
		return cmp.Or(record.forgetVersions(ctx, x.Objects, deleted), x.dropClaims(ctx, mapping, record, tree.Scan(ctx, x.Objects, versions, nil)))
	})
}

// dropClaims deletes every claim on keys from record, unless an export to mapping is running.
func (x *Index) dropClaims(ctx context.Context, mapping Mapping, record *Record, keys iter.Seq2[tree.Entry, error]) error {
	if record.Exporting == tree.EmptyRoot || x.Locks.IsLockedShared(mapping.getLockName()) {
		return nil
	}
	before := record.Exporting
	if err := setValues(ctx, x.Objects, &record.Exporting, keys, value.Ref{}); err != nil {
		return err
	}
	return setValues(ctx, x.Objects, &record.ClaimCounts, listChanges(ctx, x.Objects, before, record.Exporting), value.Ref{})
}
