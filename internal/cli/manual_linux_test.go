package cli

import (
	"archive/zip"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

const serverSetupHeading = "On each server, as root"

// startServers starts hosts, and sets each up by docs/setup.md.
func (s *sandbox) startServers(hosts ...string) {
	s.Helper()
	for _, host := range hosts {
		s.startBareServer(host)
		for _, block := range s.readProcedure("setup.md", serverSetupHeading, host, host, host, host) {
			s.runOn(host, block.script)
		}
	}
}

// startBareServer starts host with the workstation's public key, and makes its host key known.
func (s *sandbox) startBareServer(host string) {
	s.Helper()
	s.startHost(host)
	s.runOn("workstation", `test -e .ssh || { mkdir .ssh; ssh-keygen -q -t ed25519 -N '' -f .ssh/id_ed25519; ln -s /mnt/known_hosts .ssh; cp .ssh/*.pub /mnt; }`)
	s.runOn(host, `cp /mnt/id_ed25519.pub .; systemctl start ssh; echo "`+host+` $(cat /etc/ssh/ssh_host_ed25519_key.pub)" >> /mnt/known_hosts`)
	s.environment = append(s.environment, strings.ToUpper(host)+"=sftp://bkv@"+host+"/srv/bkv/results", "DIRECTORY=/srv/bkv/results")
}

// manualLab is a lab that saves a new key whenever the servers let it.
type manualLab struct {
	*sandbox
	// commitCount keys are committed, and the first savedCount were reported as saved.
	commitCount, savedCount int
}

// startPairWithLab sets up store1 and store2, with the clone "lab", which has saved a key, and the manual's lazy clone "operator".
func (s *sandbox) startPairWithLab() *manualLab {
	s.Helper()
	s.startServers("store1", "store2")
	s.runOn("workstation", `bkv remote init "$STORE1" "$STORE2"; bkv clone "$STORE1" lab --mirror "$STORE2"`)
	lab := &manualLab{sandbox: s}
	lab.saveKey()
	s.runOn("workstation", `bkv clone "$STORE1" operator --mirror "$STORE2" --lazy`)
	return lab
}

func (l *manualLab) getSyncScript() string {
	l.commitCount++
	return fmt.Sprintf("bkv -C lab put key%03[1]d %[1]d; bkv -C lab commit -m results; bkv -C lab sync", l.commitCount)
}

func (l *manualLab) saveKey() {
	l.Helper()
	l.runOn("workstation", l.getSyncScript())
	l.savedCount = l.commitCount
}

// tryToSaveKey is saveKey for a time at which the servers may be out of service.
func (l *manualLab) tryToSaveKey() {
	if _, _, err := l.pasteScript("workstation", l.getSyncScript()); err == nil {
		l.savedCount = l.commitCount
	}
}

// expectKeys checks that the server in each of variables alone serves the first count keys.
func (l *manualLab) expectKeys(count int, variables ...string) {
	l.Helper()
	for _, variable := range variables {
		l.runOn("workstation", fmt.Sprintf(`rm -rf check; bkv clone -q --allow-partial "$%s" check; bkv -C check verify -q
bkv -C check export -q "$PWD/check/values"
for index in $(seq %d); do test "$(cat check/values/key$(printf %%03d $index))" = $index; done`, variable, count))
	}
}

// describeRemote returns the refs, settings and reflog of the remote in variables, and the epochs of its servers. It has no pipeline,
// whose errors would arrive in either order.
func (s *sandbox) describeRemote(variables string) func() string {
	return func() string {
		stdout, _, _ := s.pasteScript("workstation", `rm -rf reader; bkv init -q reader; cd reader; bkv remote add origin `+variables+` || exit
exec 2>&1; bkv ls-remote; bkv reflog; bkv remote config origin > settings; grep -v ^copy-of- settings
bkv remote status --json > status; jq '.servers[].epoch' status`, s.environment...)
		return stdout
	}
}

func TestManualHasNoUntestedProcedure(t *testing.T) {
	shell := newTestShell(t)
	source := shell.readPage("internal/cli/manual_linux_test.go") + shell.readPage("internal/cli/manual_keys_linux_test.go")
	for _, page := range []string{"backups.md", "setup.md", "upgrading.md"} {
		for _, section := range regexp.MustCompile(`\n##+ `).Split(shell.readPage("docs/"+page), -1) {
			if heading, _, _ := strings.Cut(section, "\n"); len(listManualBlocks(section)) > 0 && !strings.Contains(source, `"`+heading+`"`) {
				t.Errorf("no test runs the section %q of %s", heading, page)
			}
		}
	}
}

// An unset DIRECTORY once turned the restore into `chown -R bkv /*`.
func TestManualLinesChangeNoFileWithoutTheirVariables(t *testing.T) {
	s := newSandbox(t)
	s.startPairWithLab()
	s.runOn("store1", s.readProcedure("backups.md", "Back up a server", "store1")[0].script)
	readState := func() string {
		return s.describeFiles("store1", "/srv /root /etc") + s.runOn("store1", "stat -c '%n %U' /*")
	}
	before := readState()
	for _, script := range listManualBlocks(s.readPage("docs/backups.md")) {
		if !regexp.MustCompile(`\$\{?DIRECTORY`).MatchString(script) {
			continue
		}
		for _, pasted := range append(splitCommands(script), script) {
			if _, _, _ = s.pasteScript("store1", pasted); readState() != before {
				t.Fatalf("without variables, these commands have changed files:\n%s", pasted)
			}
		}
	}
}

func TestManualSetsUpAPair(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startBareServer("store1")
		s.startServers("store2")
		readFiles := func() string { return s.describeFiles("store1", "/etc/ssh /etc/passwd /etc/systemd /srv") }
		setup := s.readProcedure("setup.md", serverSetupHeading, "store1", "store1", "store1", "store1")
		s.runProcedure(setup, readFiles, nil)
		s.runProcedure(s.readProcedure("setup.md", "Create the remote", "workstation", "workstation"), s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		s.runProcedure(s.readProcedure("setup.md", "Cheaper logins for large fleets", "store1"), readFiles, nil)
		s.runProcedure(s.readProcedure("setup.md", "Sizing a pair for 3,000 labs", "store1"), readFiles, nil)

		s.runOn("store1", "echo '# the keys of the labs' >> /etc/ssh/bkv_authorized_keys")
		before := readFiles()
		if _, _, _ = s.pasteScript("store1", setup[0].script+setup[1].script); readFiles() != before {
			s.Error("a later repeat of the setup has changed the keys or the settings")
		}
		settings := s.runOn("store1", "sshd -T -C user=bkv -f /etc/ssh/bkv_sshd_config; cat /etc/systemd/system/{bkv-sshd.service,ssh.service.d/*} | grep -c ^LimitNOFILE=8192")
		for _, expected := range []string{"\nmaxstartups 4000:", "\nclientaliveinterval 20\n", "\n2\n"} {
			if !strings.Contains(settings, expected) {
				s.Errorf("the settings lack %q:\n%s", expected, settings)
			}
		}
		s.runOn("store1", `for config in sshd_config bkv_sshd_config; do
test "$(sshd -T -C user=bkv -f /etc/ssh/$config | grep -cx -e 'clientaliveinterval 20' -e 'clientalivecountmax 2')" = 2; done`)
		s.runOn("workstation", `sed -n 's/^store1/[store1]:2222/p' /mnt/known_hosts > port; cat port >> /mnt/known_hosts
bkv clone sftp://bkv@store1:2222/srv/bkv/results check --mirror "$STORE2"; bkv -C check get calibration/gains.csv`)
	})
}

