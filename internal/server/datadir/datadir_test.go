package datadir

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

type testTuning struct {
	BatchCount int `toml:"batch_count"`
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), ConfigFile)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestReadConfigAcceptsSizesAndEncodings(t *testing.T) {
	for content, expected := range map[string]Size{
		`capacity = "2TB"`:                       2e12,
		`capacity = "2 TiB"`:                     2 << 40,
		`capacity = " 1.5 gb "`:                  1.5e9,
		`capacity = 1048576`:                     MinCapacity,
		"\ufeff# note\r\n\r\ncapacity='2TB'\r\n": 2e12,
		"\xff\xfe" + strings.Join(strings.Split("capacity='2TB'", ""), "\x00") + "\x00": 2e12,
	} {
		if config, _, err := ReadConfig[testTuning](writeFile(t, content)); err != nil || config.Capacity != expected {
			t.Errorf("ReadConfig(%q) has capacity %d and error %v, expected %d", content, config.Capacity, err, expected)
		}
	}
}

func TestReadConfigNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		``:                      "capacity is 0 B",
		`capacity = 1048575`:    "expected at least 1.0 MiB",
		`capacity = "1,5 TB"`:   "ambiguous",
		`capacity = "40Mb"`:     "may mean bits",
		`capacity = "-2TB"`:     `size "-2TB" is not valid`,
		`capacity = "9 EiB"`:    "below 8 EiB",
		"\ncapacity = 2TB":      "line 2",
		`capacty = "2TB"`:       `line 1: unknown key "capacty"`,
		"[tuning]\nbatches = 1": `line 2: unknown key "tuning.batches"`,
		"capacity = '2TB'\n[peers]\nlisten = ['0.0.0.0:7420']": "peers.listen: expected a multiaddress",
		"capacity = '2TB'\n[gateway]\nlisten = ':7480'":        "gateway.token must be set",
		"capacity = '2TB'\n[debug]\npprof_listen = ':6060'":    "expected a loopback host",
	} {
		if _, _, err := ReadConfig[testTuning](writeFile(t, content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadConfig(%q) returned %v, expected an error with %q", content, err, expected)
		}
	}
}

func TestFormatRoundTrips(t *testing.T) {
	expected := Config{
		Capacity: 2<<40 + 1, LogLevel: slog.LevelDebug, PruneLogRetentionDays: 400,
		Peers:   PeersConfig{Listen: []string{"/ip4/127.0.0.1/tcp/1"}, Advertise: []string{}, Bootstrap: []string{"a", "b"}, UploadLimit: 5e6, MaxConnections: 9},
		Gateway: GatewayConfig{Listen: "[::]:2", Token: "\"\n[debug]\\<", TrustLocalUsers: true},
		Debug:   DebugConfig{PprofListen: "localhost:3", PartitionFile: "../partition.json"},
	}
	content, err := expected.Format("batch_count = 3")
	if err != nil {
		t.Fatal(err)
	}
	if actual, tuning, err := ReadConfig[testTuning](writeFile(t, string(content))); err != nil || !reflect.DeepEqual(actual, expected) || tuning.BatchCount != 3 {
		t.Errorf("ReadConfig = %+v, %+v, %v, expected %+v and a batch count of 3", actual, tuning, err, expected)
	}
}

func createDirectory(t *testing.T, key identity.PrivateKey) *Directory {
	path, config := t.TempDir(), NewConfig()
	config.Capacity = MinCapacity
	if err := Create(path, removeBootMarkerAtEnd(t, key), config, ""); err != nil {
		t.Fatal(err)
	}
	directory, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestOpenRefusesUnusableDirectories(t *testing.T) {
	requireError := func(path string, expected error) {
		t.Helper()
		if _, err := Open(path); !errors.Is(err, expected) {
			t.Errorf("Open returned %v, expected %v", err, expected)
		}
	}
	emptyPath := t.TempDir()
	requireError(emptyPath, ErrNotInitialized)
	requireError(filepath.Join(emptyPath, "absent"), ErrNotInitialized)
	if entries, _ := os.ReadDir(emptyPath); len(entries) != 0 {
		t.Errorf("Open created %v in an empty directory", entries)
	}
	directory := createDirectory(t, identity.GenerateKey())
	requireError(directory.path, ErrInUse)
	if err := errors.Join(directory.Close(), os.WriteFile(directory.GetPath(VersionFile), []byte("2\r\n"), 0o644)); err != nil {
		t.Fatal(err)
	}
	requireError(directory.path, ErrNewerFormat)
}

func TestLoadCredentialsKeepsTheInstalledNetwork(t *testing.T) {
	key := identity.GenerateKey()
	directory := createDirectory(t, key)
	defer directory.Close()
	writeAdmission := func() (networkPath, certificatePath string) {
		authority := identity.GenerateKey()
		networkPath, certificatePath = writeFile(t, ""), writeFile(t, "")
		if err := errors.Join(
			textfile.WriteJSON(networkPath, identity.Network{Version: 1, Authority: authority.Public(), Hour: identity.Duration(time.Hour)}, 0o644),
			textfile.WriteJSON(certificatePath, identity.IssueCertificate(authority, key.Public(), placement.Position{1}), 0o644)); err != nil {
			t.Fatal(err)
		}
		return networkPath, certificatePath
	}
	networkPath, certificatePath := writeAdmission()
	otherNetworkPath, otherCertificatePath := writeAdmission()
	if _, err := directory.LoadCredentials(networkPath, otherCertificatePath); !errors.Is(err, identity.ErrForeignCertificate) {
		t.Errorf("a certificate of another network returned %v, expected %v", err, identity.ErrForeignCertificate)
	}
	expected, err := directory.LoadCredentials(networkPath, certificatePath)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := directory.LoadCredentials(otherNetworkPath, otherCertificatePath); err == nil {
		t.Error("moving to another network succeeded, expected an error")
	}
	if actual, err := directory.LoadCredentials("", ""); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("installed certificate is %+v with error %v, expected %+v", actual.Certificate, err, expected.Certificate)
	}
}
