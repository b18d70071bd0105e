#!/bin/bash
# A cluster's folder is copied, and a command is given the copy's cluster.toml. It changes the original.
set -u
T=$(mktemp -d)
trap 'weir down --dir "$T/original" >/dev/null 2>&1; rm -rf "$T"' EXIT
weir up --dir "$T/original" --machines 1 --interval 1s >/dev/null 2>&1 || { echo "could not start a cluster"; exit 2; }
cp -r "$T/original" "$T/copy" 2>/dev/null
weir set --config "$T/copy/cluster.toml" retention 77s >/dev/null 2>&1
settings=$(weir settings --dir "$T/original") || { echo "could not read the settings"; exit 2; }
grep -qE '1m ?17s|77s' <<<"$settings" || { echo "the original is unchanged"; exit 0; }
echo "the original's retention was changed"
exit 1
