export CGO_ENABLED = 0

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
LDFLAGS = -X github.com/cuvela/bkv/internal/version.release=$(VERSION)
EXE := $(shell go env GOEXE)
PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64

RACE_PACKAGES = agent branchsync fetch fileserver filetree graph lazy maintenance mergequeue mirror objectindex \
	pipeline push remote/... repair staging store timeline tracking transport/... verify vfs
# These are slow under the race detector, and other tests cover the concurrency of their code.
SEQUENTIAL_TESTS = TestFileCountStaysSmall|TestPowerLossAtEveryOperation|TestCorruptionOfAnyLocalFile|MatchesModel|MatchModel

REMOTE_PACKAGES = branchsync fetch lazy maintenance mergequeue mirror push remote/... repair sim timeline tracking verify
# The seeds of these tests choose their own formats.
SEEDED_TESTS = Test(FailedSync|Report)?Schedules|TestReplay$$|TestChecksCatch

SEEDS ?= 0:10000
WORKERS ?= $(shell getconf _NPROCESSORS_ONLN)

.PHONY: build install dist test test-format-1 race simulate lint demo

# Linux caches the linker's output in small pages, and a copy in large ones. The copy starts about
# 1 ms sooner (journal/process-start.md).
build:
	go build -trimpath -o bin/ ./cmd/...
	cp bin/bkv$(EXE) bin/bkv.copy && mv bin/bkv.copy bin/bkv$(EXE)

install:
	go install -trimpath -ldflags '$(LDFLAGS)' ./cmd/bkv ./cmd/bkv-fileserver

# Writes one archive for each of PLATFORMS, and their checksums, to dist/.
dist:
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=bkv-$(VERSION)-$$platform; \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -o dist/$$name/ \
			-ldflags '-s -w $(LDFLAGS)' ./cmd/bkv ./cmd/bkv-fileserver; \
		cp -R $(wildcard README.md CHANGELOG.md LICENSE) docs deploy examples dist/$$name/; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && $(if $(shell command -v sha256sum),sha256sum,shasum -a 256) *.tar.gz > SHA256SUMS

test:
	@command -v sshd >/dev/null || test -x /usr/sbin/sshd || test "$$BKV_TEST_REQUIRE_SSHD" = 1 || \
		echo "sshd is not installed, so the SFTP tests will be skipped. Install openssh-server to run them."
	go test -timeout 60m ./...

# Repeats the tests of remotes on format 1, which a remote keeps until it is upgraded.
test-format-1:
	BKV_TEST_FORMAT=1 go test -timeout 60m -skip '$(SEEDED_TESTS)' $(addprefix ./internal/,$(REMOTE_PACKAGES))

# Runs the packages that use goroutines under the race detector, which needs a C compiler.
race:
	CGO_ENABLED=1 go test -race -timeout 60m -skip '$(SEQUENTIAL_TESTS)' . $(addprefix ./internal/,$(RACE_PACKAGES))

# Runs the simulation's seeds from FIRST up to END, given as SEEDS=FIRST:END (docs/simulation.md).
simulate:
	go test -count 1 -run '^TestBuildSimulator$$' ./internal/sim -output '$(CURDIR)/bin/bkv-simulation$(EXE)'
	bin/bkv-simulation$(EXE) -test.run '^TestSchedules$$' -test.v -test.timeout 0 -seeds $(SEEDS) -workers $(WORKERS)

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	golangci-lint run ./...

demo: build
	bin/bkv-bench demo
