package remote

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// PrepareWrites checks that the directory may be written as the server with the given format, and
// that its storage is safe for appends.
func (a *Audit) PrepareWrites(ctx context.Context, format Format) error {
	if a.view.format.IsZero() {
		if err := a.requireOwnDirectory(ctx, format); err != nil {
			return err
		}
		if err := a.makeDirectory(ctx, "."); err != nil {
			return err
		}
		a.Memory.IsProbed = false // the disk may be another one
	}
	// A push of this clone may be appending to the remembered packs.
	a.Memory.Format, a.Memory.Packs, a.Memory.Parts, a.isRepairing = format, nil, nil, true
	return a.probeStorage(ctx)
}

// requireOwnDirectory fails if a directory without a valid format holds anything that the server with
// the given format would not have left in it.
func (a *Audit) requireOwnDirectory(ctx context.Context, format Format) error {
	refuse := func(name string) error {
		return failure.Errorf(failure.ErrInvalid, "the directory has no valid %q file and holds %q, which is not part of this remote; "+
			"check the URL, or empty the directory", formatPath, name)
	}
	entries, err := a.Client.List(ctx, ".")
	if err := ignoreAbsence(err); err != nil {
		return err
	}
	hasFormat := false
	for _, entry := range entries {
		names := []string{formatPath, lengthsPath, reservePath}
		if entry.IsDir {
			names = []string{packsDirectory, locksDirectory, bucketsDirectory, claimsDirectory, "lost+found"}
		}
		if !slices.Contains(names, entry.Name) && !strings.HasPrefix(entry.Name, ".") {
			return refuse(entry.Name)
		}
		hasFormat = hasFormat || entry.Name == formatPath
	}
	claims, err := a.Client.List(ctx, claimsDirectory)
	if err := ignoreAbsence(err); err != nil {
		return err
	}
	isClaimed := false
	for _, claim := range claims {
		isClaimed = isClaimed || claim.Name == format.Repository.String()
	}
	if !isClaimed && len(claims) > 0 {
		return refuse(claimsDirectory + "/" + claims[0].Name)
	}
	if !isClaimed && hasFormat && len(a.records) == 0 {
		return refuse(formatPath)
	}
	for _, checkpoint := range a.checkpoints {
		if checkpoint.Server != format.Server {
			return refuse(bucketsDirectory + "/" + getCheckpointName(checkpoint.Summary.Position))
		}
	}
	return nil
}

// StartEpoch marks the server and seals its packs, unless it can continue an unfinished repair. The
// mark does not stop this session. peer, if not nil, is told. It needs PrepareWrites.
func (a *Audit) StartEpoch(ctx context.Context, peer *Audit) error {
	if a.needsEpoch || !a.IsMarked() {
		previous := max(a.evidentEpoch, a.GetHighestEpoch(), 1)
		for _, record := range a.records {
			previous = max(previous, record.Epoch)
		}
		if err := a.createEpoch(ctx, previous+1); err != nil {
			return err
		}
	}
	if err := a.Update(ctx); err != nil {
		return err
	}
	return a.informPeer(ctx, peer)
}

func (a *Audit) createEpoch(ctx context.Context, epoch int64) error {
	// Two URLs of one directory look alike until one of them has a format.
	format, err := a.ReadFormat(ctx)
	var loss *LossError
	if err == nil {
		err = a.checkFormat(format)
	}
	if err != nil && !errors.As(err, &loss) {
		return err
	}
	format = a.Memory.Format
	for _, path := range []string{claimsDirectory, claimsDirectory + "/" + format.Repository.String()} {
		if err := a.makeDirectory(ctx, path); err != nil {
			return err
		}
	}
	if err := a.Create(ctx, format, epoch); err != nil {
		return err
	}
	a.view = view{format: format}
	if err := a.readRecords(ctx, &a.view.replay, keepEntries); err != nil {
		return err
	}
	a.applyRecords(len(a.view.replay.Records))
	if a.epoch < epoch {
		return newLossError("%q no longer has the entry that started epoch %d", lengthsPath, epoch)
	}
	a.toleratedMark, a.needsEpoch = a.epochMark, false
	return nil
}

// informPeer notes the epoch and the durable position in peer's record. Clients then distrust a disk
// from before this point, and the next repair chooses a later epoch.
func (a *Audit) informPeer(ctx context.Context, peer *Audit) error {
	if peer == nil || peer.needsEpoch {
		return nil
	}
	entry := lengthlog.Entry{Kind: lengthlog.KindPeerStale, PeerEpoch: a.epoch - 1, Peer: a.view.getDurableSummary().Position}
	_, err := peer.appendEntry(ctx, peer.newEntry(entry))
	return err
}

// IsMarked reports whether other clients distrust the server because of a mark in its record.
func (a *Audit) IsMarked() bool { return !a.GetSummary().Mark.IsZero() }

// ClearMark ends the repair that StartEpoch began or continued.
func (a *Audit) ClearMark(ctx context.Context, peer *Audit) error {
	if _, err := a.appendEntry(ctx, a.newEntry(lengthlog.Entry{Kind: lengthlog.KindRestored, Mark: a.toleratedMark})); err != nil {
		return err
	}
	if err := a.informPeer(ctx, peer); err != nil {
		return err
	}
	// The heads of these checkpoints have been restored, or given up.
	for _, checkpoint := range a.checkpoints {
		if position := checkpoint.Summary.Position; position.Epoch < a.epoch {
			if err := a.Client.Delete(ctx, bucketsDirectory+"/"+getCheckpointName(position)); err != nil {
				return err
			}
		}
	}
	return nil
}
