package router

import "stripeseal/internal/cluster/clustermap"

// GetMap returns the map by which requests are routed.
func (r *Router) GetMap() *clustermap.Map { return r.maps.GetMap() }
