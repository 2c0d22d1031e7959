//go:build unix

package sourcefile

import "syscall"

// O_NONBLOCK saves os.OpenFile's fcntl calls, and prevents blocking on a file that became a FIFO.
const openFlags = syscall.O_NOFOLLOW | syscall.O_NONBLOCK
