#!/bin/bash
# Prints the tiles per second of each operation for each key layout and slide size, each pair on a new
# cluster, and then the seconds for creating buckets. Needs jq and curl.
#
# Usage: layouts.sh DIRECTORY BASE_PORT ["LAYOUTS" ["SLIDE_TILE_COUNTS" ["BUCKET_COUNTS"]]]
set -u
stripeseal=${STRIPESEAL:-stripeseal}
work_directory=$(mktemp -d "$1/layouts-XXXXXX")
cluster=$work_directory/cluster
base_port=$2
tile_size=1000
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

stop_cluster() {
	[ -d "$cluster" ] && "$stripeseal" cluster down --dir "$cluster" >/dev/null
	rm -rf "$cluster"
}

restart_cluster() {
	stop_cluster
	"$stripeseal" cluster up --dir "$cluster" --nodes 6 --base-port "$base_port" --detach >/dev/null || exit
}

# print_rate takes the arguments of a workload on one slide.
print_rate() {
	local report
	report=$("$stripeseal" bench --dir "$cluster" --layout "$layout" --slide-tiles "$tile_count" --tile-size "$tile_size" \
		--size "$((tile_count * tile_size))" --verify none --json "$@" 2>"$work_directory/progress") || cat "$work_directory/progress" >&2
	printf '%9s' "$(jq '.run | if .errors + .refused > 0 then "failed" else .tiles_per_second | round end' <<<"$report")"
}

printf '%-13s%7s%9s%9s%9s%9s%9s%9s\n' layout tiles put upload get list prefix pages
for layout in ${3:-deepzoom zarr dicomweb uuid single-frame iiif}; do
	for tile_count in ${4:-20000 200000}; do
		restart_cluster
		printf '%-13s%7d' "$layout" "$tile_count"
		print_rate put --bucket put --put-tiles "$tile_count"
		print_rate put --bucket upload --put-tiles "$tile_count" --mode upload --scanners 1 --seed 1
		print_rate get --bucket read --seed 1 --duration 1s --mode batch
		print_rate list --bucket read --seed 1 --preloaded --duration 1s --concurrency 1
		print_rate prefix-delete --bucket read --seed 1 --preloaded
		print_rate prefix-delete --bucket pages --expiry pages --duration 5m
		echo
	done
done

for bucket_count in ${5-500 5000}; do
	restart_cluster
	TIMEFORMAT="$bucket_count buckets: %R s"
	time jq -r '"user = \(.access_key):\(.secret_key)"' "$cluster/cluster.json" |
		curl --config - --silent --show-error --fail --aws-sigv4 aws:amz:us-east-1:s3 --header x-amz-content-sha256:UNSIGNED-PAYLOAD \
			--request PUT "$(jq -r '.nodes[0].s3_endpoint' "$cluster/cluster.json")/bucket-[1-$bucket_count]"
done
