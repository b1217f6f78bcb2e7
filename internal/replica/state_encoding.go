package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
)

// storedStateVersion is the first byte of the state file. A file of another version counts as missing.
const storedStateVersion = 1

// storedState is the content of a remote's state file. Equal states have equal encodings.
type storedState struct {
	State
	snapshot commitlog.Snapshot
	former   formerServer
	servers  []serverState
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = codec.AppendInt(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

func appendID(buffer []byte, id codec.ID) []byte { return append(buffer, id[:]...) }

func appendHash(buffer []byte, hash object.Hash) []byte { return append(buffer, hash[:]...) }

func readHash(decoder *codec.Decoder) (hash object.Hash) {
	decoder.ReadInto(hash[:])
	return hash
}

func appendRef(buffer []byte, ref commitlog.RefID) []byte {
	return codec.AppendBool(appendID(buffer, ref.Digest), ref.IsTag)
}

func readRef(decoder *codec.Decoder) commitlog.RefID {
	return commitlog.RefID{Digest: decoder.ReadID(), IsTag: decoder.ReadBool()}
}

func appendTail(buffer []byte, t tail) []byte {
	buffer = commitlog.AppendPosition(appendID(codec.AppendInt(codec.AppendInt(buffer, t.entry.Start), t.entry.End), t.entry.Nonce), t.entry.Base)
	buffer = codec.AppendBool(codec.AppendInt(codec.AppendBytes(buffer, t.entry.Payload), t.arrivalTime), t.isOwnEntry)
	return codec.AppendBool(commitlog.AppendPosition(buffer, t.own), t.entry.IsConfirmed)
}

func readTail(decoder *codec.Decoder) (t tail) {
	t.entry = commitlog.Entry{Start: decoder.ReadInt(), End: decoder.ReadInt(), Nonce: decoder.ReadID(), Base: commitlog.ReadPosition(decoder)}
	if payload := decoder.ReadBytes(); len(payload) > 0 {
		t.entry.Payload = payload
	}
	t.arrivalTime, t.isOwnEntry, t.own = decoder.ReadInt(), decoder.ReadBool(), commitlog.ReadPosition(decoder)
	t.entry.IsConfirmed = decoder.ReadBool()
	return t
}

func (s storedState) encode(expectedSize int) []byte {
	buffer := codec.AppendBytes(append(make([]byte, 0, expectedSize+4096), storedStateVersion), s.snapshot.Encode())
	for _, heads := range []map[string]object.Hash{s.SavedHeads, s.CommonHeads, s.MissingHeads, s.LostHeads} {
		buffer = appendList(buffer, slices.Sorted(maps.Keys(heads)), func(buffer []byte, name string) []byte {
			return appendHash(codec.AppendBytes(buffer, name), heads[name])
		})
	}
	deferred := slices.SortedFunc(maps.Keys(s.DeferredAncestors), func(a, b object.Hash) int { return bytes.Compare(a[:], b[:]) })
	buffer = appendList(buffer, deferred, func(buffer []byte, head object.Hash) []byte {
		return appendHash(appendHash(buffer, head), s.DeferredAncestors[head])
	})
	buffer = appendList(codec.AppendInt(buffer, max(0, s.SavedAt.UnixMicro())), s.SentCommits, appendHash)
	return appendList(codec.AppendBytes(codec.AppendBytes(buffer, s.former.url), s.former.directory), s.servers, appendServer)
}

func decodeStoredState(data []byte) (storedState, error) {
	decoder, s := codec.NewDecoder(data), storedState{State: newState()}
	if decoder.ReadUint8() != storedStateVersion {
		decoder.Fail()
	}
	if snapshot, err := commitlog.DecodeSnapshot(decoder.ReadBytes()); err == nil {
		s.snapshot = snapshot
	}
	for _, heads := range []map[string]object.Hash{s.SavedHeads, s.CommonHeads, s.MissingHeads, s.LostHeads} {
		for range decoder.ReadCount(object.HashSize) {
			name := string(decoder.ReadBytes())
			heads[name] = readHash(decoder)
		}
	}
	for range decoder.ReadCount(object.HashSize) {
		head := readHash(decoder)
		s.DeferredAncestors[head] = readHash(decoder)
	}
	if microseconds := decoder.ReadInt(); microseconds > 0 {
		s.SavedAt = time.UnixMicro(microseconds)
	}
	for range decoder.ReadCount(object.HashSize) {
		s.SentCommits = append(s.SentCommits, readHash(decoder))
	}
	s.former = formerServer{string(decoder.ReadBytes()), string(decoder.ReadBytes())}
	for range decoder.ReadBounded(4) {
		s.servers = append(s.servers, readServer(decoder))
	}
	return s, decoder.Finish("state of a remote")
}

func appendServer(buffer []byte, s serverState) []byte {
	buffer = codec.AppendBool(codec.AppendInt(codec.AppendBytes(buffer, s.url), s.latency), s.isProbed)
	buffer = appendTail(codec.AppendBool(codec.AppendBytes(codec.AppendBytes(buffer, s.previousDirectory), s.directory), s.needsDiscovery), s.state)
	buffer = appendList(buffer, slices.Sorted(maps.Keys(s.seen)), func(buffer []byte, name string) []byte {
		seen := s.seen[name]
		return codec.AppendInt(appendID(commitlog.AppendMove(codec.AppendBytes(buffer, name), seen.Move), seen.Epoch), seen.CollectionCount)
	})
	buffer = commitlog.AppendPosition(appendRef(appendList(buffer, s.epochs, appendID), s.latest.ref), s.latest.Position)
	buffer = appendList(buffer, slices.SortedFunc(maps.Keys(s.records), commitlog.RefID.Compare), func(buffer []byte, ref commitlog.RefID) []byte {
		cached := s.records[ref]
		buffer = appendTail(codec.AppendBytes(appendRef(buffer, ref), cached.name), cached.tail)
		return appendID(codec.AppendBool(codec.AppendBool(buffer, cached.isOutdated), cached.isShared), cached.checkedTail)
	})
	buffer = codec.AppendInt(appendID(buffer, s.cursors.Epoch), s.cursors.Generation)
	for _, cursor := range s.cursors.Feeds {
		buffer = appendID(appendID(codec.AppendInt(buffer, cursor.End), cursor.Nonce), cursor.TailDigest)
	}
	return codec.AppendInt(appendList(buffer, s.listedKinds, codec.AppendBool), s.witnessSize)
}

func readServer(decoder *codec.Decoder) serverState {
	s := newServerState(string(decoder.ReadBytes()))
	s.latency, s.isProbed = time.Duration(decoder.ReadInt()), decoder.ReadBool()
	s.previousDirectory, s.directory, s.needsDiscovery, s.state = string(decoder.ReadBytes()), string(decoder.ReadBytes()), decoder.ReadBool(), readTail(decoder)
	if snapshot, err := decodeSnapshot(s.state.entry); err == nil {
		s.snapshot = snapshot
	}
	for range decoder.ReadCount(object.HashSize) {
		name := string(decoder.ReadBytes())
		s.seen[name] = SeenMove{commitlog.ReadMove(decoder), decoder.ReadID(), decoder.ReadInt()}
	}
	for range decoder.ReadBounded(maxEpochCount) {
		s.epochs = append(s.epochs, decoder.ReadID())
	}
	s.latest = knownPosition{ref: readRef(decoder), Position: commitlog.ReadPosition(decoder)}
	for range decoder.ReadCount(codec.IDSize) {
		ref := readRef(decoder)
		s.cacheRecord(ref, cachedRecord{string(decoder.ReadBytes()), readTail(decoder), decoder.ReadBool(), decoder.ReadBool(), false, 0, decoder.ReadID()})
	}
	s.cursors.Epoch, s.cursors.Generation = decoder.ReadID(), decoder.ReadInt()
	for index := range s.cursors.Feeds {
		s.cursors.Feeds[index] = commitlog.Cursor{End: decoder.ReadInt(), Nonce: decoder.ReadID(), TailDigest: decoder.ReadID()}
	}
	for range decoder.ReadBounded(2) {
		s.listedKinds = append(s.listedKinds, decoder.ReadBool())
	}
	s.witnessSize = decoder.ReadInt()
	return s
}
