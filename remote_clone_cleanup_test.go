package bkv

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestFailedCloneDeletesOnlyUnusedRepository(t *testing.T) {
	for name, useRepository := range map[string]func(*Repository){
		"unused":    nil,
		"committed": func(r *Repository) { commitKey(t, r, "result", "1") },
		"staged":    func(r *Repository) { mustSucceed(r.PutBytes(t.Context(), "result", []byte("1"))) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "lab")
			useOnce := sync.OnceFunc(func() {
				if useRepository != nil {
					repository := mustReturn(Open(directory, Options{}))
					useRepository(repository)
					mustSucceed(repository.Close())
				}
			})
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				useOnce()
				response.WriteHeader(http.StatusNotFound)
			}))
			defer server.Close()
			if _, _, err := Clone(t.Context(), []string{server.URL}, directory, CloneOptions{}); err == nil {
				t.Fatal("the clone of an empty server succeeded")
			}
			if useRepository == nil {
				if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("Stat = %v, expected the directory to be deleted", err)
				}
				return
			}
			repository, err := Open(directory, Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer repository.Close()
			expectValue(t, repository, Staged, "result", "1")
		})
	}
}
