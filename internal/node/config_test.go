package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

const testSecret = "0123456789abcdef"

// copyExampleConfig returns the path of the example with testSecret in place of its placeholder.
func copyExampleConfig(t *testing.T) string {
	content, err := os.ReadFile("../../docs/node.example.toml")
	path := filepath.Join(t.TempDir(), "example.toml")
	content = bytes.ReplaceAll(content, []byte(exampleSecret), []byte(testSecret))
	if err := errors.Join(err, os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestExampleConfigIsValidAndDocumentsEveryKey(t *testing.T) {
	example, err := LoadConfig(copyExampleConfig(t))
	if err != nil {
		t.Fatal(err)
	}
	if endpoint := example.getLocation().S3Endpoint; endpoint != "https://10.0.0.1:7401" {
		t.Errorf("S3 endpoint is %s", endpoint)
	}
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := example.Save(path); err != nil {
		t.Fatal(err)
	}
	if saved, err := LoadConfig(path); err != nil || !reflect.DeepEqual(saved, example) {
		t.Errorf("the saved configuration loads as %+v with error %v", saved, err)
	}
	content, _ := os.ReadFile(copyExampleConfig(t))
	for _, table := range []any{FileConfig{}, DiskFileConfig{}, TLSFiles{}} {
		for field := range reflect.TypeOf(table).Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if !regexp.MustCompile(`(?m)^(# )?\[*` + key + `( =|\])`).Match(content) {
				t.Errorf("the example lacks the key %s", key)
			}
		}
	}
}

func TestInvalidConfigNamesTheKey(t *testing.T) {
	content, err := os.ReadFile(copyExampleConfig(t))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ original, replacement, expected string }{
		{"rack =", "rak =", "unknown key rak"},
		{"may_format", "may_fromat", "unknown key capacity_disk.may_fromat"},
		{testSecret, "short", "node_secret"},
		{testSecret, exampleSecret, "must not be the example's"},
		{`# s3_domains = ["`, `s3_domains = ["*.`, "s3_domains"},
		{`# s3_domains = ["`, `s3_domains = [".`, "s3_domains"},
		{`# s3_domains = ["`, `s3_domains = ["https://`, "s3_domains"},
		{`# s3_domains = ["`, `s3_domains = ["example.com:7401", "`, "s3_domains"},
		{`# s3_domains = ["`, `s3_domains = ["", "`, "s3_domains"},
		{`# heap_headroom = "256MiB"`, "heap_headroom = 256", "heap_headroom of 256 B"},
		{`# shutdown_delay = "5s"`, `shutdown_delay = "5m"`, "shutdown_delay of 5m0s"},
		{`address = "10.0.0.1:7400"`, `address = "0.0.0.0:7400"`, "other nodes can reach"},
		{"10.0.0.2:7400", "10.0.0.2", `seed "10.0.0.2"`},
		{`# pprof_address = "127.0.0.1`, `pprof_address = "10.0.0.1`, "loopback"},
		{`# journal_size = "2GiB"`, `journal_size = "4KiB"`, "journal_size"},
		{`# journal_size = "2GiB"`, `memtable_size = "2GiB"`, "memtable_size"},
		{"# split_tile_count = 16777216", "split_tile_count = 5", "split_tile_count 5"},
		{"ca_file =", "# ca_file =", "[tls] requires"},
		{`"16TB"`, `"1,5TB"`, "is not a size"},
		{`"16TB"`, `"large"`, "is not a size"},
		{`"16TB"`, "16", "capacity_disk.size of 16 B"},
		{`# ssd_endurance = "876TB"`, "ssd_endurance = 876", "ssd_endurance of 876 B"},
		{`# shutdown_delay = "5s"`, "shutdown_delay = 5", "with a unit"},
		{"0.0.0.0:7401", "0.0.0.0:7400", "a port of its own"},
		{"/mnt/disk-0", "/var/lib/stripeseal/state", "must be outside"},
	} {
		path := filepath.Join(t.TempDir(), "node.toml")
		if err := os.WriteFile(path, []byte(strings.Replace(string(content), test.original, test.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadConfig(path); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s gave %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestConfigFromWindowsHasTheSameValues(t *testing.T) {
	content, _ := os.ReadFile(copyExampleConfig(t))
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	expected, _ := LoadConfig(copyExampleConfig(t))
	if loaded, err := LoadConfig(path); err != nil || !reflect.DeepEqual(loaded, expected) {
		t.Errorf("a byte order mark and CRLF gave %+v with error %v", loaded, err)
	}
}

func TestPlaintextOffLoopbackNeedsTheTestSetting(t *testing.T) {
	local, err := LoadConfig(copyExampleConfig(t))
	local.TLS, local.Address, local.S3Address, local.Seeds = TLSFiles{}, "127.0.0.2:7400", "[::1]:7401", []string{"localhost:7400"}
	if err != nil || local.Validate() != nil {
		t.Fatalf("errors on loopback: %v, %v", err, local.Validate())
	}
	for key, expose := range map[string]func(*FileConfig){
		"address":        func(config *FileConfig) { config.Address = "store.example:7400" },
		"listen_address": func(config *FileConfig) { config.ListenAddress = ":7400" },
		"s3_address":     func(config *FileConfig) { config.S3Address = "0.0.0.0:7401" },
		"pprof_address":  func(config *FileConfig) { config.PprofAddress = "10.0.0.1:7402" },
		"seeds":          func(config *FileConfig) { config.Seeds = []string{"10.0.0.1:7400"} },
	} {
		config := local
		expose(&config)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "insecure_test_network") {
			t.Errorf("%s off loopback gave %v", key, err)
		}
		if config.IsInsecureTestNetwork = true; config.Validate() != nil {
			t.Errorf("%s on a test network gave %v", key, config.Validate())
		}
	}
}

func TestLockedDirectorySetsAsideABoundedNumberOfStates(t *testing.T) {
	path := t.TempDir()
	directory, err := lockDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	defer directory.file.Close()
	if _, err := lockDirectory(path); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second lock gave %v", err)
	}
	stateFile, otherFile := filepath.Join(path, stateDirectoryName, "identity"), filepath.Join(path, "chunks")
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	for _, err := range []error{directory.prepareState(), os.WriteFile(stateFile, nil, 0o600), os.WriteFile(otherFile, nil, 0o600), directory.prepareState()} {
		if err != nil || !exists(stateFile) {
			t.Fatalf("a start without a request failed or removed the state: %v", err)
		}
	}
	for count := 1; count <= maxSetAsideCount+1; count++ {
		err := errors.Join(os.WriteFile(stateFile, nil, 0o600), directory.requestSetAside(), directory.prepareState())
		paths, _ := directory.List()
		if count > maxSetAsideCount {
			if err == nil || !strings.Contains(err.Error(), "replace the SSD") || !exists(stateFile) {
				t.Fatalf("past the limit the error is %v, expected a refusal that keeps the state", err)
			}
		} else if err != nil || exists(stateFile) || len(paths) != count || !exists(filepath.Join(paths[count-1], "identity")) {
			t.Fatalf("the error is %v and the set-aside states are %v, expected %d", err, paths, count)
		}
	}
	err = errors.Join(directory.Remove(directory.getPath(setAsidePrefix+"2")), directory.prepareState())
	if err != nil || exists(stateFile) || !exists(otherFile) {
		t.Fatalf("a start after a removal failed or moved the wrong files: %v", err)
	}
}
