package s3

import "testing"

func TestHostBucketIsBeforeTheLongestDomainInAnyCase(t *testing.T) {
	domains := []string{"example.org", "S3.example.org"}
	for host, expected := range map[string]string{
		"slides.s3.example.org:9000": "slides", "Slides.EXAMPLE.org": "slides", "s3.example.org": "", "example.org": "", "slides.other-example.org": "",
	} {
		checkEqual(t, "bucket of "+host, findHostBucket(host, domains), expected)
	}
}