func TestManualConfinesAnExistingServer(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startBareServer("store1")
		s.runOn("store1", `useradd --system --home-dir /srv/bkv --password '*' bkv; install -d -o bkv /srv/bkv /srv/bkv/.ssh
install -o bkv -m 600 id_ed25519.pub /srv/bkv/.ssh/authorized_keys`)
		s.runOn("workstation", `bkv remote init "$STORE1"; bkv clone "$STORE1" lab`)
		lab := &manualLab{sandbox: s.sandbox}
		lab.saveKey()
		confinement := s.readProcedure("setup.md", serverSetupHeading, "store1", "store1", "store1", "store1")[1]
		blocks := append(s.readProcedure("setup.md", "Confining an existing server", "store1"), confinement)
		s.runProcedure(blocks, func() string { return s.describeFiles("store1", "/etc/ssh /srv") }, nil)
		lab.saveKey()
		lab.expectKeys(2, "STORE1")
		s.runOn("workstation", "echo 'mkdir .ssh' | { ! sftp -b - bkv@store1; }")
	})
}

func TestManualReplacesAFailedServer(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		s.runOn("workstation", "rm -r operator")
		s.runOn("store2", `rm -r /srv/bkv/results/*`)
		blocks := s.readProcedure("backups.md", "Replace a failed server", "workstation", "workstation")
		s.runProcedure(blocks, s.describeRemote(`"$STORE1" "$STORE2"`), lab.tryToSaveKey)
		lab.saveKey()
		lab.expectKeys(lab.savedCount, "STORE1", "STORE2")
		if output := s.runOn("workstation", "bkv -C lab reflog 2>&1"); strings.Contains(output, "warning") {
			s.Errorf("the reflog reports a loss, although one server was intact:\n%s", output)
		}
	})
}

