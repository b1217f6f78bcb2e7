package bkv_test

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/cuvela/bkv"
)

// createRepository returns an empty repository in a temporary directory, and a function that deletes it.
func createRepository() (*bkv.Repository, func()) {
	directory, err := os.MkdirTemp("", "bkv-example-")
	checkError(err)
	repository, err := bkv.Init(directory, bkv.Options{Author: "lab-17"})
	checkError(err)
	return repository, func() { checkError(errors.Join(repository.Close(), os.RemoveAll(directory))) }
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Example() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()

	for _, gain := range []string{"1.02", "1.07"} {
		checkError(repository.PutBytes(ctx, "calibration/gain", []byte(gain)))
		_, err := repository.Commit(ctx, "Calibrate the gain")
		checkError(err)
	}

	previous, err := repository.Get(ctx, "main~1", "calibration/gain")
	checkError(err)
	fmt.Println(string(previous))

	_, err = repository.Get(ctx, "main", "calibration/offset")
	fmt.Println(errors.Is(err, bkv.ErrKeyNotFound))
	// Output:
	// 1.02
	// true
}

func ExampleRepository_Update() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()

	checkError(repository.Update(ctx, func(batch *bkv.Batch) error {
		for _, run := range []string{"3", "1", "2"} {
			if err := batch.PutBytes("runs/"+run+".csv", []byte("t,v\n0,"+run+"\n")); err != nil {
				return err
			}
		}
		_, err := batch.Commit(ctx, "Add three runs")
		return err
	}))

	snapshot, err := repository.OpenSnapshot(ctx, "main")
	checkError(err)
	for entry, err := range snapshot.List(ctx, "runs/") {
		checkError(err)
		fmt.Println(entry.Key, entry.Size)
	}
	// Output:
	// runs/1.csv 8
	// runs/2.csv 8
	// runs/3.csv 8
}

func ExampleRepository_ImportJSONLines() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()

	_, err := repository.ImportJSONLines(ctx, strings.NewReader(`
{"key": "gain", "value": "1.02"}
{"key": "offset", "value": "0.4"}
{"commit": "Calibrate"}
{"key": "gain", "value": "1.07"}
{"commit": "Correct the gain"}
{"key": "offset", "delete": true}
{"commit": "Drop the offset"}
`), bkv.ImportOptions{})
	checkError(err)

	for commit, err := range repository.LogKey(ctx, "gain", "main") {
		checkError(err)
		fmt.Println(commit.Author, commit.Message)
	}
	for change, err := range repository.Diff(ctx, "main~2", "main", "") {
		checkError(err)
		fmt.Println(change.Kind, change.Key)
	}
	// Output:
	// lab-17 Correct the gain
	// lab-17 Calibrate
	// modified gain
	// deleted offset
}

// A lab saves a commit on a pair of servers, and an analyst reads it from a lazy clone.
func Example_remote() {
	ctx := context.Background()
	directory, err := os.MkdirTemp("", "bkv-example-")
	checkError(err)
	defer os.RemoveAll(directory)

	// A server's URL has the form "sftp://USER@HOST/PATH". This example uses local directories.
	urls := []string{filepath.Join(directory, "server-a"), filepath.Join(directory, "server-b")}
	checkError(bkv.InitRemote(ctx, urls, bkv.RemoteOptions{}))

	lab, _, err := bkv.Clone(ctx, urls, filepath.Join(directory, "lab"), bkv.CloneOptions{})
	checkError(err)
	defer lab.Close()
	checkError(lab.PutBytes(ctx, "calibration/gain", []byte("1.07")))
	_, err = lab.Commit(ctx, "Calibrate the gain")
	checkError(err)

	result, err := lab.Sync(ctx, bkv.SyncOptions{})
	switch {
	case errors.Is(err, bkv.ErrPartial), errors.Is(err, bkv.ErrUnreachable):
		fmt.Println("not on both servers yet; repeat the call later")
	default:
		checkError(err)
		fmt.Println(result.Status)
	}

	analyst, _, err := bkv.Clone(ctx, urls, filepath.Join(directory, "analyst"), bkv.CloneOptions{Lazy: true})
	checkError(err)
	defer analyst.Close()
	gain, err := analyst.Get(ctx, "main", "calibration/gain")
	checkError(err)
	fmt.Println(string(gain))
	// Output:
	// saved
	// 1.07
}

func ExampleSnapshot_Scan() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()
	for key, content := range map[string]string{"runs/1.csv": "0,1.5", "runs/2.csv": "0,2.5", "runs/notes.txt": "warm"} {
		checkError(repository.PutBytes(ctx, key, []byte(content)))
	}

	snapshot, err := repository.OpenSnapshot(ctx, bkv.Staged)
	checkError(err)
	for item, err := range snapshot.Scan(ctx, "runs/", "*.csv") {
		checkError(err)
		content, err := io.ReadAll(item.Value)
		checkError(err)
		fmt.Println(item.Key, string(content))
	}
	// Output:
	// runs/1.csv 0,1.5
	// runs/2.csv 0,2.5
}

func ExampleSnapshot_OpenValue() {
	ctx := context.Background()
	repository, remove := createRepository()
	defer remove()
	checkError(repository.PutBytes(ctx, "runs/1.csv", []byte("t,v\n0,1.5\n")))

	snapshot, err := repository.OpenSnapshot(ctx, bkv.Staged)
	checkError(err)
	reader, err := snapshot.OpenValue(ctx, "runs/1.csv")
	checkError(err)
	defer reader.Close()
	rows, err := csv.NewReader(reader).ReadAll()
	checkError(err)
	fmt.Println(rows)
	// Output: [[t v] [0 1.5]]
}
