#!/usr/bin/env python3
"""`weir status` is cut from two of three machines, and says that nothing can be written. The cluster is sound."""
import os, re, subprocess, sys, tempfile


def weir(*words, **environment):
    return subprocess.run(["weir", *words, "--dir", top + "/c"], capture_output=True, text=True, env=os.environ | environment)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


with tempfile.TemporaryDirectory() as top:
    try:
        assert weir("up", "--machines", "3", "--interval", "1s").returncode == 0, "could not start a cluster"
        firsts = [int(port) for port in re.findall(r"kafka = (\d+)", open(top + "/c/cluster.toml").read())]
        # `Faults` of crates/runtime/src/real/injected, in postcard: two links that are cut both ways, and nothing else.
        links = [varint(first) + varint(first + 64) + b"\1\1" + bytes(4) for first in firsts[1:]]
        with open(top + "/faults", "wb") as file:
            file.write(b"\2" + b"".join(links) + bytes(6))
        said = weir("status", WEIR_FAULTS=top + "/faults").stdout.splitlines()[0]
        assert weir("load", "--meters", "10", "--seconds", "10", "--speed", "0").returncode == 0, "the cluster is not sound"
    finally:
        weir("down")
print(said)
sys.exit("othing can be written" in said)