func TestManualBackupIsCompleteAndIsNeverOverwritten(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		blocks := s.readProcedure("backups.md", "Back up a server", "store1")
		readBackup := func() string { return s.describeFiles("store1", "backup") }
		s.runProcedure(blocks, readBackup, func() {
			s.runOn("store1", `test ! -e backup || { diff -r backup/store/packs "$DIRECTORY"/store-*/packs; test -s backup/store/feeds/witness-0; test -s /run/syncs; }`)
		})
		lab.saveKey()
		before := readBackup()
		s.runOn("store1", `truncate -s 0 "$DIRECTORY"/store-*/packs/*/*.data`)
		if _, _, err := s.pasteScript("store1", blocks[0].script, s.environment...); err == nil || before == "" || readBackup() != before {
			s.Errorf("the second backup has ended with %v, and has changed the first from\n%s\nto\n%s", err, before, readBackup())
		}
		s.runOn("store1", `mv backup earlier; mkdir "$DIRECTORY/store-0"`)
		if _, _, err := s.pasteScript("store1", blocks[0].script, s.environment...); err == nil || readBackup() != "" {
			s.Errorf("the backup of a server with two store directories has ended with %v, expected an error and no backup", err)
		}
	})
}

func TestManualBackupFailsWhileTheServerIsOutOfService(t *testing.T) {
	s := newSandbox(t)
	s.startPairWithLab()
	script := s.readProcedure("backups.md", "Back up a server", "store2")[0].script
	s.runOn("store2", `rm -r /srv/bkv/results/*`)
	s.runOn("workstation", "bkv -C operator repair origin --admit --start")
	if _, stderr, err := s.pasteScript("store2", script, s.environment...); err == nil || !strings.Contains(stderr, "out of service") {
		s.Errorf("the backup during the fill has ended with %v: %s", err, stderr)
	}
	s.runOn("store2", "test ! -e backup")
	s.runOn("store1", script)
	s.runOn("workstation", "bkv -C operator repair origin --quick")
	s.runOn("store2", script+"find backup/store/heads -type f | grep .")
}

