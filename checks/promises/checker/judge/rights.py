"""Rights by topic and table."""

from typing import Any

from .restores import Check


def rights_are_kept(record: Any, check: Check) -> None:
    answered = set()
    for asked in (it for it in record["limited"] if it["answer"] in ("served", "denied")):
        answered.add((asked["user"], asked["what"]))
        check("P166", (asked["answer"] == "served") == asked["may"], f"{asked['user']} was {asked['answer']}", asked)
    for user, what in {(it["user"], it["what"]) for it in record["limited"]}:
        check("P166", (user, what) in answered, f"{user} was never served nor denied: {what}")


def nothing_refused_is_stored(record: Any, check: Check) -> None:
    for logs in record["guarded-logs"]:
        for topic, log in logs["logs"].items():
            check("P166", bool(log["records"]) == (topic == "vendor_uses"), f"{topic} has {log['end']} records")
        stored = {(topic, *it) for topic, log in logs["logs"].items() for it in log["records"]}
        for sent in (it for it in record["vended"] if it["t"] < logs["t"] - 10):
            check("P21", (sent["topic"], *sent["record"]) in stored, "it is not in the log", sent)


RULES = [rights_are_kept, nothing_refused_is_stored]
