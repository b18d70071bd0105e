#!/bin/bash
# A savepoint with two accounts' bills starts a new cluster, and only one account gets another reading. The other's bill is
# in the new cluster's state, and never appears in its ledger.
set -u
T=$(mktemp -d)
trap 'for c in old new; do weir down --dir "$T/$c" >/dev/null 2>&1; done; rm -rf "$T"' EXIT
give_up() { echo "$1"; exit 2; }
address() { weir status --dir "$T/$1" | awk -v role="$2" '$1 == role { print $2 }'; }
send() { echo "$3" | kcat -b "$(address "$1" kafka)" -P -t "$2" || give_up "could not send"; }
bills() { psql "postgresql://weir@$(address "$1" ledger)/weir" -Atc 'SELECT account, readings FROM bills ORDER BY account' | xargs; }
shows() { for _ in $(seq 60); do [[ $(bills "$1") == $2 ]] && return; sleep 1; done; false; }
up() { weir up --dir "$T/$1" --machines 1 --partitions 1 --interval 1s "${@:2}" >/dev/null 2>&1 || give_up "could not start a cluster"; }

up old
send old prices '{"tariff":1,"from":0,"until":900000,"price":245000}'
for id in 1 2; do
    send old contracts "{\"meter\":$id,\"from\":0,\"until\":900000,\"account\":$id,\"tariff\":1}"
    send old readings "{\"meter\":$id,\"at\":0,\"milli_wh\":1000}"
done
shows old '1|1 2|1' || give_up "the first cluster did not bill"
{ weir savepoint take --dir "$T/old" kept && weir savepoint export --dir "$T/old" kept "$T/kept"; } >/dev/null || give_up "could not export"

up new --awaits-import
weir import --dir "$T/new" --savepoint "$T/kept" --new-input >/dev/null 2>&1 || give_up "could not import"
sleep 3
send new readings '{"meter":1,"at":10,"milli_wh":1000}'
shows new '1|2*' || give_up "the second cluster did not bill"
[ "$(bills new)" = '1|2 2|1' ] && { echo "both bills are there"; exit 0; }
echo "the new ledger lacks the bill of account 2"
exit 1
