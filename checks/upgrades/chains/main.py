"""Runs one seed, and prints the first finding of each kind."""

import argparse
import sys
import tempfile
from pathlib import Path

import psycopg

from .closing import ClosingStory
from .cluster import Cluster
from .jobs import FIRST, FIRST_TIMED
from .story import Story


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("weir", type=Path, help="the program")
    parser.add_argument("seed", type=int)
    parser.add_argument("--postgres", required=True, help="the URL of a database, which gets only temporary tables")
    parser.add_argument("--kafka", help="HOST:PORT of the only broker of an Apache Kafka, to read in place of the log")
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--windows", action="store_true", help="give sources watermarks, and draw windows too")
    parser.add_argument("--idle", action="store_true", help="change one source whose partitions go idle and are added")
    parser.add_argument("--after", type=Path, help="the program of an earlier release, which takes as many steps first")
    options = parser.parse_args()
    if options.idle and (options.windows or options.after):
        parser.error("--idle takes neither --windows nor --after")
    with (
        tempfile.TemporaryDirectory(prefix="weir-chain-") as folder,
        psycopg.connect(options.postgres, autocommit=True, prepare_threshold=None) as postgres,
    ):
        cluster = Cluster((options.after or options.weir).resolve(), Path(folder))
        try:
            story: Story | ClosingStory
            if options.idle:
                story = ClosingStory(options.seed, cluster, options.kafka)
                story.run(options.steps)
            else:
                story = Story(options.seed, cluster, postgres, options.kafka, FIRST_TIMED if options.windows else FIRST)
                story.run(options.steps, options.after and options.weir.resolve())
        finally:
            cluster.weir("down")
    print(f"seed {options.seed}: {', '.join(f'{count} {what}' for what, count in sorted(story.seen.items()))}")
    first = {finding.split(":")[0]: finding for finding in reversed(story.findings)}
    sys.exit("\n".join(f"seed {options.seed}: {finding}" for finding in first.values()) or None)
