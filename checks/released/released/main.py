"""The two commands. Both end by running a case's `resume`: one records what that sees, and the other compares it."""

import argparse
import difflib
import json
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .billing import NEXT_BILLING, recode_billing
from .cases import CASES
from .jobs import LOTS
from .site import Site
from .steps import accept_copy, archive_of, unpack

# The catalog records where the job's program was, so a case is made from copies at a path that says nothing.
PROGRAMS = Path("/tmp/weir-release")
MADE_AT_ONCE = 8


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("command", choices=["make", "open"])
    parser.add_argument("release", help="the name of its folder here, such as 0.1.0")
    parser.add_argument("programs", type=Path, help="the folder with weir, weir-stock, weir-nexmark and examples/")
    parser.add_argument("cases", nargs="*", help=f"by default all that the release has of: {', '.join(CASES)}")
    parser.add_argument("--recoded", action="store_true", help="open `billing` of 0.1.0 only once its log is recoded")
    parser.add_argument("--unasked", action="store_true", help="first start `bucket` as the copy that it is")
    options = parser.parse_args()
    names = [name for name in options.cases or CASES if CASES[name].is_in(options.release)]
    if options.command == "make":
        make_all(options.release, names, options.programs)
    else:
        for name in names:
            is_recoded, is_unasked = options.recoded and name == "billing", options.unasked and name == "bucket"
            open_stored(options.release, name, options.programs.resolve(), is_recoded, is_unasked)


def make_all(release: str, names: list[str], programs: Path) -> None:
    # This fails while another `make` uses them.
    (PROGRAMS / "examples").mkdir(parents=True)
    try:
        for program in ("weir", "weir-stock", "weir-nexmark", NEXT_BILLING, LOTS):
            shutil.copy(programs / program, PROGRAMS / program)
        with ThreadPoolExecutor(MADE_AT_ONCE) as pool:
            tasks = {name: pool.submit(make, release, name) for name in names}
    finally:
        shutil.rmtree(PROGRAMS)
    if failures := [f"{name}: {task.exception()!r}" for name, task in tasks.items() if task.exception()]:
        sys.exit("\n".join(failures))


def make(release: str, name: str) -> None:
    case, archive = CASES[name], archive_of(release, name)
    with tempfile.TemporaryDirectory() as stored:
        with Site(case.ports, PROGRAMS, release) as site:
            case.prepare(site)
            site.run(f"rm -rf cluster/*/logs cluster/*/programs && cp -a . '{stored}'")
        with Site(case.ports, PROGRAMS, release) as site:
            site.run(f"cp -a '{stored}/.' .")
            accept_copy(site)
            case.resume(site)
            Path(stored, "seen.json").write_text(json.dumps(site.seen, indent=0))
            archive.parent.mkdir(exist_ok=True)
            site.run(f"tar -C '{stored}' --sort=name --owner=0 --group=0 --xattrs -c . | xz -9e >'{archive}'")
    print(f"{name}: made", flush=True)


def start_unasked(site: Site) -> None:
    """Without the operator's word the cluster must stay closed, through a restart too, and leave the bucket as it is."""
    site.start_s3()
    listing = "find s3/snapshots -type f | sort"
    objects = site.run(listing)
    for _ in range(2):
        said = site.run("weir up --dir cluster 2>&1; sleep 3")
        assert "--nothing-lost" in said, said
        site.weir("down")
    assert site.run(listing) == objects
    site.stop_servers()


def open_stored(release: str, name: str, programs: Path, is_recoded: bool, is_unasked: bool) -> None:
    case = CASES[name]
    with Site(case.ports, programs, release, has_later_build=True) as site:
        unpack(site, release, name)
        expected = json.loads((site.folder / "seen.json").read_text())
        if is_unasked:
            start_unasked(site)
        accept_copy(site)
        if is_recoded:
            recode_billing(site)
        case.resume(site)
        differences = []
        for what in expected.keys() | site.seen.keys():
            then, now = (seen.get(what, ["(not looked at)"]) for seen in (expected, site.seen))
            lines = difflib.unified_diff(then, now, f"{what}, by the release", "by this build", n=0, lineterm="")
            differences += list(lines)[:20]
        if differences:
            sys.exit("\n".join(differences))
    print(f"{name}: opened", flush=True)
