//go:build !linux && !darwin

package filetree

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// getChangeTime returns the modification time in place of the status change time.
func getChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }

func renameExchange(*os.Root, string, string) error  { return errors.ErrUnsupported }
func renameNoReplace(*os.Root, string, string) error { return errors.ErrUnsupported }

func waitForWrites(*os.File) {}
