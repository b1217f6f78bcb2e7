package objectindex

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/codec"
)

const (
	manifestName    = "manifest"
	manifestVersion = 1
	maxManifestSize = 8 << 20

	minEncodedCursorSize = 17
	minEncodedRunSize    = 14
)

func encodeManifest(runs []*run) []byte {
	var cursors, body []byte
	cursorIndexes := map[Cursor]int{}
	for _, r := range runs {
		if _, found := cursorIndexes[r.to]; !found {
			cursorIndexes[r.to] = len(cursorIndexes)
			cursors = codec.AppendInt(cursors, r.to.Offset)
			cursors = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(cursors, r.to.Epoch), r.to.Token)
		}
		body = codec.AppendInt(body, r.fromOffset)
		for _, field := range []int{cursorIndexes[r.to], r.region.Depth, r.getPrefix(), r.entryCount} {
			body = codec.AppendInt(body, field)
		}
		body = codec.AppendBool(binary.BigEndian.AppendUint64(body, r.setDigest), r.duplicateDigest != 0)
		if r.duplicateDigest != 0 {
			body = binary.BigEndian.AppendUint64(body, r.duplicateDigest)
		}
	}
	data := append(codec.AppendInt([]byte{manifestVersion}, len(cursorIndexes)), cursors...)
	return appendChecksum(append(codec.AppendInt(data, len(runs)), body...))
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func readUint64(decoder *codec.Decoder) uint64 {
	var field [8]byte
	decoder.ReadInto(field[:])
	return binary.BigEndian.Uint64(field[:])
}

func decodeManifest(data []byte) (*view, error) {
	bodySize := max(len(data)-crc32.Size, 0)
	decoder := codec.NewDecoder(data[:bodySize])
	if decoder.ReadUint8() != manifestVersion || crc32.ChecksumIEEE(data[:bodySize]) != binary.BigEndian.Uint32(data[bodySize:]) {
		decoder.Fail()
	}
	cursors := make([]Cursor, decoder.ReadCount(minEncodedCursorSize))
	for i := range cursors {
		cursors[i] = Cursor{Offset: decoder.ReadInt(), Epoch: readUint64(decoder), Token: readUint64(decoder)}
	}
	runs := make([]*run, decoder.ReadCount(minEncodedRunSize))
	for i := range runs {
		r := &run{fromOffset: decoder.ReadInt()}
		if index := decoder.ReadBounded(len(cursors)); index < len(cursors) {
			r.to = cursors[index]
		}
		depth := decoder.ReadBounded(maxDepth)
		r.region = bucket.Region{Start: uint64(decoder.ReadBounded(1<<depth-1)) << (64 - depth), Depth: depth}
		r.entryCount, r.setDigest = decoder.ReadBounded(maxEntryCount), readUint64(decoder)
		if decoder.ReadBool() {
			r.duplicateDigest = readUint64(decoder)
		}
		if !isValidInterval(r.fromOffset, r.to.Offset) {
			decoder.Fail()
		}
		runs[i] = r
	}
	if err := decoder.Finish("object index manifest"); err != nil {
		return nil, err
	}
	return newView(runs)
}

