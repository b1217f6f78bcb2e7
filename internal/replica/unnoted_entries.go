package replica

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport"
)

// The entry of a killed writer has no note, so only the size of its record shows it. A fence or a void entry enlarges a record as much.
// A clone therefore stores which of those sizes it has read, and reads such a record once.

// checkedSizes has results of cachedRecord.identifySize, for records without a later entry. Its loss costs only reads.
type checkedSizes map[codec.ID]bool

// mayHaveGrown reports whether a record of size bytes can have another last entry than c.
func (c cachedRecord) mayHaveGrown(size int64) bool {
	return c.entry.End == 0 || size < c.entry.End || size >= c.entry.End+commitlog.WindowSize
}

// identifySize returns a digest of ref, its last entry c and size.
func (c cachedRecord) identifySize(ref commitlog.RefID, size int64) codec.ID {
	return codec.ComputeDigest(binary.BigEndian.AppendUint64(appendID(appendRef(nil, ref), c.entry.Nonce), uint64(size)))
}

func (m *Member) getSizesSuffix(isTag bool) string {
	return "-sizes-" + getRefDirectory(isTag) + "-" + codec.ComputeDigest([]byte(m.URL)).String()
}

// readCheckedSizes returns those of the branches and the tags of m.
func (m *Member) readCheckedSizes() checkedSizes {
	checked := checkedSizes{}
	for _, isTag := range []bool{false, true} {
		data, _ := readFile(m.session.Config, m.getSizesSuffix(isTag))
		for ; len(data) >= codec.IDSize; data = data[codec.IDSize:] {
			checked[codec.ID(data)] = true
		}
	}
	return checked
}

// writeCheckedSizes follows the reads of the outdated records of listing, which has the branches or the tags of m.
func (m *Member) writeCheckedSizes(isTag bool, listing map[commitlog.RefID]transport.FileInfo) {
	config := m.session.Config
	if !config.IsExclusive || config.Files == nil {
		return
	}
	var data []byte
	unlock := m.Files.lock()
	for _, ref := range slices.SortedFunc(maps.Keys(listing), commitlog.RefID.Compare) {
		if cached, size := m.records[ref], listing[ref].Size; !cached.isOutdated && cached.mayHaveGrown(size) {
			data = appendID(data, cached.identifySize(ref, size))
		}
	}
	unlock()
	if stored, _ := readFile(config, m.getSizesSuffix(isTag)); !bytes.Equal(stored, data) {
		_ = config.Files.WriteFile(getFileName(config, m.getSizesSuffix(isTag)), data, false) // The next listing then reads those records again.
	}
}
