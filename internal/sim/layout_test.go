package sim

import (
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
)

// layout is what the simulation knows about the files of one server in one format.
type layout interface {
	auditHooks
	diskReader

	// prepareRestore returns the disk that an operator makes of contents, and setDisk gives the server another disk.
	prepareRestore(contents disk) disk
	setDisk(replacement disk)

	// checkRefStatus checks the status that the push of p has reported for one ref.
	checkRefStatus(p *process, head savedHead, status bkv.PushStatus)
	// checkHealed follows the healing of the recovery.
	checkHealed()
	// checkRecoveredRemote ends the recovery, on the first server only. reader is a new clone that has just pushed.
	checkRecoveredRemote(reader *client)
}

// auditHooks see each change of a server at the moment at which it lands.
type auditHooks interface {
	// recordRequest is called when r is sent.
	recordRequest(r *request)
	// checkAppend follows each piece of an append.
	checkAppend(r *request, byteCount int)
	// checkReplace and checkTruncate precede their operation, and checkOverwrite follows either. A delete is a truncate to size 0.
	checkReplace(r *request)
	checkTruncate(r *request, size int64)
	checkOverwrite(r *request)
	// restartAudit checks the whole disk again, as after a power loss.
	restartAudit()
}

// diskReader answers questions from a server's true bytes.
type diskReader interface {
	// getDurableHead returns the head that the ref name would have after a power loss, and getDurableHeads those of all refs.
	getDurableHead(name string) object.Hash
	getDurableHeads() map[string]object.Hash
	// locateUpload returns where the pack records of the last slice of the ref name begin.
	locateUpload(name string) uploadLocation
	// hasAcceptedCommit reports whether a visible entry has given any ref a head that contains commit.
	hasAcceptedCommit(commit object.Hash) bool
	// hasCompletedPush reports whether the push of head by p is complete on the server, or was so before a loss that overlapped p.
	hasCompletedPush(p *process, head savedHead) bool
	// wasFlaggedAfterLoss reports whether the server has been taken out of service since it last lost data.
	wasFlaggedAfterLoss() bool
	// needsAdmission reports whether only an operator's repair can return the server to service, and needsAdmitOption whether
	// that needs RepairOptions.Admit.
	needsAdmission() bool
	needsAdmitOption() bool

	// isCommitAppend matches the append of an entry that moves a ref.
	isCommitAppend(r *request) bool
	// getHeadPath returns the path of the record of the ref name, and movesRef matches the append of an entry that moves that ref.
	getHeadPath(name string) string
	movesRef(r *request, name string) bool
	// showsHeads reports whether a reader learns from the file name where the refs are.
	showsHeads(name string) bool
	// listPrimaryPrefixes returns the prefixes of the files that cannot be recomputed.
	listPrimaryPrefixes() []string
}

// uploadLocation is an offset in a data file.
type uploadLocation struct {
	path   string
	offset int64
}

// getBytes returns the bytes of d from l on, which the caller may corrupt.
func (l uploadLocation) getBytes(d disk) []byte { return d.getData(l.path)[l.offset:] }

const (
	format3    = 3
	formatPath = "format"
	// storePrefix begins the name of a store directory, which has every file of format 3 except formatPath.
	storePrefix = "store-"
)

// trimStore returns the path name without its store directory, if it has one.
func trimStore(name string) string {
	if store, rest, _ := strings.Cut(name, "/"); strings.HasPrefix(store, storePrefix) {
		return rest
	}
	return name
}