func TestManualRestoresBothServers(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		for _, host := range []string{"store1", "store2"} {
			// A copy to another machine and back can change the owner.
			s.runOn(host, s.readProcedure("backups.md", "Back up a server", host)[0].script+"chown -R root backup")
		}
		lab.saveKey()
		s.runOn("store1", `rm /run/syncs; cp "$DIRECTORY"/store-*/heads/*/* record; mkdir outside; ln -s "$PWD/outside" "$DIRECTORY/.old"`)
		blocks := s.readProcedure("backups.md", "Restore a backup", "store2", "store2", "workstation")
		s.runOn("store2", blocks[0].script+blocks[1].script)
		blocks[0].host, blocks[1].host = "store1", "store1"
		s.runProcedure(blocks[:2], func() string { return s.describeFiles("store1", "/srv") }, func() {
			s.runOn("store1", `for store in "$DIRECTORY"/store-*; do test ! -e "$store" || diff -r "$store/heads" backup/store/heads || cmp "$store"/heads/*/* record; done`)
		})
		s.runProcedure(blocks[2:], s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		lab.expectKeys(1, "STORE1", "STORE2")
		lab.saveKey()
		lab.expectKeys(lab.savedCount, "STORE1", "STORE2")
		output := s.runOn("store1", `test -s /run/syncs; ls -A outside; stat -c %a "$DIRECTORY"; for path in "$DIRECTORY"/.old.*/store-*/heads/*/*; do ! cmp -s "$path" record || echo kept; done`)
		if expected := "700\nkept\n"; output != expected {
			s.Errorf("the files outside the directory, its mode and the earlier record are %q, expected %q", output, expected)
		}
	})
}

// A push follows the first restore, so the second one replaces other content.
func TestManualRestoresASingleServerTwiceAndKeepsEachEarlierContent(t *testing.T) {
	s := newSandbox(t)
	s.startServers("store1")
	s.runOn("workstation", `bkv remote init "$STORE1"; bkv clone "$STORE1" lab`)
	lab := &manualLab{sandbox: s}
	lab.saveKey()
	s.runOn("store1", s.readProcedure("backups.md", "Back up a server", "store1")[0].script+"chown -R root backup")
	for round := range 2 {
		lab.saveKey()
		s.runOn("workstation", `rm -rf operator; bkv clone "$STORE1" operator`)
		s.runOn("store1", fmt.Sprintf(`cp "$DIRECTORY"/store-*/heads/*/* record%d`, round))
		for _, block := range s.readProcedure("backups.md", "Restore a backup", "store1", "store1", "workstation") {
			s.runOn(block.host, block.script)
		}
		lab.expectKeys(lab.savedCount, "STORE1") // The operator's clone has restored what the backup lacks.
	}
	lab.saveKey()
	output := s.runOn("store1", `for record in record?; do for path in "$DIRECTORY"/.old.*/store-*/heads/*/*; do ! cmp -s "$path" $record || echo $record; done; done`)
	if expected := "record0\nrecord1\n"; output != expected {
		t.Errorf("the kept records are %q, expected %q", output, expected)
	}
}

func TestManualSeedsAServer(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		s.environment = append(s.environment, "SEED=/mnt/disk")
		s.runOn("store2", `rm -r /srv/bkv/results/*; mkdir "$SEED"`)
		blocks := s.readProcedure("backups.md", "Seed a server by rsync or a shipped disk", "store1", "store2", "workstation")
		s.runProcedure(blocks[:1], func() string { return s.describeFiles("store1", "/mnt/disk") }, lab.tryToSaveKey)
		s.runOn("workstation", lab.getSyncScript()+" || test $? = 5")
		s.runOn("store2", `mv "$SEED/format" "$SEED/.seed" "$DIRECTORY"; chown -R root "$DIRECTORY/.seed"`)
		s.runProcedure(blocks[1:2], func() string { return s.describeFiles("store2", "/srv") }, nil)
		s.runProcedure(blocks[2:], s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		if copies := strings.Fields(s.runOn("store2", `find "$DIRECTORY"/store-*/packs -name '*.*-*' ! -name '.*'`)); len(copies) != 1 {
			s.Errorf("the repair has written %q, expected only the push after the seeding", copies)
		}
		lab.saveKey()
		lab.expectKeys(lab.savedCount, "STORE2")
	})
}

