package remote

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// One batch of readSlices holds its tables in memory, and ends at either limit.
const (
	maxBatchTableBytes = 4 << 20
	maxBatchDataBytes  = 256 << 20
)

// Problem is a damaged or missing file, part of a file, or object.
type Problem struct {
	// Path is relative to the server's directory. Object is zero unless the problem concerns one.
	Path    string
	Object  object.Hash
	Message string
}

type hashedRecord struct {
	hash   object.Hash
	record []byte
}

// checkedSlice is the content of a slice, checked against its table.
type checkedSlice struct {
	lengthlog.Slice
	// records are the intact records, in file order. Without a table, they are those that decode.
	records []hashedRecord
	// damaged are the table's entries whose records do not match their hashes.
	damaged  []pack.Entry
	hasTable bool
}

func checkSlice(slice lengthlog.Slice, entries []pack.Entry, data []byte) *checkedSlice {
	checked := &checkedSlice{Slice: slice, hasTable: entries != nil}
	if !checked.hasTable {
		_, _, _ = storeRecords(data, func(hash object.Hash, record []byte) error { // fails only if this function does
			checked.records = append(checked.records, hashedRecord{hash, record})
			return nil
		})
	}
	slices.SortFunc(entries, func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, entry := range entries {
		size := int64(len(data))
		record := data[min(entry.Offset, size):min(entry.Offset+int64(entry.Length), size)]
		if _, _, err := pack.VerifyRecord(record, entry.Hash); err != nil {
			checked.damaged = append(checked.damaged, entry)
		} else {
			checked.records = append(checked.records, hashedRecord{entry.Hash, record})
		}
	}
	return checked
}

// readSlices calls visit, concurrently, with the content of each of selected. isSkipped, if not nil,
// is called for each entry of each table first, one call at a time, and a slice whose entries are all
// skipped is not read. It is safe for concurrent use.
func (s *Server) readSlices(ctx context.Context, selected []lengthlog.Slice, isSkipped func(pack.Entry) bool, visit func(*checkedSlice) error) error {
	selected = slices.SortedFunc(slices.Values(selected), func(a, b lengthlog.Slice) int {
		return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.DataOffset, b.DataOffset))
	})
	for len(selected) > 0 {
		count := 0
		for total := (lengthlog.Lengths{}); count < len(selected) && total.Index < maxBatchTableBytes && total.Data < maxBatchDataBytes; count++ {
			total.Index, total.Data = total.Index+selected[count].TableLength, total.Data+selected[count].DataLength
		}
		if err := s.readSliceBatch(ctx, selected[:count], isSkipped, visit); err != nil {
			return err
		}
		selected = selected[count:]
	}
	return nil
}

func (s *Server) readSliceBatch(ctx context.Context, batch []lengthlog.Slice, isSkipped func(pack.Entry) bool, visit func(*checkedSlice) error) error {
	tables, ranges := make([][]pack.Entry, len(batch)), make([]fileRange, len(batch))
	for index, slice := range batch {
		ranges[index] = getTableRange(slice, index)
	}
	err := s.readRanges(ctx, ranges, maxHeaderGap, func(table fileRange, data []byte) (err error) {
		if tables[table.index], err = pack.DecodeTable(data); err != nil {
			tables[table.index], err = s.readTable(ctx, batch[table.index])
		}
		return err
	})
	if err != nil {
		return err
	}
	ranges = ranges[:0]
	for index, slice := range batch {
		if tables[index] != nil && isSkipped != nil {
			if tables[index] = slices.DeleteFunc(tables[index], isSkipped); len(tables[index]) == 0 {
				continue
			}
		}
		ranges = append(ranges, getDataRange(slice, slice.DataLength, index))
	}
	return s.readRanges(ctx, ranges, maxObjectGap, func(extent fileRange, data []byte) error {
		s.receivedDataBytes.Add(int64(len(data)))
		checked := checkSlice(batch[extent.index], tables[extent.index], data)
		if len(checked.damaged) > 0 { // a damaged reply is not a damaged file
			data, err := s.Client.ReadImmutable(ctx, extent.path, extent.offset, extent.length)
			if err := ignoreAbsence(err); err != nil {
				return err
			}
			s.receivedDataBytes.Add(int64(len(data)))
			checked = checkSlice(batch[extent.index], tables[extent.index], data)
		}
		return visit(checked)
	})
}

