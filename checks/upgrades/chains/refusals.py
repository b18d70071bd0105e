"""Whether an upgrade may be refused for records that are gone, and what its refusal advises."""

import re
from dataclasses import replace

from .jobs import RENAMED, TERMS, Job, Source, topic_of
from .oracle import Release, fits, verdicts
from .topics import Topic

# Each with its topic.
Sources = set[tuple[str, Source]]


def has_lost(job: Job, name: str, topic: Topic, knows_times: bool) -> bool:
    """Whether a source of the topic `name` needs a record that is gone, or cannot know that it does not."""
    starts = [source.start for it, source in job.sources.items() if topic_of(it) == name]
    return any(topic.has_lost_from(start, knows_times) for start in starts)


def needs_the_log(job: Job, last: Job) -> bool:
    """False only if the manual promises that the state of the `last` job will do."""
    kept = {last.meaning(name) for name in last.views}

    def is_served(name: str) -> bool:
        view = job.views[name]
        # Freed rows come from their view's table, which lacks some while the view has no answer.
        if view.query.is_timed and view.term == TERMS[-1]:
            return False
        # An unchanged reader keeps its own groups, and any other needs the index.
        if view.reads_totals and not (job.has_index and last.has_index):
            return last.views.get(name) == view and not view.base and job.meaning(name) == last.meaning(name)
        if view.base:
            return job.meaning(view.base) in kept and is_served(view.base)
        return job.meaning(name) in kept or view.reads_totals or view.query.topics == ("plans",)

    has_sources = all(last.sources.get(name) == source for name, source in job.sources.items())
    return not (has_sources and job.has_index <= last.has_index and all(map(is_served, job.views)))


def judged_again(job: Job, last: Job, has_sink: bool) -> set[tuple[str, Source]]:
    """The sources of the `last` job that have watermarks, each with another of its topic that takes its place."""

    def replaced(old: Sources, new: Sources) -> set[tuple[tuple[str, Source], Source]]:
        return {(it, source) for it in old - new for topic, source in new - old if topic == it[0]}

    def all_of(job: Job) -> Sources:
        return {(topic_of(name), source) for name, source in job.sources.items()}

    pairs = [(name, name) for name in last.views.keys() & job.views.keys()] + [(last.sunk, job.sunk)] * has_sink
    gone = replaced(all_of(last), all_of(job)).union(
        *(replaced(last.sources_of(a), job.sources_of(b)) for a, b in pairs)
    )
    timed = [(name, source) for name, source in last.sources.items() if source.delay]
    return {(name, new) for name, source in timed for old, new in gone if old == (topic_of(name), source)}


def counts_others(name: str, old: Source, new: Source, topic: Topic, ends: tuple[int, ...]) -> bool:
    """Whether the two differ on any record before `ends` that both have."""
    before, after = ({it[:2]: it[3] for it in verdicts(name, source, topic, ends)} for source in (old, new))
    return any(before[place] != after[place] for place in before.keys() & after.keys())


def changes_the_rule(old: Source, new: Source) -> bool:
    """Whether the two differ in more than their columns."""
    return (old.delay, old.start, old.drops_repeats) != (new.delay, new.start, new.drops_repeats)


def has_late_records(topic: str, releases: list[Release]) -> bool:
    """Whether a source of any of these `releases` finds a record late in `topic`, even before that was made anew."""
    return any(
        not is_accepted and fits(record, name, release.job.sources[name])
        for release in releases
        for name, read in release.topics.items()
        if topic_of(name) == topic
        for *_, record, is_accepted in verdicts(name, release.job.sources[name], read, read.ends())
    )


def rereads_ids(job: Job, last: Job, topic: str) -> bool:
    """Whether `job` has a new source with `dedup_by` of a `topic` whose repeats the `last` job drops."""
    old, new = (
        {source for name, source in it.sources.items() if topic_of(name) == topic and source.drops_repeats}
        for it in (last, job)
    )
    return bool(old and new - old)


def follow_advice(job: Job, refusal: str, topics: dict[str, Topic], version: int) -> Job | None:
    """The job with the statement that `refusal` prints. A source takes the place of the one that it was made from."""
    if "`CREATE INDEX ON totals;`" in refusal:
        return replace(job, has_index=True)
    advice = re.search(r"`CREATE SOURCE recent_(\w+) (.*?);`", refusal)
    if not advice:
        return None
    name = advice[1].removesuffix(RENAMED)
    source = job.sources[name]
    if offsets := re.search(r"start_offsets = '(.*?)'", advice[2]):
        source = replace(source, start=tuple(int(it.split(":")[1]) for it in offsets[1].split(",")))
    if "compacted = 'allow'" in advice[2]:
        source = replace(source, lacks=topics[topic_of(name)].lost, version=version)
    return replace(job, sources=job.sources | {name: source})
