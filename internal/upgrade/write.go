package upgrade

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// batchPackCount packs are read at once, and written at once while the next ones are read.
const batchPackCount = 4

// commitLocation is where a converted commit is.
type commitLocation struct {
	// link is that of the commit's upload, and has no Commit.
	link       *slice.Link
	generation int64
}

// newPack is the content of a pack's files.
type newPack struct {
	id          codec.ID
	data, index []byte
}

// writer collects slices in packs, and writes each pack by one replace. A pack has a random ID, so no late request of another run
// can change it. A slice counts for later runs once the journal lists it.
type writer struct {
	*upgrade
	packSize, batchSize int64
	isOpen              bool

	// arena has commits with their links.
	arena   *spill.Arena
	commits spill.Table[commitLocation]
	// parts are keyed by oldSlice.getID.
	parts map[codec.ID]converted
	// packLengths and writtenBytes include the slices that are not durable yet.
	packLengths  map[codec.ID]int64
	writtenBytes int64

	packs   []*newPack
	batch   []converted
	flushes errgroup.Group
	// freeBuffers has the data of written packs. New memory for each would cost a page fault for every 4 KiB of the store.
	freeBuffers chan []byte
}

func newWriter(u *upgrade) *writer {
	packSize, arena := u.getPackSize(), u.newArena()
	return &writer{
		upgrade: u, packSize: packSize, batchSize: batchPackCount * packSize, freeBuffers: make(chan []byte, 2*batchPackCount),
		arena: arena, commits: spill.Table[commitLocation]{Arena: arena}, parts: map[codec.ID]converted{}, packLengths: map[codec.ID]int64{},
	}
}

// open creates the store directories, and takes over the work of earlier runs. Later calls do nothing.
func (w *writer) open(ctx context.Context) error {
	if w.isOpen {
		return nil
	}
	w.isOpen = true
	if err := w.runOnServers(ctx, (*server).createStore); err != nil {
		return err
	}
	if err := w.servers[0].readJournal(ctx, w.register); err != nil {
		return w.servers[0].wrapError(err)
	}
	return w.checkPacks(ctx)
}

// checkPacks fails if a server lacks a pack that was written, as after the restore of a backup.
func (w *writer) checkPacks(ctx context.Context) error {
	ids := slices.Collect(maps.Keys(w.packLengths))
	return w.runOnServers(ctx, func(s *server, ctx context.Context) error {
		return replica.RunParallel(ctx, ids, func(ctx context.Context, id codec.ID) error {
			name := s.member.Files.GetPacks().GetPackPath(id, packstore.DataSuffix)
			if info, err := s.member.Client.Stat(ctx, name); oldformat.IgnoreAbsence(err) != nil || info.Size == w.packLengths[id] {
				return err
			}
			return failure.Errorf(failure.ErrCorrupt, "%s is missing or incomplete; delete the directory %s* on each server, and run the command again",
				name, replica.StorePrefix)
		})
	})
}

// register makes a slice available to links.
func (w *writer) register(next converted) {
	w.packLengths[next.address.Pack] = next.address.GetEnd()
	if w.writtenBytes += next.address.Length; !next.isUpload {
		w.parts[next.source] = next
		return
	}
	link := spill.New(w.arena, "", slice.Link{Address: next.address})
	for _, commit := range next.commits {
		if w.commits.Get(commit.id).link == nil {
			w.commits.Set(commit.id, commitLocation{link, commit.generation})
		}
	}
}

// addSlice encodes a slice, and registers result with its address.
func (w *writer) addSlice(ctx context.Context, header slice.Header, records []slice.Record, result converted) error {
	header.Nonce = w.session.GenerateID()
	encoded, err := slice.Encode(header, records)
	if err != nil {
		return err
	}
	if len(w.packs) == 0 || int64(len(w.packs[len(w.packs)-1].data)) >= w.packSize {
		if len(w.packs) == batchPackCount {
			if err := w.flush(ctx); err != nil {
				return err
			}
		}
		w.packs = append(w.packs, &newPack{id: w.session.GenerateID()})
		select {
		case w.packs[len(w.packs)-1].data = <-w.freeBuffers:
		default:
			w.packs[len(w.packs)-1].data = make([]byte, 0, w.packSize+w.packSize/3)
		}
	}
	current := w.packs[len(w.packs)-1]
	encoded.SetLocation(current.id, int64(len(current.data)))
	current.data, current.index = append(current.data, encoded.Data...), append(current.index, encoded.EncodeIndex()...)
	result.address = encoded.Address
	w.batch = append(w.batch, result)
	w.register(result)
	return nil
}

// flush waits for the previous batch, and starts to write the current one. So the journal lists a slice after all that it links to.
func (w *writer) flush(ctx context.Context) error {
	if err := w.flushes.Wait(); err != nil || len(w.packs) == 0 {
		return err
	}
	packs, line := w.packs, encodeJournalLine(w.batch)
	w.packs, w.batch = nil, nil
	w.flushes.Go(func() error {
		err := w.runOnServers(ctx, func(s *server, ctx context.Context) error { return replica.RunParallel(ctx, packs, s.writePack) })
		if err != nil {
			// Nothing refers to these packs, and the disk may be full.
			_ = w.runOnServers(ctx, func(s *server, ctx context.Context) error { return replica.RunParallel(ctx, packs, s.deletePack) })
			return err
		}
		for _, written := range packs {
			w.Environment.OnProgress(int64(len(written.data)), 0)
			w.freeBuffers <- written.data[:0]
		}
		return w.runOnServers(ctx, func(s *server, ctx context.Context) error {
			return s.appendFile(ctx, s.member.Files.GetPath(journalPath), line)
		})
	})
	return nil
}

// flushAll returns once every slice is durable.
func (w *writer) flushAll(ctx context.Context) error { return cmp.Or(w.flush(ctx), w.flushes.Wait()) }

// getLastAddress follows addSlice.
func (w *writer) getLastAddress() slice.Address { return w.batch[len(w.batch)-1].address }

func (s *server) writePack(ctx context.Context, next *newPack) error {
	dataPath := s.member.Files.GetPacks().GetPackPath(next.id, packstore.DataSuffix)
	if err := s.makeDirectory(ctx, path.Dir(dataPath)); err != nil {
		return err
	}
	if err := s.member.Client.Replace(ctx, dataPath, next.data); err != nil {
		return err
	}
	return s.member.Client.Replace(ctx, s.member.Files.GetPacks().GetPackPath(next.id, packstore.IndexSuffix), next.index)
}

func (s *server) deletePack(ctx context.Context, next *newPack) error {
	for _, suffix := range []string{packstore.DataSuffix, packstore.IndexSuffix} {
		if err := s.member.Client.Delete(ctx, s.member.Files.GetPacks().GetPackPath(next.id, suffix)); oldformat.IgnoreAbsence(err) != nil {
			return err
		}
	}
	return nil
}
