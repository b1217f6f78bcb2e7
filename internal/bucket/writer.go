package bucket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const writeBufferSize = 256 << 10

// Writer builds a run from entries in key order. It holds only the directory and one output buffer.
type Writer struct {
	geometry
	output      io.Writer
	buffer      []byte // entries not yet written to output
	bucketStart int    // offset in buffer of the current bucket
	directory   []byte // slots of the finished buckets, without their masks
	lastKey     []byte
}

// NewWriter returns a Writer whose directory is sized for expectedCount entries. An estimate is enough.
func NewWriter(output io.Writer, layout Layout, expectedCount int) *Writer {
	bits := layout.chooseBits(expectedCount)
	return &Writer{
		geometry:  geometry{Layout: layout, bits: bits},
		output:    output,
		directory: make([]byte, 0, slotSize<<bits+trailerSize),
	}
}

// Add appends one or more entries, and does not retain them. After an error the Writer is unusable.
func (w *Writer) Add(entries []byte) error {
	size := w.GetEntrySize()
	if len(entries)%size != 0 || len(entries)/size > MaxEntryCount-w.entryCount {
		return fmt.Errorf("cannot add %d bytes to a run of %d entries of %d bytes", len(entries), w.entryCount, size)
	}
	for ; len(entries) > 0; entries = entries[size:] {
		key := entries[:w.KeySize]
		index := w.getBucketIndex(GetKeyPrefix(key))
		if bytes.Compare(key, w.lastKey) < 0 || index < len(w.directory)/slotSize {
			return errors.New("run entries are not in key order")
		}
		w.finishBuckets(index)
		if w.bucketStart == len(w.buffer) && len(w.buffer) >= writeBufferSize {
			if _, err := w.output.Write(w.buffer); err != nil {
				return err
			}
			w.buffer, w.bucketStart = w.buffer[:0], 0
		}
		w.buffer = append(w.buffer, entries[:size]...)
		w.lastKey = w.buffer[len(w.buffer)-size:][:w.KeySize]
		w.entryCount++
	}
	return nil
}

// finishBuckets adds the slots of all buckets before index.
func (w *Writer) finishBuckets(index int) {
	for len(w.directory) < index*slotSize {
		checksum := crc32.Checksum(w.buffer[w.bucketStart:], getChecksumTable())
		w.directory = binary.LittleEndian.AppendUint32(w.directory, uint32(w.entryCount))
		w.directory = binary.LittleEndian.AppendUint32(w.directory, checksum)
		w.bucketStart = len(w.buffer)
	}
}

// Finish writes the remaining entries and the directory.
func (w *Writer) Finish() error {
	w.finishBuckets(1 << w.bits)
	start := 0
	for index := range 1 << w.bits {
		data := w.directory[index*slotSize:]
		end := int(binary.LittleEndian.Uint32(data))
		binary.LittleEndian.PutUint32(data[4:], binary.LittleEndian.Uint32(data[4:])^w.computeMask(index, start, end))
		start = end
	}
	if _, err := w.output.Write(w.buffer); err != nil {
		return err
	}
	_, err := w.output.Write(append(w.directory, byte(w.bits)))
	return err
}

// Encode returns the run of entries, which must be sorted. Its length is layout.GetRunSize.
func Encode(layout Layout, entries []byte) ([]byte, error) {
	entryCount := len(entries) / layout.GetEntrySize()
	output := bytes.NewBuffer(make([]byte, 0, layout.GetRunSize(entryCount)))
	writer := NewWriter(output, layout, entryCount)
	writer.buffer = make([]byte, 0, min(len(entries), 2*writeBufferSize))
	if err := writer.Add(entries); err != nil {
		return nil, err
	}
	err := writer.Finish()
	return output.Bytes(), err
}
