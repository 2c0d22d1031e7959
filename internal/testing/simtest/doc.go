// Package simtest tests whole clusters in the seeded simulation. It has only tests; see
// docs/internals/testing.md for how to run them.
//
// Every test records what clients send and receive, and checks the record with package history.
// After its faults it requires full redundancy without an operator step, exact live bytes, no
// leaked chunk or payload, and every tile readable after the loss of two more machines.
package simtest
