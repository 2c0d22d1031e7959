package sigv4

// IsPresigned reports whether query has a signature of either version.
func IsPresigned(query Fields) bool {
	return query.Has("X-Amz-Signature") || query.Has("AWSAccessKeyId")
}