func TestManualRebuildsBothServersFromTheOffsiteCopy(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		s.startServers("new1", "new2")
		s.environment = append(s.environment, "OFFSITE=/srv/offsite")
		s.runProcedure(s.readProcedure("backups.md", "Keep an offsite copy", "workstation"), s.describeRemote(`"$OFFSITE"`), lab.saveKey)
		copiedCount := lab.savedCount
		lab.saveKey()
		blocks := s.readProcedure("backups.md", "Rebuild both servers from the copy", "workstation", "workstation")
		s.runProcedure(blocks[:1], s.describeRemote(`"$NEW1" "$NEW2"`), nil)
		lab.expectKeys(copiedCount, "NEW1", "NEW2")
		lab.saveKey() // A rehearsal leaves the real servers in service.
		s.runOn("workstation", `bkv -C lab remote set-url origin "$NEW1" "$NEW2"; mkdir -p /data/runs; echo 1 > /data/runs/run.log`)
		lab.saveKey()
		lab.expectKeys(lab.savedCount, "NEW1", "NEW2")
		s.runProcedure(blocks[1:], s.describeRemote(`"$NEW1" "$NEW2"`), nil)
		s.runOn("workstation", "bkv -C lab fetch origin lab/17; bkv -C lab get lab/17/run.log --at origin/lab/17")
	})
}

func TestManualReturnsLostDataFromTheOffsiteCopy(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		s.environment = append(s.environment, "OFFSITE=/srv/offsite")
		for _, host := range []string{"store1", "store2"} {
			s.runOn(host, s.readProcedure("backups.md", "Back up a server", host)[0].script)
		}
		lab.saveKey()
		s.runOn("workstation", s.readProcedure("backups.md", "Keep an offsite copy", "workstation")[0].script+"bkv -C operator fetch")
		for _, block := range s.readProcedure("backups.md", "Restore a backup", "", "", "")[:2] {
			s.runOn("store1", block.script)
			s.runOn("store2", block.script)
		}
		s.runOn("workstation", "bkv -C operator repair origin --admit || test $? = 8")
		s.runProcedure(s.readProcedure("backups.md", "Return lost data from the copy", "workstation"), s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		lab.expectKeys(lab.savedCount, "STORE1", "STORE2")
		lab.saveKey()
	})
}

func TestManualMovesToNewServers(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		s.startServers("new1", "new2")
		blocks := s.readProcedure("backups.md", "Move to new servers", "workstation", "workstation", "workstation")
		s.runProcedure(blocks, s.describeRemote(`"$NEW1" "$NEW2"`), lab.tryToSaveKey)
		if _, stderr, err := s.pasteScript("workstation", lab.getSyncScript()); err == nil || !strings.Contains(stderr, "set-url") {
			s.Errorf("a sync with the old servers has ended with %v: %s", err, stderr)
		}
		lab.expectKeys(lab.savedCount, "NEW1", "NEW2")
		s.runOn("workstation", strings.ReplaceAll(blocks[2].script, "operator", "lab"))
		lab.saveKey()
		lab.expectKeys(lab.savedCount, "NEW1", "NEW2")
	})
}

