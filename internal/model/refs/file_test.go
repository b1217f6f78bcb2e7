package refs

// cell is the unit in which appends arrive and bytes are lost. The value 0 stands for zeroed bytes or padding.
type cell struct {
	id, value          uint8
	hasFailedWriteback bool // the cell is readable until its eviction, and no later fsync makes it durable
}

// file is an append-only file on a server.
type file struct {
	cells             [10]cell
	size, durableSize uint8
}

// position is the end of a cell, with the cell's id as the anchor.
type position struct{ offset, anchor uint8 }

func (f *file) getCells() []cell { return f.cells[:f.size] }

func (f *file) appendCell(id, value uint8) {
	f.cells[f.size] = cell{id: id, value: value}
	f.size++
}

func (f *file) syncCells() { f.durableSize = f.size }

func (f *file) failSync() {
	for offset := f.durableSize; offset < f.size; offset++ {
		f.cells[offset].hasFailedWriteback = true
	}
}

func (f *file) truncateCells(size uint8) {
	clear(f.cells[size:])
	f.size, f.durableSize = size, min(size, f.durableSize)
}

func (f *file) zeroCell(offset int) { f.cells[offset] = cell{id: f.cells[offset].id} }

// getHead returns the value of a record's last readable entry.
func (f *file) getHead() (head uint8) {
	for _, c := range f.getCells() {
		if c.value != 0 {
			head = c.value
		}
	}
	return head
}

// getDurableHead returns the head that no power loss or eviction can take back.
func (f *file) getDurableHead() (head uint8) {
	for _, c := range f.cells[:f.durableSize] {
		if c.value != 0 && !c.hasFailedWriteback {
			head = c.value
		}
	}
	return head
}

func (f *file) getEnd() position {
	if f.size == 0 {
		return position{}
	}
	return position{f.size, f.cells[f.size-1].id}
}

// appendBarrier makes a record durable, and returns the base of the next entry.
func (f *file) appendBarrier() position {
	f.syncCells()
	return f.getEnd()
}

// appendEntry applies the window rule, and reports whether the entry is accepted. A void entry leaves no cell.
func (f *file) appendEntry(base position, id, value uint8) bool {
	if f.getEnd() != base {
		return false
	}
	f.appendCell(id, value)
	return true
}

// listEvictions returns f with each single cell zeroed whose writeback has failed.
func (f *file) listEvictions() (results []file) {
	for offset, c := range f.getCells() {
		if c.hasFailedWriteback {
			results = append(results, *f)
			results[len(results)-1].zeroCell(offset)
		}
	}
	return results
}

// listCorruptions returns f with each single cell zeroed.
func (f *file) listCorruptions() (results []file) {
	for offset := range f.getCells() {
		results = append(results, *f)
		results[offset].zeroCell(offset)
	}
	return results
}

// listPrefixes returns f truncated to each size from minSize.
func (f *file) listPrefixes(minSize uint8) (results []file) {
	for size := minSize; size <= f.size; size++ {
		results = append(results, *f)
		results[size-minSize].truncateCells(size)
	}
	return results
}

// listPowerLosses returns f with each size from its durable one, and each subset of its unsynced cells zeroed.
func (f *file) listPowerLosses() (results []file) {
	for _, prefix := range f.listPrefixes(f.durableSize) {
		for zeroMask := range 1 << (prefix.size - f.durableSize) {
			lost := prefix
			for index := range int(prefix.size - f.durableSize) {
				if zeroMask>>index&1 == 1 {
					lost.zeroCell(int(f.durableSize) + index)
				}
			}
			lost.syncCells()
			results = append(results, lost)
		}
	}
	return results
}
