//go:build unix

package filetree

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// The group of each pattern is the inode number of a file that is open for writing.
const (
	// With -F fai, lsof prints a descriptor as three lines. Its access mode is r, w, or u for both.
	lsofWriterPattern = `(?m)^a[wu]\ni(\d+)$`
	// fstat prints INUM and MODE, and then SZ|DV and R/W, which OpenBSD prints in the opposite order.
	fstatWriterPattern = `(?m) (\d+)\*? +-[-rwxsStT]{9} +(?:\d+ +)?r?w`
)

// openFileLister is the program of the base system that lists open files: lsof on macOS, and fstat on BSD. The kernel
// interfaces behind them need cgo, or structure layouts that differ between releases.
type openFileLister struct {
	command       []string
	writerPattern string
}

// listWriters lists the writers of all files once. An inode number is unique only within a file system, and its writer
// may have finished since, so a second run confirms each match.
func (l openFileLister) listWriters() writerList {
	inodes := l.listWrittenInodes()
	return func(file *os.File, info fs.FileInfo, _ string) bool {
		return inodes[getInode(info)] && l.listWrittenInodes("--", file.Name())[getInode(info)]
	}
}

// listWrittenInodes runs the command with further arguments. It ignores the exit status, which is 1 if lsof finds nothing.
func (l openFileLister) listWrittenInodes(arguments ...string) map[uint64]bool {
	const timeout = time.Minute // an unresponsive file server can block the command
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, l.command[0], slices.Concat(l.command[1:], arguments)...).Output()
	inodes := map[uint64]bool{}
	for _, match := range regexp.MustCompile(l.writerPattern).FindAllSubmatch(output, -1) {
		inode, _ := strconv.ParseUint(string(match[1]), 10, 64) // the group has only digits
		inodes[inode] = true
	}
	return inodes
}
