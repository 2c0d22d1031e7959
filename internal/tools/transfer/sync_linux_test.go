package transfer

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// runWithFailingSystemCall runs test in a child process in which the system call with number returns EIO.
func runWithFailingSystemCall(t *testing.T, number uint32, test func()) {
	const childVariable = "STRIPESEAL_TEST_FAILING_SYSTEM_CALL"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Fatalf("install the seccomp filter: %v", errno)
	}
	test()
}

func TestExportCallsSyncfs(t *testing.T) {
	runWithFailingSystemCall(t, unix.SYS_SYNCFS, func() {
		_, err := Export(t.Context(), newMemoryStore(map[string]string{"a": "1"}), Location{Bucket: "bucket"}, t.TempDir(), recordFailures(nil))
		if !errors.Is(err, unix.EIO) {
			t.Errorf("the error is %v, expected that of syncfs", err)
		}
	})
}

func TestExportKeepsAFileUntilItsReplacementIsSynced(t *testing.T) {
	runWithFailingSystemCall(t, unix.SYS_FSYNC, func() {
		directory := t.TempDir()
		for expectedFailureCount, content := range []string{"old", "new"} {
			summary, err := Export(t.Context(), newMemoryStore(map[string]string{"a": content}), Location{Bucket: "bucket"}, directory, recordFailures(map[string]string{}))
			if err != nil || int(summary.FailureCount) != expectedFailureCount {
				t.Errorf("the export of %q has %d failures and the error %v, expected %d and none", content, summary.FailureCount, err, expectedFailureCount)
			}
		}
		checkTree(t, directory, map[string]string{"a": "old"})
	})
}
