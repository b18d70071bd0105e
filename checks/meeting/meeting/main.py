"""Runs one seed, and prints how often each case came up."""

import argparse
import shutil
import tempfile
from pathlib import Path

from .site import Site
from .story import Story


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("weir", type=Path, help="the program")
    parser.add_argument("seed", type=int)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    site = Site(options.weir.resolve(), Path(tempfile.mkdtemp(prefix="weir-meeting-")))
    print(f"If it fails, the logs stay in {site.folder}")
    story = Story(options.seed, site)
    try:
        story.run(options.rounds)
    finally:
        print(site.weir("status").stdout)
        site.weir("down")
    shutil.rmtree(site.folder)
    print(f"seed {options.seed}: {', '.join(f'{count} {what}' for what, count in sorted(story.seen.items()))}")
