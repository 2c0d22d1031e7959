package main

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestRetentionThroughS3(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	directory, writer := cluster.Options.Directory, newS3Writer(t, cluster, cluster.AccessKey, cluster.SecretKey)
	newCommand := func(name string, flags ...string) []string {
		return append([]string{"bucket", name, "--dir", directory, "--bucket", "slides"}, flags...)
	}
	requireStatus := func(status int, text string, err error) {
		t.Helper()
		if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); !isResponse || response.HTTPStatusCode() != status || !strings.Contains(err.Error(), text) {
			t.Errorf("the error is %v, expected %d with %q", err, status, text)
		}
	}
	putObjectLock := func(rule types.DefaultRetention) error {
		configuration := &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: &types.ObjectLockRule{DefaultRetention: &rule}}
		_, err := writer.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{Bucket: slidesBucket, ObjectLockConfiguration: configuration})
		return err
	}
	getObjectLock := func() (types.DefaultRetention, error) {
		output, err := writer.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: slidesBucket})
		if err != nil {
			return types.DefaultRetention{}, err
		}
		return *output.ObjectLockConfiguration.Rule.DefaultRetention, nil
	}
	const governance, compliance = types.ObjectLockRetentionModeGovernance, types.ObjectLockRetentionModeCompliance
	_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: slidesBucket})
	requireNoError(t, errors.Join(err, writer.putObject("source", "copied"), writer.putObject("slide/0", "first")))
	_, err = getObjectLock()
	requireStatus(http.StatusNotFound, "ObjectLockConfigurationNotFoundError", err)
	requireFailure(t, "a lock needs", newCommand("set", "--lock")...)
	requireSubstring(t, requireSuccess(t, newCommand("set", "--retention", "36h")...), "36h0m0s")
	_, err = getObjectLock()
	requireStatus(http.StatusNotImplemented, "not whole days", err)

	for name, write := range caseWrites {
		requireNoError(t, errors.Join(write(writer, "slide/"+name, "first"), write(writer, "slide/"+name, "first")))
		requireStatus(http.StatusForbidden, "forbidden by the retention", write(writer, "slide/"+name, "other"))
	}
	requireStatus(http.StatusForbidden, "forbidden by the retention", writer.copyObject("source", "slide/0"))
	_, err = writer.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: slidesBucket, Key: aws.String("slide/0")})
	requireStatus(http.StatusForbidden, "forbidden by the retention", err)
	requireFailure(t, "forbidden by the retention", "delete", "--dir", directory, "--bucket", "slides", "--prefix", "slide/")
	requireFailure(t, "is protected until", "delete", "--dir", directory, "--bucket", "slides", "--prefix", "slide", "--dry-run")
	requireNoError(t, errors.Join(writer.putObject("slide/zarr.json", "first"), writer.putObject("slide/zarr.json", "other")))

	requireStatus(http.StatusNotImplemented, "a shorter retention", putObjectLock(types.DefaultRetention{Mode: governance, Days: aws.Int32(1)}))
	requireStatus(http.StatusBadRequest, "InvalidRetentionPeriod", putObjectLock(types.DefaultRetention{Mode: compliance, Years: aws.Int32(101)}))
	requireNoError(t, putObjectLock(types.DefaultRetention{Mode: governance, Days: aws.Int32(30)}))
	if rule, err := getObjectLock(); err != nil || rule.Mode != governance || aws.ToInt32(rule.Days) != 30 {
		t.Errorf("the configuration is %+v with the error %v, expected GOVERNANCE for 30 days", rule, err)
	}
	requireFailure(t, "confirm that with --yes", newCommand("set", "--lock")...)
	requireNoError(t, putObjectLock(types.DefaultRetention{Mode: compliance, Years: aws.Int32(10)}))
	if rule, err := getObjectLock(); err != nil || rule.Mode != compliance || aws.ToInt32(rule.Years) != 10 {
		t.Errorf("the configuration is %+v with the error %v, expected COMPLIANCE for 10 years", rule, err)
	}
	requireStatus(http.StatusForbidden, "is locked", putObjectLock(types.DefaultRetention{Mode: governance, Years: aws.Int32(10)}))
	requireFailure(t, "cannot be shortened", newCommand("set", "--retention", "0", "--yes")...)
	requireFailure(t, "confirm that with --yes", newCommand("set", "--retention", "11y")...)
	requireSubstring(t, requireSuccess(t, newCommand("show")...), "3,653 days")
	requireSubstring(t, requireSuccess(t, "audit", "--dir", directory, "--action", "set_bucket"), "is_locked")

	requireFailure(t, "confirm that with --yes", "settings", "--dir", directory, "--lock-audit")
	requireSubstring(t, requireSuccess(t, "settings", "--dir", directory, "--lock-audit", "--yes"), "locked")
	requireFailure(t, "cannot be shortened", "settings", "--dir", directory, "--audit-retention", "24h")
}
