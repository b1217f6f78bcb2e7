package store

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

const pendingShardCount = 64

// batchPack is the pack number of a location in a shard's batch.
const batchPack = math.MaxUint32

// pendingIndex holds the index entries of the records that are written but not committed. It is
// safe for concurrent use.
type pendingIndex struct {
	shards [pendingShardCount]pendingShard
	// activeCount is the number of records appended to a pack since the last freezeEntries.
	activeCount atomic.Int64
}

// pendingShard's mutex is acquired before packWriter.mutex.
type pendingShard struct {
	mutex  sync.Mutex
	active map[object.Hash]location
	frozen map[object.Hash]location // being committed, or left by a failed commit
	// batch collects small records and their checksums, so that they share one acquisition of
	// packWriter.mutex. batchEntries holds their index entries.
	batch, batchEntries []byte
	_                   [56]byte // pads to two cache lines
}

func (p *pendingIndex) lockShard(hash object.Hash) *pendingShard {
	shard := &p.shards[hash[0]%pendingShardCount]
	shard.mutex.Lock()
	return shard
}

func (p *pendingIndex) findEntry(hash object.Hash) (stored location, found bool) {
	shard := p.lockShard(hash)
	defer shard.mutex.Unlock()
	return shard.findEntry(hash)
}

func (p *pendingShard) findEntry(hash object.Hash) (stored location, found bool) {
	if stored, found = p.active[hash]; !found {
		stored, found = p.frozen[hash]
	}
	return stored, found
}

func (p *pendingShard) setEntry(hash object.Hash, stored location) {
	if p.active == nil {
		p.active = map[object.Hash]location{}
	}
	p.active[hash] = stored
}

// readBatched fills destination and returns true if the record of hash is in a batch, at stored.
func (p *pendingIndex) readBatched(destination []byte, hash object.Hash, stored location) bool {
	shard := p.lockShard(hash)
	defer shard.mutex.Unlock()
	if shard.active[hash] != stored {
		return false
	}
	copy(destination, shard.batch[stored.offset:])
	return true
}

// addToBatch stores a small record.
func (s *Store) addToBatch(hash object.Hash, record, checksum []byte) error {
	shard := s.pending.lockShard(hash)
	stored := location{batchPack, uint32(len(shard.batch)), uint32(len(record))}
	shard.setEntry(hash, stored)
	shard.batch, shard.batchEntries = append(append(shard.batch, record...), checksum...), appendEntry(shard.batchEntries, hash, stored)
	if len(shard.batch) < s.limits.batchSize {
		shard.mutex.Unlock()
		return nil
	}
	recordCount := len(shard.batchEntries) / entrySize
	queuedCount, err := s.moveBatchToPack(shard)
	shard.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.finishAppend(recordCount, queuedCount)
}

// moveBatchToPack appends the batch of a locked shard to the pack, and updates its index entries.
func (s *Store) moveBatchToPack(shard *pendingShard) (queuedCount int, err error) {
	if len(shard.batch) == 0 {
		return 0, nil
	}
	start, queuedCount, err := s.appendToPack(shard.batch, nil)
	if err != nil {
		return 0, err
	}
	for entry := range slices.Chunk(shard.batchEntries, entrySize) {
		relative := decodeLocation(entry)
		shard.setEntry(object.Hash(entry), location{start.pack, start.offset + relative.offset, relative.length})
	}
	shard.batch, shard.batchEntries = shard.batch[:0], shard.batchEntries[:0]
	return queuedCount, nil
}

// addPendingEntry indexes a record that is in a pack, and then calls finishAppend.
func (s *Store) addPendingEntry(hash object.Hash, stored location, queuedCount int) error {
	shard := s.pending.lockShard(hash)
	shard.setEntry(hash, stored)
	shard.mutex.Unlock()
	return s.finishAppend(1, queuedCount)
}

// finishAppend does the I/O that bounds the memory of unflushed objects, after an append of
// recordCount records has queued queuedCount segments. The caller holds no lock.
func (s *Store) finishAppend(recordCount, queuedCount int) error {
	count, limit := s.pending.activeCount.Add(int64(recordCount)), pipeline.SelectBufferSize(s.limits.pendingEntries, s.limits.pendingEntries/16)
	if count >= limit && count-int64(recordCount) < limit {
		return s.Flush()
	}
	if count >= 2*limit {
		// The Flush that another writer has triggered is still waiting for an earlier commit.
		s.commitSemaphore <- struct{}{}
		<-s.commitSemaphore
	}
	return s.writeSegments(queuedCount)
}

func (p *pendingIndex) visitShards(visit func(*pendingShard)) {
	for index := range p.shards {
		shard := &p.shards[index]
		shard.mutex.Lock()
		visit(shard)
		shard.mutex.Unlock()
	}
}

// freezeEntries moves the batches to the pack, marks every entry as frozen and returns them all,
// unsorted. Only the holder of commitSemaphore changes frozen entries.
func (s *Store) freezeEntries() (entries []byte, err error) {
	s.pending.activeCount.Store(0)
	entryCount := 0
	s.pending.visitShards(func(shard *pendingShard) {
		if err == nil {
			_, err = s.moveBatchToPack(shard)
		}
		if err != nil {
			return
		}
		if shard.frozen == nil {
			shard.frozen = shard.active
		} else {
			maps.Copy(shard.frozen, shard.active)
		}
		shard.active = nil
		entryCount += len(shard.frozen)
	})
	if err != nil {
		return nil, err
	}
	entries = make([]byte, 0, entryCount*entrySize)
	for index := range s.pending.shards {
		for hash, stored := range s.pending.shards[index].frozen {
			entries = appendEntry(entries, hash, stored)
		}
	}
	return entries, nil
}

func (p *pendingIndex) dropFrozenEntries() {
	p.visitShards(func(shard *pendingShard) { shard.frozen = nil })
}

// visitHashes may visit a hash twice.
func (p *pendingIndex) visitHashes(visit func(object.Hash)) {
	p.visitShards(func(shard *pendingShard) {
		for hash := range shard.active {
			visit(hash)
		}
		for hash := range shard.frozen {
			visit(hash)
		}
	})
}
