#!/bin/bash
# Uploads and downloads four new files of 256 MiB with s5cmd, verifies them, and prints MB/s for a single PUT
# of each, for parts of 50 MiB (its default), and for parts of 8 MiB (the AWS CLI's).
#
# Usage: large-objects.sh S3_ENDPOINT BUCKET
# The keys are in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The bucket must exist.
set -euo pipefail
export S3_ENDPOINT_URL=$1 AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
readonly file_count=4 file_size=$((256 << 20))
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# print_rate COMMAND...
print_rate() {
  local started_at
  started_at=$(date +%s%N)
  "$@"
  printf '%d' $((file_count * file_size * 1000 / ($(date +%s%N) - started_at)))
}

mkdir "$directory/source"
for index in $(seq "$file_count"); do
  head --bytes "$file_size" /dev/urandom >"$directory/source/$index"
done
for part_size in 257 50 8; do
  prefix=s3://$2/large-$RANDOM$RANDOM
  put_rate=$(print_rate s5cmd --log error cp --part-size "$part_size" "$directory/source/" "$prefix/")
  get_rate=$(print_rate s5cmd --log error cp --part-size "$part_size" "$prefix/*" "$directory/download/")
  diff --recursive "$directory/source" "$directory/download"
  rm -r "$directory/download"
  s5cmd --log error rm "$prefix/*"
  echo "parts of $part_size MiB: put $put_rate MB/s, get $get_rate MB/s"
done