// Scan checks every record of the committed slices that this audit has not checked yet, and returns
// the number of intact ones and their bytes. It needs LoadGraph.
func (a *Audit) Scan(ctx context.Context) (objectCount, byteCount int64, err error) {
	var selected []lengthlog.Slice
	for _, node := range a.graph.committed {
		if !node.isScanned {
			selected, byteCount = append(selected, node.Slice), byteCount+node.DataLength
		}
	}
	a.environment.OnProgress(0, byteCount)
	var intactCount atomic.Int64
	err = a.readSlices(ctx, selected, nil, func(checked *checkedSlice) error {
		node := a.graph.nodes[checked.Slice]
		node.isScanned, node.damage = true, checked.listProblems()
		intactCount.Add(int64(len(checked.records)))
		a.environment.OnProgress(checked.DataLength, 0)
		return a.reportRecords(checked.records)
	})
	a.findHolders()
	return intactCount.Load(), byteCount, err
}

func (a *Audit) reportRecords(records []hashedRecord) error {
	for index := 0; index < len(records) && a.OnRecord != nil; index++ {
		if err := a.OnRecord(records[index].hash, records[index].record); err != nil {
			return err
		}
	}
	return nil
}

func (c *checkedSlice) listProblems() (problems []Problem) {
	if !c.hasTable {
		path := getIndexPath(c.Pack)
		return []Problem{{Path: path, Message: fmt.Sprintf("the object table at offset %d of %s is damaged", c.GetTableOffset(), path)}}
	}
	for _, entry := range c.damaged {
		path := getDataPath(c.Pack)
		message := fmt.Sprintf("object %s at offset %d of %s is damaged", entry.Hash, c.DataOffset+entry.Offset, path)
		problems = append(problems, Problem{Path: path, Object: entry.Hash, Message: message})
	}
	return problems
}

// ListShortFiles returns the pack files that are shorter than their committed lengths.
func (a *Audit) ListShortFiles(ctx context.Context) (problems []Problem, err error) {
	activities, _, err := a.ListActivity(ctx, true)
	if err != nil {
		return nil, err
	}
	a.graph.sizes = map[lengthlog.ID]lengthlog.Lengths{}
	for _, activity := range activities {
		a.graph.sizes[activity.Pack] = activity.Sizes
	}
	for _, id := range slices.SortedFunc(maps.Keys(a.Tables.Packs), lengthlog.ID.Compare) {
		problems = append(problems, a.checkPackSizes(id)...)
	}
	return problems, nil
}

func (a *Audit) checkPackSizes(id lengthlog.ID) (problems []Problem) {
	check := func(path string, size, committed int64) {
		if size < committed {
			problems = append(problems, Problem{Path: path, Message: fmt.Sprintf("%s has %d of its %d committed bytes", path, size, committed)})
		}
	}
	check(getDataPath(id), a.graph.sizes[id].Data, a.Tables.Packs[id].Data)
	check(getIndexPath(id), a.graph.sizes[id].Index, a.Tables.Packs[id].Index)
	return problems
}

// ListProblems returns the damage in the slices that clients can read or link to, as far as LoadGraph
// and Scan have found it. A slice that has an intact replacement is not a problem.
func (a *Audit) ListProblems() (problems []Problem) {
	referenced, unreferenced := a.listLive()
	isShort := map[lengthlog.ID]bool{}
	for _, node := range append(referenced, unreferenced...) {
		path := getIndexPath(node.Pack)
		switch {
		case node.isIntact():
			continue
		case node.epoch == 0:
			message := fmt.Sprintf("%q does not commit the slice at offset %d of %s, which a ref needs", lengthsPath, node.IndexOffset, path)
			problems = append(problems, Problem{Path: lengthsPath, Message: message})
		case node.isShort && !isShort[node.Pack]:
			isShort[node.Pack], problems = true, append(problems, a.checkPackSizes(node.Pack)...)
		case !node.isShort && !node.hasHeader:
			problems = append(problems, Problem{Path: path, Message: fmt.Sprintf("the slice header at offset %d of %s is damaged", node.IndexOffset, path)})
		}
		for _, problem := range node.damage {
			if !node.isShort || !problem.Object.IsZero() {
				problems = append(problems, problem)
			}
		}
	}
	return problems
}
