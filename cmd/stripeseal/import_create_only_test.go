package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/tools/command"
)

func TestCreateOnlyImportContinuesAfterAConflict(t *testing.T) {
	cluster, admin := startImportCluster(t, t.TempDir())
	directory, sizes := t.TempDir(), map[string]int{"small": 1, "large": admin.GetMaxTileSize() + 1, "new": 1}
	requireNoError(t, admin.CreateBucket(t.Context(), "scans"))
	for name, size := range sizes {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), make([]byte, size), 0o600))
	}
	requireSuccess(t, "import", "--dir", cluster.Options.Directory, directory, "source")
	scanner := createCredential(t, cluster, "--verbs", "read,list,create,admin")
	t.Setenv(sourceAccessKeyVariable, cluster.AccessKey)
	t.Setenv(sourceSecretKeyVariable, cluster.SecretKey)
	t.Setenv(command.AccessKeyVariable, scanner.AccessKey)
	t.Setenv(command.SecretKeyVariable, scanner.SecretKey)
	for prefix, source := range map[string][]string{
		"files/":   {directory},
		"objects/": {"--source-endpoint", cluster.Nodes[0].S3Endpoint, "--overwrite-newer", "s3://source"},
	} {
		for _, name := range []string{"small", "large"} {
			_, err := admin.Put(t.Context(), "scans", client.Tile{Key: prefix + name, Data: []byte("first scan")})
			requireNoError(t, err)
		}
		arguments := slices.Concat([]string{"import", "--address", scanner.Addresses[0]},
			source, []string{"scans/" + prefix})
		output := runDataCommand(t, 1, arguments...)
		if strings.Count(output, "may only create keys") != 2 {
			t.Errorf("expected both conflicts of %s in the output:\n%s", prefix, output)
		}
		_, err := admin.Head(t.Context(), "scans", prefix+"new")
		requireNoError(t, err)
	}
}
