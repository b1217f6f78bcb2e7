package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const blockSize = 4096

// slowFile serves image, and completes at most one write in each interval.
type slowFile struct {
	fs.Inode
	image    *os.File
	interval time.Duration

	mutex         sync.Mutex
	lastWriteTime time.Time
}

func (f *slowFile) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	info, err := f.image.Stat()
	if err == nil {
		attributes.Size, attributes.Mode = uint64(info.Size()), 0o600
	}
	return fs.ToErrno(err)
}

func (f *slowFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *slowFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultFd(f.image.Fd(), offset, len(buffer)), 0
}

// Write prints the Unix time and the first block of each write.
func (f *slowFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	f.mutex.Lock()
	if time.Since(f.lastWriteTime) > f.interval {
		f.lastWriteTime = time.Now()
	}
	f.lastWriteTime = f.lastWriteTime.Add(f.interval)
	delay := time.Until(f.lastWriteTime)
	fmt.Printf("%.3f %d\n", float64(time.Now().UnixMilli())/1000, offset/blockSize)
	f.mutex.Unlock()
	time.Sleep(delay)
	byteCount, err := f.image.WriteAt(data, offset)
	return uint32(byteCount), fs.ToErrno(err)
}

func (f *slowFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// serveImage shows imagePath as the file "disk" in mountPath, until that is unmounted.
func serveImage(imagePath, mountPath string, writesPerSecond int) error {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	root, file := &fs.Inode{}, &slowFile{image: image, interval: time.Second / time.Duration(writesPerSecond)}
	server, err := fs.Mount(mountPath, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err == nil {
		server.Wait()
	}
	return err
}
