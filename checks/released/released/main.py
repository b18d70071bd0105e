"""The two commands. Both end by running a case's `resume`: one records what that sees, and the other compares it."""

import argparse
import difflib
import json
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

from .cases import CASES, NEXT_BILLING, recode_billing
from .site import Site

STORED = Path(__file__).resolve().parents[1]
# The catalog records where the job's program was, so a case is made from copies at a path that says nothing.
PROGRAMS = Path("/tmp/weir-release")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("command", choices=["make", "open"])
    parser.add_argument("release", help="the name of its folder here, such as 0.1.0")
    parser.add_argument("programs", type=Path, help="the folder with weir, weir-stock, weir-nexmark and examples/")
    parser.add_argument("cases", nargs="*", help=f"by default all: {', '.join(CASES)}")
    parser.add_argument("--recoded", action="store_true", help="open `billing` only once its log has been recoded")
    options = parser.parse_args()
    for name in options.cases or CASES:
        command = make if options.command == "make" else partial(open_stored, is_recoded=options.recoded)
        command(name, STORED / options.release / f"{name}.tar.xz", options.programs.resolve())
        print(f"{name}: done")


def make(name: str, archive: Path, programs: Path) -> None:
    copies = PROGRAMS.with_name(f"{PROGRAMS.name}-{name}")
    (copies / "examples").mkdir(parents=True, exist_ok=True)
    for program in ("weir", "weir-stock", "weir-nexmark", NEXT_BILLING):
        shutil.copy(programs / program, copies / program)
    case = CASES[name]
    with Site(case.ports, copies) as site:
        case.prepare(site)
        site.run("rm -rf cluster/*/logs cluster/*/programs && mkdir stored && cp -a $(ls | grep -vx stored) stored")
        case.resume(site)
        (site.folder / "stored/seen.json").write_text(json.dumps(site.seen, indent=0))
        archive.parent.mkdir(exist_ok=True)
        site.run(f"tar -C stored --sort=name --owner=0 --group=0 --xattrs -c . | xz -9e >'{archive}'")
    shutil.rmtree(copies)


def open_stored(name: str, archive: Path, programs: Path, is_recoded: bool) -> None:
    case = CASES[name]
    with Site(case.ports, programs) as site:
        subprocess.run(["tar", "--xattrs", "--no-same-owner", "-xf", archive, "-C", site.folder], check=True)
        expected = json.loads((site.folder / "seen.json").read_text())
        if is_recoded and name == "billing":
            recode_billing(site)
        case.resume(site)
        differences = [
            line
            for what in expected.keys() | site.seen.keys()
            for line in list(
                difflib.unified_diff(
                    expected.get(what, ["(not looked at)"]),
                    site.seen.get(what, ["(not looked at)"]),
                    f"{what}, by the release",
                    "by this build",
                    n=0,
                    lineterm="",
                )
            )[:20]
        ]
        if differences:
            sys.exit("\n".join(differences))
