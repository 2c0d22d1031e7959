package rpc

// This file is the table of all methods. The flags are part of a method's value. A new method takes the next
// free number of its block, and the value of a released method is never reused. The numbers 34, 35, 72 and 119
// are retired. A public method also needs a Policy.

// Calls of clients to a shard leader: 1 to 15, 141 and 200 to 219. The messages are in package protocol.
const (
	MethodWrite            = 1 | Public        // WriteRequest -> WriteResponse
	MethodWriteDirect      = 2 | Public | Bulk // as MethodWrite; full stripes skip the journal
	MethodRead             = 3 | Public        // ReadRequest -> ReadResponse
	MethodScan             = 4 | Public        // ScanRequest -> ScanResponse
	MethodScanCatalog      = 5 | Public        // CatalogRequest -> CatalogResponse
	MethodDeletePrefix     = 6 | Public        // DeletePrefixRequest -> DeletePrefixResponse
	MethodPurge            = 7 | Public        // PurgeRequest -> PurgeResponse
	MethodFenceBucket      = 8 | Public        // FenceBucketRequest -> nothing
	MethodFindDirectory    = 9 | Public        // CatalogRequest -> CatalogResponse, with the prefix if it is known
	MethodDeleteLocalities = 13 | Public       // DeleteLocalitiesRequest -> DeleteLocalitiesResponse
	// MethodRelay carries another method, as a varint after the shard's ID, and then its request. A
	// follower passes it on to its leader, and names that leader in the response's Header.
	MethodRelay     = 14 | Public
	MethodRelayBulk = 15 | Public | Bulk
	// MethodFenceLegalHolds takes a FenceBucketRequest, and has no response. It returns once the shard has
	// applied every write that it will ever accept under the holds from before MapVersion.
	MethodFenceLegalHolds = 141 | Public
	MethodFencePrefix     = 200 | Public // FencePrefixRequest -> nothing

	MethodReadChanges    = 210 | Public // ReadChangesRequest -> ReadChangesResponse
	MethodDescribeSlides = 211 | Public // DescribeSlidesRequest -> DescribeSlidesResponse
	MethodRestore        = 212 | Public // RestoreRequest -> RestoreResponse
	MethodListRetained   = 213 | Public // SelectionSlice -> RetainedResponse
	MethodFindManifest   = 214 | Public // ManifestRequest -> ManifestResponse
	MethodCheckPurge     = 215 | Public // PurgeRequest -> an empty PurgeResponse, or the denial that MethodPurge would get; level 4
)

// Calls of clients about the cluster map: 16 to 31. They are JSON. Any node forwards them to the control group.
const (
	MethodGetMap         = 16 | Public // GetMapRequest -> MapResponse
	MethodChangeBucket   = 17 | Public // BucketRequest -> MapResponse
	MethodListLegalHolds = 18 | Public // ListLegalHoldsRequest -> MapResponse
	MethodUpdateFollower = 25 | Public // FollowerRequest -> MapResponse
)

// Package replication: 32 to 63.
const (
	MethodRaftBatch    = Method(32)
	MethodRaftSnapshot = 33 | Bulk
	MethodQueryHolder  = Method(36)
	MethodCheckRemoval = Method(37)
	MethodEraseJournal = Method(38)
	MethodReadParts    = Method(44)
	MethodStoreParts   = 45 | Bulk
	MethodQueryTail    = Method(46)
)

// Package chunkstore: 64 to 93, and 95.
const (
	MethodWriteChunk         = 64 | Bulk  // ID, cause, checksum, data -> epoch, node
	MethodReadChunk          = Method(65) // ID, priority, cause, offset, length, flow unless 0 -> data
	MethodReadChunkBulk      = 66 | Bulk  // as MethodReadChunk
	MethodReadChunkVerified  = 67 | Bulk  // ID, priority, cause -> data
	MethodFreeChunks         = Method(68) // count, IDs, the sender's incarnation, the recipient or 0 -> node
	MethodFindMissingChunks  = Method(69) // count, IDs -> epoch, count, indexes, node
	MethodEraseChunks        = Method(70) // shard -> node
	MethodAbandonChunks      = Method(71) // as MethodFreeChunks
	MethodWriteChunkThrough  = 73 | Bulk  // as MethodWriteChunk
	MethodWriteChunkReserved = 74 | Bulk  // as MethodWriteChunk
	MethodCancelChunkRead    = Method(75) // one-way: as MethodReadChunk
	MethodGetChunkDigest     = Method(80) // shard -> epoch, digest, node
	// MethodRelayChunkRead reads or writes a chunk for a node that cannot reach its holder. The request is the
	// holder's address, the method, and that method's request. The response is the holder's.
	MethodRelayChunkRead = 95 | Bulk
)

// Package ratelimit.
const (
	// MethodTakeReadTokens takes the request's version, the access key and the tile count. Its response is
	// the delay in nanoseconds, which is 0 for a grant.
	MethodTakeReadTokens = Method(94)
)

