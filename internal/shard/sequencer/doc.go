// Package sequencer orders the operations of one term. It fences and deduplicates writes, and merges
// operations into log entries.
package sequencer
