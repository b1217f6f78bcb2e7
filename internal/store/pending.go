package store

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
)

const pendingShardCount = 64

// pendingIndex holds the index entries of the records that are written but not committed. It is
// safe for concurrent use.
type pendingIndex struct {
	shards [pendingShardCount]pendingShard
	// activeCount is the number of entries added since the last freezeEntries.
	activeCount atomic.Int64
}

type pendingShard struct {
	mutex  sync.Mutex
	active map[object.Hash]location
	frozen map[object.Hash]location // being committed, or left by a failed commit
	_      [40]byte                 // one cache line per shard
}

func (p *pendingIndex) lockShard(hash object.Hash) *pendingShard {
	shard := &p.shards[hash[0]%pendingShardCount]
	shard.mutex.Lock()
	return shard
}

func (p *pendingIndex) findEntry(hash object.Hash) (stored location, found bool) {
	shard := p.lockShard(hash)
	defer shard.mutex.Unlock()
	if stored, found = shard.active[hash]; !found {
		stored, found = shard.frozen[hash]
	}
	return stored, found
}

// addEntry returns the new activeCount.
func (p *pendingIndex) addEntry(hash object.Hash, stored location) int64 {
	shard := p.lockShard(hash)
	if shard.active == nil {
		shard.active = map[object.Hash]location{}
	}
	shard.active[hash] = stored
	shard.mutex.Unlock()
	return p.activeCount.Add(1)
}

func (p *pendingIndex) visitShards(visit func(*pendingShard)) {
	for index := range p.shards {
		shard := &p.shards[index]
		shard.mutex.Lock()
		visit(shard)
		shard.mutex.Unlock()
	}
}

// freezeEntries marks every entry as frozen and returns them all, unsorted. Entries added later are
// not affected by dropFrozenEntries. Only the holder of Store.commitSemaphore calls either.
func (p *pendingIndex) freezeEntries() []byte {
	p.activeCount.Store(0)
	entryCount := 0
	p.visitShards(func(shard *pendingShard) {
		if shard.frozen == nil {
			shard.frozen = shard.active
		} else {
			maps.Copy(shard.frozen, shard.active)
		}
		shard.active = nil
		entryCount += len(shard.frozen)
	})
	entries := make([]byte, 0, entryCount*entrySize)
	for index := range p.shards {
		for hash, stored := range p.shards[index].frozen {
			entries = appendEntry(entries, hash, stored)
		}
	}
	return entries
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
