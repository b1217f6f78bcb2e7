package aging

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// writer encodes the appends of saved pushes, and writes them in bulk. A million pushes through the protocol would take hours.
type writer struct {
	*Description
	session *replica.Session
	objects object.Memory
	// appends has the unwritten bytes of each file, by its path from the directory of the pair.
	appends map[string][]byte
}

// refState is what the owner of a ref remembers of its last push.
type refState struct {
	move commitlog.Move
	// bases has the end of the record on each server.
	bases     [2]commitlog.Position
	lastSlice slice.Address
}

func (w *writer) appendBytes(m *replica.Member, path string, data []byte) {
	path = filepath.Join(GetServerRoot("", m.GetIndex()), path)
	w.appends[path] = append(w.appends[path], data...)
}

// writeSlice appends a slice with commits, whose other parents links name, to the pack of ref.
func (w *writer) writeSlice(ctx context.Context, ref *refState, commits []object.Hash, links []slice.Link) error {
	var mutex sync.Mutex
	var records []slice.Record
	isListed := map[object.Hash]bool{}
	addRecord := func(hash object.Hash, kind object.Kind) error {
		_, body, err := w.objects.Read(ctx, hash)
		mutex.Lock()
		defer mutex.Unlock()
		if !isListed[hash] {
			isListed[hash], records = true, append(records, slice.Record{Hash: hash, Kind: kind, Data: pack.AppendRecord(nil, kind, body)})
			w.ObjectCount, w.ObjectBytes = w.ObjectCount+1, w.ObjectBytes+int64(len(records[len(records)-1].Data))
		}
		return err
	}
	for _, commit := range commits {
		if err := errors.Join(addRecord(commit, object.KindCommit), objectwalk.WalkCommit(ctx, &w.objects, commit, addRecord)); err != nil {
			return err
		}
	}
	next, err := slice.Encode(slice.Header{Nonce: w.session.GenerateID(), Links: links}, records)
	if err != nil {
		return err
	}
	if ref.lastSlice.IsZero() || ref.lastSlice.GetEnd() >= slice.MaxOffset {
		ref.lastSlice = slice.Address{Pack: w.session.GenerateID()}
	}
	next.SetLocation(ref.lastSlice.Pack, ref.lastSlice.GetEnd())
	ref.lastSlice = next.Address
	m := w.session.Members[0]
	w.appendBytes(m, m.Files.GetPacks().GetPackPath(next.Address.Pack, packstore.DataSuffix), next.Data)
	w.appendBytes(m, m.Files.GetPacks().GetPackPath(next.Address.Pack, packstore.IndexSuffix), next.EncodeIndex())
	return nil
}

// writeMove appends move, its confirmation and its note on both servers.
func (w *writer) writeMove(name string, ref *refState, move commitlog.Move) error {
	id := commitlog.GetRefID(name)
	for index, m := range w.session.Members {
		appendToRecord := func(nonce codec.ID, data []byte) {
			w.appendBytes(m, m.Files.GetRecordPath(id), data)
			ref.bases[index] = commitlog.Position{Offset: ref.bases[index].Offset + int64(len(data)), Anchor: commitlog.GetAnchor(nonce)}
		}
		entryNonce, nonce := m.Random.GenerateID(), m.Random.GenerateID()
		if ref.bases[index].IsZero() {
			barrierNonce := m.Random.GenerateID()
			appendToRecord(barrierNonce, commitlog.EncodeBarrier(barrierNonce))
		}
		update := commitlog.Update{Name: name, Epoch: m.GetMembership().Epoch, IsOnPeer: index > 0, Moves: []commitlog.Move{move}}
		entry, err := commitlog.EncodeEntry(entryNonce, ref.bases[index], update.Encode())
		if err != nil {
			return err
		}
		w.appendBytes(m, m.Files.GetFeedPath(id.GetFeed()), commitlog.Note{Ref: id, BaseOffset: ref.bases[index].Offset, Nonce: nonce}.Encode())
		appendToRecord(entryNonce, entry)
		appendToRecord(nonce, commitlog.EncodeConfirmation(nonce, entryNonce, move.LatestTime))
	}
	ref.move = move
	w.PushCount++
	return nil
}

// flushAppends writes the appends to the pair in directory. The second server has hard links to the packs of the first.
func (w *writer) flushAppends(directory string) error {
	defer clear(w.appends)
	for path, data := range w.appends {
		if err := appendFile(filepath.Join(directory, path), data); err != nil {
			return err
		}
		if _, name, isPack := strings.Cut(path, "/packs/"); isPack {
			linkPath := filepath.Join(GetServerRoot(directory, 1), w.session.Members[1].Files.GetPath("packs/"+name))
			for _, err := range []error{os.MkdirAll(filepath.Dir(linkPath), 0o777), os.Link(filepath.Join(directory, path), linkPath)} {
				if err != nil && !errors.Is(err, os.ErrExist) {
					return err
				}
			}
		}
	}
	return nil
}
