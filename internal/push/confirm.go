package push

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// confirm runs once the server's refs durably contain every head, and sets p.verdict. The heads that an accepted entry
// of p has moved were confirmed together with that entry.
func (p *serverPush) confirm(ctx context.Context) (err error) {
	if p.server.State.HasUnfinishedPush {
		p.claimPacks() // so that cleanUp clears the flag
	}
	p.verdict, err = confirmHeads(ctx, p.readBack, p.listUnmovedHeads(), &p.headReads)
	return err
}

// confirmHeads decides whether server has the data of heads, which its refs were found to contain. Those refs may depend
// on any unsaved upload of that history: an interrupted push may have moved them, or another client's merge of an offer.
func confirmHeads(
	ctx context.Context, readBack upload.ReadBack, heads []remote.Head, reads *upload.PackReads,
) (verdict upload.Verdict, err error) {
	server, local := readBack.Server, readBack.Local
	expected := getHeadContents(server, heads)
	expected.ReadBack = readBack
	if expected.Uploads, err = server.State.ListUploadsOf(ctx, local, listCommits(heads)); err != nil {
		return upload.VerdictUnknown, err
	}
	verdict, err = upload.ConfirmPacks(ctx, server, expected, reads)
	if verdict == upload.VerdictSaved {
		server.State.DeleteUploads(expected.Uploads)
	} else if errors.Is(err, remote.ErrPackSealed) {
		err = errLostDuringPush
	}
	return verdict, err
}

// getHeadContents returns the slices that ServerState has for heads, with the earliest epoch in which one was read.
func getHeadContents(server *remote.Server, heads []remote.Head) upload.PackContents {
	contents := upload.PackContents{Epoch: server.GetHighestEpoch(), Lengths: remote.PackLengths{}}
	for _, head := range heads {
		if known := server.State.Refs[head.Name]; !known.Slice.Pack.IsZero() {
			contents.Epoch = min(contents.Epoch, known.Epoch)
			contents.Lengths.AddSlice(known.Slice)
		}
	}
	return contents
}

// listUnmovedHeads returns the heads for which p sends no update.
func (p *serverPush) listUnmovedHeads() []remote.Head {
	isMoved := map[string]bool{}
	for _, update := range p.updates {
		isMoved[update.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(p.heads), func(head remote.Head) bool {
		// Until the state has been read, only an equal head is expected to stay.
		return isMoved[head.Name] || (p.status == serverPending && p.server.State.Refs[head.Name].Head != head.Commit)
	})
}

// deleteSavedUploads deletes the uploads of the pushed history from ServerState, if the heads are saved.
func (p *serverPush) deleteSavedUploads(ctx context.Context) error {
	if p.verdict != upload.VerdictSaved {
		return nil
	}
	uploads, err := p.server.State.ListUploadsOf(ctx, p.local, listCommits(p.heads))
	p.server.State.DeleteUploads(uploads)
	return err
}

func listCommits(heads []remote.Head) []object.Hash {
	commits := make([]object.Hash, len(heads))
	for index, head := range heads {
		commits[index] = head.Commit
	}
	return commits
}
