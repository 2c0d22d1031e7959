// Package state is the replicated state of a shard and the operations that change it. Only Machine.Load and
// Machine.Apply write it; requests and jobs get a View. The package makes no call to another node.
package state
