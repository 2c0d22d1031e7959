package shard_test

import (
	"bytes"
	"errors"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestGatewayServesHotTilesOnlyWhileTheyAreCurrent(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		const key = "slide/12/0_0.jpeg"
		gateway := m.Machines[4].Node.Client
		readThrice := func() (contents [][]byte) {
			for range 3 {
				data, _, err := gateway.Get(background, simcluster.Bucket, key)
				if !bytes.Equal(data, m.tiles[key]) || errors.Is(err, client.ErrNotFound) != (m.tiles[key] == nil) {
					m.Fatalf("a read returned %d bytes and %v, expected the current %d bytes", len(data), err, len(m.tiles[key]))
				}
				contents = append(contents, data)
			}
			return contents
		}
		for range 3 {
			m.put(m.newTile(key, 5000))
			readThrice()
			contents := readThrice()
			if &contents[1][0] != &contents[2][0] {
				m.Fatalf("the gateway has no copy of a tile that it has read six times")
			}
			// A damaged copy is read again from the leader.
			contents[2][0] ^= 1
			readThrice()
		}
		m.deleteKeys([]string{key})
		readThrice()
	})
}
