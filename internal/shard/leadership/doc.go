// Package leadership is one term of a shard's leader: what its requests and its jobs both use.
package leadership
