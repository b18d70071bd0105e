"""Builds cases.rs against the checkout in the current folder, unless $CASES names that program."""
from lib_types import *
from lib_connectors import until


def program():
    if "CASES" in os.environ:
        return os.environ["CASES"]
    target = os.path.abspath(os.environ.get("CARGO_TARGET_DIR", "target/typed"))
    crate = target + "/cases-crate"
    os.makedirs(crate + "/src/bin", exist_ok=True)
    shutil.copy(HERE + "/jobs/types/src/lib.rs", crate + "/src")
    shutil.copy(os.path.dirname(os.path.abspath(__file__)) + "/cases.rs", crate + "/src/bin")
    shutil.copy("Cargo.lock", crate)
    with open(crate + "/Cargo.toml", "w") as manifest:
        manifest.write(open(HERE + "/jobs/types/Cargo.toml.in").read().replace("CHECKOUT", os.getcwd()))
    subprocess.run(["cargo", "build", "-q", "-j", "6", "--manifest-path", manifest.name, "--target-dir", target], check=True)
    return shutil.copy(target + "/debug/cases", TMP)


def start(case, *options, name="c", path=None):
    options = ["--machines", "1", "--workers", "2", "--partitions", "2", "--interval", "500ms", "--job", path or program(), *options]
    return Job.on(Cluster(*options, name=name, env={"CASE": case}), "")


def commits(job, numbers, patience=20):
    return job.is_committed([(key, {"key": key, "n": n}) for n in numbers for key in range(100)], patience)
