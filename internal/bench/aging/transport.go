package aging

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
)

// fastDirectory is a server's directory without fsync, shared by all labs. It keeps appended files
// open, and does not store locks, which every push would delete again.
type fastDirectory struct {
	*local.Transport
	root  string
	files sync.Map // path to *os.File
}

func newFastDirectory(root string) *fastDirectory {
	return &fastDirectory{Transport: local.NewUnsynced(root, transport.Options{}), root: root}
}

func isLock(path string) bool { return strings.HasPrefix(path, "locks/") }

func (d *fastDirectory) getOpenFile(path string) *os.File {
	stored, _ := d.files.Load(path)
	file, _ := stored.(*os.File)
	return file
}

func (d *fastDirectory) Append(ctx context.Context, path string, data []byte) error {
	if isLock(path) {
		return nil
	}
	if file := d.getOpenFile(path); file != nil {
		_, err := file.Write(data)
		return err
	}
	if err := d.Transport.Append(ctx, path, data); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(d.root, path), os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if _, isOpen := d.files.LoadOrStore(path, file); isOpen {
		return file.Close()
	}
	return nil
}

func (d *fastDirectory) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	file := d.getOpenFile(path)
	if file == nil {
		return d.Transport.Stat(ctx, path)
	}
	info, err := file.Stat()
	if err != nil {
		return transport.FileInfo{}, err
	}
	return transport.FileInfo{Name: info.Name(), Size: info.Size(), ModTime: info.ModTime()}, nil
}

func (d *fastDirectory) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	file := d.getOpenFile(path)
	if file == nil {
		return d.Transport.Read(ctx, path, offset, length)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(min(length, info.Size()-offset), 0))
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

func (d *fastDirectory) Mkdir(ctx context.Context, path string) error {
	if isLock(path) {
		return nil
	}
	return d.Transport.Mkdir(ctx, path)
}

func (d *fastDirectory) Replace(ctx context.Context, path string, data []byte) error {
	if isLock(path) {
		return nil
	}
	return d.Transport.Replace(ctx, path, data)
}

func (d *fastDirectory) Delete(ctx context.Context, path string) error {
	if isLock(path) {
		return nil
	}
	return d.Transport.Delete(ctx, path)
}

// Close may be called repeatedly.
func (d *fastDirectory) Close() (err error) {
	d.files.Range(func(path, file any) bool {
		d.files.Delete(path)
		err = errors.Join(err, file.(*os.File).Close())
		return true
	})
	return errors.Join(err, d.Transport.Close())
}
