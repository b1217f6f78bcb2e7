package cli

import (
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport/httpfile"
)

// readOptions builds the repository's options from the environment.
func (a *app) readOptions() (bkv.Options, error) {
	remote := bkv.RemoteOptions{
		Token:          os.Getenv("BKV_TOKEN"),
		TokenServers:   httpfile.SplitTokenServers(os.Getenv("BKV_TOKEN_SERVERS")),
		SSHKeyPath:     os.Getenv("BKV_SSH_KEY"),
		KnownHostsPath: os.Getenv("BKV_KNOWN_HOSTS"),
		OnWarning:      a.printWarning,
		StartUpkeep:    startDetachedMaintenance,
	}
	remote.ProFTPDHasNoHardQuota = os.Getenv("BKV_PROFTPD_NO_HARD_QUOTA") == "1"
	remote.OnPartialRevision = func(err error) { a.partialRevisionErr = err }
	if label := a.transferLabel; label != "" && a.showsProgress() {
		remote.OnProgress = func(transferredBytes, totalBytes int64) {
			a.progress.start(a.stderr, label)
			a.progress.doneBytes.Store(transferredBytes)
			a.progress.totalBytes.Store(totalBytes)
		}
	} else if a.logsProgress && !a.quiet {
		remote.OnProgress = a.newProgressLogger(label)
	}
	isInlineOnly, err := readBoolean("BKV_NO_DETACH")
	if err != nil {
		return bkv.Options{}, err
	}
	if isInlineOnly {
		remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	}
	if remote.AllowPartial, err = a.readAllowPartial(); err != nil {
		return bkv.Options{}, err
	}
	if remote.LockTimeout, err = readDuration("BKV_LOCK_TIMEOUT"); err == nil {
		remote.RetryTimeout, err = readDuration("BKV_RETRY_TIMEOUT")
	}
	return bkv.Options{Author: os.Getenv("BKV_AUTHOR"), Remote: remote}, err
}

// readBoolean returns the value of an environment variable, or false if it is not set.
func readBoolean(name string) (bool, error) {
	text := os.Getenv(name)
	if text == "" {
		return false, nil
	}
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, newUsageError("%s is %q; expected 1 or 0", name, text)
	}
	return value, nil
}

// readDuration returns the value of an environment variable, or 0 if it is not set.
func readDuration(name string) (time.Duration, error) {
	text := os.Getenv(name)
	if text == "" {
		return 0, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return 0, newUsageError("%s is %q; expected a duration such as 30s or 2m", name, text)
	}
	return max(duration, time.Nanosecond), nil // in RemoteOptions, 0 selects the default
}

// startDetachedMaintenance starts `bkv maintain --step` as a process that outlives this one, so that
// maintenance adds nothing to the time of a push.
func startDetachedMaintenance(directory, remoteName string, delay time.Duration) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(program, "-C", directory, "maintain", "--step", "--delay", delay.String(), "--", remoteName)
	if err := startDetached(command); err != nil {
		return err
	}
	return command.Process.Release()
}
