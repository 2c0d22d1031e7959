// Package catalog keeps the catalog records of the localities that a leader writes.
package catalog
