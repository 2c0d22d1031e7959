package node

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"stripeseal/internal/testing/syscallfault"
	"stripeseal/internal/transport/authority"
)

func TestKeysAndConfigurationsAreSynced(t *testing.T) {
	syscallfault.Run(t, unix.SYS_FSYNC, unix.EIO, func() {
		path := filepath.Join(t.TempDir(), "node")
		_, createError := authority.Create(t.TempDir(), authority.Cluster{})
		for name, err := range map[string]error{
			"authority.Create": createError,
			"KeyPair.Save":     authority.KeyPair{}.Save(path+".crt", path+".key"),
			"FileConfig.Save":  GetDefaultConfig().Save(path + ".toml"),
		} {
			if !errors.Is(err, unix.EIO) {
				t.Errorf("%s returned %v, expected the error of the sync", name, err)
			}
		}
	})
}
