// Package selector chooses the backend.Protocol of a remote, without a request of its own.
//
// A session opens in the format that the repository has stored for the remote, or else in that of the first protocol. If a server's
// format file names the version of another protocol, that version is stored, and Run repeats its operation. So a clone pays for the
// selection once, at its first contact or after an upgrade.
package selector

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/backend/format3"
	"github.com/cuvela/bkv/internal/backend/legacy"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/upgrade"
)

// DefaultVersion is the format of a new remote. Only tests change it.
var DefaultVersion = legacy.LatestVersion

// protocols has the protocol of each format version. Format 3 is unreleased, so no help text or message names it. It becomes
// the default once every fault test passes on it (journal/format-3-tests.md).
var protocols = map[int]backend.Protocol{1: legacy.Protocol{}, 2: legacy.Protocol{}, format3.Version: upgrade.Protocol{}}

// initialVersion selects the protocol that is tried first. Releases up to 0.4 have stored no version.
const initialVersion = legacy.LatestVersion

// GetProtocolByVersion returns failure.ErrInvalid if the program lacks the format version.
func GetProtocolByVersion(version int) (backend.Protocol, error) {
	if protocol, found := protocols[version]; found {
		return protocol, nil
	}
	return nil, failure.Errorf(failure.ErrInvalid, "the format version is %d, expected 1 to %d", version, legacy.LatestVersion)
}

func getFileName(remoteName string) string {
	digest := sha256.Sum256([]byte(remoteName))
	return "format-" + hex.EncodeToString(digest[:8])
}

// ReadVersion returns a format version of the protocol that the named remote was last found to need. files may be nil. If the stored
// version is lost, the next operation finds it again.
func ReadVersion(files backend.Files, remoteName string) int {
	if files != nil {
		data, _ := files.ReadFile(getFileName(remoteName))
		if version, _ := strconv.Atoi(string(data)); protocols[version] != nil {
			return version
		}
	}
	return initialVersion
}

// WriteVersion durably stores the result of ReadVersion.
func WriteVersion(files backend.Files, remoteName string, version int) error {
	if files == nil || ReadVersion(files, remoteName) == version {
		return nil
	}
	return files.WriteFile(getFileName(remoteName), []byte(strconv.Itoa(version)), true)
}

// ForgetVersion precedes the use of remoteName for another remote.
func ForgetVersion(files backend.Files, remoteName string) error {
	return WriteVersion(files, remoteName, initialVersion)
}

// GetProtocol returns the protocol of ReadVersion.
func GetProtocol(config backend.Config) backend.Protocol {
	return protocols[ReadVersion(config.Files, config.Name)]
}

// Open returns a session of GetProtocol. If that meets another format, its operation fails, and the next session has that format.
func Open(config backend.Config) (backend.Session, error) {
	return openInVersion(config, ReadVersion(config.Files, config.Name), func(int) {})
}

// openInVersion returns a session that calls onOtherFormat at most once. From then on the session's warnings are discarded, as they
// describe files that its protocol does not know.
func openInVersion(config backend.Config, version int, onOtherFormat func(version int)) (backend.Session, error) {
	var hasMetOtherFormat atomic.Bool
	warn := config.Environment.WithDefaults().OnWarning
	config.Environment.OnWarning = func(message string) {
		if !hasMetOtherFormat.Load() {
			warn(message)
		}
	}
	config.Environment.OnOtherFormat = func(found int) {
		if protocols[found] == nil || hasMetOtherFormat.Swap(true) {
			return
		}
		if err := WriteVersion(config.Files, config.Name, found); err != nil {
			warn("cannot store the format version of the remote: " + err.Error())
		}
		onOtherFormat(found)
	}
	return protocols[version].Open(config)
}

// Run calls operation with a session, and closes that. If the session meets another format, Run cancels operation, and calls it
// once more with a session of that format. The counters are those of both sessions.
func Run(ctx context.Context, config backend.Config, operation func(context.Context, backend.Session) error) (counters backend.Counters, err error) {
	runInVersion := func(ctx context.Context, version int, onOtherFormat func(int)) error {
		session, err := openInVersion(config, version, onOtherFormat)
		if err != nil {
			return err
		}
		defer session.Close()
		if err = upgrade.ConvertClone(ctx, session); err == nil {
			err = operation(ctx, session)
		}
		counters.Add(session.GetCounters())
		return err
	}
	var foundVersion atomic.Int64
	firstContext, cancel := context.WithCancel(ctx)
	defer cancel()
	err = runInVersion(firstContext, ReadVersion(config.Files, config.Name), func(version int) {
		foundVersion.Store(int64(version))
		cancel()
	})
	if version := int(foundVersion.Load()); version != 0 {
		err = runInVersion(ctx, version, func(int) {})
	}
	return counters, err
}
