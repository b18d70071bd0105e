"""What `weir backup` and `weir restore --check` said, against what clients were told."""

from typing import Any

from .restores import Check, Event, is_given_up


def acknowledged(record: Any) -> list[Event]:
    return [it for it in record["acknowledged"] + record["written"] if it["offset"] is not None]


def has(backup: Event, sent: Event) -> bool:
    topic, partition = sent["place"].split("/")
    return bool(sent["offset"] < backup["end_offsets"][topic][int(partition)])


def backups_have_what_came_before(record: Any, check: Check) -> None:
    sent = [it for it in acknowledged(record) if not is_given_up(it, record["restored"])]
    for backup in record["backed-up"] + record["backup-checked"]:
        moment = backup["taken_at_ms"] / 1000
        lacking = [it for it in sent if it["t"] < moment and not has(backup, it)]
        check("P118", not lacking, f"it lacks {len(lacking)} earlier records", backup, *lacking[:1])
        check("P118", backup["epoch"] >= record.newest.before(moment)[0], "it lacks an epoch that was seen", backup)
    for found in record["backup-checked"]:
        for told in (it for it in record["backed-up"] if it["to"] == found["to"] and it["t"] < found["start"]):
            ends = (zip(it, found["end_offsets"][topic], strict=True) for topic, it in told["end_offsets"].items())
            is_as_new = found["epoch"] >= told["epoch"] and all(old <= new for it in ends for old, new in it)
            check("P119", is_as_new, "the place has gone back", told, found)


def restores_have_what_the_backup_had(record: Any, check: Check) -> None:
    for given in record["input"]:
        log = {(place, offset) for place, it in given["partitions"].items() for offset, _ in it["records"]}
        for restore in (it for it in record["restored"] if "end_offsets" in it):
            for sent in (it for it in record["acknowledged"] if is_given_up(it, [restore])):
                is_kept = (sent["place"], sent["offset"]) in log
                check("P120", is_kept == has(restore, sent), "the log does not end where it was said to", restore, sent)


def closed_clusters_stand_still(record: Any, check: Check) -> None:
    for closed in record["stood-closed"]:
        late = [it for it in acknowledged(record) if closed["start"] < it["t"] < closed["t"] and not has(closed, it)]
        check("P121", not late, f"{len(late)} records were acknowledged", closed, *late[:1])
        check("P121", record.newest.before(closed["t"])[0] <= closed["epoch"], "a later epoch was seen", closed)


RULES = [backups_have_what_came_before, restores_have_what_the_backup_had, closed_clusters_stand_still]
