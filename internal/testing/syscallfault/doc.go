// Package syscallfault makes a system call fail in a test. It needs Linux.
package syscallfault
