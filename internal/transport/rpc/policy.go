package rpc

import "sync"

// Policy is what a public method must state before a Server takes its handler. TestMethodsFollowTheirPolicies in
// package simtest checks each handler against it.
type Policy struct {
	// AuditAction is the audit.Action of a denied call, or NeverDenied.
	AuditAction string
	Quota       QuotaClass
	Memory      MemoryCost
}

// NeverDenied is the AuditAction of a method that every credential may use.
const NeverDenied = "never denied"

// QuotaClass says what a method does in a bucket that has reached its quota.
type QuotaClass uint8

const (
	// QuotaChecked methods refuse what would store anything.
	QuotaChecked QuotaClass = iota + 1
	// QuotaExempt methods add nothing that a quota counts.
	QuotaExempt
)

// MemoryCost is what a call may allocate besides its request's body. WorkMemory limits the sum.
type MemoryCost struct {
	// isMeteredByHandler means that the handler has a limit of its own, or allocates about as much as the request has.
	isMeteredByHandler bool
	callBytes          int64
	// requestFactor is the decoded size of one byte of the request.
	requestFactor int64
}

// jsonFactor is the decoded size of one byte of an array of empty objects.
const jsonFactor = 32

var (
	meteredByHandler = MemoryCost{isMeteredByHandler: true}
	pageCost         = MemoryCost{callBytes: 2 << 20}
	restoreCost      = MemoryCost{callBytes: 4 << 20}
	jsonCost         = MemoryCost{callBytes: 512 << 10, requestFactor: jsonFactor}
)

// policies has every public method. A relayed call also has the policy of the method that it carries.
var policies = map[Method]Policy{
	MethodPing:             {NeverDenied, QuotaExempt, meteredByHandler},
	MethodWrite:            {"write", QuotaChecked, meteredByHandler},
	MethodWriteDirect:      {"write", QuotaChecked, meteredByHandler},
	MethodRead:             {"read", QuotaExempt, meteredByHandler},
	MethodScan:             {"list", QuotaExempt, meteredByHandler},
	MethodScanCatalog:      {"list", QuotaExempt, meteredByHandler},
	MethodDeletePrefix:     {"delete", QuotaExempt, pageCost},
	MethodPurge:            {"purge", QuotaExempt, meteredByHandler},
	MethodFenceBucket:      {"delete_bucket", QuotaExempt, meteredByHandler},
	MethodFindDirectory:    {"list", QuotaExempt, meteredByHandler},
	MethodDeleteLocalities: {"delete", QuotaExempt, pageCost},
	MethodRelay:            {"read", QuotaExempt, meteredByHandler},
	MethodRelayBulk:        {"read", QuotaExempt, meteredByHandler},
	MethodFenceLegalHolds:  {"set_legal_hold", QuotaExempt, meteredByHandler},
	MethodFencePrefix:      {"delete", QuotaExempt, meteredByHandler},
	MethodReadChanges:      {"list", QuotaExempt, meteredByHandler},
	MethodDescribeSlides:   {"list", QuotaExempt, meteredByHandler},
	MethodRestore:          {"restore", QuotaExempt, restoreCost},
	MethodListRetained:     {"list", QuotaExempt, pageCost},
	MethodFindManifest:     {"upload", QuotaExempt, meteredByHandler},
	MethodCheckPurge:       {"purge", QuotaExempt, meteredByHandler},

	MethodGetMap:             {NeverDenied, QuotaExempt, jsonCost},
	MethodChangeBucket:       {"create_bucket", QuotaExempt, jsonCost},
	MethodListLegalHolds:     {"list_legal_holds", QuotaExempt, jsonCost},
	MethodUpdateFollower:     {"follow", QuotaExempt, jsonCost},
	MethodAdminister:         {"list_credentials", QuotaExempt, jsonCost},
	MethodRecordCounters:     {"read_status", QuotaExempt, jsonCost},
	MethodGetReport:          {"read_status", QuotaExempt, jsonCost},
	MethodReplaceAuditBatch:  {"discard_records", QuotaExempt, jsonCost},
	MethodFlushAuditLog:      {"read", QuotaExempt, jsonCost},
	MethodLogPurge:           {"purge", QuotaExempt, jsonCost},
	MethodSumUsage:           {"read_status", QuotaExempt, jsonCost},
	MethodEstimateRebalance:  {"read_status", QuotaExempt, jsonCost},
	MethodOfferKey:           {"renew_certificate", QuotaExempt, jsonCost},
	MethodInstallCertificate: {"renew_certificate", QuotaExempt, jsonCost},
	MethodPlanRecovery:       {"recover", QuotaExempt, jsonCost},
	MethodExecuteRecovery:    {"recover", QuotaExempt, jsonCost},
	MethodMarkLossReported:   {"recover", QuotaExempt, jsonCost},
	MethodListLostTiles:      {"read_status", QuotaExempt, jsonCost},
	MethodProbeCoordinator:   {"recover", QuotaExempt, jsonCost},
	MethodAbortLostUpload:    {"recover", QuotaExempt, jsonCost},
	MethodSalvageTiles:       {"recover", QuotaExempt, jsonCost},
}

// GetPolicy returns the policy of a public method, and whether it states everything. Of a method with several kinds of request,
// AuditAction is that of one kind.
func GetPolicy(method Method) (_ Policy, isComplete bool) {
	policy := policies[method]
	return policy, policy.AuditAction != "" && policy.Quota != 0 && policy.Memory != MemoryCost{}
}

// getSize returns the cost of a call whose request has requestSize bytes.
func (c MemoryCost) getSize(requestSize int) int64 {
	return c.callBytes + c.requestFactor*int64(requestSize)
}

const (
	maxMethodWorkBytes = 512 << 20
	// Above maxWorkBytes, only a method without a running call starts one, so a flood of some methods stops no other.
	maxWorkBytes = 2 * maxMethodWorkBytes
)

// WorkMemory is the MemoryCost of the calls that are running. Its zero value is ready to use.
type WorkMemory struct {
	mutex         sync.Mutex
	totalBytes    int64
	bytesByMethod map[Method]int64
}

// Reserve returns the size that Release needs, or false if the call must be refused.
func (m *WorkMemory) Reserve(method Method, requestSize int) (size int64, isAdmitted bool) {
	if size = policies[method].Memory.getSize(requestSize); size == 0 {
		return 0, true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if used := m.bytesByMethod[method]; used+size > maxMethodWorkBytes || used > 0 && m.totalBytes+size > maxWorkBytes {
		return 0, false
	}
	if m.bytesByMethod == nil {
		m.bytesByMethod = map[Method]int64{}
	}
	m.bytesByMethod[method] += size
	m.totalBytes += size
	return size, true
}

// Release takes a result of Reserve.
func (m *WorkMemory) Release(method Method, size int64) {
	if size == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bytesByMethod[method] -= size
	m.totalBytes -= size
}
