package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

// drawFormats chooses between formats 1 and 2, and whether commands upgrade the remote.
func (w *world) drawFormats() {
	if w.hasFirstRelease {
		w.initialFormat = 1
	} else if w.drawBool(0.55) {
		w.initialFormat, w.upgradeRate = 1, drawElement(w, 0.1, 0.3)
	}
}

func (w *world) startUpgrade(c *client) *process {
	w.hasBegunUpgrade = true
	return w.startCommand(c, "remote upgrade", func(p *process, r *bkv.Repository) error {
		err := r.UpgradeRemote(p.ctx, "")
		if err == nil {
			p.addCheck(func() { w.isUpgraded = true })
		}
		return err
	})
}

// splitTableDigest returns the table digest of a slice header, which is nil in format 1, and the other fields.
func splitTableDigest(header []byte) (digest, fields []byte) {
	if rest, isFormat2 := bytes.CutPrefix(header, []byte{0x80, 0}); isFormat2 {
		return rest[:len(lengthlog.ID{})], rest[len(lengthlog.ID{}):]
	}
	return nil, header
}

// inspectSlice reports whether slice has a header of format 2. It requires that only such a slice has columnar or delta
// records, and that its header has the digest of its table. The slice must be intact.
func (w *world) inspectSlice(contents disk, slice lengthlog.Slice) (isFormat2 bool) {
	index := contents.getData(getIndexPath(slice.Pack))
	digest, _ := splitTableDigest(index[slice.IndexOffset:slice.GetTableOffset()])
	expectedDigest := lengthlog.ComputeDigest(index[slice.GetTableOffset():][:slice.TableLength])
	w.require(digest == nil || bytes.Equal(digest, expectedDigest[:]), "format: a header in pack %s has a wrong table digest", slice.Pack)
	for rest := contents.getData(getDataPath(slice.Pack))[slice.DataOffset:][:slice.DataLength]; len(rest) > 0; {
		var record []byte
		record, rest, _ = pack.SplitRecord(rest)
		if pack.IsColumnar(record) {
			w.require(digest != nil, "format: a slice of format 1 in pack %s has a columnar record", slice.Pack)
			w.countEvent("format: columnar record committed")
		} else if delta, err := pack.DecodeDelta(record); err == nil {
			w.require(digest != nil, "format: a slice of format 1 in pack %s has a delta record", slice.Pack)
			w.countEvent("format: delta record committed")
			if len(delta.EarlierBases) > 0 {
				w.countEvent("format: delta record of a delta committed")
			}
		} else if _, body, _ := pack.DecodeRecord(record); bytes.HasPrefix(body, []byte(readingsHeader)) {
			w.countEvent("format: plain record of a numeric value committed")
		}
	}
	return digest != nil
}

// checkSliceFormats checks that a server that was created with format 1 commits no slice of format 2 before a fence
// has stopped the earlier releases.
func (a *auditor) checkSliceFormats(record *lengthlog.Record) {
	w := a.server.world
	isEarlierFence := func(other lengthlog.Record) bool {
		return other.Kind == lengthlog.KindEpoch && other.Epoch > 1 && other.End < record.End
	}
	for _, slice := range record.Slices {
		if a.isTracing && w.inspectSlice(a.server.disk, slice) && w.initialFormat == 1 {
			isFenced := w.hasBegunUpgrade && slices.ContainsFunc(a.visible.replay.Records, isEarlierFence)
			w.require(isFenced, "format: server%d commits a slice of format 2 before the fence of an upgrade", a.server.index)
		}
	}
}

func (s *server) hasFormat(version int) bool {
	content := bytes.ToLower(s.disk.getData(formatPath)) // bit rot may change the case of a name, which readers ignore
	return bytes.HasPrefix(content, fmt.Appendf(nil, `{"bkv_format":%d,`, version))
}

// checkFormats follows a recovery. Without an upgrade no format may have changed. After one, a maintenance step of c
// must leave the servers with equal formats, which is the latest if the upgrade succeeded on a server that is intact.
func (w *world) checkFormats(c *client) {
	expected := w.initialFormat
	if w.hasBegunUpgrade {
		isLatest := func(s *server) bool { return s.hasFormat(bkv.LatestFormat) }
		isOutdated := func(s *server) bool { return !isLatest(s) }
		hasNeverLostData := func(s *server) bool { return s.auditor != nil }
		if slices.ContainsFunc(w.servers, isLatest) || (w.isUpgraded && slices.ContainsFunc(w.servers, hasNeverLostData)) {
			w.countEvent("format: upgrade verified")
			expected = bkv.LatestFormat
		}
		if expected == bkv.LatestFormat && slices.ContainsFunc(w.servers, isOutdated) {
			w.countEvent("format: upgrade left for a maintenance step")
			w.runCommand(c, "maintain", runCompleteUpkeep)
		}
	}
	for _, s := range w.servers {
		w.require(s.hasFormat(expected), "format: server%d has %q, expected format %d", s.index, s.disk.getData(formatPath), expected)
		if !w.hasBegunUpgrade && expected == 1 && s.auditor == nil {
			w.requireOnlyFormat1(s)
		}
	}
}

// requireOnlyFormat1 checks the slices of s, a repaired server, as far as they are intact.
func (w *world) requireOnlyFormat1(s *server) {
	for _, record := range newLogState().extendTo(s.disk.getData(lengthsPath)) {
		for _, slice := range record.Slices {
			w.require(!isIntactSlice(s.disk, slice) || !w.inspectSlice(s.disk, slice),
				"format: server%d has format 1, and a slice of format 2 in pack %s", s.index, slice.Pack)
		}
	}
}

func isIntactSlice(contents disk, slice lengthlog.Slice) bool {
	data, index := contents.getData(getDataPath(slice.Pack)), contents.getData(getIndexPath(slice.Pack))
	if !(lengthlog.Lengths{Data: int64(len(data)), Index: int64(len(index))}).Covers(slice.GetLengths()) {
		return false
	}
	entries, err := pack.DecodeTable(index[slice.GetTableOffset():][:slice.TableLength])
	extent, verifiedLength := data[slice.DataOffset:][:slice.DataLength], 0
	for _, entry := range entries {
		end := min(entry.Offset+int64(entry.Length), slice.DataLength)
		if hash, _ := pack.IdentifyRecord(extent[min(entry.Offset, end):end]); hash == entry.Hash {
			verifiedLength += entry.Length
		}
	}
	hasHeader := lengthlog.ComputeDigest(index[slice.IndexOffset:slice.GetTableOffset()]) == slice.HeaderDigest
	return err == nil && hasHeader && verifiedLength == len(extent)
}