// Packages control and clock: 96 to 111, and 220 to 239. They are JSON.
const (
	MethodCallControlLeader = Method(96)   // leaderRequest -> leaderResponse
	MethodPushDelta         = Method(97)   // delta -> the node's map version
	MethodGetMembership     = Method(98)   // membershipRequest -> membershipResponse
	MethodBootstrap         = Method(99)   // delta -> the node's map version
	MethodAdminister        = 100 | Public // AdminRequest -> AdminResponse
	MethodRecordCounters    = 101 | Public // countersRequest -> []CounterRecord
	MethodAdmitNode         = Method(102)  // delta -> nothing
	MethodQueryMap          = Method(103)  // mapQuery -> delta or null
	MethodNotifyRevoked     = Method(104)  // the sender's address -> nothing
	MethodAnnounce          = Method(105)  // announcement -> []announcement
	MethodReadClock         = Method(109)  // nothing -> clockResponse
	MethodCheckLevel        = Method(111)  // levelRequest -> nothing
	MethodSampleClock       = Method(239)  // nothing -> the wall time in microseconds, as 8 bytes and not as JSON
)

// Package node and the monitoring packages: 112 to 127, and 240 to 259. They are JSON.
const (
	MethodGetReport          = 112 | Public // ReportRequest -> NodeReport
	MethodGetMetricHistory   = Method(113)  // nothing -> []sample
	MethodReplaceAuditBatch  = 118 | Public // the batch's key -> replacement
	MethodFlushAuditLog      = 120 | Public // flushRequest -> nothing
	MethodReload             = Method(120)  // nothing -> ReloadResult
	MethodLogPurge           = 121 | Public // PurgeReceipt -> PurgeReceipt, as the audit log has it
	MethodSumUsage           = 122 | Public // usageTargets, the receiver first -> shard.UsageByBucket
	MethodFlushForPurge      = Method(123)  // protocol.RequestID -> nothing
	MethodEstimateRebalance  = 124 | Public // clustermap.RebalanceGoal -> NodeEstimate
	MethodOfferKey           = 125 | Public // nothing -> keyOffer
	MethodInstallCertificate = 126 | Public // the certificate in PEM -> nothing
	MethodGetQuotaUsage      = Method(240)  // the names of buckets -> quotaUsage
)

// Calls of nodes to a shard: 128 to 169 except 141, and 260 to 299. Its leader serves them, unless noted.
const (
	MethodChangeCatalog      = Method(128)
	MethodFindOrphans        = Method(129)
	MethodSplitStep          = Method(130)
	MethodImport             = 131 | Bulk
	MethodGetLayouts         = Method(132)
	MethodUnregister         = Method(133)
	MethodAttribution        = Method(134)
	MethodCheckSearch        = Method(135) // asks whether the shard has ended its search for moved tiles
	MethodReadLevel2History  = Method(140) // served by any replica
	MethodFindPrefixDelete   = Method(150)
	MethodListUnreadable     = Method(151)
	MethodRequireCheckpoint  = Method(152)
	MethodReconcile          = Method(153)
	MethodFindSegments       = Method(154)
	MethodRefreshLayouts     = Method(155)
	MethodCompactShared      = Method(156)
	MethodForwardCatalogCall = Method(157) // served by any node
	MethodRelayed            = Method(158) // what a follower makes of a MethodRelay
	MethodRelayedBulk        = 159 | Bulk
	MethodReadHistory        = Method(160) // served by any replica

	MethodGetReferencedDigest = Method(290)
	MethodTakeBudget          = Method(295)
	MethodRecomputeDetails    = Method(296)

	// The change feed. The messages are in package feed.
	MethodAppendChanges     = Method(280)
	MethodFlushChanges      = Method(281)
	MethodDescribeSlidePart = Method(282)
	MethodCompleteSlidePart = Method(283)
	MethodCheckLateMarker   = Method(284)
)

// Packages recovery and checkpoint: 170 to 199. They are JSON, except MethodReadUnlocatedChunk.
const (
	MethodSurveyReplicas     = Method(170)  // surveyRequest -> nodeSurvey
	MethodSalvageReplicas    = Method(171)  // shard IDs -> nothing
	MethodForceMembers       = Method(172)  // forceRequest -> nothing
	MethodPlanRecovery       = 173 | Public // planRequest -> Plan
	MethodExecuteRecovery    = 174 | Public // executeRequest -> Plan
	MethodMarkLossReported   = 175 | Public // groups -> nothing
	MethodListLostTiles      = 176 | Public // routing key -> page
	MethodListChunks         = Method(177)  // shard ID -> chunkstore.Listing, even before a node joins
	MethodReadUnlocatedChunk = 178 | Bulk   // chunk ID -> its verified data, even before a node joins
	MethodProbeCoordinator   = 179 | Public // nothing -> nothing
	MethodExportSetAsideMaps = Method(180)  // nothing -> the results of control.ExportCachedMap
	MethodAbortLostUpload    = 185 | Public // upload -> nothing
	MethodSalvageTiles       = 186 | Public // routing keys -> the number of salvaged tiles
)

// Package s3: 310 to 319.
const (
	// MethodQueryResponse takes a protocol.ResponseID. Its response is a protocol.ResponseState.
	MethodQueryResponse = Method(310)
	// MethodCopyResponses takes the response log of another gateway, and returns nothing.
	MethodCopyResponses = 311 | Bulk
)

// Package health: 300 to 309.
const (
	MethodProbePeer     = 300 | Bulk          // padding -> the node's ID, padding
	MethodProbeListener = 301 | NewConnection // as MethodProbePeer
	MethodProbeLatency  = 302 | Bulk          // the sender's probe rate, padding -> as much padding
)
