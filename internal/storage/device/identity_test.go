package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestFileIdentityChangesWithACopyButNotWithARename(t *testing.T) {
	root := t.TempDir()
	original, renamed, copied := filepath.Join(root, "original"), filepath.Join(root, "renamed"), filepath.Join(root, "copied")
	require := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	readIdentity := func(path string) string {
		directory, err := OpenDirectory(path, Options{})
		require(err)
		file, err := directory.Open("file")
		require(err)
		identity, err := GetFileIdentity(file)
		require(errors.Join(err, file.Close()))
		return identity
	}
	require(errors.Join(os.Mkdir(original, 0o700), os.WriteFile(filepath.Join(original, "file"), make([]byte, BlockSize), 0o600)))
	expected := readIdentity(original)
	require(errors.Join(os.Rename(original, renamed), os.CopyFS(copied, os.DirFS(renamed))))
	if afterRename, ofCopy := readIdentity(renamed), readIdentity(copied); afterRename != expected || ofCopy == expected {
		t.Errorf("the identity %q is %q after a rename, and %q for a copy", expected, afterRename, ofCopy)
	}
}