// loadManifest returns nil if the manifest is missing, corrupt, empty or from another catalog.
// Its writer verified all its cursors against one record, so verifying the last one is enough.
func (x *Index) loadManifest(ctx context.Context) (*view, error) {
	data, err := x.readFile(ctx, manifestName, 0, maxManifestSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	loaded, err := decodeManifest(data)
	if err != nil || len(loaded.runs) == 0 {
		return nil, nil
	}
	if isValid, err := x.verifyCursor(ctx, loaded.cursor); !isValid || err != nil {
		return nil, err
	}
	return loaded, nil
}

// publish makes next the current view and the manifest.
func (x *Index) publish(ctx context.Context, next *view) error {
	x.view.Store(next)
	if err := x.writeFile(ctx, manifestName, encodeManifest(next.runs)); err != nil {
		return err
	}
	x.isManifestStale.Store(false)
	return nil
}

// scan builds a view from the directory listing.
func (x *Index) scan(ctx context.Context) (*view, error) {
	listed, err := x.listRuns(ctx)
	if err != nil {
		return nil, err
	}
	scanned, err := x.selectRuns(ctx, listed)
	if err != nil || !scanned.hasGap() {
		return scanned, err
	}
	// A listing is not atomic: it can miss both a new run and the deleted runs that it superseded.
	if listed, err = x.listRuns(ctx); err != nil {
		return nil, err
	}
	return x.selectRuns(ctx, listed)
}

func (x *Index) listRuns(ctx context.Context) (runs []*run, err error) {
	files, err := x.transport.List(ctx, x.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if r := parseRunName(file.Name); r != nil && !file.IsDir {
			if file.Size < r.getLayout().GetRunSize(r.entryCount) {
				x.suspects.Store(file.Name, nil)
			}
			runs = append(runs, r)
		}
	}
	return runs, nil
}

// selectRuns returns the view of the listed runs that are intact and belong to the current record.
// It verifies cursors only after the listing, so that it never combines runs of two records.
func (x *Index) selectRuns(ctx context.Context, listed []*run) (*view, error) {
	if len(listed) == 0 {
		return newView(nil)
	}
	manifest, err := x.loadManifest(ctx)
	if err != nil {
		return nil, err
	}
	isValid, isInManifest := map[Cursor]bool{}, map[Cursor]bool{}
	if manifest != nil {
		isValid[manifest.cursor] = true
		for _, r := range manifest.runs {
			isInManifest[r.to] = true
		}
	}
	candidates, err := x.excludeDamagedRuns(ctx, listed)
	if err != nil {
		return nil, err
	}
	// Only the runs in use need verification. Rejecting one can bring others into use.
	for {
		selected, err := newView(candidates)
		if err != nil {
			return nil, err
		}
		// Upkeep reads the record from these cursors, and it may have been corrupt since the manifest was written.
		delete(isInManifest, selected.cursor)
		for _, gap := range selected.findGaps(bucket.Region{}, selected.cursor.Offset) {
			delete(isInManifest, gap.From)
		}
		rejected := map[Cursor]bool{}
		for _, r := range selected.runs {
			if isInManifest[r.to] {
				continue
			}
			if _, isKnown := isValid[r.to]; !isKnown {
				if isValid[r.to], err = x.verifyCursor(ctx, r.to); err != nil {
					return nil, err
				}
			}
			if !isValid[r.to] {
				rejected[r.to] = true
			}
		}
		if len(rejected) == 0 {
			selected.garbage = subtractRuns(listed, selected.runs)
			return selected, nil
		}
		candidates = slices.DeleteFunc(candidates, func(r *run) bool { return rejected[r.to] })
	}
}

// excludeDamagedRuns reads each suspect in full, since the failed read may have been a transient
// fault, and another client may have written the file again.
func (x *Index) excludeDamagedRuns(ctx context.Context, runs []*run) (intact []*run, err error) {
	for _, r := range runs {
		name := r.getName()
		if _, isSuspect := x.suspects.Load(name); isSuspect {
			if isIntact, err := x.isIntact(ctx, r); err != nil {
				return nil, err
			} else if !isIntact {
				continue
			}
			x.suspects.Delete(name)
		}
		intact = append(intact, r)
	}
	return intact, nil
}

func subtractRuns(runs, excluded []*run) []*run {
	isExcluded := make(map[run]bool, len(excluded))
	for _, r := range excluded {
		isExcluded[*r] = true
	}
	return slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return isExcluded[*r] })
}

// refresh returns a newer view than failed, which had a gap or an unusable run. It writes nothing.
// The first attempt tries the manifest, because the usual cause is a merge by another client.
func (x *Index) refresh(ctx context.Context, failed *view, attempt int) (next *view, err error) {
	if attempt == 0 {
		if next, err = x.loadManifest(ctx); err != nil {
			return nil, err
		}
	}
	if next == nil || len(subtractRuns(next.runs, failed.runs)) == 0 {
		if next, err = x.scan(ctx); err != nil {
			return nil, err
		}
		x.isManifestStale.Store(true)
	}
	x.view.Store(next)
	return next, nil
}