func TestManualProtectsSavedDataFromALabsKey(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		lab := s.startPairWithLab()
		blocks := s.readProcedure("backups.md", "Protect saved data from a stolen key", "store1")
		s.runOn("workstation", "echo 'mkdir /results/store-0' | sftp -b - bkv@store1; bkv -C lab remote status 2>&1 | grep -F '\"store-0\"'")
		if _, _, err := s.pasteScript("store1", blocks[0].script); err == nil {
			s.Error("the protection has accepted a second store directory")
		}
		s.runOn("store1", "rmdir /srv/bkv/results/store-0")
		readAttributes := func() string { return s.runOn("store1", "lsattr -Ra /srv/bkv/results; cat /etc/cron.d/* || true") }
		s.runProcedure(blocks, readAttributes, lab.saveKey)
		store := strings.TrimSpace(s.runOn("store1", "echo /srv/bkv/results/store-*"))
		sendRequests := func(requests string) {
			s.runOn("workstation", "sftp -b - bkv@store1 <<'END'\n"+requests+"END")
		}
		sendRequests("-mkdir /results/store-0\n-rename " + store + " /results/moved\n")
		s.runOn("workstation", `rm -r lab; bkv clone "$STORE1" lab --mirror "$STORE2"; bkv -C lab tag first; bkv -C lab push --tags; touch empty`)
		lab.saveKey()
		s.runOn("store1", `env -i PATH=/usr/bin:/bin sh -c "$(cut -d ' ' -f 7- /etc/cron.d/bkv-append-only)"`)

		paths := fmt.Sprintf("%[1]s/state %[1]s/heads %[1]s/tags %[1]s/feeds %[1]s/packs/*/*.data /srv/bkv/results/format", store)
		before := s.describeFiles("store1", paths)
		sendRequests(s.runOn("store1", "find "+paths+` -printf '-rename %p %p.moved\n' -type f -printf '-put empty %p\n-rm %p\n'`))
		if after := s.describeFiles("store1", paths); after != before || strings.Count(before, ".data ") < 2 {
			s.Errorf("the key has changed the files from\n%s\nto\n%s", before, after)
		}
		lab.saveKey()
		s.runOn("workstation", "bkv -C operator maintain; bkv -C operator repair; bkv -C operator verify origin")
		s.runProcedure(s.readProcedure("backups.md", "Lift the protection", "store1"), readAttributes, nil)
		lab.expectKeys(lab.savedCount, "STORE1")
		s.runOn("store1", "test ! -e /etc/cron.d/bkv-append-only; rm -r /srv/bkv/results")
	})
}

func TestKnownIssueNewPackIsUnprotectedUntilTheNextRunOfTheJob(t *testing.T) {
	s := newSandbox(t)
	s.startServers("store1")
	s.runOn("workstation", `bkv remote init "$STORE1"; bkv clone "$STORE1" lab`)
	s.runOn("store1", s.readProcedure("backups.md", "Protect saved data from a stolen key", "store1")[0].script)
	(&manualLab{sandbox: s}).saveKey()
	s.runOn("workstation", "echo '-rm /results/store-*/packs/*/*.data' | sftp -b - bkv@store1")
	var failure error
	if s.runOn("store1", "find /srv/bkv/results -name '*.data'") == "" {
		failure = errors.New("the key has deleted a saved pack")
	}
	knownissue.ExpectFailure(t, "N43", "has deleted", failure)
}

// startOldPair gives store1 and store2 the remote in the archive testdata/name, and the workstation an empty repository with it.
func (s *sandbox) startOldPair(name string) {
	s.Helper()
	s.startServers("store1", "store2")
	archive, err := zip.OpenReader("../../testdata/" + name)
	transporttest.MustSucceed(s.T, err)
	transporttest.MustSucceed(s.T, errors.Join(os.CopyFS(s.directory+"/fixture", archive), archive.Close()))
	for index, host := range []string{"store1", "store2"} {
		s.runOn(host, fmt.Sprintf(`cp -R /mnt/fixture/server-%d/. "$DIRECTORY"; chown -R bkv "$DIRECTORY"`, index))
	}
	s.runOn("workstation", `bkv init; bkv remote add origin "$STORE1" "$STORE2"`)
}

func TestManualUpgradesAPair(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startOldPair("format-2.zip")
		s.runProcedure(slices.Concat(
			s.readProcedure("upgrading.md", "2. Copy the data", "workstation"),
			s.readProcedure("upgrading.md", "3. Switch", "workstation"),
			s.readProcedure("upgrading.md", "4. Free the old files", "workstation"),
		), s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		s.runOn("workstation", `bkv verify origin; bkv clone "$STORE1" /tmp/check --mirror "$STORE2"; bkv -C /tmp/check ls | grep .`)
	})
}

