package node

import (
	"os"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/segment"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

func getHotSize(cacheSize int64) int64 {
	if os.Getenv("READ_PATH") == "copies" {
		return cacheSize / hotTileDivisor
	}
	return 0
}

func (n *Node) wrapStripes(store stripe.Store) stripe.Store {
	if os.Getenv("READ_PATH") == "fetch" {
		n.Client.Fetch = func(accessKey string, key tile.RoutingKey, location []byte, info *tile.Info) ([]byte, error) {
			reader := wire.NewReader(location)
			reads := []stripe.TileRead{{Key: key, Offset: int(reader.Uvarint()), Layout: segment.ReadLayout(reader), Size: info.Size, Checksum: info.Checksum}}
			store.ReadTiles(stripe.NewReader(accessKey, clustermap.ReadClassAuto), reads)
			return reads[0].Data, reads[0].Err
		}
	}
	return store
}