func TestManualUpgradesARestoredBackupAndRefusesTheLostDates(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startOldPair("format-2.zip")
		s.runOn("workstation", `bkv remote upgrade; bkv clone "$STORE1" /tmp/lab --mirror "$STORE2"; cd /tmp/lab; bkv put new 1; bkv commit -m new; bkv push
date -u +%FT%TZ > /tmp/date; sleep 1
bkv remote upgrade --rolled-back 2>&1 | grep -F 'bkv repair --rolled-back'`)
		for index, host := range []string{"store1", "store2"} {
			s.runOn(host, fmt.Sprintf(`rm -r "${DIRECTORY:?}"/*; cp -a /mnt/fixture/server-%d/. "$DIRECTORY"; chown -R bkv "$DIRECTORY"`, index))
		}
		s.runProcedure(s.readProcedure("upgrading.md", "Restoring a backup of an earlier format", "workstation"), s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		s.runOn("workstation", `bkv clone "$STORE1" /tmp/check --mirror "$STORE2"; bkv -C /tmp/check ls --at "origin/main@{$(cat /tmp/date)}" 2>&1 | grep -F 'have lost'
bkv -C /tmp/lab sync; bkv -C /tmp/check pull; bkv -C /tmp/check get new; bkv verify origin`)
	})
}

func TestManualUpgradesAPairOfRelease05(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startOldPair("format-3.zip")
		s.runOn("workstation", "bkv remote status 2>&1 | grep 'remote upgrade'")
		s.runProcedure(s.readProcedure("upgrading.md", "From release 0.5", "workstation"), s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		s.runOn("workstation", "bkv verify origin; bkv remote status 2>&1 | { ! grep 'remote upgrade'; }")
	})
}

func TestRolledBackFlagChangesNoRemoteOfRelease05(t *testing.T) {
	s := newSandbox(t)
	s.startOldPair("format-3.zip")
	s.runOn("workstation", "bkv remote upgrade --rolled-back && exit 1 || test $? = 2\nbkv remote status 2>&1 | grep 'remote upgrade'")
}

func TestManualUpgradesOneServerOfAPair(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startOldPair("format-2.zip")
		s.runOn("store2", `rm -r /srv/bkv/results/*`)
		s.environment = append(s.environment, "SURVIVOR=sftp://bkv@store1/srv/bkv/results")
		s.runProcedure(s.readProcedure("upgrading.md", "With one server of a pair", "workstation"), s.describeRemote(`"$STORE1" "$STORE2"`), nil)
		s.runOn("workstation", `bkv repair --admit; bkv verify origin; bkv clone --allow-partial "$STORE2" /tmp/check; bkv -C /tmp/check ls | grep .`)
	})
}

func TestManualMonitoringKeepsTheLastMetricsIfBkvWritesNone(t *testing.T) {
	runInEachMode(t, func(s *manualScenario) {
		s.startServers("store1")
		s.environment = append(s.environment, "TEXTFILES=/var/textfiles")
		s.runOn("workstation", `bkv remote init "$STORE1"; mkdir -p /var/lib/bkv "$TEXTFILES"; mount -t tmpfs -o size=64k tmpfs "$TEXTFILES"; bkv clone "$STORE1" /var/lib/bkv/lab`)
		var blocks []manualBlock
		for _, line := range regexp.MustCompile(`(?m)^    (bkv -C /var/lib/bkv/lab (status --json \||metrics) .*\n)`).FindAllStringSubmatch(s.readPage("docs/unattended.md"), -1) {
			blocks = append(blocks, manualBlock{"workstation", line[1]})
		}
		readMetrics := func() string { return s.runOn("workstation", `grep -o ^bkv_[a-z_]* "$TEXTFILES/bkv.prom" || true`) }
		s.runProcedure(blocks, readMetrics, nil)
		expected := readMetrics()
		for _, fault := range []string{"PATH=/usr/bin:/bin\n", `cat /dev/urandom > "$TEXTFILES/filler"` + "\n"} {
			_, _, _ = s.pasteScript("workstation", fault+blocks[len(blocks)-1].script, s.environment...)
			if actual := readMetrics(); actual != expected || !strings.Contains(actual, "bkv_metrics_timestamp_seconds") {
				s.Errorf("after %q the metrics are %q, expected %q", fault, actual, expected)
			}
		}
	})
}
